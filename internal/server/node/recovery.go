package node

import (
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/server/keycustody"
	"github.com/domicile-db/domicile/internal/server/membership"
	"github.com/domicile-db/domicile/internal/storage/snapshot"
)

// This file implements membership.RecoveryHost.

// BuildRecoveryReport describes the log replicas and the checkpoints of all virtual nodes.
func (h *host) BuildRecoveryReport() (membership.RecoveryReport, error) {
	report := membership.RecoveryReport{Node: h.own.Name, Region: h.own.Region, ClusterID: h.clusterID.FormatID()}
	current, nodes := h.coordinator.GetPlacement(), h.listNodes()
	assigned := current.ListAssignments(h.coordinator.Self.ID)
	report.PlacementVersion, report.IsStarting = current.Version, len(nodes) != len(assigned)
	for _, n := range nodes {
		if !n.isAssembled.Load() || !slices.Contains(assigned, n.assignment) {
			report.IsStarting = true
			continue
		}
		extents, err := n.logs.ListExtents()
		if err != nil {
			return report, err
		}
		for i := range extents {
			report.Replicas = append(report.Replicas, n.buildReplicaReport(&extents[i]))
		}
		for _, extent := range n.logs.ListSpools() {
			report.Spools = append(report.Spools, n.buildReplicaReport(&extent))
		}
		report.Executors = append(report.Executors, n.buildExecutorReport())
	}
	for _, a := range current.Assignments {
		report.Hosts = append(report.Hosts, current.FindMember(a.Host).Name)
	}
	return report, nil
}

func (n *node) buildReplicaReport(extent *logserver.ReplicaExtent) membership.ReplicaReport {
	report := membership.ReplicaReport{
		Node: n.own.Name, VirtualNode: n.self, Region: n.own.Region, Home: n.topology.GetHomeName(extent.Stream.Home), Partition: int(extent.Stream.Partition),
		HomeID: extent.Stream.Home, IsCrossRegion: extent.IsCrossRegion, IsRejoining: extent.IsRejoining(true), HasLeader: extent.Leader != 0,
		LastTerm: extent.LastTerm, LastIndex: extent.LastIndex, IsSynced: extent.IsSynced, FirstSequence: extent.FirstSequence, CommittedSequence: extent.LastSequence,
		End: extent.AppendedSeal, LastBatches: extent.LastBatches, Checkpoints: map[string]uint64{}, ForkedSources: extent.ForkedSources, CanPad: extent.CanPad,
		FirstPersonalSequence: extent.FirstPersonalSequence, LastPurgedSequence: extent.LastPurgedSequence,
	}
	for _, id := range extent.Voters {
		report.Voters = append(report.Voters, n.host.directory.GetHost(id).Name)
	}
	for id, sequence := range extent.Checkpoints {
		name := n.host.directory.GetHost(id).Name
		report.Checkpoints[name] = max(report.Checkpoints[name], sequence)
	}
	return report
}

func (n *node) buildExecutorReport() membership.ExecutorReport {
	report := membership.ExecutorReport{Node: n.own.Name, Region: n.own.Region, VirtualNode: n.self, Directory: n.directory, Replicas: map[txn.NodeID]string{}}
	for _, id := range n.topology.ListBucketReplicas(n.self) {
		report.Replicas[id] = n.host.directory.GetHost(id).Name
	}
	location := n.topology.GetLocation(n.self)
	hasValues, err := n.store.HasValueFiles()
	report.ZoneNodes, report.HasValues, report.IsRebuilding = n.topology.ListZoneNodes(location.Region, location.Zone), hasValues || err != nil, n.executor.IsRebuilding()
	report.CanAcceptValueLoss = n.store.CanAcceptValueLoss() || n.executor.IsAcceptingValueLoss()
	report.HasAcceptedValueLoss = n.store.HasAcceptedValueLoss()
	if n.cipher != nil {
		report.KeyID = n.cipher.GetKeyID()
	}
	n.executor.View(func(x *executor.Executor) {
		report.NeedsSnapshot, report.IsReady = x.GetSnapshotRole() == snapshot.Receiver, x.IsReady()
		x.GetViews().Encode((*codec.Writer)(&report.Views))
		for _, progress := range x.ListStreamProgress() {
			report.Streams = append(report.Streams, membership.StreamReport{
				Home: n.topology.GetHomeName(progress.Stream.Home), Partition: int(progress.Stream.Partition),
				Sequence: progress.Sequence, Seal: progress.Seal, LastRecordSequence: progress.LastRecordSequence,
			})
		}
	})
	return report
}

// AdoptClusterID is clusterid.Agent.AdoptSoleID.
func (h *host) AdoptClusterID() error { return h.clusterID.AdoptSoleID() }

// ReadFootprints passes request to its virtual node.
func (h *host) ReadFootprints(request membership.FootprintRequest) (membership.FootprintPage, error) {
	var secret string
	if h.credentials != nil {
		secret = h.credentials.AdminVerifier
	}
	for _, n := range h.listNodes() {
		if n.self == request.VirtualNode && n.isAssembled.Load() {
			records, nextIndex, err := n.logs.ReadRecords(txn.Stream{Home: request.Home}, request.Since, request.FirstIndex)
			return membership.NewFootprintPage(records, nextIndex, secret), err
		}
	}
	return membership.FootprintPage{}, fmt.Errorf("node %s does not run virtual node %d", h.own.Name, request.VirtualNode)
}

// StartRepair passes repair to the virtual node that stores its partition.
func (h *host) StartRepair(repair membership.LogRepair) error {
	for _, stream := range h.topology.ListStreams() {
		for _, n := range h.listNodes() {
			switch {
			case h.topology.GetHomeName(stream.Home) != repair.Home || int(stream.Partition) != repair.Partition:
			case !n.isAssembled.Load() || !slices.Contains(h.topology.ListSequencers(stream), n.self):
			case repair.Source == 0:
				return n.logs.PadLog(stream, repair.PaddedSequence, repair.PaddedSeal)
			default:
				return n.logs.StartRepair(stream, repair.Source, repair.FirstSequence)
			}
		}
	}
	return fmt.Errorf("node %s runs no replica of partition %d of home %q", h.own.Name, repair.Partition, repair.Home)
}

// StartRebuild passes rebuild to its virtual node.
func (h *host) StartRebuild(rebuild membership.Rebuild) error {
	request := executor.RebuildRequest{Source: rebuild.Source}
	for _, log := range rebuild.Logs {
		request.Logs = append(request.Logs, executor.LogSuffix(log))
	}
	for _, n := range h.listNodes() {
		if n.self == rebuild.VirtualNode && n.isAssembled.Load() {
			return n.executor.StartRebuild(request)
		}
	}
	return fmt.Errorf("node %s does not run virtual node %d", h.own.Name, rebuild.VirtualNode)
}

// AcceptValueLoss is executor.Runner.AcceptValueLoss for virtualNode.
func (h *host) AcceptValueLoss(virtualNode txn.NodeID) error {
	for _, n := range h.listNodes() {
		if n.self == virtualNode && n.isAssembled.Load() {
			if n.store.CanAcceptValueLoss() {
				n.executor.AcceptValueLoss()
			}
			return nil
		}
	}
	return fmt.Errorf("node %s does not run virtual node %d", h.own.Name, virtualNode)
}

func (h *host) listVirtualNodeIDs(hostNames []string) (ids []txn.NodeID) {
	for index := range h.topology.GetNodeCount() {
		if id := txn.NodeID(index + 1); slices.Contains(hostNames, h.directory.GetHost(id).Name) {
			ids = append(ids, id)
		}
	}
	return ids
}

// AcceptMirrorLoss passes loss to the replicas of its mirror.
func (h *host) AcceptMirrorLoss(loss membership.MirrorLoss) {
	for _, stream := range h.topology.ListStreams() {
		for _, n := range h.listNodes() {
			if n.isAssembled.Load() && h.topology.GetHomeName(stream.Home) == loss.Home && int(stream.Partition) == loss.Partition {
				n.logs.AcceptMirrorLoss(h.listVirtualNodeIDs(loss.AbandonedNodes), stream)
			}
		}
	}
}

// AcceptLoss passes the operator's decision to the log replicas of all virtual nodes.
func (h *host) AcceptLoss(loss membership.AcceptedLoss) {
	abandoned := h.listVirtualNodeIDs(loss.AbandonedNodes)
	recovery := keycustody.Recovery{KeyIDs: loss.KeyIDs}
	for region := range h.topology.GetRegions().All() {
		if slices.Contains(loss.Regions, h.topology.GetHomeName(region)) {
			recovery.Regions = recovery.Regions.With(region)
		}
	}
	for _, n := range h.listNodes() {
		if n.isAssembled.Load() {
			if slices.Contains(loss.Regions, h.own.Region) {
				n.backups.NoteRecovery()
			}
			if n.keys != nil {
				n.keys.RetainKeys(recovery)
			}
			n.logs.AcceptLoss(abandoned, slices.Contains(loss.Regions, h.own.Region))
		}
	}
}
