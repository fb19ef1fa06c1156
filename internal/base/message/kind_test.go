package message

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strconv"
	"testing"
)

func TestKindsAreUniqueAndInOneTable(t *testing.T) {
	paths, err := filepath.Glob("*.go")
	if err != nil {
		t.Fatal(err)
	}
	previousNumber := 0
	for _, path := range paths {
		for _, kind := range listKinds(t, path) {
			name := kind.Names[0].Name
			literal, isLiteral := kind.Values[0].(*ast.BasicLit)
			if path != "kind.go" || !isLiteral || len(kind.Names) > 1 {
				t.Fatalf("kind %s in %s: expected a line of its own in kind.go, with a literal number", name, path)
			}
			number, err := strconv.Atoi(literal.Value)
			if err != nil || number <= previousNumber {
				t.Fatalf("kind %s has number %s, expected one above %d", name, literal.Value, previousNumber)
			}
			previousNumber = number
		}
	}
	if previousNumber != int(Placements) {
		t.Fatalf("the last kind has number %d, expected %d", previousNumber, Placements)
	}
}

// listKinds returns the constants of type Kind in the file at path.
func listKinds(t *testing.T, path string) (kinds []*ast.ValueSpec) {
	file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	for node := range ast.Preorder(file) {
		if spec, isValue := node.(*ast.ValueSpec); isValue && len(spec.Values) > 0 {
			if typeName, isNamed := spec.Type.(*ast.Ident); isNamed && typeName.Name == "Kind" {
				kinds = append(kinds, spec)
			}
		}
	}
	return kinds
}
