package sequence

import (
	"math"
	"math/big"
	"slices"

	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A setval restarts all regions only if its value is not past the last restart of the sequence. Any other call moves
// sql.Reservation.Floor, and restarts the caller's region if that may have drawn past the value. The other regions keep their
// counters: a late forward call cannot be told from a deliberate rewind, and must not make them repeat values.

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
	r.skipToIndex(a.findFloorIndex(sequence, r.Reservation))
}

func (r *reservedValues) skipToIndex(index int64) {
	skippedCount := min(max(index-r.Index, 0), r.remainingCount)
	r.Index, r.remainingCount = r.Index+skippedCount, r.remainingCount-skippedCount
}

// discardOvertakenValues discards the values of r if another gateway has reserved later ones and the request may call setval.
// An argument that is computed from one of them would rewind the region. It checks each sequence once for each request.
func (s *State) discardOvertakenValues(r *reservedValues, sequence *catalog.Sequence) error {
	if s.drawnCounters[sequence.CounterID] {
		return nil
	}
	if r.remainingCount > 0 && s.session.MayCallSetval() {
		current, err := s.readCounter(sequence)
		if err != nil {
			return err
		}
		if current.Index != r.Index+r.remainingCount {
			r.remainingCount, r.rapidCount = 0, 0
		}
	}
	s.drawnCounters[sequence.CounterID] = true
	return nil
}

// readCounter returns the state of sequence in the gateway's region, after the calls of setval that have committed. Its
// Index covers the draws after those. An interval past the floor belongs to a call that may never commit.
func (s *State) readCounter(sequence *catalog.Sequence) (sql.Allocation, error) {
	if err := s.publishQueues(sequence.CounterID); err != nil {
		return sql.Allocation{}, err
	}
	current, err := s.allocateValues(sql.AllocateNothing, sequence, 0, sql.CounterSkip{})
	floorIndex := s.allocator.findFloorIndex(sequence, current.Reservation)
	for _, interval := range current.Intervals {
		if interval.Start <= floorIndex {
			current.Index = max(current.Index, interval.End)
		}
	}
	return current, err
}

// measurePhase returns the distance, which has the sign of the increment, from the last value that sequence would have drawn
// without setval to base.
func measurePhase(sequence *catalog.Sequence, base int64) int64 {
	distance := new(big.Int).Sub(big.NewInt(base), big.NewInt(sequence.First))
	phase := distance.Mod(distance, big.NewInt(sequence.Increment)).Int64()
	if sequence.Increment < 0 && phase != 0 {
		phase += sequence.Increment
	}
	return phase
}

// computeFloor returns sql.Reservation.Base and Floor after a setval to base that keeps the counters of start. Base moves by less
// than one increment, so that base is among its values. floor is -1 if either overflows.
func computeFloor(sequence *catalog.Sequence, start *sql.Reservation, base int64, isDrawn bool) (alignedBase, floor int64) {
	aligned := new(big.Int).Add(big.NewInt(start.Base), big.NewInt(measurePhase(sequence, base)-measurePhase(sequence, start.Base)))
	count := new(big.Int).Sub(big.NewInt(base), aligned)
	count.Quo(count, big.NewInt(sequence.Increment)).Add(count, big.NewInt(value.NewBool(isDrawn).GetInt()))
	if !aligned.IsInt64() || !count.IsInt64() {
		return 0, -1
	}
	return aligned.Int64(), count.Int64()
}

// planAdvance returns how a setval to base changes sequence from the state start, or nil if it restarts all regions.
// followsDraw means that the previous call has drawn the result of currval.
// The two then count as one step, since discardOvertakenValues has made any higher draw concurrent with the request.
func (s *State) planAdvance(sequence *catalog.Sequence, start sql.Allocation, base int64, isDrawn, followsDraw bool) *sql.CounterAdvance {
	a, regionCount := s.allocator, s.allocator.topology.GetRegions().Count()
	alignedBase, floor := computeFloor(sequence, &start.Reservation, base, isDrawn)
	if floor < max(start.SkippedCount, 1) {
		return nil
	}
	skipsValue := func(drawn int64) bool {
		return base == drawn && isDrawn || base != drawn && (base > drawn) == (sequence.Increment > 0)
	}
	lastReserved, exists := sequence.FindValue(a.region, regionCount, alignedBase, start.SkippedCount, max(start.Index-1, 0))
	skipsReservedValues := exists && (start.Index == 0 || skipsValue(lastReserved))
	advance := &sql.CounterAdvance{
		Base: alignedBase, Floor: floor, Phase: measurePhase(sequence, base), Increment: sequence.Increment, RegionCount: regionCount,
		Region: a.region, MaxReplacedFloor: math.MaxInt64,
	}
	skipsCurrentValue := skipsValue(s.currentValues[sequence.CounterID] + alignedBase - start.Base)
	if s.drawnCounters[sequence.CounterID] && skipsCurrentValue {
		// The draw was past the floor of its time, so a higher floor is concurrent with the request.
		advance.MaxReplacedFloor = 0
	}
	// Another attempt of the same call may have reserved the next value, which only a restart can return again.
	nextIndex := a.findFloorIndex(sequence, sql.Reservation{Generation: 1, Base: alignedBase, SkippedCount: start.SkippedCount, Floor: floor})
	isNextReserved := slices.ContainsFunc(start.Intervals, func(reserved sql.IndexInterval) bool { return reserved.Start <= nextIndex && nextIndex < reserved.End })
	isForward := followsDraw && skipsCurrentValue || skipsReservedValues && !isNextReserved
	advance.RestartsRegion = !isForward
	return advance
}
