package purge

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// logWarningInterval is the time between warnings while the log files can be neither deleted nor scrubbed.
const logWarningInterval = time.Minute

// gate keeps a node that was down or isolated from serving until it has purged. Only Tick uses the fields
// that are not atomic.
type gate struct {
	config   *Config
	isClosed atomic.Bool
	// lastActiveAt is the txn.Time of the node's newest checkpoint, or of its frontier when it last served. It is 0 for a new node.
	lastActiveAt atomic.Int64
	// staleSegment is the newest personal log file from before the absence.
	staleSegment uint32
	// returnedAt is when the node had caught up again, or 0.
	returnedAt, warnedAt txn.Time
}

func (g *gate) isLongAgo(now, then txn.Time) bool {
	return now.Sub(then) > g.config.Deadline.GetMaxAbsence()
}

// start uses the logs to date the files of a node whose checkpoint is missing or corrupt.
func (g *gate) start(now txn.Time, state LocalState) {
	g.recordActivity(cmp.Or(state.Checkpoint.Through.Time, state.LogsStartSeal.Time))
	if state.HasCorruptLogs {
		// Unless a checkpoint dates them, they may be of any age.
		g.recordActivity(1)
	}
	g.closeIfAbsent(now, state)
}

func (g *gate) recordActivity(activeAt txn.Time) {
	for previous := g.lastActiveAt.Load(); previous < int64(activeAt); previous = g.lastActiveAt.Load() {
		g.lastActiveAt.CompareAndSwap(previous, int64(activeAt))
	}
}

func (g *gate) wasAbsent(now txn.Time) bool {
	lastActiveAt := txn.Time(g.lastActiveAt.Load())
	return lastActiveAt != 0 && g.isLongAgo(now, lastActiveAt)
}

func (g *gate) closeIfAbsent(now txn.Time, state LocalState) {
	if !g.isClosed.Load() && g.wasAbsent(now) {
		g.staleSegment, g.returnedAt = state.NewestSegment, 0
		g.isClosed.Store(true)
	}
}

func (g *gate) update(now txn.Time, state LocalState) {
	checkpointTime := state.Checkpoint.Through.Time
	// A process that was paused may have a new checkpoint already, so the previous one decides.
	g.closeIfAbsent(now, state)
	g.recordActivity(min(now, checkpointTime))
	if !g.isClosed.Load() {
		return
	}
	frontier := g.config.ReadFrontier()
	switch {
	case !state.IsCaughtUp || g.isLongAgo(now, frontier.Time):
		g.returnedAt = 0
	case g.returnedAt == 0:
		g.returnedAt = now
		g.config.Logger.Info("this node has been away, and purges before it serves")
	case checkpointTime < g.returnedAt:
		if frontier.Time >= g.returnedAt {
			g.config.RequestCheckpoint()
		}
	case state.OldestSegment > g.staleSegment || !state.HasCorruptLogs && state.LogsScrubbedThrough >= g.returnedAt:
		g.config.Logger.Info("this node has purged what was erased while it was away")
		g.isClosed.Store(false)
	case now.HasElapsed(max(g.returnedAt, g.warnedAt), logWarningInterval):
		g.warnedAt = now
		g.config.Logger.Warn("this node refuses clients until its log can drop old personal sections; start the region's other nodes, with empty disks if need be")
	}
}

// IsPurgingAfterAbsence reports whether the node has yet to purge after a long absence.
func (t *Tracker) IsPurgingAfterAbsence() bool { return t.gate.isClosed.Load() }

// IsPurgeDue is IsPurgingAfterAbsence, but does not wait for the next Tick, before which a process that was paused can catch up.
func (t *Tracker) IsPurgeDue(now txn.Time) bool {
	return t.gate.wasAbsent(now) || t.gate.isClosed.Load()
}

// MustPurgeFirst reports whether the node has to refuse clients, because it has returned from a long
// absence and may still store values that were erased meanwhile. While it remains isolated it cannot
// know of any, and may serve what needs no other node.
func (t *Tracker) MustPurgeFirst(readClock func() txn.Time) bool {
	now, g := readClock(), &t.gate
	if t.IsPurgeDue(now) {
		return !g.isLongAgo(now, t.config.ReadFrontier().Time)
	}
	// Otherwise a node that returns just in time would become ready, and then refuse clients before its first checkpoint.
	if now.HasElapsed(txn.Time(g.lastActiveAt.Load()), t.config.Deadline.GetMaxCheckpointInterval()) {
		g.recordActivity(min(now, t.config.ReadFrontier().Time))
	}
	return false
}
