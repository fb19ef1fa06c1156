package digestcheck

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// runRounds runs a cluster with two nodes in each zone, and so six in each region. It returns the nodes that
// stop, and the number that report a difference.
func runRounds(t *testing.T, regionCount int, wrongNodes, laggingNodes []txn.NodeID) (stopped []txn.NodeID, reporterCount int) {
	topology := placement.NewUniformTopology([]string{"eu", "us", "br"}[:regionCount], 1, 2)
	checkers := map[txn.NodeID]*Checker{}
	for index := range topology.GetNodeCount() {
		node := txn.NodeID(index + 1)
		digests := make([]shard.Digest, topology.GetHomes().Count())
		// Each region splits the sum 100 differently.
		location := topology.GetLocation(node)
		sum := []uint64{uint64(location.Region), 100 - uint64(location.Region)}[location.Index]
		if slices.Contains(wrongNodes, node) {
			sum++
		}
		if !slices.Contains(laggingNodes, node) {
			digests[1] = shard.Digest{Windows: []shard.DigestWindow{{Sum: sum}}, FinalBelow: txn.Seal{Era: 1}}
		}
		checkers[node] = New(Config{
			Self: node, Topology: topology, Logger: slog.New(slog.DiscardHandler), CollectDigests: func() []shard.Digest { return digests },
			GetBucketMaps: func() *placement.BucketMaps { return placement.NewBucketMaps(topology) },
			Send: func(m message.Message) {
				m.From = node
				require.NoError(t, checkers[m.To].Step(m))
			},
		})
	}
	for elapsed := roundInterval; elapsed <= 6*roundInterval; elapsed += roundInterval {
		for node, checker := range checkers {
			if !slices.Contains(stopped, node) && checker.Tick(txn.Time(0).Add(elapsed)) != nil {
				stopped = append(stopped, node)
			}
		}
	}
	for node, checker := range checkers {
		if !slices.Contains(stopped, node) && checker.GetDifferingHomes() == txn.NewHomeSet(1) {
			reporterCount++
		}
	}
	return stopped, reporterCount
}

func TestOnlyARegionThatDiffersFromTheMajorityStops(t *testing.T) {
	for name, test := range map[string]struct {
		regionCount, expectedReporterCount        int
		wrongNodes, laggingNodes, expectedStopped []txn.NodeID
	}{
		"equal regions":         {regionCount: 3},
		"a lagging region":      {regionCount: 3, laggingNodes: []txn.NodeID{2, 4, 6}},
		"one wrong zone":        {regionCount: 3, wrongNodes: []txn.NodeID{1}},
		"one wrong region":      {regionCount: 3, wrongNodes: []txn.NodeID{1, 3, 5}, expectedStopped: []txn.NodeID{1, 2, 3, 4, 5, 6}, expectedReporterCount: 6},
		"two regions":           {regionCount: 2, wrongNodes: []txn.NodeID{1, 3, 5}, expectedReporterCount: 6},
		"no third region's sum": {regionCount: 3, wrongNodes: []txn.NodeID{1, 3, 5}, laggingNodes: []txn.NodeID{14, 16, 18}, expectedReporterCount: 6},
	} {
		t.Run(name, func(t *testing.T) {
			stopped, reporterCount := runRounds(t, test.regionCount, test.wrongNodes, test.laggingNodes)
			require.ElementsMatch(t, test.expectedStopped, stopped)
			require.Equal(t, test.expectedReporterCount, reporterCount)
		})
	}
}
