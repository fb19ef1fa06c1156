package executor

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/hometransfer"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/feed"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/storage"
)

const (
	// eraScheduleInterval is the time between repeats of the era schedule to this node's home logs.
	eraScheduleInterval = 250 * time.Millisecond
	// spoolRequestInterval is the time between the requests of a node that takes a stream from another zone.
	spoolRequestInterval = 100 * time.Millisecond
)

// logSubscriber takes the batches of every stream, and hands them to the shards or to the era history.
type logSubscriber struct {
	*nodeContext
	backlog     *backlogMonitor
	checkpoints *checkpointer
	outcomes    *outcomeTracker
	recovery    *replicaRecovery
	status      *statusExchange
	// These are the methods of Executor.
	publishStatus, publishHistory func()

	// mayResume is set if the last Run has made room for a queued batch.
	mayResume     bool
	scheduleTimer periodicTimer
	lateEra       lateEraState
	globalJob     globalJobState
	pace          replayPace
}

// subscribe follows each stream from this region's replicas of it, this zone's first.
func (s *logSubscriber) subscribe() {
	for _, f := range s.followers.all {
		replicas := s.config.Topology.ListReplicas(s.location.Region, f.stream)
		f.subscriber = feed.NewSubscriber(feed.SubscriberConfig{
			Self: s.config.Self, Stream: f.stream, IsSliced: true, NextSequence: f.sequence + 1, Send: s.config.Send,
			Sources: slices.Concat(replicas[s.location.Zone:], replicas[:s.location.Zone]),
		})
	}
}

func (s *logSubscriber) receiveBatches(now txn.Time, m message.Message) error {
	stream, err := feed.PeekStream(m)
	f := s.followers.find(stream)
	if err != nil || f == nil {
		s.config.Logger.Warn("dropped batches of an unknown stream", "from", m.From)
		return nil
	}
	if s.backlog.isStopped(f) || !s.recovery.mayFollowLogs() {
		return nil
	}
	deliveries, err := f.receiveDeliveries(now, m)
	if errors.Is(err, feed.ErrTruncated) {
		s.recovery.requireSnapshotAfterVerification(err)
	} else if err != nil {
		s.config.Logger.Warn("dropped batches", "stream", stream, "from", m.From, "error", err)
	}
	if len(deliveries) > 0 {
		if request, isNeeded := logserver.NewSpoolRequest(s.config.Topology, s.config.Self, m.From, stream); isNeeded && f.spoolTimer.fire(now, spoolRequestInterval) {
			s.config.Send(request)
		}
	}
	if stream == txn.GlobalStream {
		s.followers.globalReplay.queue = append(s.followers.globalReplay.queue, deliveries...)
		return s.replayGlobalBatches(now)
	}
	f.queue.pushAll(deliveries)
	err = s.appendQueued(now)
	// The transactions that delay these batches may await their certificates.
	for i := max(len(f.queue.deliveries)-len(deliveries), 0); i < len(f.queue.deliveries); i++ {
		s.shards.ReadCertificatesAhead(stream, &f.queue.deliveries[i].Batch)
	}
	return err
}

func (s *logSubscriber) appendDelivery(now txn.Time, f *follower, delivery *feed.Delivery) error {
	batch, stream := &delivery.Batch, f.stream
	if batch.Sequence == f.sequence+1 {
		f.excerptEnds.ObserveBatch(f.seal.Time, batch)
	} else if !s.backlog.tryCrossGap(f, delivery) {
		return nil
	}
	if f.emptyBatchCount++; batch.HasRecords() {
		f.emptyBatchCount = 0
	}
	s.shards.Dependencies.ObserveBatch(stream, batch.Seal, batch.HasRecords())
	if batch.Leader != f.leader || !f.isHeard {
		f.leaderLearnedAt = now
	}
	// A submission goes to the newest leader, and needs a position above the seal. The rest can wait for a tick.
	affectsSubmissions := batch.Leader != f.leader || batch.Seal.Time > now
	f.sequence, f.seal, f.leader, f.heardAt, f.isHeard = batch.Sequence, batch.Seal, batch.Leader, now, true
	if affectsSubmissions {
		s.publishStatus()
	}
	s.submitter.observeBatch(now, stream, batch)
	if stream.Home == txn.Global {
		return s.appendGlobalBatch(now, batch)
	}
	return s.appendHomeBatch(now, stream, delivery)
}

// appendHomeBatch gives the shards a batch of a stream other than the global one.
func (s *logSubscriber) appendHomeBatch(now txn.Time, stream txn.Stream, delivery *feed.Delivery) error {
	if delivery.Batch.Sequence == 1 && stream.Home == s.location.Region {
		// An earlier record is of another cluster, whose commits a restore may bring here.
		s.outcomes.journal.Forget(delivery.Batch.Seal.Time)
	}
	sections, err := s.backlog.transfers.ScreenBatch(now, stream, &delivery.Batch, delivery.Personal)
	switch {
	case errors.Is(err, hometransfer.ErrMissedRound), errors.Is(err, storage.ErrCorrupt):
		return s.recovery.requireSnapshot(err)
	case err != nil:
		return err
	}
	return s.shards.Append(stream, &delivery.Batch, sections)
}

// retryGaps appends the batches at which streams have stopped, if a copy of other homes has closed their gaps.
func (s *logSubscriber) retryGaps(now txn.Time) error {
	for _, f := range s.followers.all {
		if f.afterGap != nil {
			if err := s.appendDelivery(now, f, f.afterGap); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *logSubscriber) receiveCertificate(m message.Message) error {
	stream, certificate, err := logserver.DecodeCertificate(m)
	if err == nil && (stream.Home != s.location.Region || s.followers.find(stream) == nil) {
		err = fmt.Errorf("certificate of stream %v, which is not of this region's home", stream)
	}
	if err == nil {
		s.shards.AddCertificate(stream, certificate)
	}
	return err
}

func (s *logSubscriber) appendGlobalBatch(now txn.Time, batch *txn.Batch) error {
	views := s.history.GetViews()
	results, err := s.history.Append(batch, s.config.Evaluate, s.config.Self)
	s.lateEra.observeEra(now, batch.Seal, s.IsCaughtUp() && views == s.history.GetViews())
	s.tryEndPostponement(now)
	if err == nil {
		s.recordGlobalChanges()
	}
	s.publishHistory()
	err = errors.Join(err, s.applyBucketMaps())
	for _, result := range results {
		if s.outcomes.recordOutcome(result.Record, result.Position, result.IsCommitted); result.Record.ID.Origin != s.config.Self {
			continue
		}
		outcome := shard.Outcome{ID: result.Record.ID, Position: result.Position, Status: shard.StatusFailed, Results: result.Results}
		if result.IsStale {
			outcome.Status = shard.StatusStaleGuess
		} else if result.IsCommitted {
			outcome.Status = shard.StatusCommitted
		}
		s.outcomes.global = append(s.outcomes.global, outcome)
	}
	s.sendEraSchedule(now)
	if batch.Seal.Time > now {
		// The eras of a backlog share the next periodic broadcast.
		s.broadcastEraSchedule(now)
	}
	s.backlog.reportReplay(now)
	return err
}

// sendEraSchedule tells the home logs on this node when to enter the eras that the region has mirrored. One
// node of each zone also tells the leader of home world, whose own region may have lost its quorum.
func (s *logSubscriber) sendEraSchedule(now txn.Time) {
	if !s.recovery.isCheckpointVerified() {
		return
	}
	topology, schedule := s.config.Topology, logserver.NewEraSchedule(s.config.Self, s.lateEra.postponeStarts(s.history.ListStarts(now)))
	s.config.Send(schedule)
	if leader := s.followers.byHome[topology.GetWorld()][0].leader; leader != 0 && leader != s.config.Self &&
		slices.Contains(topology.ListReplicas(s.location.Region, txn.GlobalStream), s.config.Self) {
		schedule.To, schedule.Kind = leader, message.WorldEraSchedule
		s.config.Send(schedule)
	}
}

// broadcastEraSchedule makes one node of each zone tell the region's other log replicas, whose own executors may await a snapshot.
func (s *logSubscriber) broadcastEraSchedule(now txn.Time) {
	if topology, region := s.config.Topology, s.location.Region; s.recovery.isCheckpointVerified() && slices.Contains(topology.ListReplicas(region, txn.GlobalStream), s.config.Self) {
		logserver.BroadcastEraSchedule(topology, region, s.lateEra.postponeStarts(s.history.ListStarts(now)), s.config.Send)
	}
}

func (s *logSubscriber) tickFollowers(now txn.Time) {
	s.shards.SetAwaitingCheckpoint(s.checkpoints.isCheckpointOverdue() || s.shards.PostponesLargeWrites())
	for _, f := range s.followers.all {
		home := f.stream.Home
		f.isPaused = home != txn.Global && (f.isDelayed(now) || s.checkpoints.isCheckpointOverdue() || s.shards.IsOutboxFull() ||
			home != s.location.Region && s.shards.IsFetchBehind(home))
		if s.recovery.mayFollowLogs() {
			f.subscriber.SetPaused(now, f.isPaused || s.backlog.isHeld(f) || home == txn.Global && len(s.followers.globalReplay.queue) > 0)
			f.subscriber.Tick(now)
		}
	}
	if s.tryEndPostponement(now) || s.scheduleTimer.fire(now, eraScheduleInterval) {
		s.sendEraSchedule(now)
		s.broadcastEraSchedule(now)
		s.dropEras(now)
		s.publishHistory()
	}
}

// HasGlobalLeader reports whether this node knows where to submit global records.
func (x *Executor) HasGlobalLeader() bool { return x.followers.find(txn.GlobalStream).leader != 0 }
