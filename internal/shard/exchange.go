package shard

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/codec"
	"github.com/domicile-db/domicile/internal/message"
	"github.com/domicile-db/domicile/internal/personal"
	"github.com/domicile-db/domicile/internal/txn"
	"github.com/domicile-db/domicile/internal/workspace"
)

const (
	// inputsRequestInterval is how long a writer waits for a peer's inputs before it asks for them.
	inputsRequestInterval = 100 * time.Millisecond
	// maxEarlyInputsCount bounds the inputs kept for records that have not arrived. The rest are
	// requested later.
	maxEarlyInputsCount = 100_000
	// messageFlushBytes is the size at which a batch of items is sent without waiting for more.
	messageFlushBytes = 1 << 20
)

// exchange is the state of a transaction whose footprint spans several nodes of the zone. Each reader
// sends its inputs to each writer, and each writer executes the transaction.
type exchange struct {
	readers, writers []txn.NodeID
	// responder is the writer that reports the outcome.
	responder txn.NodeID
	// sent is this node's inputs, once they are complete. This node executes on exactly these.
	sent *sharedInputs
	// received holds the newest inputs from each of the other readers.
	received []*sharedInputs
	// wasWaiting is set by one request round and acted on by the next.
	wasWaiting bool
}

// sharedInputs is one node's part of a transaction's inputs.
type sharedInputs struct {
	from     txn.NodeID
	position txn.Position
	homes    txn.HomeSet
	payload  []byte
	// values is set only if the record returns personal values. Checkpoints do not keep it.
	values personal.Values
}

// itemBatch accumulates one message. Each item has one length-prefixed field in personal.
type itemBatch struct{ public, personal codec.Writer }

type outgoingMessages struct {
	inputs, outcomes, requests itemBatch
}

// exchanger is the part of an Engine that talks to the other nodes of its zone.
type exchanger struct {
	outgoing      []outgoingMessages // by index in the zone
	earlyInputs   map[txn.Position][]*sharedInputs
	nextRequestAt txn.Time
	outboxState
}

func newExchanger(peerCount int) exchanger {
	return exchanger{
		outgoing: make([]outgoingMessages, peerCount), earlyInputs: map[txn.Position][]*sharedInputs{},
		outboxState: outboxState{outbox: map[txn.Position]*outboxEntry{}, notices: make([]checkpointNotice, peerCount)},
	}
}

func (e *Engine) getOutgoing(peer txn.NodeID) *outgoingMessages {
	return &e.outgoing[e.Topology.GetLocation(peer).Index]
}

// planExchange assigns the roles of t. Every node of the zone computes the same ones.
func (e *Engine) planExchange(t *transaction) *exchange {
	plan := &exchange{}
	assign := func(node txn.NodeID, mode txn.Mode) {
		if !slices.Contains(plan.readers, node) {
			plan.readers = append(plan.readers, node)
		}
		if mode != txn.Read && !slices.Contains(plan.writers, node) {
			plan.writers = append(plan.writers, node)
		}
	}
	for i, access := range t.record.Footprint.Keys {
		assign(t.keys[i].owner, access.Mode)
	}
	for _, access := range t.record.Footprint.Spans {
		for _, owner := range e.Topology.ListSpanOwners(e.Self, access.Span) {
			assign(owner, access.Mode)
		}
	}
	if len(plan.writers) == 0 {
		plan.writers = plan.readers[:min(1, len(plan.readers))]
	}
	if slices.Contains(plan.writers, t.record.ID.Origin) {
		plan.responder = t.record.ID.Origin
	} else if len(plan.writers) > 0 {
		plan.responder = plan.writers[0]
	}
	return plan
}

// shareInputs sends t's local inputs, which are complete, to the other writers, unless it has already.
func (e *Engine) shareInputs(t *transaction) {
	if t.exchange.sent != nil {
		return
	}
	var payload codec.Writer
	for i, input := range t.inputs.Keys {
		if t.keys[i].owner == e.Self {
			payload.PutBytes(input.Row)
			payload.PutBytes(input.High)
		}
	}
	codec.PutList(&payload, t.spanRows, func(input workspace.Write, w *codec.Writer) {
		w.PutBytes(input.Key)
		w.PutBytes(input.Row)
	})
	t.exchange.sent = &sharedInputs{from: e.Self, position: t.position, homes: t.record.Homes, payload: payload}
	if t.record.ReturnsPersonal {
		t.exchange.sent.values = slices.Concat(t.values...)
	}
	for _, writer := range t.exchange.writers {
		if writer != e.Self {
			e.sendInputs(writer, t.exchange.sent)
		}
	}
}

func (e *Engine) sendInputs(to txn.NodeID, inputs *sharedInputs) {
	pending := &e.getOutgoing(to).inputs
	inputs.encode(&pending.public)
	pending.personal.PutBytes(inputs.values)
	if len(pending.public) >= messageFlushBytes {
		e.flushBatch(to, message.Inputs, pending)
	}
}

func (s *sharedInputs) encode(w *codec.Writer) {
	s.position.Encode(w)
	w.PutUint(uint64(s.homes))
	w.PutBytes(s.payload)
}

func decodeSharedInputs(r *codec.Reader, from txn.NodeID) *sharedInputs {
	return &sharedInputs{from: from, position: txn.DecodePosition(r), homes: txn.HomeSet(r.GetUint()), payload: r.GetBytes()}
}

// assembleInputs fills in the inputs of the other readers. It returns false if one is missing.
func (t *transaction) assembleInputs() bool {
	if len(t.exchange.received) < len(t.exchange.readers)-1 {
		return false
	}
	spanRows := slices.Clip(t.spanRows)
	for _, received := range t.exchange.received {
		r := codec.NewReader(received.payload)
		for i := range t.keys {
			if t.keys[i].owner == received.from {
				t.inputs.Keys[i] = workspace.KeyInput{Row: r.GetBytes(), High: r.GetBytes()}
			}
		}
		for range r.GetCount() {
			spanRows = append(spanRows, workspace.Write{Key: txn.DecodeKey(&r), Row: r.GetBytes()})
		}
		if r.Finish() != nil {
			panic(fmt.Sprintf("shard: inputs from node %d do not match the record at %v", received.from, t.position))
		}
	}
	if len(spanRows) > len(t.spanRows) {
		slices.SortFunc(spanRows, func(a, b workspace.Write) int { return bytes.Compare(a.Key, b.Key) })
	}
	t.inputs.SpanRows = spanRows
	return true
}

func (x *exchange) forgetInputs(from txn.NodeID) {
	x.received = slices.DeleteFunc(x.received, func(inputs *sharedInputs) bool { return inputs.from == from })
}

// Step handles a message of kind Inputs, InputsRequest, Outcome or CheckpointNotice from a node of
// this zone. Run then executes what has become possible.
func (e *Engine) Step(m message.Message) error {
	if !slices.Contains(e.peers, m.From) {
		return fmt.Errorf("message of kind %d from node %d, which is in another zone", m.Kind, m.From)
	}
	switch m.Kind {
	case message.Inputs:
		return decodeItems(m, func(public *codec.Reader, values personal.Values) {
			inputs := decodeSharedInputs(public, m.From)
			if inputs.values = values; public.Err() == nil {
				e.receiveInputs(inputs)
			}
		})
	case message.InputsRequest:
		return decodeItems(m, func(public *codec.Reader, _ personal.Values) {
			e.answerInputsRequest(m.From, txn.DecodePosition(public))
		})
	case message.Outcome:
		return e.receiveOutcomes(m)
	case message.CheckpointNotice:
		return e.receiveNotice(m)
	default:
		return fmt.Errorf("message of kind %d is not for a shard", m.Kind)
	}
}

// decodeItems calls decode for each item of a message built from an itemBatch.
func decodeItems(m message.Message, decode func(public *codec.Reader, values personal.Values)) error {
	public, private := codec.NewReader(m.Public), codec.NewReader(m.Personal)
	for len(public.Remaining()) > 0 {
		decode(&public, private.GetBytes())
	}
	return errors.Join(public.Err(), private.Finish())
}

func (e *Engine) receiveInputs(inputs *sharedInputs) {
	if t := e.transactions[inputs.position]; t != nil {
		t.exchange.forgetInputs(inputs.from)
		t.exchange.received = append(t.exchange.received, inputs)
		// A transaction that is still gathering is scheduled by its blocker.
		if t.exchange.sent != nil {
			e.schedule(t)
		}
		return
	}
	for home := range inputs.homes.All() {
		if e.homes[home].frontier.Covers(inputs.position) {
			return // already finished here
		}
	}
	if len(e.earlyInputs) < maxEarlyInputsCount {
		e.earlyInputs[inputs.position] = append(e.earlyInputs[inputs.position], inputs)
	}
}

func (e *Engine) claimEarlyInputs(t *transaction) {
	if t.exchange == nil {
		return
	}
	for _, inputs := range e.earlyInputs[t.position] {
		e.receiveInputs(inputs)
	}
	delete(e.earlyInputs, t.position)
}

// requestMissingInputs asks again for inputs that were lost, or sent before this node restarted.
func (e *Engine) requestMissingInputs(now txn.Time) {
	if now < e.nextRequestAt || len(e.peers) == 1 {
		return
	}
	e.nextRequestAt = now.Add(inputsRequestInterval)
	for t := range e.iteratePending {
		if t.exchange == nil || !t.isCommitted || !slices.Contains(t.exchange.writers, e.Self) {
			continue
		}
		for _, reader := range t.exchange.readers {
			isFromReader := func(inputs *sharedInputs) bool { return inputs.from == reader }
			if t.exchange.wasWaiting && reader != e.Self && !slices.ContainsFunc(t.exchange.received, isFromReader) {
				pending := &e.getOutgoing(reader).requests
				t.position.Encode(&pending.public)
				pending.personal.PutBytes(nil)
			}
		}
		t.exchange.wasWaiting = true
	}
}

func (e *Engine) answerInputsRequest(from txn.NodeID, position txn.Position) {
	if t := e.transactions[position]; t != nil && t.exchange != nil && t.exchange.sent != nil {
		e.sendInputs(from, t.exchange.sent)
	} else if entry := e.outbox[position]; entry != nil {
		e.sendInputs(from, entry.inputs)
	}
}

func (e *Engine) flushMessages() {
	for index, peer := range e.peers {
		pending := &e.outgoing[index]
		e.flushBatch(peer, message.Inputs, &pending.inputs)
		e.flushBatch(peer, message.Outcome, &pending.outcomes)
		e.flushBatch(peer, message.InputsRequest, &pending.requests)
	}
}

func (e *Engine) flushBatch(to txn.NodeID, kind message.Kind, batch *itemBatch) {
	if len(batch.public) > 0 {
		e.Send(message.Message{To: to, Kind: kind, Public: batch.public, Personal: batch.personal})
		*batch = itemBatch{}
	}
}
