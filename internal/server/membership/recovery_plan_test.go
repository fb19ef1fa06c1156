package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/server/config"
)

// newRecoveryReport returns a node whose replica of the log of eu ends at batch lastSequence. Batch n has a seal of n seconds.
func newRecoveryReport(node string, lastSequence uint64) RecoveryReport {
	region := node[:2]
	return RecoveryReport{Node: node, Region: region, ClusterID: "own", Hosts: []string{region + "-a", region + "-b", region + "-c"}, Replicas: []ReplicaReport{{
		Node: node, VirtualNode: 4, Region: region, Home: "eu", Voters: []string{region + "-a", region + "-b", region + "-c"},
		IsRejoining: region == "eu", End: txn.Seal{Time: txn.Time(lastSequence * 1e6)}, LastIndex: lastSequence, IsSynced: true,
		FirstSequence: lastSequence, CommittedSequence: lastSequence, LastBatches: []batchlog.BatchID{{Sequence: lastSequence}},
	}}}
}

func buildPlanForEU(reports ...RecoveryReport) *RecoveryPlan {
	cluster := &config.Cluster{Regions: []string{"eu", "us"}}
	for _, name := range []string{"eu-a", "eu-b", "eu-c", "us-a", "us-b", "us-c"} {
		cluster.Nodes = append(cluster.Nodes, config.Node{Name: name, Region: name[:2]})
	}
	return buildRecoveryPlan(cluster, []string{"eu"}, reports)
}

func TestRecoveryPlanStatesWhatIsLost(t *testing.T) {
	shorter, longer := newRecoveryReport("eu-b", 1), newRecoveryReport("eu-c", 2)
	plan := buildPlanForEU(shorter, longer, newRecoveryReport("us-a", 2), newRecoveryReport("us-b", 2))
	require.True(t, plan.IsNeeded)
	require.True(t, plan.isPrepared())
	require.Equal(t, []string{"eu-a"}, plan.AbandonedNodes)
	require.Equal(t, []string{
		"The longest copy of partition 0 of eu is on eu-c, and ends at 1970-01-01 00:00:02.000000 UTC. Every later commit and erasure is lost.",
	}, plan.Losses)
	require.Empty(t, plan.Forks)
	require.Empty(t, plan.Obstacles)

	require.Equal(t, []string{"No node of region eu answers. Start two of its zones."}, buildPlanForEU(newRecoveryReport("us-a", 2)).Obstacles)
	shorter.Replicas[0].LastTerm = 1
	require.Contains(t, buildPlanForEU(shorter, longer).Losses[0], "is on eu-b", "Raft prefers the higher term")
	longer.Replicas[0].HasLeader = true
	require.False(t, buildPlanForEU(shorter, longer).IsNeeded)
}

func TestRecoveryPlanRepairsOrReportsEveryFork(t *testing.T) {
	buildPlan := func(mirrors ...RecoveryReport) *RecoveryPlan {
		return buildPlanForEU(append(mirrors, newRecoveryReport("eu-b", 1), newRecoveryReport("eu-c", 2))...)
	}
	equal, replaced, rejoining, checkpointed := newRecoveryReport("us-a", 2), newRecoveryReport("us-b", 2), newRecoveryReport("us-b", 0), newRecoveryReport("us-b", 2)
	replaced.Replicas[0].LastBatches[0].Hash, rejoining.Replicas[0].IsRejoining = 1, true
	checkpointed.Replicas[0].Checkpoints = map[string]uint64{"us-c": 3}

	for _, mirror := range []RecoveryReport{newRecoveryReport("us-b", 3), replaced} {
		plan := buildPlan(equal, mirror)
		require.Equal(t, []LogRepair{{Home: "eu", Source: 4, FirstSequence: mirror.Replicas[0].FirstSequence, node: "eu-c"}}, plan.repairs)
		require.Contains(t, plan.Losses[0], "their personal values are lost")
		require.Empty(t, plan.Forks)
	}
	for _, mirror := range []RecoveryReport{newRecoveryReport("us-b", 4), checkpointed} {
		require.Equal(t, []string{"Region us has mirrored batches of partition 0 of eu that are lost, and cannot return them."}, buildPlan(equal, mirror).Forks)
	}
	for _, mirrors := range [][]RecoveryReport{nil, {equal}, {equal, rejoining}} {
		require.Equal(t, []string{"Region us does not answer with two intact zones, and may have mirrored batches that are lost."}, buildPlan(mirrors...).Forks)
	}
}

func TestRecoveryPlanRefusesTheLogOfAnotherCluster(t *testing.T) {
	foreign := newRecoveryReport("eu-a", 9)
	foreign.ClusterID = "other"
	plan := buildPlanForEU(foreign, newRecoveryReport("eu-c", 2))
	require.Empty(t, plan.Losses)
	require.Contains(t, plan.Obstacles[0], "other on eu-a; own on eu-c")
}

func TestRecoveryPlanLeavesNoExecutorBeyondALog(t *testing.T) {
	buildPlan := func(ahead, other StreamReport) *RecoveryPlan {
		first, second := newRecoveryReport("eu-b", 1), newRecoveryReport("eu-c", 2)
		ahead.Home, other.Home, second.Replicas[0].CanPad = "eu", "eu", true
		first.Executors = []ExecutorReport{{Node: "eu-b", VirtualNode: 2, Replicas: map[txn.NodeID]string{3: "eu-c"}, Streams: []StreamReport{ahead}}}
		second.Executors = []ExecutorReport{{Node: "eu-c", VirtualNode: 3, Replicas: map[txn.NodeID]string{2: "eu-b"}, Streams: []StreamReport{other}}}
		return buildPlanForEU(first, second)
	}
	plan := buildPlan(StreamReport{Sequence: 5, Seal: txn.Seal{Time: 9}, LastRecordSequence: 2}, StreamReport{Sequence: 4})
	require.Empty(t, plan.Obstacles)
	require.Equal(t, []LogRepair{{Home: "eu", PaddedSequence: 5, PaddedSeal: txn.Seal{Time: 9}, node: "eu-c"}}, plan.repairs)

	withCommits := StreamReport{Sequence: 5, LastRecordSequence: 3}
	require.Contains(t, buildPlan(withCommits, StreamReport{Sequence: 2}).Obstacles[0], "The checkpoint of eu-b")
	for _, other := range []StreamReport{{}, withCommits} {
		require.Contains(t, buildPlan(withCommits, other).Obstacles[0], "no other zone has its rows without them. Keep its files")
	}
}

func TestExecutorBehindAForkedMirrorIsNoObstacle(t *testing.T) {
	abroad := newRecoveryReport("us-a", 9)
	abroad.Executors = []ExecutorReport{{Node: "us-a", Region: "us", Streams: []StreamReport{{Home: "eu", Sequence: 9, LastRecordSequence: 9}}}}
	plan := buildPlanForEU(newRecoveryReport("eu-b", 1), newRecoveryReport("eu-c", 2), abroad)
	require.NotEmpty(t, plan.Forks)
	require.Empty(t, plan.Obstacles)
	require.True(t, plan.isPrepared())
}

// Padding has a higher term, so it would replace what the silent voters have committed.
func TestRecoveryPadsACrossRegionLogOnlyIfItsQuorumIsLost(t *testing.T) {
	buildPlan := func(voters ...string) *RecoveryPlan {
		reports := []RecoveryReport{newRecoveryReport("eu-b", 1), newRecoveryReport("eu-c", 2)}
		for _, report := range reports {
			r := &report.Replicas[0]
			r.Home, r.IsCrossRegion, r.CanPad, r.Voters = "world", true, true, voters
		}
		reports[0].Executors = []ExecutorReport{{Node: "eu-b", Streams: []StreamReport{{Home: "world", Sequence: 5}}}}
		return buildPlanForEU(reports...)
	}
	require.Len(t, buildPlan("eu-a", "eu-b", "eu-c").repairs, 1)
	plan := buildPlan("eu-a", "eu-b", "eu-c", "us-a", "us-b", "us-c")
	require.Empty(t, plan.repairs)
	require.NotEmpty(t, plan.Forks)
}

func TestRecoveryPlanResumesAMirrorWhoseLastBatchIsNotCommitted(t *testing.T) {
	mirror, wiped := newRecoveryReport("us-c", 3), newRecoveryReport("us-b", 0)
	mirror.Replicas[0].FirstSequence, mirror.Replicas[0].CommittedSequence, wiped.Replicas[0].IsRejoining = 1, 2, true
	reports := []RecoveryReport{newRecoveryReport("eu-b", 1), newRecoveryReport("eu-c", 2), wiped, mirror}
	cluster := buildPlanForEU(reports...).cluster
	plan := buildRecoveryPlan(cluster, []string{"eu", "us"}, reports)
	require.Empty(t, plan.Forks)
	require.Equal(t, mirror.Replicas, plan.leaderlessMirrors)
	require.False(t, plan.isPrepared())

	mirror.Replicas[0].HasLeader = true
	plan = buildRecoveryPlan(cluster, []string{"eu", "us"}, reports)
	require.Empty(t, plan.leaderlessMirrors)
	require.Len(t, plan.repairs, 1)
}
