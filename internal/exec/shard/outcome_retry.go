package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// An unacknowledged Outcome message is repeated every outcomeRetryRoundCount request rounds, at most
	// maxOutcomeRetryCount times.
	outcomeRetryRoundCount, maxOutcomeRetryCount = 3, 10
	// maxUnacknowledgedBytes bounds the messages kept for one gateway. Further ones are sent only once.
	maxUnacknowledgedBytes = 4 << 20
)

// outcomeRetries repeats the Outcome messages between this node and one other, because results cannot
// be computed again. A message is identified by the ID of its first outcome.
type outcomeRetries struct {
	unacknowledged []sentOutcomes
	byteCount      int
	// received is the messages from that node that the next round acknowledges.
	received []txn.ID
}

type sentOutcomes struct {
	id         txn.ID
	message    message.Message
	roundCount int
}

func (s *sentOutcomes) measureBytes() int { return len(s.message.Public) + len(s.message.Personal) }

func identifyOutcomes(m message.Message) txn.ID {
	r := codec.NewReader(m.Public)
	return txn.DecodeID(&r)
}

func (o *outcomeRetries) removeSent(shouldRemove func(*sentOutcomes) bool) {
	o.unacknowledged = slices.DeleteFunc(o.unacknowledged, func(sent sentOutcomes) bool {
		isRemoved := shouldRemove(&sent)
		if isRemoved {
			o.byteCount -= sent.measureBytes()
		}
		return isRemoved
	})
}

func (e *exchanger) flushOutcomes(peer *peerState) {
	if o := &peer.retries; len(peer.outcomes.public) > 0 && o.byteCount < maxUnacknowledgedBytes {
		m := message.Message{To: peer.node, Kind: message.Outcome, Public: peer.outcomes.public, Personal: peer.outcomes.personal}
		sent := sentOutcomes{id: identifyOutcomes(m), message: m}
		o.unacknowledged, o.byteCount = append(o.unacknowledged, sent), o.byteCount+sent.measureBytes()
	}
	e.flushBatch(peer.node, message.Outcome, &peer.outcomes)
}

// retryOutcomes runs once in each request round.
func (e *exchanger) retryOutcomes(peer *peerState) {
	o := &peer.retries
	if len(o.received) > 0 {
		var w codec.Writer
		codec.PutList(&w, o.received, txn.ID.Encode)
		e.Send(message.Message{To: peer.node, Kind: message.OutcomeAcknowledgement, Public: w})
		o.received = o.received[:0]
	}
	for i := range o.unacknowledged {
		sent := &o.unacknowledged[i]
		if sent.roundCount++; sent.roundCount%outcomeRetryRoundCount == 0 {
			e.Send(sent.message)
		}
	}
	o.removeSent(func(sent *sentOutcomes) bool { return sent.roundCount >= outcomeRetryRoundCount*maxOutcomeRetryCount })
}

func (e *exchanger) receiveOutcomeAcknowledgement(m message.Message) error {
	r, acknowledged := codec.NewReader(m.Public), map[txn.ID]bool{}
	for range r.GetCount() {
		acknowledged[txn.DecodeID(&r)] = true
	}
	e.getPeer(m.From).retries.removeSent(func(sent *sentOutcomes) bool { return acknowledged[sent.id] })
	return r.Finish()
}
