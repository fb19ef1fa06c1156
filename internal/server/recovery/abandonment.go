package recovery

import (
	"slices"
	"strings"
)

// The exclusion of the abandoned disks is irreversible, and an empty disk learns that it needs a snapshot only once the logs
// have resumed. So a plan that abandons a node needs evidence that the running nodes have all rows of its region.

// addAbandonedRows adds an obstacle if the silent nodes of region may have the only copy of some buckets.
func (p *Plan) addAbandonedRows(region string) {
	executors := filterSlice(p.executors, func(e ExecutorReport) bool { return e.Region == region })
	holders := filterSlice(executors, p.hasUsableRows)
	var silentHosts []string
	for _, e := range executors {
		if !slices.ContainsFunc(holders, e.hasSameBuckets) {
			for _, name := range e.Replicas {
				if slices.Contains(p.AbandonedNodes, name) {
					silentHosts = append(silentHosts, name)
				}
			}
		}
	}
	if len(executors) > 0 && !hasEveryReplicaSet(executors) {
		// No report names the hosts of the missing set.
		for _, node := range p.silentNodes {
			if node.Region == region {
				silentHosts = append(silentHosts, node.Name)
			}
		}
	}
	if slices.Sort(silentHosts); len(silentHosts) > 0 {
		appendOnce(&p.Obstacles, "No running node has a usable checkpoint of some rows of region %s. Start %s, on an empty disk only if its data is lost.",
			region, strings.Join(slices.Compact(silentHosts), " or "))
	}
}

// hasUsableRows reports whether e can continue without a snapshot. Without a checkpoint it must replay the logs from their
// first batches. That needs the inputs of the other replica sets, and a region whose buckets have never moved.
func (p *Plan) hasUsableRows(e ExecutorReport) bool {
	hasCheckpoint := slices.ContainsFunc(e.Streams, func(s StreamReport) bool { return s.CheckpointedSequence > 0 })
	hasProgress := slices.ContainsFunc(e.Streams, func(s StreamReport) bool { return s.Sequence > 0 })
	canReplay := findNewestPlacement(p.reports, e.Region).PlacementVersion == 0 && (hasProgress || len(e.ZoneNodes) <= 1)
	return !e.NeedsSnapshot && !e.IsSnapshotPending && (hasCheckpoint || canReplay)
}

func (e *ExecutorReport) hasSameBuckets(other ExecutorReport) bool {
	return e.VirtualNode == other.VirtualNode || e.Replicas[other.VirtualNode] != ""
}

// hasEveryReplicaSet reports whether executors, those of one region, include a replica of each virtual node of some zone.
func hasEveryReplicaSet(executors []ExecutorReport) bool {
	return slices.ContainsFunc(executors, func(e ExecutorReport) bool {
		for _, id := range e.ZoneNodes {
			if !slices.ContainsFunc(executors, func(other ExecutorReport) bool { return other.hasSameBuckets(ExecutorReport{VirtualNode: id}) }) {
				return false
			}
		}
		return true
	})
}
