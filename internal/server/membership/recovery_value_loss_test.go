package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// listKeylessReports returns six nodes that need a snapshot, of which those of zone c have rows without a key.
func listKeylessReports() []RecoveryReport {
	reports := listReportsWithLostCheckpoints()
	for i, report := range reports {
		e := &report.Executors[0]
		e.NeedsSnapshot, e.IsReady, e.HasValues, e.CanAcceptValueLoss = true, false, false, i%3 == 2
	}
	return reports
}

func buildPlanForBothRegions(reports []RecoveryReport) *RecoveryPlan {
	cluster := buildPlanForEU().cluster
	return buildRecoveryPlan(cluster, cluster.Regions, reports)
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
	require.Empty(t, buildRecoveryPlan(plan.cluster, []string{"eu", "us"}, listKeylessReports()).valueLosses, "region br is silent")
}

func TestValueLossMustBeInTheAcceptedPlan(t *testing.T) {
	plan := buildPlanForBothRegions(listKeylessReports())
	require.NoError(t, plan.checkValueLossesStated(plan))
	require.ErrorContains(t, plan.checkValueLossesStated(buildPlanForEU(listReportsWithLostCheckpoints()...)), "eu-c can continue only without")
}

func TestValueLossWithAMirrorPastTheRetentionIsAFork(t *testing.T) {
	for lastSequence, expectedForkCount := range map[uint64]int{48: 1, 49: 0, 100: 0} {
		reports := listKeylessReports()
		for i := range 3 {
			reports[i].Replicas[0].FirstSequence, reports[3+i].Replicas[0].LastBatches[0].Sequence = 50, 0
		}
		reports[5].Replicas[0].LastBatches[0].Sequence = lastSequence
		plan := buildPlanForBothRegions(reports)
		require.Len(t, plan.Forks, expectedForkCount)
		require.Len(t, plan.nodesWithMirrorGap, expectedForkCount)
	}
}
