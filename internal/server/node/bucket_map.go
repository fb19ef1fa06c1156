package node

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/server/membership"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

func (n *node) getMapState() *placement.MapState {
	return n.executor.GetBucketMaps().GetState(n.topology.GetLocation(n.self).Region)
}

// GetMapState implements membership.Mover.
func (h *host) GetMapState() (*placement.MapState, []txn.NodeID) {
	n := h.findPrimary()
	if n == nil || !n.executor.IsCaughtUp() {
		return nil, nil
	}
	return n.getMapState(), n.executor.GetMoveProgress().AwaitedNodes
}

// IsLeader implements membership.Mover.
func (h *host) IsLeader() bool {
	primary := h.findPrimary()
	if primary == nil {
		return false
	}
	leader, _ := primary.executor.GetHomeLeader()
	return slices.ContainsFunc(h.listNodes(), func(n *node) bool { return n.self == leader })
}

// RequestBucketCounts implements membership.Mover.
func (h *host) RequestBucketCounts(getCounts func() []int) {
	if n := h.findPrimary(); n != nil {
		n.executor.Update(func(x *executor.Executor, now txn.Time) {
			x.RequestBucketMap(now, x.GetBucketMaps().GetState(h.coordinator.Region).Owners.Rebalance(getCounts()))
		})
	}
}

func (n *node) buildBucketReport() membership.BucketReport {
	if !n.isAssembled.Load() {
		return membership.BucketReport{}
	}
	state, progress := n.getMapState(), n.executor.GetMoveProgress()
	return membership.BucketReport{
		IsDrained:      state.Phase == placement.Stable && !state.Owners.HasSet(n.topology.GetLocation(n.self).Index),
		CopiedRowCount: progress.CopiedRowCount, CopiedBytes: progress.CopiedBytes, HasUnconsumedChanges: !n.changes.IsConsumed(),
	}
}

// listBucketOwners implements eval.Context.ListBucketOwners.
func (n *node) listBucketOwners() (owners []eval.BucketOwner) {
	current := n.host.directory.GetPlacement(n.topology.GetLocation(n.self).Region)
	state := n.getMapState()
	for _, member := range current.Members {
		owner := eval.BucketOwner{MapVersion: current.Version + uint32(state.Version), Zone: member.Zone, Name: member.Name, IsLocalZone: member.Zone == n.own.Zone}
		if number, err := n.cluster.FindNode(member.Name); err == nil {
			entry := n.cluster.Nodes[number-1]
			owner.SQLAddress = entry.GetDialAddress(entry.SQLAddress)
		}
		assignments := current.ListAssignments(member.ID)
		for bucket := range txn.Bucket(txn.BucketCount) {
			for _, assignment := range assignments {
				if int(state.Owners[bucket]) == n.topology.GetLocation(assignment.VirtualNode).Index {
					owner.Buckets = append(owner.Buckets, bucket)
				}
			}
		}
		if owner.Buckets != nil {
			owners = append(owners, owner)
		}
	}
	return owners
}
