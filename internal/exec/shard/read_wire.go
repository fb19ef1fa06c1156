package shard

import (
	"errors"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
)

// A message of kind ReadRequest is a sequence of requests, and one of kind ReadReply a sequence of results. Each has an
// ID, so the results of one message's requests may come in any number of messages.

// TypicalReadRequestBytes is the encoded size of a point read.
const TypicalReadRequestBytes = 56

// AppendReadRequest adds request to the public part of a message of kind ReadRequest. Its result carries id.
func AppendReadRequest(w *codec.Writer, id uint64, request *ReadRequest) {
	w.PutFixed64(id)
	request.Span.Encode(w)
	request.Position.Encode(w)
	request.Barrier.Encode(w)
	w.PutByte(byte(request.Mode))
	w.PutBool(request.IsReverse)
	w.PutBool(request.WithPersonal)
	w.PutCount(request.Limit)
	w.PutBool(request.WithPendingPrograms)
	codec.PutList(w, request.SkippedPositions, txn.Position.Encode)
}

// remoteRead is a request of another node, and the ID for its result.
type remoteRead struct {
	id      uint64
	request ReadRequest
}

// decodeRemoteRead consumes the output of one AppendReadRequest.
func (e *Engine) decodeRemoteRead(r *codec.Reader) (remoteRead, error) {
	read := remoteRead{id: r.GetFixed64(), request: ReadRequest{
		Span: txn.Span{Start: txn.DecodeKey(r), End: r.GetBytes()}, Position: txn.DecodePosition(r), Barrier: txn.DecodeSeal(r),
		Mode: ReadMode(r.GetByte()), IsReverse: r.GetBool(), WithPersonal: r.GetBool(), Limit: int(r.GetUint()), WithPendingPrograms: r.GetBool(),
		SkippedPositions: codec.GetList(r, txn.DecodePosition),
	}}
	if r.Err() != nil {
		return read, r.Err()
	}
	if home := read.request.Span.Start.GetHome(); int(home) >= len(e.homes) {
		return read, fmt.Errorf("read of home %d, expected a home below %d", home, len(e.homes))
	}
	return read, nil
}

// readReply is the parts of a message of kind ReadReply.
type readReply struct {
	public, personal codec.Writer
}

func (reply *readReply) getByteCount() int { return len(reply.public) + len(reply.personal) }

func (reply *readReply) appendResult(read *remoteRead, result *ReadResult) {
	const maxLengthBytes = 5
	publicSize, personalSize := 64+len(result.Resume), 0
	for i := range result.Rows {
		publicSize += 2*maxLengthBytes + len(result.Rows[i].Key) + len(result.Rows[i].Row)
		personalSize += maxLengthBytes + len(result.Rows[i].Personal)
	}
	reply.public, reply.personal = slices.Grow(reply.public, publicSize), slices.Grow(reply.personal, personalSize)
	w := &reply.public
	w.PutFixed64(read.id)
	w.PutByte(byte(result.Status))
	result.Position.Encode(w)
	w.PutBytes(result.Resume)
	encodeProvenance(w, &result.Provenance)
	w.PutUint(uint64(result.ValueBytes))
	w.PutCount(len(result.Rows))
	for i := range result.Rows {
		w.PutBytes(result.Rows[i].Key)
		w.PutBytes(result.Rows[i].Row)
		reply.personal.PutBytes(result.Rows[i].Personal)
		if result.Rows[i].Key.GetRelation() < txn.FirstUserRelationID {
			result.Rows[i].Position.Encode(w)
		}
	}
}

// flush sends the results so far to node to, if there are any.
func (reply *readReply) flush(send message.Sender, to txn.NodeID) {
	if len(reply.public) > 0 {
		send(message.Message{To: to, Kind: message.ReadReply, Public: reply.public, Personal: reply.personal})
		*reply = readReply{}
	}
}

// DecodeReadReply passes each result in m to receive. Only rows of system relations have positions, which the purge needs.
func DecodeReadReply(m message.Message, receive func(id uint64, result ReadResult)) error {
	public, personal := codec.NewReader(m.Public), codec.NewReader(m.Personal)
	for len(public.GetRemaining()) > 0 {
		id := public.GetFixed64()
		result := ReadResult{Status: ReadStatus(public.GetByte()), Position: txn.DecodePosition(&public), Resume: public.GetBytes()}
		result.Provenance, result.ValueBytes = decodeProvenance(&public), int(public.GetUint())
		result.Rows = make([]storage.KeyVersion, public.GetCount())
		for i := range result.Rows {
			result.Rows[i] = storage.KeyVersion{Key: txn.DecodeKey(&public), Version: storage.Version{Row: public.GetBytes(), Personal: personal.GetBytes()}}
			if result.Rows[i].Key.GetRelation() < txn.FirstUserRelationID {
				result.Rows[i].Position = txn.DecodePosition(&public)
			}
		}
		if public.Err() != nil || personal.Err() != nil {
			break
		}
		receive(id, result)
	}
	return errors.Join(public.Finish(), personal.Finish())
}

// GetRemainingSpan returns the part of span that is left to scan after result, whose Resume is not nil.
func (result *ReadResult) GetRemainingSpan(span txn.Span, isReverse bool) txn.Span {
	if isReverse {
		return txn.Span{Start: span.Start, End: result.Resume.GetSuccessor()}
	}
	return txn.Span{Start: result.Resume, End: span.End}
}
