package executor

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/feed"
)

// A short global record may rewrite many rows, and an era stays in memory until every home has left it. So a node that
// catches up replays the global log no faster than its homes follow.

const (
	// globalReplayTimeout is how long the global log waits for homes that do not advance, as in a cut.
	globalReplayTimeout = 2 * time.Second
	// After each timeout, the history may grow by its bound divided by excessStepDivisor.
	excessStepDivisor = 8
)

type globalReplay struct {
	// queue holds the received batches that have not been replayed.
	queue []feed.Delivery
	// oldestEra has been the result of shard.Engine.FindOldestEra since advancedAt, not counting this node's stalls.
	oldestEra  txn.Era
	advancedAt txn.Time
	// lowestFrontier is the lowest time of any home's frontier at advancedAt.
	lowestFrontier txn.Time
	// allowedBytes is the size of the history up to which the next era is admitted.
	allowedBytes int
}

// replayGlobalBatches replays the queue until it must wait for a job, or a node that catches up for its homes.
func (s *logSubscriber) replayGlobalBatches(now txn.Time) error {
	r := &s.followers.globalReplay
	for len(r.queue) > 0 && s.recovery.mayFollowLogs() && !s.isAwaitingSnapshot() && (!s.isBehindOwnHome(now) || s.tryAdmitEra(now)) {
		delivery := r.queue[0]
		if s.status.awaitsSwitch(now, &delivery.Batch) || !s.tryTakeGlobalBatch(delivery.Batch) {
			break
		}
		r.queue[0], r.queue = feed.Delivery{}, r.queue[1:]
		if err := s.appendDelivery(now, s.followers.find(txn.GlobalStream), &delivery); err != nil {
			return err
		}
	}
	return nil
}

// isBehindOwnHome is false if the node serves its region, whose work must not wait for the replay of another home.
func (s *logSubscriber) isBehindOwnHome(now txn.Time) bool {
	return !s.IsCaughtUp() || now.Sub(s.shards.GetFrontier(s.location.Region).Time) > globalReplayTimeout
}

// tryAdmitEra drops the eras that it can. It returns false if the history is still full, and waiting may shrink it.
func (s *logSubscriber) tryAdmitEra(now txn.Time) bool {
	r := &s.followers.globalReplay
	s.dropEras(now)
	byteCount, maxBytes := s.history.MeasureSupersededBytes(), getMaxEraBytes(s.shards)
	lowestFrontier := txn.NoDeadline
	for home := range s.config.Topology.GetHomes().All() {
		lowestFrontier = min(lowestFrontier, s.shards.GetFrontier(home).Time)
	}
	if oldestEra := s.shards.FindOldestEra(); byteCount <= maxBytes || oldestEra != r.oldestEra {
		r.oldestEra, r.advancedAt, r.lowestFrontier, r.allowedBytes = oldestEra, now, lowestFrontier, maxBytes
	} else if now.HasElapsed(r.advancedAt, globalReplayTimeout) {
		if isCatchingUp := lowestFrontier.Sub(r.lowestFrontier) > now.Sub(r.advancedAt)*5/4; !isCatchingUp && !s.isExecutingIn(oldestEra) {
			r.allowedBytes = byteCount + maxBytes/excessStepDivisor
		}
		r.advancedAt, r.lowestFrontier = now, lowestFrontier
	}
	return byteCount <= r.allowedBytes
}

// isExecutingIn reports whether a long transaction of era or an earlier one is running. It finishes without a later era.
func (s *logSubscriber) isExecutingIn(era txn.Era) bool {
	return s.shards.IsExecutingThrough(slices.Repeat([]txn.Seal{{Era: era, Time: txn.NoDeadline}}, s.config.Topology.GetHomes().Count()))
}
