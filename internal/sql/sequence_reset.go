package sql

import (
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// updateGlobalCounter replaces the row in home Global of the sequence with counterID by the result of update.
func updateGlobalCounter(c *eval.Context, counterID value.Value, update func(Reservation) Reservation) (value.Value, error) {
	key := BuildCounterKey(txn.Global, counterID.GetInt())
	stored, err := c.Store.Get(key, kv.ForWrite)
	if err != nil {
		return value.Null, err
	}
	return value.Null, putSystemRow(c, key, update(DecodeReservation(stored)).encode(c.IsBeforeVersion3))
}

func (r Reservation) listRegionResets(regionCount int64) []regionReset {
	resets := make([]regionReset, regionCount)
	for region := range resets {
		resets[region] = r.getRegionReset(txn.Home(region))
	}
	return resets
}

// startGeneration returns r with another Generation. resets is indexed by region.
func (r Reservation) startGeneration(generation int64, resets []regionReset) Reservation {
	var encoded row.Row
	for _, reset := range resets {
		encoded = encoded.AppendInt(reset.generation).AppendInt(reset.floor)
	}
	r.Generation, r.regionResets = generation, string(encoded)
	return r
}

// NewCounterReset returns the call after which every region continues at or after base, or after it if isDrawn.
func NewCounterReset(counterID, base int64, isDrawn bool) InternalCall {
	return newIntegerCall("CALL domicile.set_counter($1, $2, $3)", counterID, base, value.NewBool(isDrawn).GetInt())
}

func setCounter(c *eval.Context, arguments []value.Value) (value.Value, error) {
	return updateGlobalCounter(c, arguments[0], func(current Reservation) Reservation { return current.restartAllRegions(arguments) })
}

// restartAllRegions takes the arguments of NewCounterReset.
func (r Reservation) restartAllRegions(arguments []value.Value) Reservation {
	return Reservation{Generation: r.Generation + 1, Base: arguments[1].GetInt(), SkippedCount: arguments[2].GetInt()}
}

// CounterAdvance is a setval that keeps the counters of all regions, other than perhaps the gateway's.
type CounterAdvance struct {
	// Base and Floor are as in Reservation.
	Base, Floor int64
	// Phase is the distance to Base from the last value that the sequence would have drawn without setval.
	Phase, Increment int64
	RegionCount      int
	// Region is the gateway's. It starts again at Floor if RestartsRegion is set.
	Region         txn.Home
	RestartsRegion bool
	// MaxReplacedFloor is the highest floor that the call may lower. A higher one is from a concurrent setval, which is
	// then ordered after this call.
	MaxReplacedFloor int64
}

// NewCall returns the call that performs a. It is NewCounterReset if the sequence no longer counts from a.Base, in any phase.
func (a CounterAdvance) NewCall(counterID, base int64, isDrawn bool) InternalCall {
	return newIntegerCall("CALL domicile.advance_counter($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11)",
		counterID, base, value.NewBool(isDrawn).GetInt(), a.Base, a.Floor, int64(a.RegionCount), int64(a.Region), a.Phase, a.Increment,
		a.MaxReplacedFloor, value.NewBool(a.RestartsRegion).GetInt())
}

func advanceCounter(c *eval.Context, arguments []value.Value) (value.Value, error) {
	return updateGlobalCounter(c, arguments[0], func(current Reservation) Reservation {
		phase, increment := current.Base-arguments[3].GetInt()+arguments[7].GetInt(), arguments[8].GetInt()
		if isPhase := phase == 0 || min(increment, 0) < phase && phase < max(increment, 0); current.Generation > 0 && !isPhase {
			return current.restartAllRegions(arguments)
		}
		base, floor := arguments[3].GetInt(), arguments[4].GetInt()
		currentFloor := current.GetFloor(txn.Home(arguments[6].GetInt()))
		lowersFloor := floor < currentFloor || floor == currentFloor && base != current.Base && (base < current.Base) == (increment > 0)
		resets := current.listRegionResets(arguments[5].GetInt())
		own := &resets[arguments[6].GetInt()]
		if lowersFloor && currentFloor > arguments[9].GetInt() {
			own.floor = max(own.floor, floor)
		} else if current.Base, current.Floor, own.floor = base, floor, floor; arguments[10].GetInt() != 0 {
			own.generation = current.Generation + 1
		}
		return current.startGeneration(current.Generation+1, resets)
	})
}

// NewCounterRestoration returns the call after which every region continues where it was in earlier, whose Base must be set.
// It does nothing unless the sequence has generation.
func NewCounterRestoration(counterID, generation int64, regionCount int, earlier Reservation) InternalCall {
	call := newIntegerCall("CALL domicile.restore_counter($1, $2, $3, $4)", counterID, generation, int64(regionCount))
	earlier.Index = 0
	call.Arguments = append(call.Arguments, value.NewBytea(earlier.encode(false)))
	return call
}

func restoreCounter(c *eval.Context, arguments []value.Value) (value.Value, error) {
	return updateGlobalCounter(c, arguments[0], func(current Reservation) Reservation {
		if current.Generation != arguments[1].GetInt() {
			return current
		}
		earlier := DecodeReservation(arguments[3].GetBytes())
		return earlier.startGeneration(current.Generation+1, earlier.listRegionResets(arguments[2].GetInt()))
	})
}
