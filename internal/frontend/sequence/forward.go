package sequence

import (
	"math/big"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A setval that moves its own region forward is meant to skip values. If it restarted every region from its value, those
// whose ranges lie beyond would repeat theirs. So it only raises sql.Reservation.Floor. Within the region's last reservation,
// only one gateway knows which way a setval moves. Such a call also restarts that region, and no other.

func (a *Allocator) findFloorIndex(sequence *catalog.Sequence, r sql.Reservation) int64 {
	return r.FindFloorIndex(sequence, a.region, a.topology.GetRegions().Count())
}

// applyReset discards the values of r that precede reset, the row of sequence in home Global.
func (a *Allocator) applyReset(r *reservedValues, sequence *catalog.Sequence, reset sql.Reservation) {
	if r.Generation >= reset.Generation {
		return
	}
	if r.GetCounterGeneration(a.region) != reset.GetCounterGeneration(a.region) {
		r.remainingCount = 0
	}
	reset.Index = r.Index
	r.Reservation = reset
	a.skipToFloor(r, sequence)
}

func (a *Allocator) skipToFloor(r *reservedValues, sequence *catalog.Sequence) {
	skippedCount := min(max(a.findFloorIndex(sequence, r.Reservation)-r.Index, 0), r.remainingCount)
	r.Index, r.remainingCount = r.Index+skippedCount, r.remainingCount-skippedCount
}

// countSkippedValues returns the number of values from the base of r that a setval to base skips, or -1 if base is not one
// of them.
func countSkippedValues(sequence *catalog.Sequence, r *sql.Reservation, base int64, isDrawn bool) int64 {
	distance := new(big.Int).Sub(big.NewInt(base), big.NewInt(r.GetBase(sequence)))
	count, remainder := distance.QuoRem(distance, big.NewInt(sequence.Increment), new(big.Int))
	if count.Add(count, big.NewInt(value.NewBool(isDrawn).GetInt())); remainder.Sign() != 0 || !count.IsInt64() {
		return -1
	}
	return count.Int64()
}

// resetPlan says how a setval changes its sequence.
type resetPlan struct {
	// start is the state of the sequence before the call.
	start sql.Reservation
	// advance is nil if the call restarts all regions.
	advance *sql.CounterAdvance
}

// planReset returns the plan of a setval to base. followsDraw means that the previous call has drawn the result of currval:
// values that gateways have reserved after that one then do not count.
func (s *State) planReset(sequence *catalog.Sequence, base int64, isDrawn, followsDraw bool) (resetPlan, error) {
	a, regionCount := s.allocator, s.allocator.topology.GetRegions().Count()
	values, err := s.session.RunSideEffect(a.region, sql.NewReservation(sequence.CounterID, 0))
	if err != nil {
		return resetPlan{}, err
	}
	start := sql.DecodeReservation(values[0].GetBytes())
	start.Base = start.GetBase(sequence)
	floor := countSkippedValues(sequence, &start, base, isDrawn)
	skipsValues := func(count int64) bool {
		last, exists := sequence.FindValue(a.region, regionCount, start.Base, start.SkippedCount, max(count-1, 0))
		return exists && (count == 0 || floor >= countSkippedValues(sequence, &start, last, true))
	}
	advance := &sql.CounterAdvance{Base: start.Base, Floor: floor, RegionCount: regionCount}
	switch {
	case floor < max(start.Floor, start.SkippedCount, 1):
		advance = nil
	case followsDraw && floor >= countSkippedValues(sequence, &start, s.currentValues[sequence.CounterID], true), skipsValues(start.Index):
	case skipsValues(start.DrawnCount):
		advance.RestartedRegions = txn.NewHomeSet(a.region)
	default:
		advance = nil
	}
	return resetPlan{start, advance}, nil
}

func (r resetCall) newCall() sql.InternalCall {
	if r.advance == nil {
		return sql.NewCounterReset(r.counterID, r.base, r.isDrawn)
	}
	return r.advance.NewCall(r.counterID, r.base, r.isDrawn)
}
