package sql

import (
	"sort"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A sequence has one counter in each region, and a row in home Global once setval has been called:
//
//	in a region, counterRelation   (generation, number of values reserved)
//	in Global, counterRelation     (generation, value, 1 if that value counts as drawn[, 0, SkippedCount after the last forward setval])

// Reservation is consecutive values of one region's share of a sequence.
type Reservation struct {
	// Generation counts the calls of setval that restarted the regions. Base and SkippedCount are from the last, if there was one.
	Generation, Base, SkippedCount int64
	// Index is the number of values that the region had reserved before in this generation.
	Index int64
	// Floor, unless it is 0, is the number of values from Base that a forward setval has skipped. Such a call keeps the
	// generation, so the regions beyond its value repeat none of theirs.
	Floor int64
}

var sequenceRoutines = []plpgsql.SystemRoutine{
	defineInternalRoutine("reserve_values", value.Bytea, homedEffects, reserveValues, "counter_id", "count"),
	defineInternalRoutine("set_counter", value.Void, globalEffects, setCounter, "counter_id", "base", "skipped_count"),
	defineInternalRoutine("reserve_values_from", value.Bytea, homedEffects, reserveValues, "counter_id", "count", "generation", "min_index"),
	defineInternalRoutine("advance_counter", value.Void, globalEffects, setCounter, "counter_id", "base", "skipped_count", "generation", "floor_count"),
}

// BuildCounterKey returns the key of the row of a sequence in home.
func BuildCounterKey(home txn.Home, counterID int64) txn.Key {
	return txn.NewKey(home, counterRelation).AppendInt(counterID)
}

// IsCounterRow reports whether key is a result of BuildCounterKey.
func IsCounterRow(key txn.Key) bool { return key.GetRelation() == counterRelation }

// CountReservedValues returns the number of values of r's generation that counter, a region's row or nil, has reserved.
func (r Reservation) CountReservedValues(counter row.Row) int64 {
	var generation, count int64
	decodeIntegers(counter, &generation, &count)
	if generation != r.Generation {
		return 0
	}
	return count
}

// EncodeCounter returns the row of a region that has reserved count values of r's generation.
func (r Reservation) EncodeCounter(count int64) row.Row {
	return row.Row{}.AppendInt(r.Generation).AppendInt(count)
}

// DecodeReservation decodes the result of NewReservation, or the row in home Global.
func DecodeReservation(stored row.Row) (r Reservation) {
	if rest := decodeIntegers(stored, &r.Generation, &r.Base, &r.SkippedCount, &r.Index); len(rest) > 0 {
		decodeIntegers(rest, &r.Floor)
	}
	return r
}

func (r Reservation) encode() row.Row {
	encoded := row.Row{}.AppendInt(r.Generation).AppendInt(r.Base).AppendInt(r.SkippedCount).AppendInt(r.Index)
	if r.Floor != 0 {
		return encoded.AppendInt(r.Floor)
	}
	return encoded
}

// GetBase returns the value of sequence from which r counts.
func (r Reservation) GetBase(sequence *catalog.Sequence) int64 {
	if r.Generation == 0 {
		return sequence.First
	}
	return r.Base
}

// FindFloorIndex returns the number of values of region that r.Floor skips.
func (r Reservation) FindFloorIndex(sequence *catalog.Sequence, region txn.Home, regionCount int) int64 {
	base := r.GetBase(sequence)
	first, hasFirst := sequence.FindValue(region, regionCount, base, r.Floor, 0)
	return int64(sort.Search(int(r.Floor), func(index int) bool {
		found, exists := sequence.FindValue(region, regionCount, base, r.SkippedCount, int64(index))
		return !exists || hasFirst && (found == first || (found > first) == (sequence.Increment > 0))
	}))
}

// NewReservationFrom is NewReservation, and skips the indexes below minIndex if the sequence is in generation.
func NewReservationFrom(counterID, count, generation, minIndex int64) InternalCall {
	return newIntegerCall("SELECT domicile.reserve_values_from($1, $2, $3, $4)", counterID, count, generation, minIndex)
}

// NewCounterAdvance returns the call that raises Reservation.Floor in generation, and is NewCounterReset in any other.
func NewCounterAdvance(counterID, base int64, isDrawn bool, generation, floor int64) InternalCall {
	return newIntegerCall("CALL domicile.advance_counter($1, $2, $3, $4, $5)", counterID, base, value.NewBool(isDrawn).GetInt(), generation, floor)
}

// NewReservation returns the query that reserves count values in the gateway's home.
func NewReservation(counterID, count int64) InternalCall {
	return newIntegerCall("SELECT domicile.reserve_values($1, $2)", counterID, count)
}

func reserveValues(c *eval.Context, arguments []value.Value) (value.Value, error) {
	global, err := c.Store.Get(BuildCounterKey(txn.Global, arguments[0].GetInt()), 0)
	if err != nil {
		return value.Null, err
	}
	reservation, key := DecodeReservation(global), BuildCounterKey(c.Home, arguments[0].GetInt())
	counter, err := c.Store.Get(key, kv.ForWrite)
	if err != nil {
		return value.Null, err
	}
	reservation.Index = reservation.CountReservedValues(counter)
	if len(arguments) > 2 && arguments[2].GetInt() == reservation.Generation {
		reservation.Index = max(reservation.Index, arguments[3].GetInt())
	}
	counter = reservation.EncodeCounter(reservation.Index + arguments[1].GetInt())
	return value.NewBytea(reservation.encode()), putSystemRow(c, key, counter)
}

// NewCounterReset returns the call after which every region continues at or after base, or after it if isDrawn.
func NewCounterReset(counterID, base int64, isDrawn bool) InternalCall {
	return newIntegerCall("CALL domicile.set_counter($1, $2, $3)", counterID, base, value.NewBool(isDrawn).GetInt())
}

func setCounter(c *eval.Context, arguments []value.Value) (value.Value, error) {
	key := BuildCounterKey(txn.Global, arguments[0].GetInt())
	stored, err := c.Store.Get(key, kv.ForWrite)
	if err != nil {
		return value.Null, err
	}
	next := Reservation{Generation: DecodeReservation(stored).Generation + 1, Base: arguments[1].GetInt(), SkippedCount: arguments[2].GetInt()}
	if current := DecodeReservation(stored); len(arguments) > 3 && arguments[3].GetInt() == current.Generation {
		next = current
		next.Floor = max(next.Floor, arguments[4].GetInt())
	}
	return value.Null, putSystemRow(c, key, next.encode())
}
