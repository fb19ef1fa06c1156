package executor

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/latency"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// bypassInterval is the time between two requests for the inputs that an outlier owes.
	bypassInterval = 20 * time.Millisecond
	// inputsCheckInterval divides no common period of stalls.
	inputsCheckInterval = 130 * time.Millisecond
	// A silent stream makes its source a suspect at once, and again after each suspicionInterval.
	suspicionInterval = 250 * time.Millisecond
)

// slowPeerMonitor reports the nodes that this one waits for to the read client, which compares each with its
// replicas. It takes batches and inputs from those replicas instead of an outlier.
type slowPeerMonitor struct {
	*nodeContext
	outliers                 []txn.NodeID
	bypassTimer, inputsTimer periodicTimer
}

func (m *slowPeerMonitor) bypassSlowPeers(now txn.Time) {
	if !m.IsCaughtUp() {
		return
	}
	if m.inputsTimer.fire(now, inputsCheckInterval) {
		for _, reader := range m.shards.ListAwaitedReaders() {
			m.config.Reads.SuspectNode(now, reader, now)
		}
	}
	for _, f := range m.followers.all {
		if f.isOverdue(now) && (f.suspectedAt < f.heardAt || now.HasElapsed(f.suspectedAt, suspicionInterval)) {
			f.suspectedAt = now
			m.config.Reads.SuspectNode(now, f.subscriber.GetSource(), f.heardAt)
		}
	}
	previous, isDue := m.outliers, m.bypassTimer.fire(now, bypassInterval)
	m.outliers = m.config.Reads.ListOutliers()
	for _, node := range m.outliers {
		if isDue || !slices.Contains(previous, node) {
			m.avoidPeer(now, node)
		}
	}
}

// isOverdue reports whether a stream with recent records has missed a batch. An idle one has too few batches to tell.
func (f *follower) isOverdue(now txn.Time) bool {
	const maxEmptyBatchCount = 2
	return f.stream != txn.GlobalStream && !f.isPaused && f.emptyBatchCount <= maxEmptyBatchCount && latency.IsOutlier(now.Sub(f.heardAt), txn.LoadedAppendInterval)
}

// avoidPeer takes batches and inputs from the replicas of node, for a few hundred milliseconds.
func (c *nodeContext) avoidPeer(now txn.Time, node txn.NodeID) {
	c.shards.AvoidPeer(node)
	for _, f := range c.followers.all {
		f.subscriber.AvoidSource(now, node)
	}
}
