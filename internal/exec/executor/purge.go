package executor

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// GetPurgePoint returns the erasures whose values the store does not hold. A store that awaits a snapshot
// may hold any.
func (x *nodeContext) GetPurgePoint() purge.Point {
	if x.isAwaitingSnapshot() {
		return purge.Point{}
	}
	return x.shards.GetPurgePoint()
}

// GetDroppedPurgePoint returns the erasures whose values are in no dropped relation either. An erasure
// cannot reach the rows of a table that was dropped or rebuilt before it, so it waits for their deletion.
func (x *Executor) GetDroppedPurgePoint() purge.Point { return x.checkpoints.dropped.purgePoint }

// RequestCheckpoint makes a Runner take a checkpoint now.
func (x *Executor) RequestCheckpoint() { x.checkpoints.isRequested = true }

// SetErasureObserver is shard.Engine.SetErasureObserver.
func (x *Executor) SetErasureObserver(observe shard.ErasureObserver) {
	x.shards.SetErasureObserver(observe)
}

// ListCopiesInDoubt is shard.Engine.ListCopiesInDoubt.
func (x *Executor) ListCopiesInDoubt(maxTime txn.Time) map[txn.Position]shard.CopyInDoubt {
	return x.shards.ListCopiesInDoubt(maxTime)
}

// FindPendingRecord is shard.Engine.FindPendingRecord.
func (x *Executor) FindPendingRecord(position txn.Position) (_ shard.CopyInDoubt, isFound bool) {
	return x.shards.FindPendingRecord(position)
}

// RemovePendingValues is shard.Engine.RemovePendingValues.
func (x *Executor) RemovePendingValues(position txn.Position, dead purge.ReferenceSet) {
	x.shards.RemovePendingValues(position, dead)
}

// IsCheckpointOfOwnHistory reports whether a replica of the region's log has the last batches of the restored checkpoint.
func (x *Executor) IsCheckpointOfOwnHistory() bool { return x.recovery.mayFollowLogs() }
