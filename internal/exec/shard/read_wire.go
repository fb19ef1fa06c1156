package shard

import (
	"errors"
	"fmt"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
)

// EncodeReadRequest returns the message that asks node to for rows. Its reply carries id.
func EncodeReadRequest(to txn.NodeID, id uint64, request *ReadRequest) message.Message {
	w := make(codec.Writer, 0, 64+len(request.Span.Start)+len(request.Span.End))
	w.PutFixed64(id)
	request.Span.Encode(&w)
	request.Position.Encode(&w)
	request.Barrier.Encode(&w)
	w.PutByte(byte(request.Mode))
	w.PutBool(request.IsReverse)
	w.PutBool(request.WithPersonal)
	w.PutCount(request.Limit)
	return message.Message{To: to, Kind: message.ReadRequest, Public: w}
}

// decodeReadRequest returns the request in m, and the ID for its reply.
func (e *Engine) decodeReadRequest(m message.Message) (uint64, ReadRequest, error) {
	r := codec.NewReader(m.Public)
	id := r.GetFixed64()
	request := ReadRequest{
		Span: txn.Span{Start: txn.DecodeKey(&r), End: r.GetBytes()}, Position: txn.DecodePosition(&r), Barrier: txn.DecodeSeal(&r),
		Mode: ReadMode(r.GetByte()), IsReverse: r.GetBool(), WithPersonal: r.GetBool(), Limit: int(r.GetUint()),
	}
	if err := r.Finish(); err != nil {
		return id, request, err
	}
	if home := request.Span.Start.GetHome(); int(home) >= len(e.homes) || e.Topology.GetLocation(m.From).Region != e.region {
		return id, request, fmt.Errorf("read of home %d by node %d is outside this region's homes or nodes", home, m.From)
	}
	return id, request, nil
}

// TryServeRead returns the reply to a message of kind ReadRequest if TryRead has a final answer. Otherwise it
// parks the read as TryReadOrPark does, or if wake is nil, replies with the reason.
func (e *Engine) TryServeRead(m message.Message, wake func()) (reply message.Message, hasReply bool, err error) {
	id, request, err := e.decodeReadRequest(m)
	if err != nil {
		return reply, false, err
	}
	var result ReadResult
	if wake == nil {
		result, _ = e.TryRead(&request)
	} else if result, hasReply = e.TryReadOrPark(&request, wake); !hasReply {
		return reply, false, nil
	}
	return encodeReadReply(m.From, id, result), true, nil
}

// ServeRead answers a message of kind ReadRequest, now or from a later Run.
func (e *Engine) ServeRead(now txn.Time, m message.Message) error {
	id, request, err := e.decodeReadRequest(m)
	if err == nil {
		e.Read(now, request, func(result ReadResult) { e.Send(encodeReadReply(m.From, id, result)) })
	}
	return err
}

func encodeReadReply(to txn.NodeID, id uint64, result ReadResult) message.Message {
	const maxLengthBytes = 5
	publicSize, privateSize := 64+len(result.Resume), 0
	for i := range result.Rows {
		publicSize += 2*maxLengthBytes + len(result.Rows[i].Key) + len(result.Rows[i].Row)
		privateSize += maxLengthBytes + len(result.Rows[i].Personal)
	}
	public, private := make(codec.Writer, 0, publicSize), make(codec.Writer, 0, privateSize)
	public.PutFixed64(id)
	public.PutByte(byte(result.Status))
	result.Position.Encode(&public)
	public.PutBytes(result.Resume)
	encodeProvenance(&public, &result.Provenance)
	codec.PutList(&public, result.Rows, func(found storage.KeyVersion, w *codec.Writer) {
		w.PutBytes(found.Key)
		w.PutBytes(found.Row)
		private.PutBytes(found.Personal)
		if found.Key.GetRelation() < txn.FirstUserRelationID {
			found.Position.Encode(w)
		}
	})
	return message.Message{To: to, Kind: message.ReadReply, Public: public, Personal: private}
}

// DecodeReadReply decodes the reply to EncodeReadRequest. Only rows of system relations have positions, which the purge needs.
func DecodeReadReply(m message.Message) (id uint64, result ReadResult, err error) {
	public, private := codec.NewReader(m.Public), codec.NewReader(m.Personal)
	id = public.GetFixed64()
	result = ReadResult{Status: ReadStatus(public.GetByte()), Position: txn.DecodePosition(&public), Resume: public.GetBytes()}
	result.Provenance = decodeProvenance(&public)
	result.Rows = codec.GetList(&public, func(r *codec.Reader) storage.KeyVersion {
		found := storage.KeyVersion{Key: txn.DecodeKey(r), Version: storage.Version{Row: r.GetBytes(), Personal: private.GetBytes()}}
		if found.Key.GetRelation() < txn.FirstUserRelationID {
			found.Position = txn.DecodePosition(r)
		}
		return found
	})
	return id, result, errors.Join(public.Finish(), private.Finish())
}
