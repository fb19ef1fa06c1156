package plan

import (
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The steps that have read the keys of a sort also pay for it, unless one row's keys cost more than maxKeySkew times the
// mean, plus minSkewedStepCount. That row may be parsed again for each other row.
const maxKeySkew, minSkewedStepCount = 16, 64

// sortSkewedRows sorts items stably and charges each comparison, if their keys are skewed. Otherwise it returns false.
func sortSkewedRows[T any](c *eval.Context, keys []sortKey, items []T, getRow func(T) []value.Value) (isSorted bool, err error) {
	totalCount, maxCount := 0, 0
	for _, item := range items {
		stepCount, row := 0, getRow(item)
		for _, key := range keys {
			if v := row[key.target]; v.IsLarge() {
				stepCount += v.CountReadSteps()
			}
		}
		totalCount, maxCount = totalCount+stepCount, max(maxCount, stepCount)
	}
	if maxCount <= minSkewedStepCount+maxKeySkew*totalCount/max(len(items), 1) {
		return false, nil
	}
	builtin.MergeSort(items, func(a, b T) int {
		x, y := getRow(a), getRow(b)
		for i := 0; i < len(keys) && err == nil; i++ {
			err = c.ChargeComparison(x[keys[i].target], y[keys[i].target])
		}
		if err != nil {
			return 0
		}
		return compareByKeys(keys, x, y)
	})
	return true, err
}
