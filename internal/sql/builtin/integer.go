package builtin

import (
	"math"
	"math/bits"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/decimal"
)

// wrapInteger sign-extends the bits of v that an integer kind holds.
func wrapInteger(kind value.Kind, v int64) int64 {
	switch kind {
	case value.Int2:
		return int64(int16(v))
	case value.Int4:
		return int64(int32(v))
	}
	return v
}

// newInteger returns v, or 22003 if fits is false or v is outside the range of kind.
func newInteger(kind value.Kind, v int64, fits bool) (value.Value, error) {
	if !fits || wrapInteger(kind, v) != v {
		return value.Null, sqlerr.New(sqlerr.NumericValueOutOfRange, "%s out of range", kind)
	}
	return value.NewInt(v), nil
}

func listIntegerFunctions() []*Function {
	var functions []*Function
	for left, right := range iteratePairs(integerKinds) {
		functions = append(functions, listIntegerArithmetic(left, right)...)
	}
	for _, kind := range integerKinds {
		functions = append(functions, listSingleKindIntegerFunctions(kind)...)
	}
	return functions
}

func listIntegerArithmetic(left, right value.Kind) []*Function {
	kind := max(left, right)
	return []*Function{
		defineBinary("+", left, right, kind, func(_ *Environment, a, b value.Value) (value.Value, error) {
			sum, fits := row.AddChecked(a.GetInt(), b.GetInt())
			return newInteger(kind, sum, fits)
		}),
		defineBinary("-", left, right, kind, func(_ *Environment, a, b value.Value) (value.Value, error) {
			difference := a.GetInt() - b.GetInt()
			return newInteger(kind, difference, (difference < a.GetInt()) == (b.GetInt() > 0))
		}),
		defineBinary("*", left, right, kind, func(_ *Environment, a, b value.Value) (value.Value, error) {
			x, y := a.GetInt(), b.GetInt()
			high, low := bits.Mul64(uint64(x), uint64(y))
			// The signed product fits if its high word is the sign extension of its low word.
			signedHigh := int64(high) - x>>63&y - y>>63&x
			return newInteger(kind, int64(low), signedHigh == int64(low)>>63)
		}),
		defineBinary("/", left, right, kind, func(_ *Environment, a, b value.Value) (value.Value, error) {
			if b.GetInt() == 0 {
				return value.Null, decimal.NewDivisionByZeroError()
			}
			return newInteger(kind, a.GetInt()/b.GetInt(), a.GetInt() != math.MinInt64 || b.GetInt() != -1)
		}),
	}
}

func listSingleKindIntegerFunctions(kind value.Kind) []*Function {
	defineBitwise := func(name string, right value.Kind, apply func(a, b int64) int64) *Function {
		return defineBinary(name, kind, right, kind, func(_ *Environment, a, b value.Value) (value.Value, error) {
			return value.NewInt(wrapInteger(kind, apply(a.GetInt(), b.GetInt()))), nil
		})
	}
	// PostgreSQL leaves an oversized shift count to the processor; x86-64 and ARM64 mask it.
	shiftMask := int64(31)
	if kind == value.Int8 {
		shiftMask = 63
	}
	return []*Function{
		defineBitwise("&", kind, func(a, b int64) int64 { return a & b }),
		defineBitwise("|", kind, func(a, b int64) int64 { return a | b }),
		defineBitwise("#", kind, func(a, b int64) int64 { return a ^ b }),
		defineBitwise("<<", value.Int4, func(a, b int64) int64 { return a << (b & shiftMask) }),
		defineBitwise(">>", value.Int4, func(a, b int64) int64 { return a >> (b & shiftMask) }),
		defineBinary("% mod", kind, kind, kind, func(_ *Environment, a, b value.Value) (value.Value, error) {
			if b.GetInt() == 0 {
				return value.Null, decimal.NewDivisionByZeroError()
			}
			return value.NewInt(a.GetInt() % b.GetInt()), nil
		}),
		defineUnary("+", kind, kind, returnArgument),
		defineUnary("~", kind, kind, func(_ *Environment, a value.Value) (value.Value, error) {
			return value.NewInt(^a.GetInt()), nil
		}),
		defineUnary("-", kind, kind, func(_ *Environment, a value.Value) (value.Value, error) {
			return newInteger(kind, -a.GetInt(), a.GetInt() != math.MinInt64)
		}),
		defineUnary("@ abs", kind, kind, func(_ *Environment, a value.Value) (value.Value, error) {
			return newInteger(kind, max(a.GetInt(), -a.GetInt()), a.GetInt() != math.MinInt64)
		}),
	}
}

func returnArgument(_ *Environment, a value.Value) (value.Value, error) { return a, nil }
