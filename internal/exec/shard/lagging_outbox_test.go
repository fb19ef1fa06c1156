package shard_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

func TestNodeThatTakesASnapshotPostponesNoLargeInputs(t *testing.T) {
	z := newZone(t, 2, shard.Limits{OutboxBytes: 150 * testRowBytes})
	// A notice with no frontiers and no pending transactions retracts a checkpoint.
	retraction := message.Message{From: z.config.Topology.ListBucketReplicas(1)[1], To: 2, Kind: message.CheckpointNotice, Public: []byte{0, 0}}
	last := z.submit(txn.NoInputLimit, slices.Repeat([]tally{z.buildRemoteScan(100)}, 12)...)
	for range 100 {
		require.LessOrEqual(t, z.engines[1].GetStatistics().OutboxCount, 8)
		if z.engines[0].IsCheckpointUrgent() {
			z.writeCheckpoints()
		}
		require.NoError(t, z.engines[1].Step(retraction))
		z.runTicks(1)
	}
	z.requireRowCount(100, last)
	require.Equal(t, 5, z.engines[1].GetStatistics().OutboxCount, "expected the inputs that fit in four times OutboxBytes")
}
