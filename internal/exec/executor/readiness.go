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
func (x *Executor) IsReady() bool { return x.recovery.progress.isReady }

func (b *backlogMonitor) isAwaitingOtherRegion() bool {
	return b.quarantines.zone != nil || slices.ContainsFunc(b.followers.all, b.isReplayDeferred)
}

func (rr *replicaRecovery) tickReadiness(now txn.Time) {
	r := &rr.progress
	if r.isReady || !r.readinessTimer.fire(now, readinessInterval) {
		return
	}
	replicas := rr.config.Topology.ListBucketReplicas(rr.config.Self)
	if r.isReady = rr.shards.CountPendingThrough(r.backlogLimit) == 0 || len(replicas) == 0 && rr.backlog.isAwaitingOtherRegion(); r.isReady {
		return
	}
	var w codec.Writer
	codec.PutList(&w, r.backlogLimit, txn.Seal.Encode)
	for _, replica := range replicas {
		rr.config.Send(message.Message{To: replica, Kind: message.BacklogRequest, Public: w})
	}
}

func (rr *replicaRecovery) serveBacklogRequest(m message.Message) error {
	r := codec.NewReader(m.Public)
	limit := codec.GetList(&r, txn.DecodeSeal)
	if r.Finish() != nil || len(limit) < rr.config.Topology.GetHomes().Count() {
		return codec.ErrCorrupt
	}
	if rr.progress.isReady || rr.IsCaughtUp() && rr.backlog.isAwaitingOtherRegion() {
		w := codec.Writer(slices.Clone(m.Public))
		w.PutUint(uint64(rr.shards.CountPendingThrough(limit)))
		rr.config.Send(message.Message{To: m.From, Kind: message.BacklogReply, Public: w})
	}
	return nil
}

func (rr *replicaRecovery) receiveBacklogReply(m message.Message) error {
	r := codec.NewReader(m.Public)
	limit, replicaCount := codec.GetList(&r, txn.DecodeSeal), r.GetUint()
	if r.Finish() == nil && rr.IsCaughtUp() && !rr.progress.isReady && slices.Equal(limit, rr.progress.backlogLimit) {
		rr.progress.isReady = uint64(rr.shards.CountPendingThrough(limit)) <= replicaCount
	}
	return r.Err()
}
