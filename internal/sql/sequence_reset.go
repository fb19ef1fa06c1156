package sql

import (
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// updateGlobalCounter replaces the row in home Global of the sequence with counterID by the result of update.
func updateGlobalCounter(c *eval.Context, counterID int64, update func(Reservation) Reservation) error {
	key := BuildCounterKey(txn.Global, counterID)
	stored, err := c.Store.Get(key, kv.ForWrite)
	if err != nil {
		return err
	}
	return putSystemRow(c, key, update(DecodeReservation(stored)).encode(c.IsBeforeVersion3))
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
	return value.Null, updateGlobalCounter(c, arguments[0].GetInt(), func(current Reservation) Reservation {
		return current.restartAllRegions(arguments[1].GetInt(), arguments[2].GetInt())
	})
}

func (r Reservation) restartAllRegions(base, skippedCount int64) Reservation {
	return Reservation{Generation: r.Generation + 1, Base: base, SkippedCount: skippedCount}
}

// CounterAdvance is a setval that keeps the counters of all regions, other than perhaps the gateway's. It is stored in JSON.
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

// applyTo returns the global row of the sequence after a, or restarted if current no longer counts from a.Base, in any phase.
func (a CounterAdvance) applyTo(current, restarted Reservation) Reservation {
	phase := current.Base - a.Base + a.Phase
	if isPhase := phase == 0 || min(a.Increment, 0) < phase && phase < max(a.Increment, 0); current.Generation > 0 && !isPhase {
		return restarted
	}
	currentFloor := current.GetFloor(a.Region)
	lowersFloor := a.Floor < currentFloor || a.Floor == currentFloor && a.Base != current.Base && (a.Base < current.Base) == (a.Increment > 0)
	resets := current.listRegionResets(int64(a.RegionCount))
	own := &resets[a.Region]
	if lowersFloor && currentFloor > a.MaxReplacedFloor {
		own.floor = max(own.floor, a.Floor)
	} else if current.Base, current.Floor, own.floor = a.Base, a.Floor, a.Floor; a.RestartsRegion {
		own.generation = current.Generation + 1
	}
	return current.startGeneration(current.Generation+1, resets)
}

func advanceCounter(c *eval.Context, arguments []value.Value) (value.Value, error) {
	advance := CounterAdvance{
		Base: arguments[3].GetInt(), Floor: arguments[4].GetInt(), RegionCount: int(arguments[5].GetInt()), Region: txn.Home(arguments[6].GetInt()),
		Phase: arguments[7].GetInt(), Increment: arguments[8].GetInt(), MaxReplacedFloor: arguments[9].GetInt(), RestartsRegion: arguments[10].GetInt() != 0,
	}
	return value.Null, updateGlobalCounter(c, arguments[0].GetInt(), func(current Reservation) Reservation {
		return advance.applyTo(current, current.restartAllRegions(arguments[1].GetInt(), arguments[2].GetInt()))
	})
}

func restoreCounter(c *eval.Context, arguments []value.Value) (value.Value, error) {
	return value.Null, updateGlobalCounter(c, arguments[0].GetInt(), func(current Reservation) Reservation {
		if current.Generation != arguments[1].GetInt() {
			return current
		}
		earlier := DecodeReservation(arguments[3].GetBytes())
		return earlier.startGeneration(current.Generation+1, earlier.listRegionResets(arguments[2].GetInt()))
	})
}
