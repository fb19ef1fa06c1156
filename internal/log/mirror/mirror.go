// Package mirror copies the public sections of a stream into a Raft group of another region, and
// certifies what that group has committed. A Mirror is the batchlog.Writer of one replica, and a
// deterministic state machine. It never handles a personal value.
package mirror

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/feed"
)

const (
	maxInFlight = 4
	// maxEntryBytes bounds an entry that has more than one batch.
	maxEntryBytes = 1 << 20
	// maxPendingBytes is the volume of fetched batches at which the subscription pauses.
	maxPendingBytes = 16 << 20
	// batchOverheadBytes is the cost of a fetched batch beyond its encoding.
	batchOverheadBytes = 64
	progressInterval   = time.Second
	// maxUnreportedDuration is the span of seal times after which a mirror that is catching up reports early. Its
	// region commits with the home only while the last report is recent.
	maxUnreportedDuration = 2 * progressInterval
	// forkRetryInterval is the time from a refused batch to the next subscription.
	forkRetryInterval = time.Second
)

// Config configures a Mirror.
type Config struct {
	Self     txn.NodeID
	Topology *placement.Topology
	Stream   txn.Stream
	// Send carries the subscription's requests.
	Send message.Sender
	// SendCertificate sends a certificate to the stream's leader.
	SendCertificate func(to txn.NodeID, certificate txn.Certificate)
	// SendProgress tells a sequencer that the region durably stores the stream through sequence.
	SendProgress func(to txn.NodeID, sequence uint64)
	// IsBusy is feed.SubscriberConfig.IsBusy.
	IsBusy func() bool
	// IsDiskFull, unless nil, reports whether the replica has no room for further batches, which then wait in their home's log.
	IsDiskFull func() bool
	// Logger receives reports of a fork. It may be nil.
	Logger *slog.Logger
}

// leaderState is what a leader knows beyond the committed log. It ends with the leadership.
type leaderState struct {
	log batchlog.Appender
	// phase is the offset of the appends of this node's region.
	phase time.Duration
	// subscriber is nil from a refused batch, at refusedAt, until forkRetryInterval has passed.
	subscriber *feed.Subscriber
	refusedAt  txn.Time
	// isForked is set from a refused batch until the next accepted one.
	isForked bool
	// tail is the last fetched batch. pending holds those that are not appended yet.
	tail         batchlog.Tail
	pending      []feed.EncodedBatch
	pendingBytes int

	// pendingSince is the later of the last append and the arrival of the first pending batch.
	pendingSince, recordSeenAt, reportedAt txn.Time
	// committedTime is the seal time of batch committedSequence, and reportedTime its value at reportedAt.
	committedTime, reportedTime txn.Time
	committedSequence           uint64
	certifier                   certifier
}

// Mirror is one replica's mirror of a stream.
type Mirror struct {
	config Config
	// sequencers is ordered by zone, so that failover in the global log moves to another region.
	sequencers []txn.NodeID
	// relays is the replicas of the stream's mirrors in the other regions.
	relays []txn.NodeID
	// leader is nil unless the replica leads.
	leader *leaderState
}

// New returns a mirror that is not leading.
func New(config Config) *Mirror {
	sequencers := slices.Clone(config.Topology.ListSequencers(config.Stream))
	slices.SortStableFunc(sequencers, func(a, b txn.NodeID) int {
		return cmp.Compare(config.Topology.GetLocation(a).Zone, config.Topology.GetLocation(b).Zone)
	})
	m := &Mirror{config: config, sequencers: sequencers}
	// A cross-region group has sequencers in every region.
	if !m.isCrossRegion() {
		for region := range config.Topology.GetRegions().Without(config.Stream.Home).Without(m.getRegion()).All() {
			m.relays = append(m.relays, config.Topology.ListReplicas(region, config.Stream)...)
		}
	}
	return m
}

func (m *Mirror) isCrossRegion() bool { return m.config.Topology.IsCrossRegion(m.config.Stream.Home) }

func (m *Mirror) getRegion() txn.Home {
	return m.config.Topology.GetLocation(m.config.Self).Region
}

// ObserveCommit implements batchlog.Writer.
func (m *Mirror) ObserveCommit(batch *txn.Batch) error {
	if m.leader != nil {
		m.leader.committedSequence, m.leader.committedTime = batch.Sequence, batch.Seal.Time
		m.leader.certifier.observeCommit(batch)
	}
	return nil
}

// NeedsRecords implements batchlog.Writer.
func (*Mirror) NeedsRecords() bool { return false }

// StartLeading implements batchlog.Writer.
func (m *Mirror) StartLeading(now txn.Time, log batchlog.Appender, tail batchlog.Tail) {
	m.leader = &leaderState{log: log, tail: tail, recordSeenAt: now, committedSequence: tail.Sequence, committedTime: tail.Seal.Time}
	m.leader.phase = m.config.Topology.GetPhase(m.config.Topology.GetLocation(m.config.Self).Region, txn.BusyAppendInterval)
	// What a cross-region group has committed is durable in several regions already.
	if !m.isCrossRegion() {
		m.leader.certifier = certifier{send: m.config.SendCertificate, region: m.getRegion()}
	}
	m.leader.certifier.observeCommit(&tail.Batch)
	m.subscribe()
}

// StopLeading implements batchlog.Writer.
func (m *Mirror) StopLeading() {
	if m.leader.subscriber != nil {
		m.leader.subscriber.Cancel()
	}
	m.leader = nil
}

// subscribe starts with the source that sealed the tail, which probably still leads.
func (m *Mirror) subscribe() {
	first := max(slices.Index(m.sequencers, m.leader.tail.Leader), 0)
	m.leader.subscriber = feed.NewSubscriber(feed.SubscriberConfig{
		Self: m.config.Self, Stream: m.config.Stream, Sources: slices.Concat(m.sequencers[first:], m.sequencers[:first]),
		Relays: m.relays, NextSequence: m.leader.tail.Sequence + 1, Send: m.config.Send, IsBusy: m.config.IsBusy,
	})
}

// Receive handles a message of Kind MirrorBatches. It refuses a batch that does not continue the
// hash chain with batchlog.ErrFork, and then asks for that batch again later.
func (m *Mirror) Receive(now txn.Time, received message.Message) error {
	leader := m.leader
	if leader == nil || leader.subscriber == nil {
		return nil
	}
	deliveries, err := leader.subscriber.Receive(now, received)
	if err != nil {
		return err
	}
	for i := range deliveries {
		delivery := &deliveries[i]
		extend, skippedCount := leader.tail.Extend, delivery.Batch.Sequence-leader.tail.Sequence-1
		if skippedCount > 0 {
			extend = leader.tail.Skip
		}
		if err := extend(&delivery.Batch, delivery.Encoded); err != nil {
			if !leader.isForked && m.config.Logger != nil {
				m.config.Logger.Error("a home's log has forked and has lost acknowledged commits; this region stops following it",
					"stream", m.config.Stream, "from", received.From, "error", err)
			}
			leader.subscriber.Cancel()
			leader.subscriber, leader.refusedAt, leader.isForked = nil, now, true
			return fmt.Errorf("stream %v from node %d: %w", m.config.Stream, received.From, err)
		}
		leader.isForked = false
		if len(leader.pending) == 0 {
			leader.pendingSince = now
		}
		leader.pending = append(leader.pending, feed.EncodedBatch{Public: delivery.Encoded, SkippedCount: skippedCount})
		leader.pendingBytes += batchOverheadBytes + len(delivery.Encoded)
		if delivery.Batch.HasRecords() || m.isCrossRegion() {
			leader.recordSeenAt = now
		}
	}
	m.updatePause(now)
	return nil
}

func (m *Mirror) updatePause(now txn.Time) {
	m.leader.subscriber.SetPaused(now, m.leader.pendingBytes >= maxPendingBytes || m.config.IsDiskFull != nil && m.config.IsDiskFull())
}

// IsForked reports whether the replica leads, and has refused the newest batch that it fetched.
func (m *Mirror) IsForked() bool { return m.leader != nil && m.leader.isForked }

// Tick implements batchlog.Writer.
func (m *Mirror) Tick(now txn.Time) error {
	leader := m.leader
	if leader.canAppend() && (now >= leader.getAppendTime() || now < leader.pendingSince) {
		if err := leader.appendPending(now); err != nil {
			return err
		}
	}
	if leader.subscriber == nil && now.HasElapsed(leader.refusedAt, forkRetryInterval) {
		m.subscribe()
	}
	if leader.subscriber != nil {
		m.updatePause(now)
		leader.subscriber.Tick(now)
	}
	leader.certifier.tick(now)
	if now.HasReachedMultiple(leader.reportedAt, progressInterval) || leader.committedTime.Sub(leader.reportedTime) >= maxUnreportedDuration {
		leader.reportedAt, leader.reportedTime = now, leader.committedTime
		for _, sequencer := range m.sequencers {
			m.config.SendProgress(sequencer, leader.committedSequence)
		}
	}
	return nil
}

// GetNextDeadline implements batchlog.Writer.
func (m *Mirror) GetNextDeadline() txn.Time {
	leader := m.leader
	deadline := min(leader.reportedAt.GetNextMultiple(progressInterval), leader.certifier.getDeadline())
	if leader.canAppend() {
		deadline = min(deadline, leader.getAppendTime())
	}
	if leader.subscriber == nil {
		return min(deadline, leader.refusedAt.Add(forkRetryInterval))
	}
	return min(deadline, leader.subscriber.GetNextDeadline())
}

func (leader *leaderState) canAppend() bool {
	return len(leader.pending) > 0 && leader.log.CanAppend(maxInFlight)
}

// getAppendTime returns the time of the next append, which the node's other logs share unless an entry is full.
func (leader *leaderState) getAppendTime() txn.Time {
	if leader.pendingBytes >= maxEntryBytes {
		return leader.pendingSince
	}
	interval := txn.LoadedAppendInterval
	if leader.pendingSince.Sub(leader.recordSeenAt) >= txn.DormancyDelay {
		interval = txn.DormantAppendInterval
	}
	return leader.pendingSince.NextShiftedMultiple(interval, leader.phase)
}

func (leader *leaderState) appendPending(now txn.Time) error {
	batchCount, entryBytes := 0, 0
	for _, batch := range leader.pending {
		cost := batchOverheadBytes + len(batch.Public)
		if batchCount > 0 && (entryBytes+cost > maxEntryBytes || batch.SkippedCount > 0) {
			break
		}
		batchCount, entryBytes = batchCount+1, entryBytes+cost
	}
	err := leader.log.Append(leader.pending[:batchCount])
	leader.pending = slices.Delete(leader.pending, 0, batchCount)
	leader.pendingBytes, leader.pendingSince = leader.pendingBytes-entryBytes, now
	return err
}
