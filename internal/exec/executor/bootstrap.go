package executor

import (
	"errors"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// The nodes of an added replica set can neither replay the truncated logs nor copy a snapshot from each other. They own no
// bucket yet, so they start from a checkpoint without rows, which a node of the first set builds.

// bootstrapInterval is the time between two requests for that checkpoint.
const bootstrapInterval = 500 * time.Millisecond

var errSetOwnsBuckets = errors.New("the disk is empty, and the replica set of this node owns buckets")

// bootstrapState is the progress of a node that awaits its first checkpoint.
type bootstrapState struct {
	timer        periodicTimer
	requestCount int
	// refusingNodes is the nodes whose maps give this node buckets. One alone may lag, at an earlier set with the same index.
	refusingNodes []txn.NodeID
}

func (x *Executor) requestBootstrap(now txn.Time) {
	if b := x.bootstrap; b.timer.fire(now, bootstrapInterval) {
		donor := placement.Location{Region: x.location.Region, Zone: (x.location.Zone + b.requestCount) % placement.ZonesPerRegion}
		b.requestCount++
		x.config.Send(message.Message{To: x.config.Topology.GetNode(donor), Kind: message.BootstrapRequest})
		// During a move the donor only proposes its cancellation, which a cut can delay. A replica that has a checkpoint refuses.
		if donor.Index = x.location.Index; donor.Zone != x.location.Zone {
			x.config.Send(message.Message{To: x.config.Topology.GetNode(donor), Kind: message.BootstrapRequest})
		}
	}
}

// serveBootstrapRequest replies with a checkpoint, or with nothing if the sender needs a snapshot.
func (x *Executor) serveBootstrapRequest(now txn.Time, from txn.NodeID) {
	// A batch of an unknown era may hold records for the sender that this node's slice has left out.
	if !x.IsCaughtUp() || !x.isOwnRegion(from) || x.backlog.transfers.GetAwaitedHomes() != 0 ||
		slices.ContainsFunc(x.followers.all, func(f *follower) bool { return f.seal.Era > x.history.GetNewestEra() }) {
		return
	}
	reply, state, index := message.Message{To: from, Kind: message.BootstrapReply}, x.getMapState(), x.config.Topology.GetLocation(from).Index
	isReplica := index == x.location.Index
	if state.Owners.HasSet(index) || state.Origin.HasSet(index) || isReplica && state.Target.HasSet(index) {
		x.config.Send(reply)
		return
	} else if isReplica {
		return
	}
	if state.Phase == placement.Copying && state.Target.HasSet(index) {
		// The move may have switched elsewhere, so the batches that the checkpoint covers may hold records for the sender. Its
		// replicas may have no checkpoint either. So this cancels the move, which starts again once the set has caught up.
		x.RequestBucketMap(now, state.Origin)
		return
	}
	c, send := x.checkpoints.captureProgress(index), x.config.Send
	c.snapshot = x.shards.TakeEmptySnapshot()
	x.shards.AddJob(func() { reply.Public, _ = c.encodeState() }, func() { send(reply) })
}

func (x *Executor) receiveBootstrapReply(now txn.Time, m message.Message) error {
	b := x.bootstrap
	switch {
	case m.Kind != message.BootstrapReply || !x.isOwnRegion(m.From) || slices.Contains(b.refusingNodes, m.From) && len(m.Public) == 0:
		return nil
	case len(m.Public) > 0:
		err := x.Reload(now, m.Public, nil)
		x.checkpoints.isBootstrapUnsaved = true
		return err
	case b.refusingNodes == nil:
		b.refusingNodes = append(b.refusingNodes, m.From)
		return nil
	}
	return x.RequireSnapshot(errSetOwnsBuckets)
}
