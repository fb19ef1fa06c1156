package feed

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

const (
	// subscriptionTimeout is how long a publisher keeps a subscription without a request. A region that
	// sends but does not receive falls silent, and can be fenced, only after wholeSubscriptionTimeout.
	subscriptionTimeout      = 3 * time.Second
	wholeSubscriptionTimeout = time.Second
	// readBytes bounds what one Tick reads for one subscription, so that a subscriber that is
	// catching up delays the publisher's event loop only briefly.
	readBytes = 256 << 10
	// remoteSendInterval spaces the messages to a remote mirror that has caught up. Each message costs that
	// region an append, and no commit within its latency limit waits for one (journal/log-cadence.md).
	remoteSendInterval = 4 * txn.BusyAppendInterval
)

// Source is the replica whose committed batches a Publisher sends.
type Source interface {
	GetSourceState() SourceState
	// ReadBatches returns at least one batch, starting at a stored sequence. It stops once it has
	// read about maxBytes.
	ReadBatches(sequence uint64, maxBytes int) ([]EncodedBatch, error)
}

// WholeSource is a Source that offers mirrors another range of batches than it offers executors.
type WholeSource interface {
	GetWholeSourceState() SourceState
}

// sentMessage is an unacknowledged message.
type sentMessage struct {
	lastSequence uint64
	cost         int
}

type subscription struct {
	subscriber   txn.NodeID
	isSliced     bool
	session      uint64
	nextSequence uint64
	heardAt      txn.Time
	sentAt       txn.Time
	// caughtUpAt is when a message last took a remote subscription to the end of the log, or 0.
	caughtUpAt txn.Time
	// remotePhase is common to all messages to one region, which therefore stores and replays them together.
	remotePhase  time.Duration
	pace         catchUpPace
	inFlight     []sentMessage
	inFlightCost int
	// isForeignSlice is set for an executor outside the stream's home.
	isForeignSlice bool
	isGlobal       bool
}

// canSend reports whether the source has the subscription's next batch and the window has room.
func (s *subscription) canSend(state SourceState) bool {
	maxInFlightCost, _ := s.selectLimits(state)
	return state.FirstSequence <= s.nextSequence && s.nextSequence <= state.LastSequence && s.inFlightCost < maxInFlightCost
}

// getSendTime returns the earliest time at which the next batches may be sent.
func (s *subscription) getSendTime() txn.Time {
	if s.caughtUpAt == 0 {
		return s.pace.pausedUntil
	}
	return s.caughtUpAt.NextShiftedMultiple(remoteSendInterval, s.remotePhase)
}

// getHeartbeatTime leaves time for the next batch of a dormant log, which makes a heartbeat unnecessary.
func (s *subscription) getHeartbeatTime() txn.Time {
	return s.sentAt.Add(txn.DormantAppendInterval).GetNextMultiple(txn.DormantAppendInterval)
}

// Publisher serves the subscribers of one replica. It holds at most two subscriptions for each node.
type Publisher struct {
	// IsRemote, unless nil, reports whether a mirror's batches may wait for remoteSendInterval.
	IsRemote func(subscriber txn.NodeID) bool

	topology      *placement.Topology
	stream        txn.Stream
	source        Source
	send          message.Sender
	subscriptions []*subscription
}

// NewPublisher returns a publisher of the stream that source stores.
func NewPublisher(topology *placement.Topology, stream txn.Stream, source Source, send message.Sender) *Publisher {
	return &Publisher{topology: topology, stream: stream, source: source, send: send}
}

// sourceStates is what a source offers to each kind of subscription.
type sourceStates struct{ sliced, whole SourceState }

func (p *Publisher) getStates() sourceStates {
	state := p.source.GetSourceState()
	if source, isWholeSource := p.source.(WholeSource); isWholeSource {
		return sourceStates{sliced: state, whole: source.GetWholeSourceState()}
	}
	return sourceStates{sliced: state, whole: state}
}

func (s sourceStates) selectState(isSliced bool) SourceState {
	if isSliced {
		return s.sliced
	}
	return s.whole
}

// Receive handles a request from a node of the topology. The next Tick sends the batches.
func (p *Publisher) Receive(now txn.Time, request Request) {
	if request.action == actionProbe {
		reply := response{stream: p.stream, source: p.getStates().selectState(request.IsSliced)}
		p.send(reply.encode(request.subscriber, request.IsSliced))
		return
	}
	index := slices.IndexFunc(p.subscriptions, func(s *subscription) bool {
		return s.subscriber == request.subscriber && s.isSliced == request.IsSliced
	})
	if request.action == actionCancel {
		if index >= 0 && p.subscriptions[index].session == request.session {
			p.subscriptions = slices.Delete(p.subscriptions, index, index+1)
		}
		return
	}
	if index < 0 {
		index = len(p.subscriptions)
		p.subscriptions = append(p.subscriptions, &subscription{})
	}
	s := p.subscriptions[index]
	if s.subscriber == 0 || s.session != request.session {
		*s = subscription{subscriber: request.subscriber, isSliced: request.IsSliced, session: request.session}
		s.remotePhase = p.topology.GetPhase(p.topology.GetLocation(s.subscriber).Region, remoteSendInterval)
		s.isGlobal = p.stream == txn.GlobalStream
		s.isForeignSlice = s.isSliced && p.topology.GetLocation(s.subscriber).Region != p.stream.Home
	}
	s.pace.adjustSpeedup(now, request.isBusy)
	s.heardAt, s.nextSequence = now, max(s.nextSequence, request.nextSequence)
	for len(s.inFlight) > 0 && s.inFlight[0].lastSequence < request.nextSequence {
		s.inFlightCost -= s.inFlight[0].cost
		s.inFlight = s.inFlight[1:]
	}
}

// Tick sends each subscriber at most one message: new batches, or a heartbeat if one is due. An
// error means that the source is unreadable.
func (p *Publisher) Tick(now txn.Time) error {
	p.subscriptions = slices.DeleteFunc(p.subscriptions, func(s *subscription) bool {
		return now.HasElapsed(s.heardAt, subscriptionTimeout) || !s.isSliced && now.HasElapsed(s.heardAt, wholeSubscriptionTimeout)
	})
	states := p.getStates()
	var run batchRun
	for _, s := range p.subscriptions {
		state := states.selectState(s.isSliced)
		reply := response{stream: p.stream, session: s.session, source: state, startSequence: s.nextSequence}
		if s.canSend(state) && (now >= s.getSendTime() || now < s.sentAt) {
			if err := p.addBatches(&reply, s, &run); err != nil {
				return err
			}
			s.startPause(now, state, reply.batches)
			if s.caughtUpAt = 0; !s.isSliced && s.nextSequence > state.LastSequence && p.IsRemote != nil && p.IsRemote(s.subscriber) {
				s.caughtUpAt = now
			}
		} else if s.sentAt <= now && now < s.getHeartbeatTime() {
			continue
		}
		s.sentAt = now
		p.send(reply.encode(s.subscriber, s.isSliced))
	}
	return nil
}

// GetNextDeadline returns the time at which Tick next has work. It may be in the past.
func (p *Publisher) GetNextDeadline() txn.Time {
	states := p.getStates()
	deadline := txn.NoDeadline
	for _, s := range p.subscriptions {
		if s.canSend(states.selectState(s.isSliced)) {
			deadline = min(deadline, s.getSendTime())
		}
		deadline = min(deadline, s.getHeartbeatTime())
	}
	return deadline
}

// addBatches puts the next batches of s in reply. It reuses run if that starts at the same batch.
func (p *Publisher) addBatches(reply *response, s *subscription, run *batchRun) error {
	if run.startSequence != s.nextSequence {
		_, maxReadBytes := s.selectLimits(reply.source)
		batches, err := p.source.ReadBatches(s.nextSequence, maxReadBytes)
		if err != nil {
			return err
		}
		*run = batchRun{startSequence: s.nextSequence, batches: batches}
	}
	reply.batches = run.batches
	reply.withPersonal = s.isSliced && p.topology.MayHoldPersonal(s.subscriber, p.stream.Home)
	location := p.topology.GetLocation(s.subscriber)
	if s.isSliced && len(p.topology.ListZoneNodes(location.Region, location.Zone)) > 1 {
		var err error
		if reply.batches, err = run.buildSlices(p.topology, s.subscriber); err != nil {
			return err
		}
	}
	s.nextSequence += uint64(len(reply.batches)) + run.batches[0].SkippedCount
	cost := reply.computeCost()
	s.inFlight = append(s.inFlight, sentMessage{lastSequence: s.nextSequence - 1, cost: cost})
	s.inFlightCost += cost
	return nil
}

// batchRun is consecutive batches that the subscriptions of one Tick share.
type batchRun struct {
	startSequence uint64
	batches       []EncodedBatch
	// decoded and headers are parallel to batches once a subscription has needed slices.
	decoded []Delivery
	headers [][]txn.Header
}

func (run *batchRun) decodeHeaders() error {
	for _, encoded := range run.batches[len(run.decoded):] {
		delivery, err := encoded.decode(!raftlog.IsPurged(encoded.Personal))
		if err != nil {
			return err
		}
		headers := make([]txn.Header, len(delivery.Batch.Entries))
		for i, entry := range delivery.Batch.Entries {
			if headers[i], err = txn.DecodeHeader(entry.Record); err != nil {
				return err
			}
		}
		run.decoded, run.headers = append(run.decoded, delivery), append(run.headers, headers)
	}
	return nil
}

// buildSlices returns node's slice of each batch.
func (run *batchRun) buildSlices(topology *placement.Topology, node txn.NodeID) ([]EncodedBatch, error) {
	if err := run.decodeHeaders(); err != nil {
		return nil, err
	}
	result := slices.Clone(run.batches)
	for i, whole := range run.decoded {
		if whole.Personal == nil {
			// The batch is purged, which the subscriber learns from the marker.
			continue
		}
		slice := whole.Batch
		slice.Entries = make([]txn.Entry, 0, len(whole.Batch.Entries))
		sections := make([][]byte, 0, len(whole.Batch.Entries))
		for j, entry := range whole.Batch.Entries {
			if topology.IsInSlice(node, &run.headers[i][j]) {
				slice.Entries, sections = append(slice.Entries, entry), append(sections, whole.Personal[j])
			}
		}
		slice.Verdicts, slice.RepairedResults = nil, nil
		for _, verdict := range whole.Batch.Verdicts {
			if topology.IsInSlice(node, &txn.Header{Buckets: verdict.Buckets}) {
				slice.Verdicts = append(slice.Verdicts, verdict)
			}
		}
		for _, repaired := range whole.Batch.RepairedResults {
			if repaired.ID.Origin == node {
				slice.RepairedResults = append(slice.RepairedResults, repaired)
			}
		}
		if len(slice.Entries) < len(whole.Batch.Entries) || len(slice.Verdicts) < len(whole.Batch.Verdicts) {
			result[i] = EncodeBatch(&slice, sections)
		}
	}
	return result, nil
}

// EncodeBatch encodes batch and the personal sections of its entries.
func EncodeBatch(batch *txn.Batch, sections [][]byte) EncodedBatch {
	byteCount := 64
	for _, entry := range batch.Entries {
		byteCount += 8 + len(entry.Record)
	}
	for _, verdict := range batch.Verdicts {
		byteCount += 32 + 2*len(verdict.Buckets) + len(verdict.Writes)
	}
	for _, repaired := range batch.RepairedResults {
		byteCount += 16 + len(repaired.Results)
	}
	w := make(codec.Writer, 0, byteCount)
	batch.Encode(&w)
	return EncodedBatch{Public: w, Personal: EncodePersonal(sections), FrozenBelow: batch.FrozenBelow}
}
