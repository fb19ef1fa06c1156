package sql

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// findPublicForm returns the compilation of s that goes into programs. The type of a numeric literal
// reveals its magnitude, and so does the type that some drivers declare for a parameter. The public
// form declares each personal number with the type that its context converts it to, and Bind converts it.
//
// Where the context gives no type, an integer is declared bigint if the statement still compiles with
// the same result columns. A number that is not an integer then stays distinct from one that is
// where it changes the meaning, as in a division.
func (e *Engine) findPublicForm(c *catalog.Catalog, s *compiledStatement) *compiledStatement {
	if public := s.public.Load(); public != nil {
		return public
	}
	public := s
	for _, widensIntegers := range [...]bool{true, false} {
		key := s.buildPublicDescriptor(widensIntegers)
		if bytes.Equal(key, s.descriptor.withFingerprint(0)) {
			break
		}
		if candidate, err := e.findOrCompile(c, key); err == nil && candidate.canReplace(s) {
			public = candidate
			break
		}
	}
	s.public.Store(public)
	return public
}

func (s *compiledStatement) buildPublicDescriptor(widensIntegers bool) descriptor {
	// compileStatement has decoded the same bytes.
	declaredTypes, literalCount, text, _ := s.descriptor.decodeSource()
	kinds := make([]value.Kind, len(declaredTypes))
	for i, parameterType := range s.parameterTypes {
		if kinds[i] = declaredTypes[i].Kind; !parameterType.IsPersonal || !parameterType.Kind.IsNumber() {
			continue
		}
		switch converted := s.convertedKinds[i]; {
		case converted.IsText():
			kinds[i] = value.Unknown // as if it were quoted
		case converted.IsNumber():
			kinds[i] = converted
		}
		if widensIntegers && kinds[i].IsInteger() {
			kinds[i] = value.Int8
		}
	}
	return newDescriptor(kinds, literalCount, text)
}

// canReplace reports whether s has the result columns and the personal parameters of original.
func (s *compiledStatement) canReplace(original *compiledStatement) bool {
	return slices.Equal(s.columns, original.columns) &&
		slices.EqualFunc(s.parameterTypes, original.parameterTypes, func(a, b value.Type) bool { return a.IsPersonal == b.IsPersonal })
}

// castArgument converts plain from the kind that the client gave it to its kind in the public form.
func castArgument(plain value.Value, from, to value.Kind) (value.Value, error) {
	if from == to {
		return plain, nil
	}
	cast, err := builtin.ResolveCast(value.NewType(from), value.NewType(to), builtin.Explicit)
	if err != nil {
		return value.Null, err
	}
	return cast.Apply(&builtin.Environment{}, plain)
}
