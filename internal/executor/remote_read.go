package executor

import (
	"errors"
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/codec"
	"github.com/domicile-db/domicile/internal/message"
	"github.com/domicile-db/domicile/internal/shard"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/txn"
)

// remoteReadTimeout is how long a read waits for another node, which answers a waiting read sooner.
const remoteReadTimeout = 500 * time.Millisecond

// remoteReader tracks the reads that this node has sent to other nodes of its region.
type remoteReader struct {
	nextID  uint64
	waiting map[uint64]func(shard.ReadResult)
	// sentAt holds the send times of the IDs up to nextID that have not expired, oldest first.
	sentAt []txn.Time
}

// TryRead answers a read of this node's buckets, if it need not wait.
func (x *Executor) TryRead(request *shard.ReadRequest) (shard.ReadResult, bool) {
	return x.shards.TryRead(request)
}

// Read reads the buckets of owner, a node of this region, and calls done exactly once. The status is
// shard.ReadFailed if owner does not answer.
func (x *Executor) Read(now txn.Time, owner txn.NodeID, request shard.ReadRequest, done func(shard.ReadResult)) {
	if owner == x.config.Self {
		x.shards.Read(now, request, done)
		return
	}
	r := &x.remoteReads
	r.nextID++
	r.waiting[r.nextID], r.sentAt = done, append(r.sentAt, now)
	w := make(codec.Writer, 0, 64+len(request.Span.Start)+len(request.Span.End))
	w.PutFixed64(r.nextID)
	request.Span.Encode(&w)
	request.Position.Encode(&w)
	request.Barrier.Encode(&w)
	w.PutByte(byte(request.Mode))
	w.PutBool(request.IsReverse)
	w.PutBool(request.WithPersonal)
	w.PutCount(request.Limit)
	x.config.Send(message.Message{To: owner, Kind: message.ReadRequest, Public: w})
}

func (x *Executor) serveRemoteRead(now txn.Time, m message.Message) error {
	r := codec.NewReader(m.Public)
	id := r.GetFixed64()
	request := shard.ReadRequest{
		Span: txn.Span{Start: txn.DecodeKey(&r), End: r.GetBytes()}, Position: txn.DecodePosition(&r), Barrier: txn.DecodeSeal(&r),
		Mode: shard.ReadMode(r.GetByte()), IsReverse: r.GetBool(), WithPersonal: r.GetBool(), Limit: int(r.GetUint()),
	}
	if err := r.Finish(); err != nil {
		return err
	}
	topology := x.config.Topology
	if home := request.Span.Start.Home(); !topology.Regions().Contains(home) || topology.GetLocation(m.From).Region != x.location.Region {
		return fmt.Errorf("read of home %d from node %d is outside this region's homes or nodes", home, m.From)
	}
	x.shards.Read(now, request, func(result shard.ReadResult) {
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
		x.config.Send(message.Message{To: m.From, Kind: message.ReadReply, Public: public, Personal: private})
	})
	return nil
}

func (x *Executor) receiveRemoteRead(m message.Message) error {
	public, private := codec.NewReader(m.Public), codec.NewReader(m.Personal)
	id := public.GetFixed64()
	result := shard.ReadResult{Status: shard.ReadStatus(public.GetByte()), Position: txn.DecodePosition(&public), Resume: public.GetBytes()}
	result.Rows = codec.GetList(&public, func(r *codec.Reader) storage.KeyVersion {
		return storage.KeyVersion{Key: txn.DecodeKey(r), Version: storage.Version{Row: r.GetBytes(), Personal: private.GetBytes()}}
	})
	if err := errors.Join(public.Finish(), private.Finish()); err != nil {
		return err
	}
	x.remoteReads.complete(id, result)
	return nil
}

func (r *remoteReader) complete(id uint64, result shard.ReadResult) {
	if done := r.waiting[id]; done != nil {
		delete(r.waiting, id)
		done(result)
	}
}

func (x *Executor) expireRemoteReads(now txn.Time) {
	for r := &x.remoteReads; len(r.sentAt) > 0 && now.Sub(r.sentAt[0]).Abs() >= remoteReadTimeout; r.sentAt = r.sentAt[1:] {
		r.complete(r.nextID-uint64(len(r.sentAt)-1), shard.ReadResult{Status: shard.ReadFailed})
	}
}
