package sql

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// maxTrialBytes bounds the text that findDecimalForm compiles after its first attempt.
const maxTrialBytes = 256 << 10

// findPublicForm returns the compilation of s that goes into programs. The type of a numeric literal
// reveals its magnitude and whether it is an integer, and so does the type that some drivers declare for a
// parameter. The public form is that of the statement with each personal number written as a decimal. It
// declares the number with the type that its context converts it to, and Bind converts it. It starts from the hashedForm, if s has one.
//
// A number that must be an integer is declared bigint if the statement still compiles with the same result columns.
func (e *Engine) findPublicForm(c *catalog.Catalog, s *compiledStatement) *compiledStatement {
	if public := s.public.Load(); public != nil {
		return public
	}
	original := s
	if hashed := e.findHashedForm(c, s); hashed != nil {
		s = hashed.statement
	}
	public := e.findDecimalForm(c, s)
	for _, widensIntegers := range [...]bool{true, false} {
		key := public.buildPublicDescriptor(widensIntegers)
		if bytes.Equal(key, public.descriptor.withFingerprint(0)) {
			break
		}
		if candidate, err := e.findOrCompile(c, key); err == nil && slices.Equal(candidate.columns, public.columns) && candidate.canTakeArguments(s) {
			public = candidate
			break
		}
	}
	original.public.Store(public)
	return public
}

// revealsInteger reports whether the public form of p keeps a personal number an integer although a decimal would
// compile too, with other results, as in power(age, 2). A statement that discloses may reveal that.
func (e *Engine) revealsInteger(p *Prepared) bool {
	s := p.source
	if cached := s.revealsInteger.Load(); cached != nil {
		return *cached
	}
	form, isRevealed, trialBytes := e.findDecimalForm(p.catalog, s), false, 0
	for _, index := range s.listWrittenNumbers() {
		if isRevealed || s.effects.Discloses || trialBytes > maxTrialBytes {
			break
		}
		if form.parameterTypes[index].Kind == value.Numeric {
			continue
		}
		decimal, err := e.findOrCompile(p.catalog, s.descriptor.withTypes(func(types []value.Type) []value.Type {
			types[index].Kind = value.Numeric
			return types
		}))
		trialBytes += len(s.descriptor)
		isRevealed = err == nil && !bytes.Equal(e.findPublicForm(p.catalog, decimal).descriptor, p.compiled.descriptor)
	}
	s.revealsInteger.Store(&isRevealed)
	return isRevealed
}

// findDecimalForm returns s with as many personal numbers declared numeric as keep its results.
func (e *Engine) findDecimalForm(c *catalog.Catalog, s *compiledStatement) *compiledStatement {
	form, trialBytes := s, 0
	for pending := [][]int{s.listWrittenNumbers()}; len(pending) > 0 && len(pending[0]) > 0 && trialBytes <= maxTrialBytes; pending = pending[1:] {
		indexes := pending[0]
		candidate, err := e.findOrCompile(c, form.descriptor.withTypes(func(types []value.Type) []value.Type {
			for _, index := range indexes {
				types[index].Kind = value.Numeric
			}
			return append(types[:len(s.parameterTypes)], plan.OperationKindsType)
		}))
		trialBytes += len(s.descriptor)
		if err == nil && candidate.hasResultsOf(s) {
			form = candidate
		} else if half := len(indexes) / 2; half > 0 {
			pending = append(pending, indexes[:half], indexes[half:])
		}
	}
	return form
}

// listWrittenNumbers returns the indexes of the personal integers and numerics whose type may depend on
// their value: all but the client's parameters of an inferred type.
func (s *compiledStatement) listWrittenNumbers() (indexes []int) {
	if s.effects.ResolvesPersonal {
		return nil // it is never logged
	}
	declaredTypes, literalCount, _, _ := s.descriptor.decodeSource() // compileStatement has decoded the same bytes
	for i, parameterType := range s.parameterTypes {
		isInferred := i < len(declaredTypes)-literalCount && declaredTypes[i].Kind == value.Unknown
		if parameterType.IsPersonal && !isInferred && (parameterType.Kind.IsInteger() || parameterType.Kind == value.Numeric) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

func (s *compiledStatement) buildPublicDescriptor(widensIntegers bool) descriptor {
	return s.descriptor.withTypes(func(types []value.Type) []value.Type {
		for i, parameterType := range s.parameterTypes {
			if !parameterType.IsPersonal || !parameterType.Kind.IsNumber() {
				continue
			}
			switch converted := s.convertedKinds[i]; {
			case converted.IsText():
				types[i].Kind = value.Unknown // as if it were quoted
			case converted.IsNumber():
				types[i].Kind = converted
			}
			if widensIntegers && types[i].Kind.IsInteger() {
				types[i].Kind = value.Int8
			}
		}
		if !s.isPlanOnly && slices.ContainsFunc(s.numberCalls, func(call plan.NumberCall) bool { return call.IsSelectable }) {
			return types
		}
		return slices.DeleteFunc(types, func(declared value.Type) bool { return declared == plan.OperationKindsType })
	})
}

// canTakeArguments reports whether s has the personal parameters and the numbering of calls of original.
func (s *compiledStatement) canTakeArguments(original *compiledStatement) bool {
	return len(s.numberCalls) == len(original.numberCalls) &&
		slices.EqualFunc(s.parameterTypes[:len(original.parameterTypes)], original.parameterTypes, func(a, b value.Type) bool {
			return a.IsPersonal == b.IsPersonal && (a.IsPersonal || a.Kind == b.Kind || a.Kind.IsInteger() && b.Kind.IsInteger())
		})
}

// hasResultsOf reports whether s, a decimal form of original, gives its results once Reveal has converted them.
func (s *compiledStatement) hasResultsOf(original *compiledStatement) bool {
	return s.canTakeArguments(original) && !s.effects.ResolvesPersonal &&
		slices.EqualFunc(s.numberCalls, original.numberCalls, plan.NumberCall.CanReplace) &&
		slices.EqualFunc(s.columns, original.columns, func(a, b Column) bool {
			// Without a disclosure, a column whose type depends on a personal number is personal.
			return a == b || !s.effects.Discloses && a.Type.Kind == value.Numeric && b.Type.Kind.IsInteger()
		})
}

// listOperationKinds returns the plain argument of plan.OperationKindsType for the public form of s.
func (s *compiledStatement) listOperationKinds() value.Value {
	kinds := make([]byte, len(s.numberCalls))
	for i, call := range s.numberCalls {
		kinds[i] = byte(call.Result)
	}
	return value.NewText(string(kinds))
}
