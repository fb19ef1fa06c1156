package node

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/membership"
)

// This file implements membership.RecoveryHost.

func (h *host) listHostNames(virtualNodes []txn.NodeID) (names []string) {
	for _, id := range virtualNodes {
		names = append(names, h.directory.GetHost(id).Name)
	}
	return names
}

// ListReplicas describes the log replicas of all virtual nodes.
func (h *host) ListReplicas() (reports []membership.ReplicaReport, err error) {
	for _, n := range h.listNodes() {
		if !n.isAssembled.Load() {
			return nil, errStarting
		}
		for _, extent := range n.logs.ListExtents() {
			reports = append(reports, membership.ReplicaReport{
				Node: h.own.Name, Region: h.own.Region, Home: h.topology.GetHomeName(extent.Stream.Home), Partition: int(extent.Stream.Partition),
				IsCrossRegion: extent.IsCrossRegion, Voters: h.listHostNames(extent.Voters), IsRejoining: extent.IsRejoining(true),
				HasLeader: extent.Leader != 0, End: extent.AppendedSeal, CheckpointsBeyondEnd: h.listHostNames(extent.CheckpointsBeyondLog),
			})
		}
	}
	return reports, nil
}

// AcceptLoss passes the operator's decision to the log replicas of all virtual nodes.
func (h *host) AcceptLoss(loss membership.AcceptedLoss) {
	err := h.clusterID.AdoptSoleID()
	if err != nil {
		h.logger.Error("cannot adopt the cluster ID of the remaining nodes", "error", err)
	}
	var abandoned []txn.NodeID
	for index := range h.topology.GetNodeCount() {
		if id := txn.NodeID(index + 1); slices.Contains(loss.AbandonedNodes, h.directory.GetHost(id).Name) {
			abandoned = append(abandoned, id)
		}
	}
	for _, n := range h.listNodes() {
		if n.isAssembled.Load() {
			n.logs.AcceptLoss(abandoned, slices.Contains(loss.Regions, h.own.Region))
		}
	}
}
