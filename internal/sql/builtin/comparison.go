package builtin

import (
	"iter"

	"github.com/domicile-db/domicile/internal/sql/value"
)

var (
	integerKinds = []value.Kind{value.Int2, value.Int4, value.Int8}
	floatKinds   = []value.Kind{value.Float4, value.Float8}
	// orderedKinds are the kinds other than integers and floats that have min and max.
	orderedKinds = []value.Kind{
		value.Numeric, value.Text, value.Char, value.Date, value.Timestamp, value.Timestamptz, value.Interval, value.OID,
	}
)

var comparisonTable = [...]struct {
	names string
	// results is the result if the left operand is less than, equal to and greater than the right.
	results         [3]bool
	compareIntegers BinaryFunc
}{
	{"=", [3]bool{false, true, false}, func(_ *Environment, a, b value.Value) (value.Value, error) {
		return value.NewBool(a.GetInt() == b.GetInt()), nil
	}},
	{"<> !=", [3]bool{true, false, true}, func(_ *Environment, a, b value.Value) (value.Value, error) {
		return value.NewBool(a.GetInt() != b.GetInt()), nil
	}},
	{"<", [3]bool{true, false, false}, func(_ *Environment, a, b value.Value) (value.Value, error) {
		return value.NewBool(a.GetInt() < b.GetInt()), nil
	}},
	{"<=", [3]bool{true, true, false}, func(_ *Environment, a, b value.Value) (value.Value, error) {
		return value.NewBool(a.GetInt() <= b.GetInt()), nil
	}},
	{">", [3]bool{false, false, true}, func(_ *Environment, a, b value.Value) (value.Value, error) {
		return value.NewBool(a.GetInt() > b.GetInt()), nil
	}},
	{">=", [3]bool{false, true, true}, func(_ *Environment, a, b value.Value) (value.Value, error) {
		return value.NewBool(a.GetInt() >= b.GetInt()), nil
	}},
}

func newComparison(results [3]bool) BinaryFunc {
	return func(_ *Environment, a, b value.Value) (value.Value, error) {
		return value.NewBool(results[value.Compare(a, b)+1]), nil
	}
}

func listComparisons() []*Function {
	var functions []*Function
	for _, entry := range comparisonTable {
		compare := newComparison(entry.results)
		for left, right := range iteratePairs(integerKinds) {
			functions = append(functions, defineBinary(entry.names, left, right, value.Bool, entry.compareIntegers))
		}
		for left, right := range iteratePairs(floatKinds) {
			functions = append(functions, defineBinary(entry.names, left, right, value.Bool, compare))
		}
		for _, kind := range append([]value.Kind{value.Bool, value.Bytea, value.UUID, value.JSONB, value.Record}, orderedKinds...) {
			functions = append(functions, defineBinary(entry.names, kind, kind, value.Bool, compare))
		}
	}
	return functions
}

func iteratePairs(kinds []value.Kind) iter.Seq2[value.Kind, value.Kind] {
	return func(yield func(left, right value.Kind) bool) {
		for _, left := range kinds {
			for _, right := range kinds {
				if !yield(left, right) {
					return
				}
			}
		}
	}
}
