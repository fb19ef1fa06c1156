package recovery

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/server/config"
)

var nodeNames = []string{"eu-a", "eu-b", "eu-c", "us-a", "us-b", "us-c"}

// newBatchID gives batch n a seal of n seconds.
func newBatchID(sequence uint64) batchlog.BatchID {
	return batchlog.BatchID{Sequence: sequence, Hash: sequence, Seal: txn.Seal{Time: txn.Time(sequence * 1e6)}}
}

// newReport returns a node whose replica of the log of eu ends at batch lastSequence. Those of eu have lost data.
func newReport(node string, lastSequence uint64) Report {
	region, id := node[:2], txn.NodeID(slices.Index(nodeNames, node)+1)
	voters := []string{region + "-a", region + "-b", region + "-c"}
	replica := ReplicaReport{
		Node: node, VirtualNode: id, Region: region, Home: "eu", Voters: voters, IsRejoining: region == "eu", LastIndex: lastSequence, IsSynced: true,
		FirstSequence: 1, FirstContiguousSequence: lastSequence, CommittedSequence: lastSequence, LastBatches: []batchlog.BatchID{newBatchID(lastSequence)},
	}
	if region != "eu" {
		replica.Kind = logserver.MirrorCopy
	}
	return Report{
		ProtocolVersion: ProtocolVersion, Node: node, Region: region, ClusterID: "own", Hosts: voters, Replicas: []ReplicaReport{replica},
		Executors: []ExecutorReport{{Node: node, Region: region, VirtualNode: id, Streams: []StreamReport{{Home: "eu"}}}},
	}
}

func newClusterConfig() *config.Cluster {
	cluster := &config.Cluster{Regions: []string{"eu", "us"}}
	for _, name := range nodeNames {
		cluster.Nodes = append(cluster.Nodes, config.Node{Name: name, Region: name[:2]})
	}
	return cluster
}

func buildPlanForEU(reports ...Report) *Plan {
	return buildPlan(newClusterConfig(), []string{"eu"}, reports)
}

func TestPlanStatesWhatIsLost(t *testing.T) {
	reports := []Report{newReport("eu-b", 1), newReport("eu-c", 2), newReport("us-a", 1), newReport("us-b", 1)}
	plan := buildPlanForEU(reports...)
	require.True(t, plan.isNeeded())
	require.Empty(t, plan.listExtensions(plan))
	require.Equal(t, []string{"eu-a"}, plan.AbandonedNodes)
	require.Equal(t, []string{
		"The longest copy of partition 0 of eu is on eu-c, and ends at 1970-01-01 00:00:02.000000 UTC. Every later commit and erasure is lost.",
		"In eu, each sequence skips 1,000,000 values and an eighth of those that it has drawn, but at most an eighth of those that remain. " +
			"If it has drawn more after that time, or the cluster version is 4, nextval repeats values. Skip those with setval.",
	}, plan.Losses)
	require.Empty(t, plan.Obstacles)
	require.Equal(t, []string{"eu-a"}, buildPlanForBothRegions(reports).AbandonedNodes, "us is intact, so us-c keeps its disk")

	require.Contains(t, buildPlanForEU(reports[2:]...).Obstacles[0], "No node of region eu answers")
	reports[0].Replicas[0].LastTerm = 1
	require.Contains(t, buildPlanForEU(reports...).Losses[0], "is on eu-b", "Raft prefers the higher term")
	reports[0].Obstacles, reports[2].Obstacles = []string{"Of eu."}, []string{"Of us."}
	require.Equal(t, []string{"Of eu."}, buildPlanForEU(reports...).Obstacles)
	reports[0].Replicas[0].IsRejoining, reports[1].Replicas[0].IsRejoining = false, false
	require.False(t, buildPlanForEU(reports...).isNeeded())
}

func TestPlanExtendsALogToEveryCopyOrRefuses(t *testing.T) {
	buildWithMirrors := func(mirrors ...Report) *Plan {
		longest := newReport("eu-c", 2)
		longest.Replicas[0].LastBatches = []batchlog.BatchID{newBatchID(1), newBatchID(2)}
		longest.Replicas[0].LastBatches[1].IsTentative = true
		return buildPlanForEU(append(mirrors, newReport("eu-b", 1), longest)...)
	}
	shorter, replaced, forked, rejoining := newReport("us-a", 1), newReport("us-b", 2), newReport("us-b", 1), newReport("us-b", 0)
	replaced.Replicas[0].LastBatches[0].Hash, forked.Replicas[0].LastBatches[0].Hash, rejoining.Replicas[0].IsRejoining = 9, 9, true

	for _, mirror := range []Report{newReport("us-b", 3), replaced} {
		plan, sequence := buildWithMirrors(shorter, mirror), mirror.Replicas[0].CommittedSequence
		source := logserver.RepairSource{Node: 5, Kind: logserver.MirrorCopy, FirstSequence: sequence, LastSequence: sequence}
		require.Equal(t, []LogExtension{{VirtualNode: 3, Source: &source, node: "eu-c"}}, plan.listExtensions(plan))
		require.Contains(t, plan.Losses[0], "their personal values are lost")
		require.Empty(t, plan.Obstacles)
	}
	require.Equal(t, newBatchID(4).Seal, buildWithMirrors(newReport("us-a", 3), newReport("us-b", 4)).Ends[txn.Stream{}], "two copies in sequence")
	require.Equal(t, newBatchID(1).Seal, buildWithMirrors(shorter, newReport("us-b", 1)).Ends[txn.Stream{}], "a lost leader may have replaced batch 2")
	require.Equal(t, newBatchID(2).Seal, buildWithMirrors(shorter, newReport("us-b", 2)).Ends[txn.Stream{}], "a mirror confirms batch 2")
	for _, mirror := range []Report{newReport("us-b", 4), forked} {
		require.Contains(t, buildWithMirrors(shorter, mirror).Obstacles[0], "Region us has batches of partition 0 of eu that do not continue the copy on eu-c")
	}
	require.Contains(t, buildWithMirrors().Obstacles[0], "No node of region us answers")
	for _, mirrors := range [][]Report{{shorter}, {shorter, rejoining}} {
		require.Contains(t, buildWithMirrors(mirrors...).Obstacles[0], "Region us does not answer with two intact zones")
	}
}

func TestPlanTakesTheUncommittedBatchesOfADamagedMirror(t *testing.T) {
	mirror, wiped := newReport("us-c", 3), newReport("us-b", 0)
	mirror.Replicas[0].CommittedSequence, mirror.Replicas[0].LastBatches[0].IsTentative, wiped.Replicas[0].IsRejoining = 2, true, true
	plan := buildPlanForBothRegions([]Report{newReport("eu-b", 1), newReport("eu-c", 2), wiped, mirror})
	require.Empty(t, plan.Obstacles)
	require.Equal(t, newBatchID(3).Seal, plan.Ends[txn.Stream{}])
	require.False(t, plan.damagedLogs[0].isEndProven)
}

func TestMirrorBehindItsPromiseProvesNoEnd(t *testing.T) {
	reports := []Report{newReport("eu-b", 1), newReport("eu-c", 2), newReport("us-a", 2), newReport("us-b", 2)}
	require.True(t, buildPlanForEU(reports...).damagedLogs[0].isEndProven)
	reports[2].Replicas[0].Promise.EndTime = newBatchID(3).Seal.Time
	plan := buildPlanForEU(reports...)
	require.False(t, plan.damagedLogs[0].isEndProven)
	require.Contains(t, plan.Obstacles[0], "us-c does not answer, and may have later batches")
}

func TestPlanRefusesTheLogOfAnotherCluster(t *testing.T) {
	foreign := newReport("eu-a", 9)
	foreign.ClusterID = "other"
	plan := buildPlanForEU(foreign, newReport("eu-c", 2))
	require.Empty(t, plan.Losses)
	require.Contains(t, plan.Obstacles[0], "other on eu-a; own on eu-c")
}

func TestPlanLeavesNoExecutorBeyondALog(t *testing.T) {
	buildWithProgress := func(ahead, other StreamReport) *Plan {
		first, second := newReport("eu-b", 1), newReport("eu-c", 2)
		first.Executors[0].Replicas, first.Executors[0].Streams[0] = map[txn.NodeID]string{3: "eu-c"}, ahead
		second.Executors[0].Replicas, second.Executors[0].Streams[0] = map[txn.NodeID]string{2: "eu-b"}, other
		return buildPlanForEU(first, second, newReport("us-a", 2), newReport("us-b", 2))
	}
	plan := buildWithProgress(StreamReport{Sequence: 5, Seal: txn.Seal{Time: 9}, LastRecordSequence: 2}, StreamReport{Sequence: 4})
	require.Empty(t, plan.Obstacles)
	require.Equal(t, []LogExtension{{VirtualNode: 3, Padding: &Padding{LastSequence: 5, MinSeal: txn.Seal{Time: 9}}, node: "eu-c"}}, plan.listExtensions(plan))

	withCommits := StreamReport{Sequence: 5, LastRecordSequence: 3, CheckpointedSequence: 2}
	require.Contains(t, buildWithProgress(withCommits, StreamReport{}).Obstacles[0], "Kill it with SIGKILL")
	withCommits.CheckpointedSequence = 3
	require.Contains(t, buildWithProgress(withCommits, StreamReport{Sequence: 2}).Obstacles[0], "The checkpoint of eu-b")
	for _, other := range []StreamReport{{}, withCommits} {
		require.Contains(t, buildWithProgress(withCommits, other).Obstacles[0], "no other zone has its rows without them. Keep its files")
	}
}

// An extension has a higher term, so it would replace what a silent voter has committed.
func TestSilentVoterOfADamagedCrossRegionLogIsAbandonedOrRefused(t *testing.T) {
	reports := []Report{newReport("eu-b", 1), newReport("eu-c", 2), newReport("us-a", 2), newReport("us-b", 2)}
	for i, report := range reports {
		r := report.Replicas[0]
		r.Home, r.Stream.Home, r.Kind, r.IsCrossRegion, r.Voters = "world", 2, logserver.SequencerCopy, true, nodeNames
		reports[i].Replicas = append(report.Replicas, r)
	}
	require.Equal(t, []string{"us-c does not answer, and may have later batches of partition 0 of world. Start it, or name us in the command to abandon it."},
		buildPlanForEU(reports...).Obstacles)
	require.Equal(t, []string{"eu-a", "us-c"}, buildPlanForBothRegions(reports).AbandonedNodes)
	reports[1].Replicas[1].IsRejoining = false
	require.Empty(t, buildPlanForEU(reports...).Obstacles, "three of six voters are in every quorum")
}

func TestReplicaWithInputsBeyondTheEndReplacesNoCheckpoint(t *testing.T) {
	ahead, replica := newReport("eu-b", 1), newReport("eu-c", 2)
	ahead.Executors[0].Replicas, ahead.Executors[0].Streams[0] = map[txn.NodeID]string{3: "eu-c"}, StreamReport{Sequence: 5, LastRecordSequence: 3, CheckpointedSequence: 5}
	replica.Executors[0].Streams[0].Sequence, replica.Executors[0].Streams[0].Inherited = 2, shard.Dependency{Seal: newBatchID(3).Seal, RecordSeal: newBatchID(3).Seal}
	require.Contains(t, buildPlanForEU(ahead, replica, newReport("us-a", 2), newReport("us-b", 2)).Obstacles[0], "no other zone has its rows without them")
}

func TestInheritedDependencyCountsWithoutItsSender(t *testing.T) {
	buildPlanWith := func(progress StreamReport) *Plan {
		receiver := newReport("eu-c", 2)
		receiver.Executors[0].Streams[0] = progress
		return buildPlanForEU(newReport("eu-b", 1), receiver, newReport("us-a", 2), newReport("us-b", 2))
	}
	lostRecord := shard.Dependency{Seal: newBatchID(4).Seal, RecordSeal: newBatchID(3).Seal}
	require.Contains(t, buildPlanWith(StreamReport{Sequence: 2, Inherited: lostRecord}).Obstacles[0], "Kill it with SIGKILL")
	require.Contains(t, buildPlanWith(StreamReport{Sequence: 2, Inherited: lostRecord, CheckpointedInherited: lostRecord}).Obstacles[0], "Keep its files")

	plan := buildPlanWith(StreamReport{Sequence: 2, Inherited: shard.Dependency{Seal: newBatchID(4).Seal, RecordSeal: newBatchID(2).Seal}})
	require.Empty(t, plan.Obstacles)
	require.Equal(t, []LogExtension{{VirtualNode: 3, Padding: &Padding{LastSequence: 3, MinSeal: newBatchID(4).Seal}, node: "eu-c"}}, plan.listExtensions(plan))
}
