package executor

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// ListPendingHeaders is shard.Engine.ListPendingHeaders.
func (x *Executor) ListPendingHeaders() []txn.Header { return x.shards.ListPendingHeaders() }

// ProbeDiscardedInputs is shard.Engine.ProbeDiscardedInputs.
func (x *Executor) ProbeDiscardedInputs() []txn.NodeID { return x.shards.ProbeDiscardedInputs() }

// IsSnapshotPending reports whether the node will need a snapshot once a leader has verified its checkpoint.
func (x *Executor) IsSnapshotPending() bool {
	return x.recovery.verification.snapshotCause != nil || x.shards.HasLostInputs()
}

// CollectDigestsWithGlobal returns the result of digestcheck.AppendGlobalDigest.
func (x *Executor) CollectDigestsWithGlobal() []shard.Digest { return x.collectComparedDigests() }

// DiscardPeerState drops the inputs and digests that other nodes have sent. It must precede the resumption of a
// log that has lost batches, because those nodes may have executed them.
func (x *Executor) DiscardPeerState() {
	x.shards.DiscardReceivedInputs()
	for _, peer := range x.status.peers {
		peer.digests, peer.unchecked = nil, nil
	}
}
