package builtin

import (
	"math/bits"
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

// sortValues sorts values stably, and returns them.
func (o *chargedOrder) sortValues(values []value.Value) []value.Value {
	o.err = o.env.chargeSteps(len(values) / comparisonsPerStep * bits.Len(uint(len(values))))
	MergeSort(values, o.compare)
	return values
}

// MergeSort is a stable sort whose comparisons are fixed, so that they can be charged. Those of Go's sorts may change with its release.
func MergeSort[T any](items []T, compare func(a, b T) int) {
	merged := make([]T, 0, len(items))
	for runLength := 1; runLength < len(items); runLength *= 2 {
		for runs := range slices.Chunk(items, 2*runLength) {
			left, right := runs[:min(runLength, len(runs))], runs[min(runLength, len(runs)):]
			for merged = merged[:0]; len(left) > 0 && len(right) > 0; {
				if compare(left[0], right[0]) <= 0 {
					merged, left = append(merged, left[0]), left[1:]
				} else {
					merged, right = append(merged, right[0]), right[1:]
				}
			}
			copy(runs, append(merged, left...))
		}
	}
}
