package sql

import (
	"bytes"
	"sort"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Only the lost batches of a recovered log had the number of its lost reservations. So each counter of the region skips
// minLostDrawCount values plus 1/lostDrawDivisor of those that it has reserved, but at most 1/lostDrawDivisor of those that remain.
const (
	minLostDrawCount = 1_000_000
	lostDrawDivisor  = 8
	// recoveryCounterID is that of no sequence. Its row has the argument of the region's last NewLostDrawSkip.
	recoveryCounterID = 0
	// maxCounterValue leaves room for further reservations below the overflow of a counter.
	maxCounterValue = 1<<63 - 1<<40
)

// EstimateLostDraws returns the number of values that a recovery skips in a counter with reservedCount used and remainingCount unused ones.
func EstimateLostDraws(reservedCount, remainingCount int64) int64 {
	return min(minLostDrawCount+reservedCount/lostDrawDivisor, remainingCount/lostDrawDivisor)
}

// NewLostDrawSkip returns the call that advances all counters of the gateway's region. A repetition with the same recoveryID has no effect.
func NewLostDrawSkip(recoveryID int64) InternalCall {
	return newIntegerCall("CALL domicile.skip_lost_draws($1)", recoveryID)
}

func defineLostDrawRoutine() plpgsql.SystemRoutine {
	routine := defineInternalRoutine("skip_lost_draws", value.Void, homedEffects, skipLostDraws, "recovery_id")
	routine.MinVersion = 5
	return routine
}

func skipLostDraws(c *eval.Context, arguments []value.Value) (value.Value, error) {
	key, recoveryRow := BuildCounterKey(c.Home, recoveryCounterID), row.Row{}.AppendInt(arguments[0].GetInt())
	if stored, err := c.Store.Get(key, kv.ForWrite); err != nil || bytes.Equal(stored, recoveryRow) {
		return value.Null, err
	}
	for _, sequence := range c.Catalog.ListSequences() {
		err := updateRegionCounter(c, sequence.CounterID, func(global Reservation, counter *regionCounter, _ *counterBacklog) {
			reservedCount := max(counter.reservedCount, global.FindFloorIndex(sequence, c.Home, len(c.RegionNames)))
			remainingCount := global.CountValues(sequence, c.Home, len(c.RegionNames), func(int64) bool { return true }) - reservedCount
			if skippedCount := EstimateLostDraws(reservedCount, remainingCount); skippedCount > 0 {
				counter.reservedCount = reservedCount + skippedCount
			}
		})
		if err != nil {
			return value.Null, err
		}
	}
	return value.Null, putSystemRow(c, key, recoveryRow)
}

// CountValues returns the length of the longest prefix of the values of region after r that satisfy isCounted.
func (r Reservation) CountValues(sequence *catalog.Sequence, region txn.Home, regionCount int, isCounted func(int64) bool) int64 {
	return int64(sort.Search(maxCounterValue, func(index int) bool {
		drawn, exists := sequence.FindValue(region, regionCount, r.GetBase(sequence), r.SkippedCount, int64(index))
		return !exists || !isCounted(drawn)
	}))
}
