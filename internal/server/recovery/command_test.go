package recovery

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// reportingCluster is a Cluster that only reports. Any change panics.
type reportingCluster struct {
	Cluster
	elapsed time.Duration
	// editReports receives the reports of six ready nodes with equal digests.
	editReports func(reports []Report, elapsed time.Duration)
}

func (c *reportingCluster) CollectReports(context.Context) ([]Report, error) {
	reports := listReportsWithLostCheckpoints()
	for _, report := range reports {
		e := &report.Executors[0]
		e.NeedsSnapshot, e.IsReady, e.Digests = false, true, []shard.Digest{{FinalBelow: newBatchID(101).Seal}}
	}
	c.editReports(reports, c.elapsed)
	return reports, nil
}

func (c *reportingCluster) ReadClock() time.Time { return time.Unix(0, 0).Add(c.elapsed) }

func (c *reportingCluster) Sleep(_ context.Context, duration time.Duration) error {
	c.elapsed += duration
	return nil
}

func TestCommandSucceedsOnlyOnceAllNodesAreReadyAndAgree(t *testing.T) {
	setUnreadyUntil := func(readyAt time.Duration, isRejoining bool) func([]Report, time.Duration) {
		return func(r []Report, elapsed time.Duration) {
			if elapsed < readyAt {
				r[0].UnreadyReason, r[0].Replicas[0].IsRejoining = "the log of world is not current", isRejoining
			}
		}
	}
	addToDigests := func(firstIndex int) func([]Report, time.Duration) {
		return func(r []Report, _ time.Duration) {
			for _, report := range r[firstIndex:] {
				report.Executors[0].Digests[0].Base.Sum++
			}
		}
	}
	setStarting := func(index int) func([]Report, time.Duration) {
		return func(r []Report, _ time.Duration) { r[index].IsStarting = true }
	}
	for name, test := range map[string]struct {
		editReports      func([]Report, time.Duration)
		expectedDuration time.Duration
		expectedError    string
	}{
		"late readiness":        {setUnreadyUntil(10*time.Second, false), 10 * time.Second, ""},
		"long catch-up":         {setUnreadyUntil(2*stepTimeout, true), 2 * stepTimeout, ""},
		"no progress":           {setUnreadyUntil(time.Hour, false), stepTimeout, "eu-a is not ready: the log of world is not current"},
		"differing region":      {addToDigests(3), 0, "regions eu and us have made different writes"},
		"differing replica":     {addToDigests(5), 0, "us-c and its replica have made different writes"},
		"starting foreign node": {setStarting(5), stepTimeout, ""},
		"starting own node":     {setStarting(2), stepTimeout, "eu-c did not start"},
		"pending transaction": {
			func(r []Report, _ time.Duration) { r[4].Executors[0].Digests[0].FinalBelow = newBatchID(100).Seal }, stepTimeout, "us-b has not finished the transactions",
		},
		"earlier release": {func(r []Report, _ time.Duration) { r[1].ProtocolVersion = 0 }, 0, "eu-b has recovery protocol version 0"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := &reportingCluster{editReports: test.editReports}
			command := Command{Config: newClusterConfig(), Cluster: cluster, Regions: []string{"eu"}, PrintPlan: func(*Plan) {}, ReportProgress: func(string) {}}
			if _, err := command.Run(t.Context()); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
			require.InDelta(t, test.expectedDuration.Seconds(), cluster.elapsed.Seconds(), 1)
		})
	}
}

// Every node has all rows of home global, so its digests must not be added up over a zone (F734).
func TestGlobalDigestsAgreeBetweenRegionsOfDifferentSizes(t *testing.T) {
	plan := &Plan{cluster: newClusterConfig()}
	for region, zoneNodes := range map[string][]txn.NodeID{"eu": {1, 7}, "us": {4}} {
		for _, id := range zoneNodes {
			plan.executors = append(plan.executors, ExecutorReport{
				Region: region, VirtualNode: id, ZoneNodes: zoneNodes, Digests: []shard.Digest{{Base: shard.DigestWindow{Sum: 5}, FinalBelow: txn.Seal{Time: 1}}},
			})
		}
	}
	require.NoError(t, plan.compareDigests(0, txn.Global, txn.Seal{}))
	plan.executors[0].Digests[0].Base.Sum++
	require.ErrorIs(t, plan.compareDigests(0, txn.Global, txn.Seal{}), ErrDiverged)
}
