package sql

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// maxIntervalCount bounds counterBacklog.Intervals. Past it, the indexes between the two closest intervals are skipped.
const maxIntervalCount = 64

// IndexInterval is the indexes from Start to before End among a region's values of a sequence.
type IndexInterval struct{ Start, End int64 }

// AllocationMode says what NewAllocation reserves. Logged programs hold its values.
type AllocationMode int64

const (
	// AllocateNothing returns the empty interval at the region's counter.
	AllocateNothing AllocationMode = iota
	// AllocateNext advances the region's counter.
	AllocateNext
	// AllocateAhead leaves the counter, which will skip the indexes. It serves the draws after an uncommitted forward setval.
	AllocateAhead
)

// Allocation is the result of NewAllocation.
type Allocation struct {
	// Reservation is the global row of the sequence. Its Index is the first of Count reserved ones.
	Reservation
	Count int64
	// Intervals holds the indexes that AllocateAhead has reserved past the counter, in ascending order.
	Intervals []IndexInterval
}

// CounterSkip makes the region's counter with Generation continue at or after Index.
type CounterSkip struct{ Generation, Index int64 }

// counterBacklog is the disjoint, ascending indexes that are reserved ahead of the region's counter with Generation.
type counterBacklog struct {
	Intervals  []IndexInterval
	Generation int64
}

// NewAllocation returns the query that reserves between 1 and count consecutive indexes in the gateway's region, subject to skip.
// With a count of 0, AllocateNext only applies skip.
func NewAllocation(mode AllocationMode, counterID, count int64, skip CounterSkip) InternalCall {
	return newIntegerCall("SELECT domicile.allocate_values($1, $2, $3, $4, $5)", int64(mode), counterID, count, skip.Generation, skip.Index)
}

// DecodeAllocation decodes the result of NewAllocation.
func DecodeAllocation(result value.Value) (a Allocation, err error) {
	rest, err := decodeJSONRow(decodeIntegers(result.GetBytes(), &a.Count), &a.Intervals)
	a.Reservation = DecodeReservation(rest)
	return a, err
}

func allocateValues(c *eval.Context, arguments []value.Value) (result value.Value, err error) {
	mode, count, skip := AllocationMode(arguments[0].GetInt()), arguments[2].GetInt(), CounterSkip{arguments[3].GetInt(), arguments[4].GetInt()}
	err = updateRegionCounter(c, arguments[1].GetInt(), func(global Reservation, counter *regionCounter, backlog *counterBacklog) {
		var reserved IndexInterval
		minIndex := counter.reservedCount
		if skip.Generation == counter.generation {
			minIndex = max(minIndex, skip.Index)
		}
		switch {
		case mode == AllocateNothing:
			reserved = IndexInterval{minIndex, minIndex}
		case mode != AllocateAhead:
			reserved = backlog.findFreeInterval(minIndex, count)
			counter.reservedCount = reserved.End
		case skip.Generation == counter.generation:
			reserved = backlog.findFreeInterval(minIndex, count)
			backlog.addInterval(reserved)
		default:
			// A concurrent setval has restarted the counter. The caller's is ordered after it, and so after its draws.
			reserved = IndexInterval{skip.Index, skip.Index + count}
		}
		global.Index = reserved.Start
		result = value.NewBytea(slices.Concat(row.Row{}.AppendInt(reserved.End-reserved.Start), encodeJSONRow(backlog.Intervals), global.encode(false)))
	})
	return result, err
}

// updateRegionCounter calls update with the global row of a sequence, and with its current counter and backlog in c.Home,
// which it then stores.
func updateRegionCounter(c *eval.Context, counterID int64, update func(Reservation, *regionCounter, *counterBacklog)) error {
	counterKey, backlogKey := BuildCounterKey(c.Home, counterID), BuildCounterBacklogKey(c.Home, counterID).AppendInt(0)
	storedGlobal, globalErr := c.Store.Get(BuildCounterKey(txn.Global, counterID), 0)
	storedCounter, counterErr := c.Store.Get(counterKey, kv.ForWrite)
	storedBacklog, backlogErr := c.Store.Get(backlogKey, kv.ForWrite)
	var backlog counterBacklog
	_, err := decodeJSONRow(storedBacklog, &backlog)
	if err = cmp.Or(globalErr, counterErr, backlogErr, err); err != nil {
		return err
	}
	global := DecodeReservation(storedGlobal)
	counter := regionCounter{global.GetCounterGeneration(c.Home), global.CountReservedValues(c.Home, storedCounter)}
	if backlog.Generation != counter.generation {
		backlog = counterBacklog{Generation: counter.generation}
	}

	update(global, &counter, &backlog)

	backlog.Intervals = slices.DeleteFunc(backlog.Intervals, func(interval IndexInterval) bool { return interval.End <= counter.reservedCount })
	if len(backlog.Intervals) > 0 {
		err = putSystemRow(c, backlogKey, encodeJSONRow(backlog))
	} else if storedBacklog != nil {
		err = putSystemRow(c, backlogKey, nil)
	}
	return cmp.Or(err, putSystemRow(c, counterKey, global.EncodeCounter(c.Home, counter.reservedCount)))
}

// findFreeInterval returns the first consecutive indexes from minIndex on that are in none of b.Intervals, at most count.
func (b *counterBacklog) findFreeInterval(minIndex, count int64) IndexInterval {
	for _, interval := range b.Intervals {
		if minIndex < interval.Start {
			return IndexInterval{minIndex, min(minIndex+count, interval.Start)}
		}
		minIndex = max(minIndex, interval.End)
	}
	return IndexInterval{minIndex, minIndex + count}
}

// addInterval adds a result of findFreeInterval to b.Intervals.
func (b *counterBacklog) addInterval(added IndexInterval) {
	b.Intervals = append(b.Intervals, added)
	slices.SortFunc(b.Intervals, func(x, y IndexInterval) int { return cmp.Compare(x.Start, y.Start) })
	measureGap := func(index int) int64 { return b.Intervals[index+1].Start - b.Intervals[index].End }
	for len(b.Intervals) > 1 {
		closest := 0
		for index := range len(b.Intervals) - 1 {
			if measureGap(index) < measureGap(closest) {
				closest = index
			}
		}
		if measureGap(closest) > 0 && len(b.Intervals) <= maxIntervalCount {
			return
		}
		b.Intervals = slices.Replace(b.Intervals, closest, closest+2, IndexInterval{b.Intervals[closest].Start, b.Intervals[closest+1].End})
	}
}
