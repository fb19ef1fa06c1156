package sequence

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

func (s *State) allocateValues(mode sql.AllocationMode, counterID, count int64, skip sql.CounterSkip) (sql.Allocation, error) {
	values, err := s.session.RunSideEffect(s.allocator.region, sql.NewAllocation(mode, counterID, count, skip))
	if err != nil {
		return sql.Allocation{}, err
	}
	return sql.DecodeAllocation(values[0])
}

// allocateAfterQueue allocates in mode. If that finds the counter outdated, it publishes the region's queue and allocates in
// retryMode. A reset that is queued meanwhile is concurrent with the caller, and is ordered after it.
func (s *State) allocateAfterQueue(mode, retryMode sql.AllocationMode, sequence *catalog.Sequence, count int64, skip sql.CounterSkip) (sql.Allocation, error) {
	result, err := s.allocateValues(mode, sequence.CounterID, count, skip)
	if err == nil && result.NeedsPublication() {
		if err = s.publishResets(result.Queue); err == nil {
			result, err = s.allocateValues(retryMode, sequence.CounterID, count, sql.CounterSkip{}) // the queue may have lowered the floor
		}
	}
	result.Base = result.GetBase(sequence)
	return result, err
}

// followResets discards the values of r that precede the published calls of setval on sequence, or those of queued. It publishes
// the latter unless they only skip values of this region, up to minIndex.
func (s *State) followResets(r *reservedValues, sequence *catalog.Sequence, queued []sql.CounterReset) (minIndex int64, err error) {
	a := s.allocator
	if queued, err = sql.ListUnpublishedResets(queued, s.session.ReadGlobalRow); err != nil {
		return 0, err
	}
	stored, err := s.session.ReadGlobalRow(sql.BuildCounterKey(txn.Global, sequence.CounterID))
	if err != nil {
		return 0, err
	}
	published := sql.DecodeReservation(stored)
	if a.applyReset(r, sequence, published); len(queued) == 0 {
		return 0, nil
	}
	committed, generation := published.ApplyResets(queued), published.GetCounterGeneration(a.region)
	if committed.GetCounterGeneration(a.region) != generation || r.GetCounterGeneration(a.region) != generation ||
		committed.GetBase(sequence) != published.GetBase(sequence) {
		if err := s.publishResets(queued); err != nil {
			return 0, err
		}
		return s.followResets(r, sequence, nil)
	}
	minIndex = a.findFloorIndex(sequence, committed)
	r.skipToIndex(minIndex)
	return minIndex, nil
}

// PublishQueuedResets publishes the calls of setval that have committed in the gateway's region for the sequences with counterIDs.
func (s *State) PublishQueuedResets(counterIDs []int64) error {
	var queued []sql.CounterReset
	for _, counterID := range counterIDs {
		current, err := s.allocateValues(sql.AllocateNothing, counterID, 0, sql.CounterSkip{})
		if err != nil {
			return err
		}
		queued = append(queued, current.Queue...)
	}
	if queued == nil {
		return nil
	}
	return s.publishResets(queued)
}

func (s *State) publishResets(queued []sql.CounterReset) error {
	_, err := s.session.RunSideEffect(txn.Global, sql.NewResetPublication(sql.AnyCallCount, queued))
	return err
}
