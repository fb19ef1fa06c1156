package shard

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A reader does not send a payload above Config.LargeInputBytes. It offers it, and each writer pulls it from one
// replica, a chunk at a time, once it has the memory. So a loss repeats one chunk, and no link is occupied for long.

const (
	// A chunk is requested again after chunkRetryRoundCount request rounds without progress. After
	// stalledRoundCount, the writer asks all replicas for a new offer.
	chunkRetryRoundCount, stalledRoundCount = 3, 10
)

// chunkAddress names a chunk of the payload with checksum. In an offer, offset is the length of the payload.
type chunkAddress struct {
	position txn.Position
	checksum uint64
	offset   int
}

func (a chunkAddress) encode() (w codec.Writer) {
	a.position.Encode(&w)
	w.PutFixed64(a.checksum)
	w.PutCount(a.offset)
	return w
}

// decodeChunkAddress also returns the rest of m.Public.
func decodeChunkAddress(m message.Message) (chunkAddress, []byte, error) {
	r := codec.NewReader(m.Public)
	address := chunkAddress{position: txn.DecodePosition(&r), checksum: r.GetFixed64(), offset: int(r.GetUint())}
	if address.offset < 0 {
		r.Fail()
	}
	return address, r.GetRemaining(), r.Err()
}

// download is a payload that a replica of inputs.from has offered.
type download struct {
	// inputs.payload is nil until the download starts, and then grows to length.
	inputs sharedInputs
	length int
	source txn.NodeID
	// idleRoundCount counts the request rounds since the start or the last chunk.
	idleRoundCount int
}

// isStalled reports whether the writer needs a new offer. d may be nil.
func (d *download) isStalled() bool { return d == nil || d.idleRoundCount >= stalledRoundCount }

func (s *sharedInputs) setChecksumIfLarge(largeInputBytes int) {
	if len(s.payload) > largeInputBytes {
		s.checksum = xxhash.Sum64(s.payload) | 1
	}
}

func (x *exchange) findDownload(reader txn.NodeID) *download {
	for i := range x.downloads {
		if x.downloads[i].inputs.from == reader {
			return &x.downloads[i]
		}
	}
	return nil
}

func (x *exchange) removeDownload(reader txn.NodeID) {
	x.downloads = slices.DeleteFunc(x.downloads, func(d download) bool { return d.inputs.from == reader })
}

func (e *exchanger) offerInputs(to txn.NodeID, inputs *sharedInputs) {
	offer := chunkAddress{position: inputs.position, checksum: inputs.checksum, offset: len(inputs.payload)}
	e.Send(message.Message{To: to, Kind: message.InputsOffer, Public: e.Dependencies.appendTrailer(offer.encode()), Personal: inputs.values})
}

// receiveOffer ignores an offer for a record that has not arrived. A request round gets another.
func (e *exchanger) receiveOffer(reader txn.NodeID, m message.Message) error {
	dependencies, err := e.Dependencies.removeTrailer(&m)
	if err != nil {
		return err
	}
	offer, _, err := decodeChunkAddress(m)
	t := e.transactions[offer.position]
	if err != nil || t == nil || t.exchange == nil || findInputs(t.exchange.received, reader) >= 0 {
		return err
	}
	next := download{
		inputs: sharedInputs{from: reader, dependencies: dependencies, position: t.position, homes: t.record.Homes, checksum: offer.checksum, values: m.Personal},
		length: offer.offset, source: m.From,
	}
	if previous := t.exchange.findDownload(reader); previous != nil {
		// Payloads differ in the intervals of bounded adds, between replicas and after demandExactRow.
		isSamePayload := previous.inputs.checksum == offer.checksum
		if !previous.isStalled() && (isSamePayload || previous.source != m.From) {
			return nil
		}
		if isSamePayload {
			previous.source, previous.idleRoundCount = m.From, 0
			e.requestChunk(previous)
			return nil
		}
		t.exchange.removeDownload(reader)
	}
	t.exchange.downloads = append(t.exchange.downloads, next)
	if t.exchange.sent != nil {
		e.schedule(t)
	}
	return nil
}

// startDownloads requests the first chunk of each new offer, or postpones t.
func (e *exchanger) startDownloads(t *transaction) {
	for i := range t.exchange.downloads {
		if d := &t.exchange.downloads[i]; d.inputs.payload == nil && e.admitLargeInputs(t) {
			d.inputs.payload = make([]byte, 0, d.length)
			e.requestChunk(d)
		}
	}
}

func (e *exchanger) requestChunk(d *download) {
	address := chunkAddress{position: d.inputs.position, checksum: d.inputs.checksum, offset: len(d.inputs.payload)}
	e.Send(message.Message{To: d.source, Kind: message.InputsChunkRequest, Public: address.encode()})
}

// retryDownloads runs once in each request round.
func (e *exchanger) retryDownloads(t *transaction) {
	for i := range t.exchange.downloads {
		d := &t.exchange.downloads[i]
		if d.inputs.payload == nil {
			continue
		}
		d.idleRoundCount++
		if d.idleRoundCount%chunkRetryRoundCount == 0 && !d.isStalled() {
			e.requestChunk(d)
		}
	}
}

func (e *exchanger) answerChunkRequest(m message.Message) error {
	address, _, err := decodeChunkAddress(m)
	switch inputs, isFound := e.findOwnInputs(address.position); {
	case err != nil || !isFound:
	case inputs.checksum != address.checksum:
		e.sendInputs(m.From, &inputs)
	case address.offset < len(inputs.payload):
		chunk := inputs.payload[address.offset:min(address.offset+e.LargeInputBytes, len(inputs.payload))]
		e.Send(message.Message{To: m.From, Kind: message.InputsChunk, Public: append(address.encode(), chunk...)})
	}
	return err
}

func (e *exchanger) receiveChunk(reader txn.NodeID, m message.Message) error {
	address, chunk, err := decodeChunkAddress(m)
	t := e.transactions[address.position]
	if err != nil || t == nil || t.exchange == nil {
		return err
	}
	d := t.exchange.findDownload(reader)
	if d == nil || d.inputs.payload == nil || d.inputs.checksum != address.checksum || len(d.inputs.payload) != address.offset {
		return nil
	}
	d.inputs.payload, d.idleRoundCount = append(d.inputs.payload, chunk...), 0
	if len(d.inputs.payload) < d.length {
		e.requestChunk(d)
	} else {
		e.receiveInputs(d.inputs)
	}
	return nil
}
