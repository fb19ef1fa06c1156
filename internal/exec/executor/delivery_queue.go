package executor

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
)

const (
	// maxQueuedBytes is the size of a deliveryQueue above which its subscriber is paused.
	maxQueuedBytes = 2 << 20
	// minBacklogBatchCount is the number of batches that a source has yet to send from which its stream has a backlog.
	minBacklogBatchCount = 16
)

// deliveryQueue holds the received batches of a home's stream that the shards have not taken. A backlog costs no processor
// time in this form.
type deliveryQueue struct {
	deliveries []feed.Delivery
	byteCount  int
	// hasBacklog is set if the source had many further batches when it sent the last.
	hasBacklog bool
}

func measureDelivery(delivery *feed.Delivery) int {
	byteCount := len(delivery.Encoded)
	for _, section := range delivery.Personal {
		byteCount += len(section)
	}
	return byteCount
}

func (q *deliveryQueue) pushAll(deliveries []feed.Delivery) {
	for i := range deliveries {
		q.byteCount += measureDelivery(&deliveries[i])
		q.hasBacklog = deliveries[i].SourceSequence >= deliveries[i].Batch.Sequence+minBacklogBatchCount
	}
	if len(q.deliveries) == 0 {
		q.deliveries = deliveries
	} else {
		q.deliveries = append(q.deliveries, deliveries...)
	}
}

// isDelayed reports whether the queue of f is full, or has not moved for so long that its home could seem silent.
func (f *follower) isDelayed(now txn.Time) bool {
	return f.queue.byteCount > maxQueuedBytes || len(f.queue.deliveries) > 0 && now.Sub(f.heardAt) > readmissionSilence/2
}

// appendQueued gives the shards the queued batches that they can take now, in the order of their seals.
func (s *logSubscriber) appendQueued(now txn.Time) error {
	var delayed txn.HomeSet
	for !s.isAwaitingSnapshot() && s.recovery.mayFollowLogs() {
		f, backlogged := s.selectQueue(delayed)
		if f == nil {
			break
		}
		if s.yieldsToOwnHome(now, f) || s.awaitsOwners(&f.queue.deliveries[0].Batch) || s.shards.IsAheadOfExecution(now, f.stream.Home, f.queue.deliveries[0].Batch.Seal.Time, backlogged) {
			delayed = delayed.With(f.stream.Home)
			continue
		}
		delivery := f.queue.deliveries[0]
		f.queue.deliveries[0], f.queue.deliveries = feed.Delivery{}, f.queue.deliveries[1:]
		f.queue.byteCount -= measureDelivery(&delivery)
		s.chargeForeignBatch(now, f, &delivery.Batch)
		if err := s.appendDelivery(now, f, &delivery); err != nil {
			return err
		}
	}
	return nil
}

// selectQueue returns the follower with the lowest queued seal outside the homes in delayed, or nil. backlogged is the homes
// that have a backlog here or at their source.
func (s *logSubscriber) selectQueue(delayed txn.HomeSet) (lowest *follower, backlogged txn.HomeSet) {
	for _, f := range s.followers.all {
		queued := f.queue.deliveries
		if len(queued) == 0 && (!f.queue.hasBacklog || s.backlog.isHeld(f)) || s.backlog.isStopped(f) {
			continue
		}
		backlogged = backlogged.With(f.stream.Home)
		if len(queued) > 0 && !delayed.Contains(f.stream.Home) && (lowest == nil || queued[0].Batch.Seal.Less(lowest.queue.deliveries[0].Batch.Seal)) {
			lowest = f
		}
	}
	return lowest, backlogged
}
