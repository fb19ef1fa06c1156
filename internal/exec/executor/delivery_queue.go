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

// isDelayedHere reports whether f appends no batch because this node has too much work, and not because it awaits another log.
func (s *logSubscriber) isDelayedHere(f *follower) bool {
	if f.seal.Era > s.history.GetNewestEra() || s.backlog.isStopped(f) {
		return false
	}
	if len(f.queue.deliveries) > 0 {
		return !s.awaitsOwners(&f.queue.deliveries[0].Batch)
	}
	return f.isPaused
}

// mayAppend reports whether the shards can take the first queued batch of f. The region's own log has no bound while it must deliver
// the commands of a copy of other homes.
func (s *logSubscriber) mayAppend(now txn.Time, f *follower) bool {
	if len(f.queue.deliveries) == 0 || s.backlog.isStopped(f) {
		return false
	}
	batch := &f.queue.deliveries[0].Batch
	deliversCopy := f.stream.Home == s.location.Region && s.backlog.transfers.GetAwaitedHomes() != 0
	return !s.awaitsOwners(batch) && (deliversCopy || !s.shards.IsPendingFull(now, f.stream, batch.Seal.Time)) && !s.yieldsToOwnHome(now, f)
}

// appendQueued gives the shards the queued batches that they can take now, in the order of their seals.
func (s *logSubscriber) appendQueued(now txn.Time) error {
	for !s.isAwaitingSnapshot() && s.recovery.mayFollowLogs() {
		f := s.selectQueue(now)
		if f == nil {
			break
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

// checkDelayedQueues updates mayResume.
func (s *logSubscriber) checkDelayedQueues(now txn.Time) {
	s.mayResume = s.recovery.mayFollowLogs() && s.selectQueue(now) != nil
}

// selectQueue returns the follower with the lowest queued seal for which mayAppend holds, or nil.
func (s *logSubscriber) selectQueue(now txn.Time) (lowest *follower) {
	for _, f := range s.followers.all {
		if s.mayAppend(now, f) && (lowest == nil || f.queue.deliveries[0].Batch.Seal.Less(lowest.queue.deliveries[0].Batch.Seal)) {
			lowest = f
		}
	}
	return lowest
}
