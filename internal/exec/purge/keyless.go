package purge

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// isKeylessLocked reports whether both replicas of node have reported the destruction of its key, which exempts it from the purge. It
// gets new values only through one of them, which withdraws its report first.
func (t *Tracker) isKeylessLocked(node txn.NodeID) bool {
	replicas := t.config.Topology.ListBucketReplicas(node)
	return len(replicas) > 0 && !slices.ContainsFunc(replicas, func(replica txn.NodeID) bool {
		return !slices.Contains(t.statuses[replica].keylessReplicas, node)
	})
}

// IsKeyless reports whether nobody can decrypt the personal files of node, which is in this region.
func (t *Tracker) IsKeyless(now txn.Time, node txn.NodeID) bool {
	if slices.ContainsFunc(t.config.Topology.ListBucketReplicas(node), func(replica txn.NodeID) bool { return t.IsSilent(now, replica) }) {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isKeylessLocked(node)
}

// HaveReplicasPurged reports whether both replicas of this node are reporting, and have purged the values that were dead at time.
func (t *Tracker) HaveReplicasPurged(now, time txn.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !slices.ContainsFunc(t.config.Topology.ListBucketReplicas(t.config.Self), func(replica txn.NodeID) bool {
		status := t.statuses[replica]
		return now.HasElapsed(status.ReportedAt, silenceTimeout) || status.Point.Through.Time < time
	})
}
