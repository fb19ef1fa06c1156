package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// listKeylessReports returns six nodes that need a snapshot, of which those of zone c have rows without a key.
func listKeylessReports() []Report {
	reports := listReportsWithLostCheckpoints()
	for i, report := range reports {
		e := &report.Executors[0]
		e.NeedsSnapshot, e.IsReady, e.HasValues, e.CanAcceptValueLoss = true, false, false, i%3 == 2
	}
	return reports
}

func buildPlanForBothRegions(reports []Report) *Plan {
	cluster := newClusterConfig()
	return buildPlan(cluster, cluster.Regions, reports)
}

func TestValueLossNeedsProofThatNoRegionCanBecomeASource(t *testing.T) {
	for name, test := range map[string]struct {
		// editExecutor applies to the report at index. If it is nil, that report is omitted.
		index         int
		editExecutor  func(*ExecutorReport)
		expectedNodes []string
	}{
		"all keyless":         {5, func(*ExecutorReport) {}, []string{"eu-c", "us-c"}},
		"silent source zone":  {3, nil, nil},
		"slow source":         {5, func(e *ExecutorReport) { e.NeedsSnapshot, e.CanAcceptValueLoss = false, false }, nil},
		"larger source":       {5, func(e *ExecutorReport) { e.NeedsSnapshot, e.ZoneNodes = false, []txn.NodeID{6, 7} }, []string{"eu-c"}},
		"earlier acceptance":  {5, func(e *ExecutorReport) { e.NeedsSnapshot, e.HasAcceptedValueLoss = false, true }, []string{"eu-c"}},
		"recovered source":    {5, func(e *ExecutorReport) { e.NeedsSnapshot, e.HasAcceptedValueLoss, e.IsReady = false, true, true }, nil},
		"replica with values": {0, func(e *ExecutorReport) { e.HasValues = true }, []string{"us-c"}},
	} {
		reports := listKeylessReports()
		if test.editExecutor == nil {
			reports = append(reports[:test.index], reports[test.index+1:]...)
		} else {
			test.editExecutor(&reports[test.index].Executors[0])
		}
		var nodes []string
		for _, e := range buildPlanForBothRegions(reports).valueLosses {
			nodes = append(nodes, e.Node)
		}
		require.Equal(t, test.expectedNodes, nodes, name)
	}

	plan := buildPlanForEU(listKeylessReports()...)
	require.Empty(t, plan.valueLosses, "region us is not recovered")
	plan.cluster.Regions = []string{"eu", "us", "br"}
	require.Empty(t, buildPlan(plan.cluster, []string{"eu", "us"}, listKeylessReports()).valueLosses, "region br is silent")
}

func TestValueLossMustBeInTheAcceptedPlan(t *testing.T) {
	plan := buildPlanForBothRegions(listKeylessReports())
	require.False(t, plan.losesMoreThan(plan))
	require.True(t, plan.losesMoreThan(buildPlanForEU(listReportsWithLostCheckpoints()...)))
}

func TestValueLossWithAMirrorPastTheRetentionIsRefused(t *testing.T) {
	for lastSequence, expectedObstacleCount := range map[uint64]int{48: 1, 49: 0, 100: 0} {
		reports := listKeylessReports()
		for i := range 3 {
			reports[i].Replicas[0].FirstContiguousSequence = 50
			reports[3+i].Replicas = newReport(nodeNames[3+i], uint64(i/2)*lastSequence).Replicas
			reports[3+i].Replicas[0].IsRejoining = i < 2
		}
		require.Len(t, buildPlanForBothRegions(reports).Obstacles, expectedObstacleCount)
	}
}

// That replica takes a snapshot from the longest one, and never had the batches between them.
func TestShortReplicaOfALogClosesNoMirrorGap(t *testing.T) {
	reports := listKeylessReports()
	for i, lastSequence := range []uint64{0, 12, 100, 0, 0, 11} {
		reports[i].Replicas = newReport(nodeNames[i], lastSequence).Replicas
		reports[i].Replicas[0].IsRejoining = true
	}
	require.Len(t, buildPlanForBothRegions(reports).Obstacles, 1)
}
