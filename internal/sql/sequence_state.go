package sql

import (
	"cmp"
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// FindLastValue returns the arguments of the setval that continues sequence past every value that one of regions has reserved,
// and past usedValues. readRow reads any home.
func FindLastValue(sequence *catalog.Sequence, regions txn.HomeSet, readRow func(txn.Key) (row.Row, error), usedValues ...int64) (lastValue int64, isCalled bool, err error) {
	reservation, err := ReadCommittedReservation(sequence.CounterID, regions, readRow)
	base, limit := reservation.GetBase(sequence), map[bool]int64{true: sequence.Max, false: sequence.Min}[sequence.Increment > 0]
	for region := range regions.All() {
		if count := max(reservation.SkippedCount, reservation.GetFloor(region)); count > 0 {
			usedValues = append(usedValues, base+(count-1)*sequence.Increment)
		}
		counter, readErr := readRow(BuildCounterKey(region, sequence.CounterID))
		err = errors.Join(err, readErr)
		if count := reservation.CountReservedValues(region, counter); count > 0 {
			last, isInRange := sequence.FindValue(region, regions.Count(), base, reservation.SkippedCount, count-1)
			usedValues = append(usedValues, map[bool]int64{true: last, false: limit}[isInRange])
		}
	}
	compareValues := func(a, b int64) int { return cmp.Compare(a, b) * cmp.Compare(sequence.Increment, 0) }
	usedValues = slices.DeleteFunc(usedValues, func(v int64) bool { return compareValues(v, base) < 0 || compareValues(v, limit) > 0 })
	if len(usedValues) == 0 {
		return base, false, err
	}
	return slices.MaxFunc(usedValues, compareValues), true, err
}

// readLastValue implements eval.Context.ReadLastValue.
func readLastValue(c *eval.Context, sequence *catalog.Sequence) (int64, bool, error) {
	var regions txn.HomeSet
	for region := range c.RegionNames {
		regions = regions.With(txn.Home(region))
	}
	// An error of the Store must be returned unchanged.
	var storeErr error
	lastValue, isCalled, err := FindLastValue(sequence, regions, func(key txn.Key) (stored row.Row, err error) {
		if storeErr == nil {
			stored, storeErr = c.Store.Get(key, 0)
		}
		return stored, nil
	})
	return lastValue, isCalled, cmp.Or(storeErr, err)
}
