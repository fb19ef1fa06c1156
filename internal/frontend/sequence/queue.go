package sequence

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

func (s *State) allocateValues(mode sql.AllocationMode, sequence *catalog.Sequence, count int64, skip sql.CounterSkip) (sql.Allocation, error) {
	values, err := s.session.RunSideEffect(s.allocator.region, sql.NewAllocation(mode, sequence.CounterID, count, skip))
	if err != nil {
		return sql.Allocation{}, err
	}
	result, err := sql.DecodeAllocation(values[0])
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
		committed.GetBase(sequence) != published.GetBase(sequence) || committed.GetFloor(a.region) < published.GetFloor(a.region) {
		if err := s.publishResets(queued); err != nil {
			return 0, err
		}
		return s.followResets(r, sequence, nil)
	}
	minIndex = a.findFloorIndex(sequence, committed)
	r.skipToIndex(minIndex)
	return minIndex, nil
}

// PublishQueuedResets publishes the committed calls of setval on the sequences with counterIDs, and removes them from the queues of
// the gateway's region.
func (s *State) PublishQueuedResets(counterIDs []int64) error {
	err := s.publishQueues(counterIDs...)
	for index := 0; index < len(counterIDs) && err == nil; index++ {
		// This also raises the session's token above a publication by another gateway.
		_, err = s.session.RunSideEffect(s.allocator.region, sql.NewResetDequeue(counterIDs[index]))
	}
	return err
}

func (s *State) publishQueues(counterIDs ...int64) error {
	var queued []sql.CounterReset
	for _, counterID := range counterIDs {
		resets, err := s.session.ReadQueuedResets(counterID)
		if err != nil {
			return err
		}
		queued = append(queued, resets...)
	}
	queued, err := sql.ListUnpublishedResets(queued, s.session.ReadGlobalRow)
	if len(queued) == 0 {
		return err
	}
	return s.publishResets(queued)
}

func (s *State) publishResets(queued []sql.CounterReset) error {
	_, err := s.session.RunSideEffect(txn.Global, sql.NewResetPublication(sql.AnyCallCount, queued))
	return err
}
