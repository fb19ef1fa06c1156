package recovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// listReportsWithLostCheckpoints returns six nodes whose logs work, and of which those of eu need a snapshot.
func listReportsWithLostCheckpoints() (reports []Report) {
	for i, name := range nodeNames {
		report, id := newReport(name, 100), txn.NodeID(i+1)
		log := &report.Replicas[0]
		log.VirtualNode, log.IsRejoining, log.HasLeader, log.FirstSequence, log.FirstPersonalSequence = id, false, true, 1, uint64(9-i)
		executor := ExecutorReport{
			Node: name, Region: report.Region, VirtualNode: id, ZoneNodes: []txn.NodeID{id}, Replicas: map[txn.NodeID]string{},
			NeedsSnapshot: i < 3, IsReady: i >= 3, HasValues: true, Streams: []StreamReport{{Home: "eu", Sequence: 100, Seal: log.getLastBatch().Seal}},
		}
		for _, offset := range []int{1, 2} {
			other := i/3*3 + (i+offset)%3
			executor.Replicas[txn.NodeID(other+1)] = nodeNames[other]
		}
		report.Executors = []ExecutorReport{executor}
		reports = append(reports, report)
	}
	return reports
}

func TestRebuildLeavesANodeWithoutValuesToTakeASnapshot(t *testing.T) {
	reports := listReportsWithLostCheckpoints()
	reports[0].Executors[0].HasValues, reports[3].Executors[0].IsReady = false, false
	plan, logs := buildPlanForEU(reports...), []LogSuffix{{Replica: 1, FirstSequence: 9}, {Replica: 2, FirstSequence: 8}, {Replica: 3, FirstSequence: 7}}
	require.True(t, plan.isNeeded())
	require.Empty(t, plan.Obstacles)
	require.Equal(t, []Rebuild{{VirtualNode: 2, Source: 5, Logs: logs, node: "eu-b"}, {VirtualNode: 3, Source: 5, Logs: logs, node: "eu-c"}}, plan.rebuilds)
}

func TestRebuildNeedsAllReplicasAndACurrentSourceOfEqualSize(t *testing.T) {
	lagging, larger := listReportsWithLostCheckpoints()[:5], listReportsWithLostCheckpoints()
	lagging[3].Executors[0].Streams[0].Seal.Time, lagging[4].Executors[0].Streams[0].Seal.Time = 0, 0
	for _, report := range larger[3:] {
		report.Executors[0].ZoneNodes = []txn.NodeID{4, 5}
	}
	for _, reports := range [][]Report{lagging, larger, listReportsWithLostCheckpoints()[1:]} {
		plan := buildPlanForEU(reports...)
		require.Empty(t, plan.rebuilds)
		require.Contains(t, plan.Obstacles[0], "No running node has a usable checkpoint")
	}
}

// The nodes without a checkpoint report the initial map.
func TestRebuildComparesTheBucketMapsThatItsSourceKnows(t *testing.T) {
	for name, test := range map[string]struct {
		checksums     map[string]string
		movingRegions []string
		isRebuilt     bool
	}{
		"both have grown":       {checksums: map[string]string{"eu": "grown", "us": "grown"}, isRebuilt: true},
		"only eu has changed":   {checksums: map[string]string{"eu": "grown"}},
		"only us has changed":   {checksums: map[string]string{"us": "grown"}},
		"eu has started a move": {movingRegions: []string{"eu"}},
		"us has started a move": {movingRegions: []string{"us"}},
	} {
		reports := listReportsWithLostCheckpoints()
		for _, report := range reports[3:] {
			e := &report.Executors[0]
			e.OwnersChecksum, e.OwnersChecksums, e.MovingRegions = test.checksums["us"], test.checksums, test.movingRegions
		}
		plan := buildPlanForEU(reports...)
		require.Equal(t, test.isRebuilt, len(plan.rebuilds) > 0, name)
		require.Equal(t, test.isRebuilt, len(plan.Obstacles) == 0, name)
	}
}

// Such a node reports that it needs a snapshot only once the log has a leader.
func TestPlanFindsTheCheckpointsThatALogHasTruncated(t *testing.T) {
	for sequence, isLost := range map[uint64]bool{48: true, 49: false} {
		reports := listReportsWithLostCheckpoints()
		for _, report := range reports {
			report.Replicas[0].FirstSequence = 50
		}
		reports[0].Replicas[0].FirstSequence, reports[0].Replicas[0].CommittedSequence = 1, 0
		reports[2].Executors[0].NeedsSnapshot, reports[2].Executors[0].Streams[0].Sequence = false, sequence
		require.Equal(t, isLost, len(buildPlanForEU(reports...).rebuilds) > 0)
	}
}

func TestPlanFindsTheCheckpointsThatNeedAPurgedSection(t *testing.T) {
	for name, test := range map[string]struct {
		sequence                              uint64
		isReady, hasAcceptedValueLoss, isLost bool
	}{
		"before the section": {sequence: 49, isLost: true},
		"at the section":     {sequence: 50},
		"outdated report":    {sequence: 49, isReady: true},
		"accepted loss":      {sequence: 49, hasAcceptedValueLoss: true},
	} {
		reports := listReportsWithLostCheckpoints()
		for _, report := range reports {
			report.Replicas[0].LastPurgedSequence = 50
		}
		e := &reports[2].Executors[0]
		e.NeedsSnapshot, e.Streams[0].Sequence, e.IsReady, e.HasAcceptedValueLoss = false, test.sequence, test.isReady, test.hasAcceptedValueLoss
		require.Equal(t, test.isLost, len(buildPlanForEU(reports...).rebuilds) > 0, name)
	}
}

func TestPlanDefersARebuildUntilItsSourceCanCatchUp(t *testing.T) {
	for name, test := range map[string]struct {
		editSource func(*ExecutorReport)
		isDeferred bool
	}{
		"unready source": {func(e *ExecutorReport) { e.IsReady = false }, true},
		"lagging source": {func(e *ExecutorReport) { e.Streams[0].Seal.Time = 0 }, true},
		"larger source":  {func(e *ExecutorReport) { e.ZoneNodes = []txn.NodeID{4, 5} }, false},
	} {
		reports := listReportsWithLostCheckpoints()
		for _, report := range reports[:3] {
			report.Replicas[0].HasLeader, report.Replicas[0].IsRejoining = false, report.Node != "eu-c"
		}
		for _, report := range reports[3:] {
			test.editSource(&report.Executors[0])
		}
		plan := buildPlanForEU(reports...)
		require.Empty(t, plan.rebuilds, name)
		require.Equal(t, test.isDeferred, strings.Contains(strings.Join(plan.Losses, " "), "Once the logs have resumed"), name)
		require.Equal(t, test.isDeferred, len(plan.Obstacles) == 0, name)
	}
}
