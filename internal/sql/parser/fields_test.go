package parser_test

import (
	"go/ast"
	"go/importer"
	goparser "go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const treePackage = "github.com/pganalyze/pg_query_go/v6"

// unreadFields lists the fields of parse tree nodes that no code needs to read, by the reason.
var unreadFields = map[string]string{
	"no syntax sets it": `
		AlterPublicationStmt.ForAllTables AlterOwnerStmt.Relation AlterSeqStmt.ForIdentity AlterTableCmd.Recurse CallStmt.Funcexpr CallStmt.Outargs CaseExpr.Casecollid CaseExpr.Casetype
		CoalesceExpr.Coalescecollid CoalesceExpr.Coalescetype ColumnDef.CollOid ColumnDef.CookedDefault ColumnDef.Generated
		ColumnDef.Identity ColumnDef.IdentitySequence ColumnDef.Inhcount ColumnDef.IsFromType ColumnDef.IsLocal ColumnDef.IsNotNull
		ColumnDef.Storage CommonTableExpr.Ctecolcollations CommonTableExpr.Ctecolnames CommonTableExpr.Ctecoltypes
		CommonTableExpr.Ctecoltypmods CommonTableExpr.Cterecursive CommonTableExpr.Cterefcount Constraint.CookedExpr
		Constraint.Inhcount Constraint.OldConpfeqop Constraint.OldPktableOid Constraint.ResetDefaultTblspc CreateSeqStmt.ForIdentity
		CreateSeqStmt.OwnerId CreateStmt.Constraints IndexElem.Indexcolname IndexStmt.Deferrable IndexStmt.ExcludeOpNames
		IndexStmt.Idxcomment IndexStmt.IndexOid IndexStmt.Initdeferred IndexStmt.Isconstraint IndexStmt.OldCreateSubid
		IndexStmt.OldFirstRelfilelocatorSubid IndexStmt.OldNumber IndexStmt.Primary IndexStmt.ResetDefaultTblspc
		IndexStmt.Transformed JoinExpr.Rtindex MinMaxExpr.Inputcollid MinMaxExpr.Minmaxcollid MinMaxExpr.Minmaxtype
		NamedArgExpr.Argnumber NullTest.Argisrow RenameStmt.Behavior RowExpr.Colnames RowExpr.RowTypeid SQLValueFunction.Type
		SubLink.SubLinkId TypeName.TypeOid TypeName.Typemod VacuumRelation.Oid`,
	"set only with another field that is refused": `
		AlterTableCmd.Num Constraint.AccessMethod Constraint.Exclusions
		Constraint.WhereClause CopyStmt.IsProgram CreateTrigStmt.Constrrel CreateTrigStmt.Deferrable CreateTrigStmt.Initdeferred
		DefElem.Defaction GroupingSet.Content PublicationObjSpec.Name TransactionStmt.Gid`,
	"redundant, or not part of the statement": `
		Constraint.InitiallyValid DeallocateStmt.Isall DefElem.ArgLocation ObjectWithArgs.Objfuncargs ParseResult.Version
		RangeFunction.IsRowsfrom RangeFunction.Lateral ScanResult.Version`,
	"no effect without inheritance, grant options or grouping sets": `
		Constraint.IsNoInherit RangeVar.Inh GrantRoleStmt.Behavior GrantStmt.Behavior SelectStmt.GroupDistinct`,
	"selects only among PostgreSQL's locks": `
		DropStmt.Concurrent IndexStmt.Concurrent LockStmt.Nowait`,
	"read from the statement's tokens": `
		AlterEnumStmt.OldVal DeclareCursorStmt.Query PrepareStmt.Query ViewStmt.Query`,
	"tunes only PostgreSQL's storage": `
		DefElem.Defnamespace VacuumStmt.Options`,
}

// Each field of a node that the SQL engine or the protocol layer consumes must be read, to implement or to
// refuse it. Otherwise a clause would be accepted and ignored.
func TestEveryFieldOfAConsumedNodeIsRead(t *testing.T) {
	var unread, expected []string
	for node, isRead := range collectReadFields(t) {
		for field := range node.Underlying().(*types.Struct).Fields() {
			if name := field.Name(); field.Exported() && !isRead[name] && name != "Location" && name != "Xpr" {
				unread = append(unread, node.Obj().Name()+"."+name)
			}
		}
	}
	for _, fields := range unreadFields {
		expected = append(expected, strings.Fields(fields)...)
	}
	assert.ElementsMatch(t, expected, unread)
}

// collectReadFields returns the fields of each node type that are selected, directly or through a getter.
func collectReadFields(t *testing.T) map[*types.Named]map[string]bool {
	readFields := map[*types.Named]map[string]bool{}
	for _, selection := range listSelections(t) {
		receiver := selection.Recv()
		// The indexes before the last are those of embedded fields.
		for _, index := range selection.Index()[:len(selection.Index())-1] {
			receiver = dereferenceType(receiver).Underlying().(*types.Struct).Field(index).Type()
		}
		node, isNamed := dereferenceType(receiver).(*types.Named)
		if !isNamed || node.Obj().Pkg() == nil || node.Obj().Pkg().Path() != treePackage {
			continue
		}
		if _, isStruct := node.Underlying().(*types.Struct); isStruct {
			if readFields[node] == nil {
				readFields[node] = map[string]bool{}
			}
			readFields[node][strings.TrimPrefix(selection.Obj().Name(), "Get")] = true
		}
	}
	return readFields
}

func dereferenceType(typ types.Type) types.Type {
	if pointer, isPointer := typ.(*types.Pointer); isPointer {
		return pointer.Elem()
	}
	return typ
}

// listSelections type-checks the packages that consume parse trees, without their tests.
func listSelections(t *testing.T) map[*ast.SelectorExpr]*types.Selection {
	const format = `{{.ImportPath}}|{{.Export}}|{{.Dir}}|{{if not .DepOnly}}{{join .GoFiles " "}}{{end}}`
	output, err := exec.CommandContext(t.Context(), "go", "list", "-export", "-deps", "-f", format, "../...", "../../frontend/...").Output()
	require.NoError(t, err)
	exportFiles, fileSet := map[string]string{}, token.NewFileSet()
	config := types.Config{Importer: importer.ForCompiler(fileSet, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exportFiles[path]) })}
	info := &types.Info{Selections: map[*ast.SelectorExpr]*types.Selection{}}
	// A package is listed after its dependencies.
	for line := range strings.Lines(string(output)) {
		columns := strings.Split(line, "|")
		exportFiles[columns[0]] = columns[1]
		var files []*ast.File
		for name := range strings.FieldsSeq(columns[3]) {
			file, err := goparser.ParseFile(fileSet, filepath.Join(columns[2], name), nil, 0)
			require.NoError(t, err)
			files = append(files, file)
		}
		_, err := config.Check(columns[0], fileSet, files, info)
		require.NoError(t, err)
	}
	return info.Selections
}
