package builtin

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// ChargeComparison precedes each of the many comparisons of one call. One large value may take part in all of them.
func (e *Environment) ChargeComparison(a, b value.Value) error {
	switch {
	case e == nil || !a.IsLarge() && !b.IsLarge() && e.stepCount == 0:
		return nil
	case a.GetKind() == value.Text || a.GetKind() == value.Bytea:
		return e.chargeSteps(min(a.CountReadSteps(), b.CountReadSteps()))
	}
	return e.chargeSteps(a.CountReadSteps() + b.CountReadSteps())
}

// chargedOrder is value.Compare with ChargeComparison. Its results are arbitrary once err is set.
type chargedOrder struct {
	env          *Environment
	isDescending bool
	err          error
}

func (o *chargedOrder) compare(a, b value.Value) int {
	if o.err == nil {
		o.err = o.env.ChargeComparison(a, b)
	}
	if o.err != nil {
		return 0
	} else if o.isDescending {
		a, b = b, a
	}
	return value.Compare(a, b)
}

// sortValues is a stable merge sort, which overwrites values. The comparisons of Go's sorts, and so their steps, may change with its release.
func (o *chargedOrder) sortValues(values []value.Value) []value.Value {
	merged := make([]value.Value, 0, len(values))
	for runLength := 1; runLength < len(values) && o.err == nil; runLength *= 2 {
		o.err = o.env.chargeSteps(len(values) / comparisonsPerStep)
		for runs := range slices.Chunk(values, 2*runLength) {
			left, right := runs[:min(runLength, len(runs))], runs[min(runLength, len(runs)):]
			for len(left) > 0 && len(right) > 0 {
				if o.compare(left[0], right[0]) <= 0 {
					merged, left = append(merged, left[0]), left[1:]
				} else {
					merged, right = append(merged, right[0]), right[1:]
				}
			}
			merged = append(append(merged, left...), right...)
		}
		values, merged = merged, values[:0]
	}
	return values
}
