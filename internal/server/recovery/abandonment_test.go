package recovery

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/config"
)

// listGrownReports returns a region eu with two replica sets. eu-b and eu-c have empty disks, and run one virtual node of each
// set. In the last zone, eu-a has virtual node 1, and eu-a-2, which has no report, has virtual node 11.
func listGrownReports() []Report {
	reports := []Report{newReport("eu-a", 2), newReport("eu-b", 1), newReport("eu-c", 1), newReport("us-a", 2), newReport("us-b", 2)}
	hosts := map[txn.NodeID]string{1: "eu-a", 2: "eu-b", 3: "eu-c", 11: "eu-a-2", 12: "eu-b", 13: "eu-c"}
	for i := range reports[:3] {
		r, zoneNodes := &reports[i], []txn.NodeID{txn.NodeID(i + 1), txn.NodeID(i + 11)}
		r.PlacementVersion, r.Hosts, r.Executors = 1, []string{"eu-a", "eu-b", "eu-c", "eu-a-2"}, nil
		for _, id := range filterSlice(zoneNodes, func(id txn.NodeID) bool { return hosts[id] == r.Node }) {
			e := ExecutorReport{Node: r.Node, Region: "eu", VirtualNode: id, ZoneNodes: zoneNodes, Replicas: map[txn.NodeID]string{}, Streams: []StreamReport{{Home: "eu"}}}
			for other, name := range hosts {
				if other != id && other/10 == id/10 {
					e.Replicas[other] = name
				}
			}
			r.Executors = append(r.Executors, e)
		}
	}
	reports[0].Executors[0].Streams[0] = StreamReport{Home: "eu", Sequence: 2, CheckpointedSequence: 2}
	return reports
}

func newGrownConfig() *config.Cluster {
	cluster := newClusterConfig()
	cluster.Nodes = append(cluster.Nodes, config.Node{Name: "eu-a-2", Region: "eu"})
	return cluster
}

func TestPlanRefusesAClusterFileThatLacksAHost(t *testing.T) {
	require.Equal(t, []string{"eu-a-2 is a member of region eu, but the cluster file lacks it. Pass the current file to --config."},
		buildPlanForEU(listGrownReports()...).Obstacles)
}

func TestPlanAbandonsNoOnlyCopyOfAReplicaSet(t *testing.T) {
	expected := []string{"No running node has a usable checkpoint of some rows of region eu. Start eu-a-2, on an empty disk only if its data is lost."}
	reports := listGrownReports()
	require.Equal(t, expected, buildPlan(newGrownConfig(), []string{"eu"}, reports).Obstacles)

	reports[1].Executors[1].Streams[0] = reports[0].Executors[0].Streams[0]
	plan := buildPlan(newGrownConfig(), []string{"eu"}, reports)
	require.Empty(t, plan.Obstacles, "eu-b has a checkpoint of the second set")
	require.Equal(t, []string{"eu-a-2"}, plan.AbandonedNodes)

	reports[1].ClusterID, reports[2].ClusterID = "", ""
	require.Equal(t, expected, buildPlan(newGrownConfig(), []string{"eu"}, reports).Obstacles, "no executor of the second set answers")
}

// fixedCluster is a Cluster whose reports change only by the adoption of the cluster ID. Any other change panics.
type fixedCluster struct {
	reportingCluster
	reports []Report
}

func (c *fixedCluster) CollectReports(context.Context) ([]Report, error) {
	return slices.Clone(c.reports), nil
}

func (c *fixedCluster) ApplyAction(_ context.Context, _ []string, action Action) error {
	for i := range c.reports {
		if action.AdoptsClusterID {
			c.reports[i].ClusterID = "own"
		}
	}
	return nil
}

func newFixedCommand(reports []Report) (*Command, *fixedCluster) {
	cluster := &fixedCluster{reports: reports}
	return &Command{
		Config: newGrownConfig(), Cluster: cluster, Regions: []string{"eu"}, AcceptsDataLoss: true, PrintPlan: func(*Plan) {}, ReportProgress: func(string) {},
	}, cluster
}

// Without a cluster ID, no node of eu names the hosts of that region.
func TestCommandPlansAgainBeforeItExcludesDisks(t *testing.T) {
	reports := listGrownReports()
	command, _ := newFixedCommand(reports)
	accepted := &Plan{resumedRegions: []string{"eu"}, nodesWithoutID: []string{"eu-b", "eu-c"}}
	reports[1].ClusterID, reports[2].ClusterID = "", ""
	require.ErrorIs(t, command.resumeLogs(t.Context(), accepted), ErrObstacles)
}

func TestInventoryAwaitsNoNodeOutsideThePlacement(t *testing.T) {
	reports := listReportsWithLostCheckpoints()
	for i := range reports[:3] {
		reports[i].PlacementVersion = 1
	}
	newNode := Report{ProtocolVersion: ProtocolVersion, Node: "eu-a-2", Region: "eu", ClusterID: "own", Hosts: []string{"eu-old"}, UnreadyReason: "no member"}
	command, cluster := newFixedCommand(append(reports, newNode))
	plan, err := command.takeInventory(t.Context())
	require.NoError(t, err, "a node that is not a member keeps placement version 0")
	require.ErrorContains(t, plan.checkRecovered(txn.Seal{}), "eu-a has not caught up", "the new node need not be ready")
	require.Empty(t, plan.Obstacles)

	command.participants, command.hasResumedLogs, cluster.reports = plan.participants, true, reports
	_, err = command.takeInventory(t.Context())
	require.NoError(t, err, "a node without a virtual node may stop during the verification")
	require.Equal(t, time.Duration(0), cluster.elapsed)

	cluster.reports = reports[1:]
	_, err = command.takeInventory(t.Context())
	require.ErrorContains(t, err, "eu-a did not start")
}
