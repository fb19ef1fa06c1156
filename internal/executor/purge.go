package executor

import "github.com/domicile-db/domicile/internal/purge"

// GetPurgePoint returns the erasures whose values the store does not hold. A store that awaits a snapshot
// may hold any.
func (x *Executor) GetPurgePoint() purge.Point {
	if x.isAwaitingSnapshot() {
		return purge.Point{}
	}
	return x.shards.GetPurgePoint()
}

// RequestCheckpoint makes a Runner take a checkpoint now.
func (x *Executor) RequestCheckpoint() { x.recovery.isCheckpointRequested = true }
