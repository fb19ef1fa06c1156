package sequence

import (
	"math/big"

	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A setval that moves its own region forward is meant to skip values. If it restarted every region from its value, those
// whose ranges lie beyond would repeat theirs. So it only raises sql.Reservation.Floor.

func (a *Allocator) findFloorIndex(sequence *catalog.Sequence, r sql.Reservation) int64 {
	return r.FindFloorIndex(sequence, a.region, a.topology.GetRegions().Count())
}

// applyReset discards the values of r that precede reset, the row of sequence in home Global.
func (a *Allocator) applyReset(r *reservedValues, sequence *catalog.Sequence, reset sql.Reservation) {
	if r.Generation < reset.Generation {
		r.Reservation, r.remainingCount = reset, 0
	} else if r.Generation == reset.Generation && r.Floor < reset.Floor {
		r.Floor = reset.Floor
		a.skipToFloor(r, sequence)
	}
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

// findForwardStart returns the state of sequence if a setval to base moves this region forward, and otherwise nil.
// followsDraw means that the previous call has drawn the result of currval: values that gateways have reserved after that one
// then do not count.
func (s *State) findForwardStart(sequence *catalog.Sequence, base int64, isDrawn, followsDraw bool) (*sql.Reservation, error) {
	a := s.allocator
	if earlier, isUnpublished := s.findLastReset(sequence.CounterID); isUnpublished && earlier.start == nil {
		return nil, nil
	}
	values, err := s.session.RunSideEffect(a.region, sql.NewReservation(sequence.CounterID, 0))
	if err != nil {
		return nil, err
	}
	start := sql.DecodeReservation(values[0].GetBytes())
	usedCount := max(start.Floor, start.SkippedCount, 1)
	last, exists := sequence.FindValue(a.region, a.topology.GetRegions().Count(), start.GetBase(sequence), start.SkippedCount, max(start.Index-1, 0))
	if followsDraw {
		last, exists = s.currentValues[sequence.CounterID], true
	}
	if start.Index > 0 {
		usedCount = max(usedCount, countSkippedValues(sequence, &start, last, true))
	}
	if !exists || countSkippedValues(sequence, &start, base, isDrawn) < usedCount {
		return nil, nil
	}
	return &start, nil
}

func (r resetCall) newCall() sql.InternalCall {
	if r.start == nil {
		return sql.NewCounterReset(r.sequence.CounterID, r.base, r.isDrawn)
	}
	return sql.NewCounterAdvance(r.sequence.CounterID, r.base, r.isDrawn, r.start.Generation, countSkippedValues(r.sequence, r.start, r.base, r.isDrawn))
}
