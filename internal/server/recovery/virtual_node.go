package recovery

import (
	"fmt"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/filesync"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/storage/snapshot"
)

// VirtualNode builds one virtual node's part of a Report.
type VirtualNode struct {
	ID       txn.NodeID
	Topology *placement.Topology
	// GetHostName returns the name of the process that runs a virtual node.
	GetHostName func(txn.NodeID) string
}

func (v VirtualNode) getRegionName() string {
	return v.Topology.GetHomeName(v.Topology.GetLocation(v.ID).Region)
}

// AddReplicaReports appends the replicas and spools of logs to report.
func (v VirtualNode) AddReplicaReports(report *Report, logs *logserver.Server) error {
	extents, err := logs.ListExtents()
	for _, extent := range extents {
		replica := ReplicaReport{
			Node: v.GetHostName(v.ID), VirtualNode: v.ID, Region: v.getRegionName(), Home: v.Topology.GetHomeName(extent.Stream.Home), Stream: extent.Stream,
			Kind: extent.Kind, IsCrossRegion: extent.IsCrossRegion, IsRejoining: extent.IsRejoining(true), HasLeader: extent.Leader != 0, IsLeader: extent.HasAppliedCommits,
			LastTerm: extent.LastTerm, LastIndex: extent.LastIndex, IsSynced: extent.IsSynced, FirstSequence: extent.FirstSequence, CommittedSequence: extent.LastSequence,
			FirstPersonalSequence: extent.FirstPersonalSequence, LastPurgedSequence: extent.LastPurgedSequence, FirstContiguousSequence: extent.FirstContiguousSequence,
			LastBatches: extent.LastBatches, Promise: extent.Promise, ScheduledEra: extent.ScheduledEra, ForkedSources: extent.ForkedSources,
		}
		for _, id := range extent.Voters {
			replica.Voters = append(replica.Voters, v.GetHostName(id))
		}
		report.Replicas = append(report.Replicas, replica)
	}
	return err
}

// BuildExecutorReport needs exclusive use of x. It leaves the fields that describe files to the caller.
func (v VirtualNode) BuildExecutorReport(x *executor.Executor) ExecutorReport {
	location := v.Topology.GetLocation(v.ID)
	report := ExecutorReport{
		Node: v.GetHostName(v.ID), Region: v.getRegionName(), VirtualNode: v.ID, Replicas: map[txn.NodeID]string{},
		ZoneNodes: v.Topology.ListZoneNodes(location.Region, location.Zone), NeedsSnapshot: x.GetSnapshotRole() == snapshot.Receiver, IsReady: x.IsReady(),
	}
	for _, id := range v.Topology.ListBucketReplicas(v.ID) {
		report.Replicas[id] = v.GetHostName(id)
	}
	report.OwnersChecksums = map[string]string{}
	for region := range v.Topology.GetRegions().All() {
		name, state := v.Topology.GetHomeName(region), x.GetBucketMaps().GetState(region)
		if *state.Owners != *placement.NewModuloOwners(len(v.Topology.ListZoneNodes(region, 0))) {
			report.OwnersChecksums[name] = filesync.FormatChecksum(fmt.Append(nil, *state.Owners))
		}
		if state.Phase != placement.Stable {
			report.MovingRegions = append(report.MovingRegions, name)
		}
	}
	report.OwnersChecksum = report.OwnersChecksums[report.Region]
	x.GetViews().Encode((*codec.Writer)(&report.Views))
	for _, progress := range x.ListStreamProgress() {
		report.Streams = append(report.Streams, StreamReport{
			Home: v.Topology.GetHomeName(progress.Stream.Home), Stream: progress.Stream,
			Sequence: progress.Sequence, Seal: progress.Seal, LastRecordSequence: progress.LastRecordSequence, CheckpointedSequence: progress.CheckpointedSequence,
			Inherited: progress.Inherited, CheckpointedInherited: progress.CheckpointedInherited,
		})
	}
	if !report.NeedsSnapshot {
		report.PendingHeaders, report.Digests = x.ListPendingHeaders(), x.CollectDigestsWithGlobal()
		report.IsSnapshotPending, report.DiscardingNodes = x.IsSnapshotPending(), x.ProbeDiscardedInputs()
	}
	return report
}
