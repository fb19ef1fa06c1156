package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/config"
)

func TestRecoveryPlanStatesWhatIsLost(t *testing.T) {
	cluster := &config.Cluster{Regions: []string{"eu", "us"}}
	for _, name := range []string{"eu-a", "eu-b", "eu-c", "us-a", "us-b", "us-c"} {
		cluster.Nodes = append(cluster.Nodes, config.Node{Name: name, Region: name[:2]})
	}
	newReplica := func(node string, end txn.Time) ReplicaReport {
		region := node[:2]
		return ReplicaReport{
			Node: node, Region: region, Home: "eu", Voters: []string{region + "-a", region + "-b", region + "-c"},
			IsRejoining: region == "eu", End: txn.Seal{Time: end},
		}
	}
	buildPlan := func(replicas ...ReplicaReport) *RecoveryPlan {
		return buildRecoveryPlan(cluster, []string{"eu"}, replicas)
	}
	shorter, longer := newReplica("eu-b", 1e6), newReplica("eu-c", 2e6)

	plan := buildPlan(shorter, longer, newReplica("us-a", 2e6))
	require.True(t, plan.IsNeeded)
	require.Equal(t, []string{"eu-a"}, plan.AbandonedNodes)
	require.Equal(t, []string{
		"The longest copy of partition 0 of eu is on eu-c, and ends at 1970-01-01 00:00:02.000000 UTC. Every later commit and erasure is lost.",
	}, plan.Losses)
	require.Empty(t, plan.Forks)
	require.Empty(t, plan.Obstacles)

	require.Equal(t, []string{"Region us has mirrored batches of partition 0 of eu that are lost."}, buildPlan(shorter, longer, newReplica("us-a", 3e6)).Forks)
	require.Equal(t, []string{"Region us does not answer, and may have mirrored batches that are lost."}, buildPlan(shorter, longer).Forks)
	require.Equal(t, []string{"No node of region eu answers. Start two of its zones."}, buildPlan(newReplica("us-a", 2e6)).Obstacles)
	longer.CheckpointsBeyondEnd = []string{"eu-b"}
	require.Contains(t, buildPlan(shorter, longer).Obstacles[0], "The checkpoint of eu-b")
	longer.HasLeader = true
	require.False(t, buildPlan(shorter, longer).IsNeeded)
}
