package feed

import (
	"errors"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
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

type subscription struct {
	source       Source
	subscriber   txn.NodeID
	isSliced     bool
	session      uint64
	nextSequence uint64
	heardAt      txn.Time
	sentAt       txn.Time
	// caughtUpAt is when a message last took a mirror's subscription to the end of the log, or 0. isRemote is Publisher.IsRemote as of then.
	caughtUpAt txn.Time
	isRemote   bool
	// homePhase is that of the seals of the stream's home.
	homePhase time.Duration
	// remotePhase is common to all messages to one region, which therefore stores and replays them together.
	remotePhase time.Duration
	pace        catchUpPace
	held        heldQueue
	window      sendWindow
	// lastBacklogTask is the number of the last task of Publisher.BacklogWorker that sends to the subscriber, or 0.
	lastBacklogTask uint64
	// isForeignSlice is set for an executor outside the stream's home.
	isForeignSlice bool
	isGlobal       bool
}

// canSend reports whether the source has the subscription's next batch and the window has room.
func (s *subscription) canSend(state SourceState) bool {
	if s.nextSequence < state.FirstSequence || s.nextSequence > state.LastSequence {
		return false
	}
	maxInFlightCost, _ := s.selectLimits(state)
	return s.window.measureInFlightCost() < maxInFlightCost
}

// getSendTime returns the earliest time at which the next batches may be sent.
func (s *subscription) getSendTime() txn.Time {
	if s.caughtUpAt == 0 {
		return s.pace.pausedUntil
	} else if !s.isRemote {
		// A home with CPU time to spare seals more often, which must not cost another region any.
		return s.caughtUpAt.NextShiftedMultiple(txn.BusyAppendInterval, s.homePhase)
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
	// ShouldCompress, unless nil, reports whether to compress a mirror's batches.
	ShouldCompress func(subscriber txn.NodeID) bool
	// SliceWorker and MirrorWorker, unless nil, encode and send the messages of the sliced and the whole subscriptions. ShouldCompress and
	// the message.Sender must then be safe for concurrent use.
	SliceWorker, MirrorWorker Worker
	// BacklogWorker, unless nil, does so for the batches of a whole subscription that only a StoredSource's files have, and reads them.
	BacklogWorker Worker

	topology      *placement.Topology
	stream        txn.Stream
	source        Source
	send          message.Sender
	subscriptions []*subscription
	slicer        slicer
	compressor    compressor
	backlog       backlogTasks
}

// NewPublisher returns a publisher of the stream that source stores.
func NewPublisher(topology *placement.Topology, stream txn.Stream, source Source, send message.Sender) *Publisher {
	return &Publisher{topology: topology, stream: stream, source: source, send: send, slicer: newSlicer(topology)}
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
		*s = subscription{source: p.source, subscriber: request.subscriber, isSliced: request.IsSliced, session: request.session}
		s.remotePhase = p.topology.GetPhase(p.topology.GetLocation(s.subscriber).Region, remoteSendInterval)
		s.homePhase = p.topology.GetPhase(p.stream.Home, txn.BusyAppendInterval)
		s.isGlobal = p.stream == txn.GlobalStream
		s.isForeignSlice = s.isSliced && p.topology.GetLocation(s.subscriber).Region != p.stream.Home
	}
	s.pace.adjustSpeedup(now, request.isBusy)
	s.heardAt, s.nextSequence = now, max(s.nextSequence, request.nextSequence)
	s.window.acknowledgeMessages(request.nextSequence)
}

// Tick sends each subscriber at most one message: new batches, or a heartbeat if one is due. An
// error means that the source is unreadable.
func (p *Publisher) Tick(now txn.Time) error {
	p.subscriptions = slices.DeleteFunc(p.subscriptions, func(s *subscription) bool {
		return now.HasElapsed(s.heardAt, subscriptionTimeout) || !s.isSliced && now.HasElapsed(s.heardAt, wholeSubscriptionTimeout)
	})
	states := p.getStates()
	var previous response
	var sliced, whole []outgoingResponse
	for _, s := range p.subscriptions {
		state := states.selectState(s.isSliced)
		hasBatches := s.canSend(state) && (now >= s.getSendTime() || now < s.sentAt)
		if !hasBatches && s.sentAt <= now && now < s.getHeartbeatTime() {
			continue
		}
		isBehindBacklogTask := s.lastBacklogTask > p.backlog.finishedCount.Load()
		if p.backlog.isFull() && (isBehindBacklogTask || s.isPaced(state)) {
			s.sentAt, s.caughtUpAt, s.pace.pausedUntil = now, 0, now.Add(backlogRetryInterval)
			continue
		}
		reply := outgoingResponse{response: response{stream: p.stream, session: s.session, source: state, startSequence: s.nextSequence}, recipient: s.subscriber}
		if hasBatches {
			if isStored, err := p.tryScheduleStored(now, s, reply); err != nil {
				return err
			} else if isStored {
				continue
			}
			if err := p.addBatches(&reply, s, &previous); err != nil {
				return err
			}
			if reply.held == nil {
				previous = reply.response
			}
			s.startPause(now, state, len(reply.batches), reply.computeCost()-batchOverheadBytes*len(reply.batches))
			if s.caughtUpAt = 0; !s.isSliced && s.nextSequence > state.LastSequence && p.IsRemote != nil {
				s.caughtUpAt, s.isRemote = now, p.IsRemote(s.subscriber)
			}
		}
		switch s.sentAt = now; {
		case s.isSliced:
			sliced = append(sliced, reply)
		case !isBehindBacklogTask:
			whole = append(whole, reply)
		default:
			if err := p.scheduleBacklogTask(s, reply, nil); err != nil {
				return err
			}
		}
	}
	return errors.Join(p.scheduleResponses(p.addHolders(sliced), true), p.scheduleResponses(whole, false))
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

// addBatches puts the next batches of s in reply. It reuses those of previous if they start at the same batch.
func (p *Publisher) addBatches(reply *outgoingResponse, s *subscription, previous *response) (err error) {
	if reply.held = s.held.takeSlices(s.nextSequence); reply.held != nil {
		s.nextSequence = reply.held.endSequence
		reply.sent = s.window.addMessage(s.nextSequence-1, reply.held.wholeCost)
		return nil
	}
	if reply.batches = previous.batches; previous.startSequence != s.nextSequence {
		_, maxReadBytes := s.selectLimits(reply.source)
		if reply.batches, err = p.source.ReadBatches(s.nextSequence, maxReadBytes); err != nil {
			return err
		}
	}
	reply.withPersonal = s.isSliced && p.topology.MayHoldPersonal(s.subscriber, p.stream.Home)
	s.nextSequence += uint64(len(reply.batches)) + reply.batches[0].SkippedCount
	reply.sent = s.window.addMessage(s.nextSequence-1, reply.computeCost())
	return nil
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
