package shard

import (
	"errors"
	"fmt"

	"github.com/domicile-db/domicile/internal/codec"
	"github.com/domicile-db/domicile/internal/message"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/txn"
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

// decodeReadRequest returns the request in m, and the function that answers it.
func (e *Engine) decodeReadRequest(m message.Message) (ReadRequest, func(ReadResult), error) {
	r := codec.NewReader(m.Public)
	id := r.GetFixed64()
	request := ReadRequest{
		Span: txn.Span{Start: txn.DecodeKey(&r), End: r.GetBytes()}, Position: txn.DecodePosition(&r), Barrier: txn.DecodeSeal(&r),
		Mode: ReadMode(r.GetByte()), IsReverse: r.GetBool(), WithPersonal: r.GetBool(), Limit: int(r.GetUint()),
	}
	if err := r.Finish(); err != nil {
		return request, nil, err
	}
	if home := request.Span.Start.Home(); int(home) >= len(e.homes) || e.Topology.GetLocation(m.From).Region != e.region {
		return request, nil, fmt.Errorf("read of home %d by node %d is outside this region's homes or nodes", home, m.From)
	}
	return request, func(result ReadResult) { e.Send(encodeReadReply(m.From, id, result)) }, nil
}

// TryServeRead answers a message of kind ReadRequest if TryRead can. Otherwise it parks the read as
// TryReadOrPark does, or if wake is nil, answers with the reason.
func (e *Engine) TryServeRead(m message.Message, wake func()) error {
	request, reply, err := e.decodeReadRequest(m)
	if err != nil {
		return err
	}
	if wake == nil {
		result, _ := e.TryRead(&request)
		reply(result)
	} else if result, isFinal := e.TryReadOrPark(&request, wake); isFinal {
		reply(result)
	}
	return nil
}

// ServeRead answers a message of kind ReadRequest, now or from a later Run.
func (e *Engine) ServeRead(now txn.Time, m message.Message) error {
	request, reply, err := e.decodeReadRequest(m)
	if err == nil {
		e.Read(now, request, reply)
	}
	return err
}

func encodeReadReply(to txn.NodeID, id uint64, result ReadResult) message.Message {
	public, private := make(codec.Writer, 0, 64+64*len(result.Rows)), codec.Writer(nil)
	public.PutFixed64(id)
	public.PutByte(byte(result.Status))
	result.Position.Encode(&public)
	public.PutBytes(result.Resume)
	codec.PutList(&public, result.Rows, func(found storage.KeyVersion, w *codec.Writer) {
		w.PutBytes(found.Key)
		w.PutBytes(found.Row)
		private.PutBytes(found.Personal)
	})
	return message.Message{To: to, Kind: message.ReadReply, Public: public, Personal: private}
}

// DecodeReadReply decodes the reply to EncodeReadRequest. Its rows have no positions.
func DecodeReadReply(m message.Message) (id uint64, result ReadResult, err error) {
	public, private := codec.NewReader(m.Public), codec.NewReader(m.Personal)
	id = public.GetFixed64()
	result = ReadResult{Status: ReadStatus(public.GetByte()), Position: txn.DecodePosition(&public), Resume: public.GetBytes()}
	result.Rows = codec.GetList(&public, func(r *codec.Reader) storage.KeyVersion {
		return storage.KeyVersion{Key: txn.DecodeKey(r), Version: storage.Version{Row: r.GetBytes(), Personal: private.GetBytes()}}
	})
	return id, result, errors.Join(public.Finish(), private.Finish())
}
