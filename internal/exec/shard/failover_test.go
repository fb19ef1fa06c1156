package shard_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// The reader joins a round of a copy and discards a transaction, whose writer has declined that round.
func TestInputsThatACopyDiscardsAreNotLostWhileTheCopyRuns(t *testing.T) {
	z := newZone(t, 2, shard.Limits{})
	writer, reader := z.engines[0], z.engines[1]
	batch := z.buildBatch(0, z.buildRemoteScan(1))
	for _, engine := range z.engines {
		require.NoError(t, engine.Append(txn.Stream{Home: eu}, batch, nil))
	}
	reader.SetReadableFrom(eu, txn.Seal{Era: math.MaxUint32})
	reader.DiscardTransactions(eu, batch.Seal, func(*txn.Header) {})
	z.runTicks(20)
	require.Empty(t, z.outcomes)
	require.False(t, writer.HasLostInputs())

	reader.SetReadableFrom(eu, batch.Seal)
	z.runTicks(20)
	require.True(t, writer.HasLostInputs())
}
