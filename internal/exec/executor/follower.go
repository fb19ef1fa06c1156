package executor

import (
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

// maxTickGap is the time between two ticks beyond which this process was stalled. The excess is not the
// silence of a home, whose batches may be in the socket buffers.
const maxTickGap = 500 * time.Millisecond

// streamStatus is the part of a follower that logStatus copies.
type streamStatus struct {
	stream txn.Stream
	// seal and leader are those of the newest batch.
	seal   txn.Seal
	leader txn.NodeID
	// leaderLearnedAt is when the first batch of that leader since the node's start arrived.
	leaderLearnedAt txn.Time
	// heardAt is when that batch arrived, or when the node started, plus the node's stalls since then.
	heardAt  txn.Time
	isHeard  bool
	isPaused bool
}

// follower is this node's progress in one stream.
type follower struct {
	streamStatus
	subscriber *feed.Subscriber
	queue      deliveryQueue
	// sequence is that of the newest batch.
	sequence uint64
	// emptyBatchCount is the number of consecutive batches without a record that end there, since the start.
	emptyBatchCount uint64
	// afterGap is the batch that follows a gap at which the stream has stopped, or nil.
	afterGap    *feed.Delivery
	excerptEnds batchlog.ExcerptEnds
	spoolTimer  periodicTimer
	silence     streamSilence
	// suspectedAt is when slowPeerMonitor last reported the source.
	suspectedAt txn.Time
}

type followerSet struct {
	all          []*follower
	byHome       [txn.Global + 1][]*follower
	tickedAt     txn.Time
	globalReplay globalReplay
}

// measureStall returns how long this process has been stalled since the last tick.
func measureStall(now, tickedAt txn.Time) time.Duration {
	return max(now.Sub(tickedAt)-maxTickGap, 0)
}

// exemptStall removes a stall since the last tick from the silence of every stream.
func (s *followerSet) exemptStall(now txn.Time) {
	stall := measureStall(now, s.tickedAt)
	for _, f := range s.all {
		f.heardAt = min(f.heardAt.Add(stall), max(f.heardAt, now))
	}
	s.globalReplay.advancedAt = min(s.globalReplay.advancedAt.Add(stall), now)
	s.tickedAt = now
}

func newFollowerSet(now txn.Time, topology *placement.Topology) followerSet {
	set := followerSet{tickedAt: now}
	for _, stream := range topology.ListStreams() {
		f := &follower{streamStatus: streamStatus{stream: stream, heardAt: now}}
		set.all, set.byHome[stream.Home] = append(set.all, f), append(set.byHome[stream.Home], f)
	}
	return set
}

// find returns the follower of stream, or nil if the cluster has no such stream.
func (s *followerSet) find(stream txn.Stream) *follower {
	if stream.Home > txn.Global || int(stream.Partition) >= len(s.byHome[stream.Home]) {
		return nil
	}
	return s.byHome[stream.Home][stream.Partition]
}

func (x *nodeContext) findFollower(home txn.Home, id txn.ID) *follower {
	followers := x.followers.byHome[home]
	return followers[id.SelectPartition(len(followers))]
}

// receiveDeliveries is feed.Subscriber.Receive, except that global batches which a recovery has given up leave the subscriber unchanged.
func (f *follower) receiveDeliveries(now txn.Time, m message.Message) ([]feed.Delivery, error) {
	if f.stream != txn.GlobalStream {
		return f.subscriber.Receive(now, m)
	}
	previous := *f.subscriber
	deliveries, err := f.subscriber.Receive(now, m)
	if len(deliveries) > 0 && logserver.IsEraLost(deliveries[0].Batch.Seal, f.seal) {
		*f.subscriber = previous
		return nil, fmt.Errorf("seal %v cannot follow seal %v: %w", deliveries[0].Batch.Seal, f.seal, batchlog.ErrFork)
	}
	return deliveries, err
}
