package executor

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// readinessInterval is the time between counts of the backlog of a node that has caught up and is not ready.
const readinessInterval = 100 * time.Millisecond

// IsReady reports whether the node may answer clients. A node that has caught up may still have a backlog that waits for
// other nodes, which in turn may need its snapshot. It is ready once that backlog has finished, or is no longer than that
// of a replica which is ready or waits for another region.
func (x *Executor) IsReady() bool { return x.recovery.isReady }

func (x *Executor) isAwaitingOtherRegion() bool {
	return x.GetQuarantine() != nil || slices.ContainsFunc(x.followers.all, x.isReplayDeferred)
}

func (x *Executor) tickReadiness(now txn.Time) {
	r := &x.recovery
	if r.isReady || !r.readinessTimer.fire(now, readinessInterval) {
		return
	}
	replicas := x.config.Topology.ListBucketReplicas(x.config.Self)
	if r.isReady = x.shards.CountPendingThrough(r.backlogLimit) == 0 || len(replicas) == 0 && x.isAwaitingOtherRegion(); r.isReady {
		return
	}
	var w codec.Writer
	codec.PutList(&w, r.backlogLimit, txn.Seal.Encode)
	for _, replica := range replicas {
		x.config.Send(message.Message{To: replica, Kind: message.BacklogRequest, Public: w})
	}
}

func (x *Executor) serveBacklogRequest(m message.Message) error {
	r := codec.NewReader(m.Public)
	limit := codec.GetList(&r, txn.DecodeSeal)
	if r.Finish() != nil || len(limit) < x.config.Topology.GetHomes().Count() {
		return codec.ErrCorrupt
	}
	if x.IsReady() || x.IsCaughtUp() && x.isAwaitingOtherRegion() {
		w := codec.Writer(slices.Clone(m.Public))
		w.PutUint(uint64(x.shards.CountPendingThrough(limit)))
		x.config.Send(message.Message{To: m.From, Kind: message.BacklogReply, Public: w})
	}
	return nil
}

func (x *Executor) receiveBacklogReply(m message.Message) error {
	r := codec.NewReader(m.Public)
	limit, replicaCount := codec.GetList(&r, txn.DecodeSeal), r.GetUint()
	if r.Finish() == nil && x.IsCaughtUp() && !x.IsReady() && slices.Equal(limit, x.recovery.backlogLimit) {
		x.recovery.isReady = uint64(x.shards.CountPendingThrough(limit)) <= replicaCount
	}
	return r.Err()
}
