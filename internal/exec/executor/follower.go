package executor

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

const (
	// eraScheduleInterval is the time between repeats of the era schedule to this node's home logs.
	eraScheduleInterval = 250 * time.Millisecond
	// spoolRequestInterval is the time between the requests of a node that takes a stream from another zone.
	spoolRequestInterval = 100 * time.Millisecond
	// maxTickGap is the time between two ticks beyond which this process was stalled. The excess is not the
	// silence of a home, whose batches may be in the socket buffers.
	maxTickGap = 500 * time.Millisecond
)

// streamStatus is the part of a follower that logStatus copies.
type streamStatus struct {
	stream txn.Stream
	// seal and leader are those of the newest batch.
	seal   txn.Seal
	leader txn.NodeID
	// heardAt is when that batch arrived, or when the node started, plus the node's stalls since then.
	heardAt  txn.Time
	isHeard  bool
	isPaused bool
}

// follower is this node's progress in one stream.
type follower struct {
	streamStatus
	subscriber *feed.Subscriber
	// sequence is that of the newest batch.
	sequence uint64
	// emptyBatchCount is the number of consecutive batches without a record that end there, since the start.
	emptyBatchCount uint64
	// afterGap is the batch that follows a gap at which the stream has stopped, or nil.
	afterGap    *feed.Delivery
	excerptEnds batchlog.ExcerptEnds
	spoolTimer  periodicTimer
}

type followerSet struct {
	all           []*follower
	byHome        [txn.Global + 1][]*follower
	scheduleTimer periodicTimer
	tickedAt      txn.Time
	lateEra       lateEraState
	globalReplay  globalReplay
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

func (x *Executor) findFollower(home txn.Home, id txn.ID) *follower {
	followers := x.followers.byHome[home]
	return followers[id.SelectPartition(len(followers))]
}

// subscribe follows each stream from this region's replicas of it, this zone's first.
func (x *Executor) subscribe() {
	for _, f := range x.followers.all {
		replicas := x.config.Topology.ListReplicas(x.location.Region, f.stream)
		f.subscriber = feed.NewSubscriber(feed.SubscriberConfig{
			Self: x.config.Self, Stream: f.stream, IsSliced: true, NextSequence: f.sequence + 1, Send: x.config.Send,
			Sources: slices.Concat(replicas[x.location.Zone:], replicas[:x.location.Zone]),
		})
	}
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

func (x *Executor) receiveBatches(now txn.Time, m message.Message) error {
	stream, err := feed.PeekStream(m)
	f := x.followers.find(stream)
	if err != nil || f == nil {
		x.config.Logger.Warn("dropped batches of an unknown stream", "from", m.From)
		return nil
	}
	if x.isStopped(f) || !x.mayFollowLogs() {
		return nil
	}
	deliveries, err := f.receiveDeliveries(now, m)
	if errors.Is(err, feed.ErrTruncated) {
		x.requireSnapshotAfterVerification(err)
	} else if err != nil {
		x.config.Logger.Warn("dropped batches", "stream", stream, "from", m.From, "error", err)
	}
	if len(deliveries) > 0 {
		if request, isNeeded := logserver.NewSpoolRequest(x.config.Topology, x.config.Self, m.From, stream); isNeeded && f.spoolTimer.fire(now, spoolRequestInterval) {
			x.config.Send(request)
		}
	}
	if stream == txn.GlobalStream {
		x.followers.globalReplay.queue = append(x.followers.globalReplay.queue, deliveries...)
		return x.replayGlobalBatches(now)
	}
	for i := 0; i < len(deliveries) && !x.isAwaitingSnapshot(); i++ {
		if err := x.appendDelivery(now, f, &deliveries[i]); err != nil {
			return err
		}
	}
	return nil
}

func (x *Executor) appendDelivery(now txn.Time, f *follower, delivery *feed.Delivery) error {
	batch, stream := &delivery.Batch, f.stream
	if batch.Sequence == f.sequence+1 {
		f.excerptEnds.ObserveBatch(f.seal.Time, batch)
	} else if !x.tryCrossGap(f, delivery) {
		return nil
	}
	if f.emptyBatchCount++; len(batch.Entries) > 0 {
		f.emptyBatchCount = 0
	}
	x.shards.Dependencies.ObserveBatch(stream, batch.Seal, len(batch.Entries) > 0)
	// A submission goes to the newest leader, and needs a position above the seal. The rest can wait for a tick.
	affectsSubmissions := batch.Leader != f.leader || batch.Seal.Time > now
	f.sequence, f.seal, f.leader, f.heardAt, f.isHeard = batch.Sequence, batch.Seal, batch.Leader, now, true
	if affectsSubmissions {
		x.publishStatus()
	}
	x.submitter.observeBatch(now, stream, batch)
	if stream.Home == txn.Global {
		return x.appendGlobalBatch(now, batch)
	}
	return x.appendHomeBatch(now, stream, delivery)
}

func (x *Executor) receiveCertificate(m message.Message) error {
	stream, certificate, err := logserver.DecodeCertificate(m)
	if err == nil && (stream.Home != x.location.Region || x.followers.find(stream) == nil) {
		err = fmt.Errorf("certificate of stream %v, which is not of this region's home", stream)
	}
	if err == nil {
		x.shards.AddCertificate(stream, certificate)
	}
	return err
}

func (x *Executor) appendGlobalBatch(now txn.Time, batch *txn.Batch) error {
	views := x.history.GetViews()
	results, err := x.history.Append(batch, x.config.Evaluate, x.config.Self)
	x.followers.lateEra.observeEra(now, batch.Seal, x.IsCaughtUp() && views == x.history.GetViews())
	x.tryEndPostponement(now)
	x.publishHistory()
	for _, result := range results {
		if x.recordOutcome(result.Record, result.Position, result.IsCommitted); result.Record.ID.Origin != x.config.Self {
			continue
		}
		outcome := shard.Outcome{ID: result.Record.ID, Position: result.Position, Status: shard.StatusFailed, Results: result.Results}
		if result.IsStale {
			outcome.Status = shard.StatusStaleGuess
		} else if result.IsCommitted {
			outcome.Status = shard.StatusCommitted
		}
		x.outcomes.global = append(x.outcomes.global, outcome)
	}
	x.sendEraSchedule(now)
	if batch.Seal.Time > now {
		// The eras of a backlog share the next periodic broadcast.
		x.broadcastEraSchedule(now)
	}
	x.reportReplay(now)
	return err
}

// sendEraSchedule tells the home logs on this node when to enter the eras that the region has mirrored. One
// node of each zone also tells the leader of home world, whose own region may have lost its quorum.
func (x *Executor) sendEraSchedule(now txn.Time) {
	if !x.isCheckpointVerified() {
		return
	}
	topology, schedule := x.config.Topology, logserver.NewEraSchedule(x.config.Self, x.followers.lateEra.postponeStarts(x.history.ListStarts(now)))
	x.config.Send(schedule)
	if leader := x.followers.byHome[topology.GetWorld()][0].leader; leader != 0 && leader != x.config.Self &&
		slices.Contains(topology.ListReplicas(x.location.Region, txn.GlobalStream), x.config.Self) {
		schedule.To, schedule.Kind = leader, message.WorldEraSchedule
		x.config.Send(schedule)
	}
}

// broadcastEraSchedule makes one node of each zone tell the region's other log replicas, whose own executors may await a snapshot.
func (x *Executor) broadcastEraSchedule(now txn.Time) {
	if topology, region := x.config.Topology, x.location.Region; x.isCheckpointVerified() && slices.Contains(topology.ListReplicas(region, txn.GlobalStream), x.config.Self) {
		logserver.BroadcastEraSchedule(topology, region, x.followers.lateEra.postponeStarts(x.history.ListStarts(now)), x.config.Send)
	}
}

func (x *Executor) tickFollowers(now txn.Time) {
	x.shards.SetAwaitingCheckpoint(x.isCheckpointOverdue() || x.shards.PostponesLargeWrites())
	for _, f := range x.followers.all {
		home := f.stream.Home
		f.isPaused = home != txn.Global && (x.isCheckpointOverdue() || x.shards.IsOutboxFull() || x.shards.IsBacklogged(f.stream) ||
			x.isExecutionBehind(home) || home != x.location.Region && x.shards.IsFetchBehind(home))
		if x.mayFollowLogs() {
			f.subscriber.SetPaused(now, f.isPaused || x.isHeld(f) || home == txn.Global && len(x.followers.globalReplay.queue) > 0)
			f.subscriber.Tick(now)
		}
	}
	if x.tryEndPostponement(now) || x.followers.scheduleTimer.fire(now, eraScheduleInterval) {
		x.sendEraSchedule(now)
		x.broadcastEraSchedule(now)
		x.dropEras(now)
		x.publishHistory()
	}
}

// HasGlobalLeader reports whether this node knows where to submit global records.
func (x *Executor) HasGlobalLeader() bool { return x.followers.find(txn.GlobalStream).leader != 0 }
