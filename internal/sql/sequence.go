package sql

import (
	"slices"
	"sort"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A sequence has one row in each region, and a row in home Global once setval has been called:
//
//	in a region, counterRelation   a list of regionCounter, the newest first
//	in Global, counterRelation     a Reservation whose Index is 0

// maxRetainedCounterCount bounds the counters in a region's row. Only logged programs of version 3 use the older ones.
const maxRetainedCounterCount = 16

// Reservation is consecutive values of one region's share of a sequence.
type Reservation struct {
	// Generation counts the calls of setval. Base and SkippedCount are from the last that restarted all regions, if there was one.
	// Later calls may have moved Base by less than one increment.
	Generation, Base, SkippedCount int64
	// Index is the number of values that the region had reserved before.
	Index int64
	// Floor, unless it is 0, is the number of values from Base that a forward setval has skipped. The regions beyond its value
	// keep their counters, and so repeat none of their values.
	Floor int64
	// regionResets is a row with the regionReset of each region. It is empty after a restart of all.
	regionResets string
}

// regionReset is the Generation in which a region's counter started, and the Floor of that region's own last setval.
type regionReset struct{ generation, floor int64 }

// regionCounter counts the values that a region has reserved since the setval with generation.
type regionCounter struct{ generation, reservedCount int64 }

var sequenceRoutines = []plpgsql.SystemRoutine{
	// This occurs only in logged programs.
	defineInternalRoutine("reserve_values", value.Bytea, homedEffects, reserveValues, "counter_id", "count"),
	defineInternalRoutine("allocate_values", value.Bytea, homedEffects, allocateValues, "mode", "counter_id", "count", "generation", "min_index"),
	defineInternalRoutine("enqueue_resets", value.Void, homedEffects, enqueueResets, "call_count", "data"),
	defineInternalRoutine("dequeue_resets", value.Void, homedEffects, dequeueResets, "counter_id"),
	defineInternalRoutine("publish_resets", value.Void, globalEffects, publishResets, "call_count", "data"),
	defineAnnouncementRoutine(),
	defineLostDrawRoutine(),
	// The remaining routines occur only in logged programs before version 4.
	defineInternalRoutine("set_counter", value.Void, globalEffects, setCounter, "counter_id", "base", "skipped_count"),
	defineInternalRoutine("reserve_values_from", value.Bytea, homedEffects, reserveValues, "counter_id", "count", "generation", "min_index"),
	defineInternalRoutine("advance_counter", value.Void, globalEffects, advanceCounter,
		"counter_id", "base", "skipped_count", "start_base", "floor_count", "region_count", "region_index", "phase", "step", "max_replaced_floor", "restarts_region"),
	defineInternalRoutine("reserve_retained_values", value.Int8, homedEffects, reserveRetainedValues, "counter_id", "count", "generation", "min_index"),
	defineInternalRoutine("restore_counter", value.Void, globalEffects, restoreCounter, "counter_id", "generation", "region_count", "data"),
}

// BuildCounterKey returns the key of the row of a sequence in home.
func BuildCounterKey(home txn.Home, counterID int64) txn.Key {
	return txn.NewKey(home, counterRelation).AppendInt(counterID)
}

// IsCounterRow reports whether key is one of the rows of a sequence.
func IsCounterRow(key txn.Key) bool {
	return key.GetRelation() == counterRelation || key.GetRelation() == counterBacklogRelation
}

// GetCounterGeneration returns the Generation in which the current counter of region started.
func (r Reservation) GetCounterGeneration(region txn.Home) int64 {
	return r.getRegionReset(region).generation
}

// GetFloor returns the Floor that applies to region. No other region's setval lowers it below that of its own.
func (r Reservation) GetFloor(region txn.Home) int64 {
	return max(r.Floor, r.getRegionReset(region).floor)
}

func (r Reservation) getRegionReset(region txn.Home) regionReset {
	reset := regionReset{generation: r.Generation}
	for home, rest := txn.Home(0), row.Row(r.regionResets); home <= region && len(rest) > 0; home++ {
		rest = decodeIntegers(rest, &reset.generation, &reset.floor)
	}
	return reset
}

// decodeCounters also returns the index of the counter with generation, or -1. Earlier releases wrote one counter.
func decodeCounters(stored row.Row, generation int64) (counters []regionCounter, index int) {
	for len(stored) > 0 {
		var counter regionCounter
		stored = decodeIntegers(stored, &counter.generation, &counter.reservedCount)
		counters = append(counters, counter)
	}
	return counters, slices.IndexFunc(counters, func(counter regionCounter) bool { return counter.generation == generation })
}

func encodeCounters(counters []regionCounter) (stored row.Row) {
	for _, counter := range counters[:min(len(counters), maxRetainedCounterCount)] {
		stored = stored.AppendInt(counter.generation).AppendInt(counter.reservedCount)
	}
	return stored
}

// reserveValues returns the index, at least minIndex, of the first of count values.
func (c *regionCounter) reserveValues(count, minIndex int64) int64 {
	index := max(c.reservedCount, minIndex)
	c.reservedCount = index + count
	return index
}

// CountReservedValues returns the number of current values that stored, the row of region or nil, has reserved.
func (r Reservation) CountReservedValues(region txn.Home, stored row.Row) int64 {
	if counters, index := decodeCounters(stored, r.GetCounterGeneration(region)); index >= 0 {
		return counters[index].reservedCount
	}
	return 0
}

// EncodeCounter returns the row in which region has reserved count current values.
func (r Reservation) EncodeCounter(region txn.Home, count int64) row.Row {
	return row.Row{}.AppendInt(r.GetCounterGeneration(region)).AppendInt(count)
}

// DecodeReservation decodes the result of NewReservation, or the row in home Global.
func DecodeReservation(stored row.Row) (r Reservation) {
	r.regionResets = string(decodeIntegers(stored, &r.Generation, &r.Base, &r.SkippedCount, &r.Index, &r.Floor))
	return r
}

func (r Reservation) encode(isBeforeVersion3 bool) row.Row {
	encoded := row.Row{}.AppendInt(r.Generation).AppendInt(r.Base).AppendInt(r.SkippedCount).AppendInt(r.Index)
	if isBeforeVersion3 {
		return encoded
	}
	return append(encoded.AppendInt(r.Floor), r.regionResets...)
}

// GetBase returns the value of sequence from which r counts.
func (r Reservation) GetBase(sequence *catalog.Sequence) int64 {
	if r.Generation == 0 {
		return sequence.First
	}
	return r.Base
}

// FindFloorIndex returns the number of values of region that GetFloor skips.
func (r Reservation) FindFloorIndex(sequence *catalog.Sequence, region txn.Home, regionCount int) int64 {
	base, floor := r.GetBase(sequence), r.GetFloor(region)
	first, hasFirst := sequence.FindValue(region, regionCount, base, floor, 0)
	return int64(sort.Search(int(floor), func(index int) bool {
		found, exists := sequence.FindValue(region, regionCount, base, r.SkippedCount, int64(index))
		return !exists || hasFirst && (found == first || (found > first) == (sequence.Increment > 0))
	}))
}

func reserveValues(c *eval.Context, arguments []value.Value) (value.Value, error) {
	global, err := c.Store.Get(BuildCounterKey(txn.Global, arguments[0].GetInt()), 0)
	if err != nil {
		return value.Null, err
	}
	reservation, key := DecodeReservation(global), BuildCounterKey(c.Home, arguments[0].GetInt())
	stored, err := c.Store.Get(key, kv.ForWrite)
	if err != nil {
		return value.Null, err
	}
	generation, minIndex := reservation.GetCounterGeneration(c.Home), int64(0)
	if len(arguments) > 2 && arguments[2].GetInt() == generation {
		minIndex = arguments[3].GetInt()
	}
	counters, index := decodeCounters(stored, generation)
	current := regionCounter{generation: generation}
	if index >= 0 {
		current = counters[index]
		counters = slices.Delete(counters, index, index+1)
	}
	reservation.Index = current.reserveValues(arguments[1].GetInt(), minIndex)
	if stored = encodeCounters(slices.Insert(counters, 0, current)); c.IsBeforeVersion3 {
		stored = reservation.EncodeCounter(c.Home, current.reservedCount)
	}
	return value.NewBytea(reservation.encode(c.IsBeforeVersion3)), putSystemRow(c, key, stored)
}

func reserveRetainedValues(c *eval.Context, arguments []value.Value) (value.Value, error) {
	key := BuildCounterKey(c.Home, arguments[0].GetInt())
	stored, err := c.Store.Get(key, kv.ForWrite)
	counters, index := decodeCounters(stored, arguments[2].GetInt())
	if err != nil || index < 0 {
		return value.Null, err
	}
	firstIndex := counters[index].reserveValues(arguments[1].GetInt(), arguments[3].GetInt())
	return value.NewInt(firstIndex), putSystemRow(c, key, encodeCounters(counters))
}
