package membership

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A region's bucket map follows its Placement. Both are durable, and each step here depends only on them, so any
// process continues after any interruption.

const moveStepInterval = 250 * time.Millisecond

// Mover is the part of a process that moves the buckets of its region.
type Mover interface {
	// GetMapState returns the region's bucket map, and the nodes for which its next step waits. It returns nil unless the process serves clients.
	GetMapState() (state *placement.MapState, awaited []txn.NodeID)
	// IsLeader reports whether the process leads the region's log.
	IsLeader() bool
	// RequestBucketCounts takes the next step toward a map with those counts. It calls getCounts after it has read everything else.
	RequestBucketCounts(getCounts func() []int)
}

// BucketReport describes the rows of one virtual node.
type BucketReport struct {
	// IsDrained means that it owns no bucket, and no move is in progress.
	IsDrained bool `json:"drained,omitempty"`
	// HasUnconsumedChanges means that a replication slot or a continuous backup still needs its change log.
	HasUnconsumedChanges bool `json:"unconsumed_changes,omitempty"`
	// CopiedRowCount and CopiedBytes are what it has received in the current move.
	CopiedRowCount uint64 `json:"copied_rows,omitempty"`
	CopiedBytes    uint64 `json:"copied_bytes,omitempty"`
}

func (c *Coordinator) runMoves(ctx context.Context) {
	for clock.SleepUnlessDone(ctx, moveStepInterval) {
		if c.Mover.IsLeader() {
			if err := c.advanceMove(ctx); err != nil {
				c.Logger.Debug("the move of buckets waits", "reason", err)
			}
		}
	}
}

func (c *Coordinator) advanceMove(ctx context.Context) error {
	state, _ := c.Mover.GetMapState()
	current := c.GetPlacement()
	switch {
	case state == nil:
		return nil
	case state.Phase == placement.Stable:
		expected := c.Directory.getBucketCounts()
		counts := state.Owners.CountBuckets(len(expected))
		if slices.Equal(counts, expected) {
			return c.dropDrainedSet(ctx, current)
		}
		for index, count := range expected {
			if count > 0 && counts[index] == 0 {
				if err := c.requireComplete(ctx, listSetNodes(c.Topology, c.Region, index), true); err != nil {
					return err
				}
			}
		}
	case state.GetSetCount() > current.getZoneSize() && int(slices.Max(state.Origin[:])) < current.getZoneSize():
		// A delayed proposal has started a move to a dropped set. Canceling it needs the answers of that set.
		next := current.buildSuccessor()
		if err := next.addReplicaSet(c.Topology, current.hasVirtualNodes); err != nil {
			return err
		}
		return c.commitPlacement(next)
	}
	c.Mover.RequestBucketCounts(c.Directory.getBucketCounts)
	return nil
}

// dropDrainedSet asks the set itself, because the map of this process may be old. A switch to the set would need a later message
// of its nodes. That carries current, so its recipient cancels the move instead.
func (c *Coordinator) dropDrainedSet(ctx context.Context, current *Placement) error {
	surplus := current.listSurplusNodes(c.Topology)
	if surplus == nil {
		return nil
	}
	hosts := current.listHosts(surplus)
	reports := c.collectReports(ctx, hosts, nil)
	for _, a := range surplus {
		if report := reports[a.Host].describeVirtualNode(a); report.Problem != "" || !report.IsDrained || report.HasUnconsumedChanges {
			return fmt.Errorf("virtual node %d is not drained", a.VirtualNode)
		}
	}
	next := current.buildSuccessor()
	next.dropReplicaSet()
	if err := c.commitPlacement(next); err != nil {
		return err
	}
	c.Logger.Info("dropped a replica set", "version", next.Version, "zone_size", next.getZoneSize())
	c.collectReports(ctx, hosts, nil)
	return nil
}

// describeMove sets the bucket counts and the Move of status, which describes current.
func (c *Coordinator) describeMove(status *Status, current *Placement) {
	state, awaited := c.Mover.GetMapState()
	if state == nil {
		status.Move = "waiting for " + c.Self.Name + " to read the bucket map"
		return
	}
	expected := current.computeBucketCounts(c.Topology, c.Directory.initial[c.Region])
	counts := state.Owners.CountBuckets(len(expected))
	var copied BucketReport
	var awaitedNames []string
	canDrop, isConsumed := current.listSurplusNodes(c.Topology) != nil, true
	for i := range status.Members {
		member := &status.Members[i]
		for _, report := range member.VirtualNodes {
			index := c.Topology.GetLocation(report.VirtualNode).Index
			member.BucketCount += counts[index]
			copied.CopiedRowCount, copied.CopiedBytes = copied.CopiedRowCount+report.CopiedRowCount, copied.CopiedBytes+report.CopiedBytes
			if slices.Contains(awaited, report.VirtualNode) || report.Problem != "" && counts[index] == 0 {
				awaitedNames = append(awaitedNames, member.Name)
			}
			isConsumed = isConsumed && (index < len(expected)-1 || !report.HasUnconsumedChanges)
			canDrop = canDrop && (member.IsReachable || index < len(expected)-1)
		}
	}
	switch {
	case state.Phase == placement.Copying:
		status.Move = fmt.Sprintf("copying %d buckets: %d rows and %d MiB so far in three zones", state.Origin.CountDifferences(state.Target), copied.CopiedRowCount, copied.CopiedBytes>>20)
	case state.Phase == placement.Switched:
		status.Move = fmt.Sprintf("switching %d buckets to their new nodes", state.Origin.CountDifferences(state.Target))
	case state.Phase == placement.Deleting:
		status.Move = "deleting the old copies of moved rows"
	case !slices.Equal(counts, expected):
		status.Move = fmt.Sprintf("starting to move %d buckets, which needs a majority of the regions", state.Owners.CountDifferences(state.Owners.Rebalance(expected)))
	case canDrop && !isConsumed:
		status.Move = "waiting for a replication slot or a continuous backup to consume the changes of the virtual nodes that have no buckets"
	case canDrop:
		status.Move = "stopping the virtual nodes that have no buckets"
	}
	if status.Move != "" && awaitedNames != nil {
		status.Move += "; waiting for " + strings.Join(slices.Compact(awaitedNames), ", ")
	}
}
