package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

func TestSourceOfARebuildKeepsCheckpointedInputs(t *testing.T) {
	z := newZone(t, 2, shard.Limits{})
	z.submit(txn.NoInputLimit, z.buildRemoteScan(1))
	for _, isSource := range []bool{true, false} {
		z.engines[1].SetRebuildSource(isSource)
		z.writeCheckpoints()
		z.runTicks(200)
		require.Equal(t, isSource, z.engines[1].GetStatistics().OutboxCount > 0)
	}
}
