// Package feed streams the committed batches of a log from any of its replicas to subscribers.
//
// A Subscriber names the next sequence that it needs, and a Publisher sends from there within a
// window of unacknowledged bytes. Loss and reordering are repaired by starting a new session at the
// first missing batch. All replicas hold identical batches, so a subscriber accepts the next batch
// from any source and any session. Both types are deterministic state machines and are not safe for
// concurrent use.
package feed

import (
	"fmt"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

const (
	// windowBytes bounds the cost of the unacknowledged messages of one subscription. A mirror has mirrorWindowBytes instead.
	windowBytes = 8 << 20
	// batchOverheadBytes is the cost of a batch beyond its encoding. It bounds the batch count of a window.
	batchOverheadBytes = 256
)

type action uint8

const (
	// actionSubscribe starts a session, or acknowledges batches if the session is already known.
	actionSubscribe action = iota
	actionCancel
	// actionProbe asks for one response without batches.
	actionProbe
)

// Request is a decoded message of Kind Subscribe.
type Request struct {
	Stream   txn.Stream
	IsSliced bool

	subscriber   txn.NodeID
	action       action
	session      uint64
	nextSequence uint64
	// isBusy is the result of SubscriberConfig.IsBusy.
	isBusy bool
	// isSessionDelivering is false if the batch before nextSequence came from another session, and so shows no round trip. Only
	// a release with cluster version 5 or lower reads it.
	isSessionDelivering bool
}

func (request Request) encode(to txn.NodeID) message.Message {
	w := make(codec.Writer, 0, 24)
	request.Stream.Encode(&w)
	w.PutBool(request.IsSliced)
	w.PutByte(byte(request.action))
	w.PutUint(request.session)
	w.PutUint(request.nextSequence)
	w.PutBool(request.isBusy)
	w.PutBool(request.isSessionDelivering)
	return message.Message{To: to, Kind: message.Subscribe, Public: w}
}

// DecodeRequest decodes a message of Kind Subscribe.
func DecodeRequest(m message.Message) (Request, error) {
	r := codec.NewReader(m.Public)
	request := Request{
		Stream: txn.DecodeStream(&r), IsSliced: r.GetBool(),
		subscriber: m.From, action: action(r.GetByte()), session: r.GetUint(), nextSequence: r.GetUint(), isBusy: r.GetBool(),
		isSessionDelivering: r.GetBool(),
	}
	if request.action > actionProbe || request.nextSequence == 0 {
		r.Fail()
	}
	return request, r.Finish()
}

// EncodedBatch is a batch in the form that logs store and messages carry.
type EncodedBatch struct {
	// Public is the encoding of a txn.Batch.
	Public []byte
	// Personal is the result of EncodePersonal for the batch's entries, or a marker for raftlog.IsPurged.
	Personal []byte
	// FrozenBelow is txn.Batch.FrozenBelow in the log that the batch was read from.
	FrozenBelow txn.ViewNumber
	// SkippedCount is the number of batches missing before this one, which then travels alone. It is not
	// encoded, since the batch's sequence shows it.
	SkippedCount uint64
}

// EncodePersonal joins the personal sections of a batch's entries. It returns nil if all are empty.
func EncodePersonal(sections [][]byte) []byte {
	byteCount := 0
	for _, section := range sections {
		byteCount += len(section)
	}
	if byteCount == 0 {
		return nil
	}
	w := make(codec.Writer, 0, byteCount+2*len(sections))
	for _, section := range sections {
		w.PutBytes(section)
	}
	return w
}

// decode returns the batch and, if withPersonal is set, one personal section for each entry.
func (encoded EncodedBatch) decode(withPersonal bool) (Delivery, error) {
	batch, err := txn.DecodeBatch(encoded.Public)
	batch.FrozenBelow = encoded.FrozenBelow
	delivery := Delivery{Batch: batch, Encoded: encoded.Public}
	if err != nil || !withPersonal {
		return delivery, err
	}
	if raftlog.IsPurged(encoded.Personal) {
		return Delivery{}, fmt.Errorf("the personal sections of batch %d have been purged: %w", batch.Sequence, ErrTruncated)
	}
	delivery.Personal = make([][]byte, len(batch.Entries))
	if len(encoded.Personal) == 0 {
		return delivery, nil
	}
	r := codec.NewReader(encoded.Personal)
	for i := range delivery.Personal {
		delivery.Personal[i] = r.GetBytes()
	}
	return delivery, r.Finish()
}

// SourceState describes the replica behind a Publisher.
type SourceState struct {
	// The replica stores the committed batches from FirstSequence through LastSequence.
	FirstSequence, LastSequence uint64
	// Leader is the leader of the replica's group, or 0 if the replica knows of none.
	Leader txn.NodeID
}

// response is a message of Kind SliceBatches or MirrorBatches. Without batches it is a heartbeat.
type response struct {
	stream txn.Stream
	// session is 0 in the response to a probe.
	session uint64
	source  SourceState
	// startSequence is the sequence of batches[0], or in a heartbeat that of the next batch to be sent.
	startSequence uint64
	withPersonal  bool
	batches       []EncodedBatch
	// frames, unless nil, is parallel to batches. An element that is not nil is sent instead of the public section.
	frames [][]byte
}

// computeCost returns the share of the window that the response takes.
func (p *response) computeCost() int {
	cost := 0
	for _, batch := range p.batches {
		cost += batchOverheadBytes + len(batch.Public)
		if p.withPersonal {
			cost += len(batch.Personal)
		}
	}
	return cost
}

// wireBatch is the public part of a batch in a response.
type wireBatch struct {
	frozenBelow txn.ViewNumber
	// data is the public section if plainLength is 0, and otherwise a Zstandard frame of it.
	plainLength uint64
	data        []byte
}

func (p *response) getWireBatch(index int) wireBatch {
	batch := &p.batches[index]
	if p.frames == nil || p.frames[index] == nil {
		return wireBatch{frozenBelow: batch.FrozenBelow, data: batch.Public}
	}
	return wireBatch{frozenBelow: batch.FrozenBelow, plainLength: uint64(len(batch.Public)), data: p.frames[index]}
}

func (b wireBatch) encodePrefix(w *codec.Writer) {
	w.PutUint(uint64(b.frozenBelow))
	w.PutUint(b.plainLength)
}

func (b wireBatch) encode(w *codec.Writer) {
	b.encodePrefix(w)
	w.PutBytes(b.data)
}

func decodeWireBatch(r *codec.Reader) wireBatch {
	return wireBatch{frozenBelow: txn.ViewNumber(r.GetUint()), plainLength: r.GetUint(), data: r.GetBytes()}
}

func (p *response) encode(to txn.NodeID, isSliced bool) message.Message {
	publicBytes, personalBytes := 48, 0
	for i, batch := range p.batches {
		publicBytes += 12 + len(p.getWireBatch(i).data)
		personalBytes += len(batch.Personal)
	}
	w := make(codec.Writer, 0, publicBytes)
	p.stream.Encode(&w)
	w.PutUint(p.session)
	w.PutUint(p.source.FirstSequence)
	w.PutUint(p.source.LastSequence)
	w.PutUint(uint64(p.source.Leader))
	w.PutUint(p.startSequence)
	w.PutBool(p.withPersonal)
	w.PutBool(p.frames != nil)
	w.PutCount(len(p.batches))
	for i := range p.batches {
		p.getWireBatch(i).encode(&w)
	}
	m := message.Message{To: to, Kind: message.MirrorBatches, Public: w}
	if isSliced {
		m.Kind = message.SliceBatches
	}
	if p.withPersonal && personalBytes > 0 {
		personal := make(codec.Writer, 0, personalBytes+4*len(p.batches))
		for _, batch := range p.batches {
			personal.PutBytes(batch.Personal)
		}
		m.Personal = personal
	}
	return m
}

// decodeResponseHeader consumes everything before the list of batches. hasFrames is its last byte.
func decodeResponseHeader(r *codec.Reader) (p response, hasFrames bool) {
	p = response{
		stream: txn.DecodeStream(r), session: r.GetUint(),
		source:        SourceState{FirstSequence: r.GetUint(), LastSequence: r.GetUint(), Leader: txn.NodeID(r.GetUint())},
		startSequence: r.GetUint(), withPersonal: r.GetBool(),
	}
	return p, r.GetBool()
}

func decodeResponse(m message.Message) (response, error) {
	m, err := Decompress(m)
	if err != nil {
		return response{}, err
	}
	r := codec.NewReader(m.Public)
	p, _ := decodeResponseHeader(&r)
	p.batches = codec.GetList(&r, func(r *codec.Reader) EncodedBatch {
		batch := decodeWireBatch(r)
		return EncodedBatch{Public: batch.data, FrozenBelow: batch.frozenBelow}
	})
	if err := r.Finish(); err != nil || len(m.Personal) == 0 {
		return p, err
	}
	r = codec.NewReader(m.Personal)
	for i := range p.batches {
		p.batches[i].Personal = r.GetBytes()
	}
	return p, r.Finish()
}

// PeekStream returns the stream of a message of Kind SliceBatches or MirrorBatches.
func PeekStream(m message.Message) (txn.Stream, error) {
	r := codec.NewReader(m.Public)
	stream := txn.DecodeStream(&r)
	if err := r.Err(); err != nil {
		return txn.Stream{}, fmt.Errorf("stream of a feed message from node %d: %w", m.From, err)
	}
	return stream, nil
}
