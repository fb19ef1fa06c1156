package builtin

import (
	"net/netip"

	"github.com/domicile-db/domicile/internal/sql/value"
)

func newNetworkConversion(to value.Kind) UnaryFunc {
	return func(_ *Environment, v value.Value) (value.Value, error) {
		return value.NewNetwork(to, v.GetNetwork()), nil
	}
}

func listNetworkFunctions() []*Function {
	// Two networks are disjoint unless one contains the other.
	defineOverlap := func(name string, acceptsLengths func(left, right int) bool) *Function {
		return defineBinary(name, value.Inet, value.Inet, value.Bool, func(_ *Environment, a, b value.Value) (value.Value, error) {
			left, right := a.GetNetwork(), b.GetNetwork()
			return value.NewBool(left.Overlaps(right) && acceptsLengths(left.Bits(), right.Bits())), nil
		})
	}
	defineAccessor := func(name string, result value.Kind, get func(netip.Prefix) value.Value) *Function {
		return defineUnary(name, value.Inet, result, func(_ *Environment, a value.Value) (value.Value, error) { return get(a.GetNetwork()), nil })
	}
	return append(listKindComparisons(value.Inet),
		defineOverlap("<<", func(left, right int) bool { return left > right }),
		defineOverlap("<<=", func(left, right int) bool { return left >= right }),
		defineOverlap(">>", func(left, right int) bool { return left < right }),
		defineOverlap(">>=", func(left, right int) bool { return left <= right }),
		defineOverlap("&&", func(int, int) bool { return true }),
		defineUnary("network", value.Inet, value.CIDR, newNetworkConversion(value.CIDR)),
		defineAccessor("host", value.Text, func(prefix netip.Prefix) value.Value { return value.NewText(value.FormatAddress(prefix.Addr())) }),
		defineAccessor("masklen", value.Int4, func(prefix netip.Prefix) value.Value { return value.NewInt(int64(prefix.Bits())) }),
		defineAccessor("family", value.Int4, func(prefix netip.Prefix) value.Value {
			if prefix.Addr().Is4() {
				return value.NewInt(4)
			}
			return value.NewInt(6)
		}),
	)
}
