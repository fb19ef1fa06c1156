package node

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/domicile-db/domicile/internal/base/stagetime"
	"github.com/domicile-db/domicile/internal/exec/executor"
)

// diskStallTimeout is the time without progress from which a log write or a checkpoint counts as stalled.
const diskStallTimeout = time.Minute

// writeProgress holds the stagetime.Instant at which the last write operation on one file system has started.
type writeProgress struct{ lastWriteAt atomic.Int64 }

// wrapFS returns fs, whose write operations p observes.
func (p *writeProgress) wrapFS(fs vfs.FS) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			p.lastWriteAt.Store(int64(stagetime.ReadClock()))
		}
		return nil
	}))
}

// measureStall returns for how long a job, which has been running for jobDuration, has made no progress.
func (p *writeProgress) measureStall(jobDuration time.Duration) time.Duration {
	return min(jobDuration, time.Duration(int64(stagetime.ReadClock())-p.lastWriteAt.Load()))
}

// IsDiskStalled implements keycustody.Replica. It requires that both replicas have purged past the start of the stall, so a node
// gives up its key only while they can serve without it.
func (n *node) IsDiskStalled() bool {
	if !n.isAssembled.Load() {
		return false
	}
	stall := max(n.logProgress.measureStall(n.logs.MeasurePendingWrite()), n.storeProgress.measureStall(n.executor.MeasurePendingCheckpoint()))
	now := executor.ReadClock()
	return stall >= diskStallTimeout && n.purge.HaveReplicasPurged(now, now.Add(-stall))
}
