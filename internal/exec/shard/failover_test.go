package shard_test

import (
	"math"
	"testing"
	"time"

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

func TestNodeBehindItsZoneRequestsInputsWithoutARound(t *testing.T) {
	z := newZone(t, 2, shard.Limits{})
	writer, reader, program := z.engines[0], z.engines[1], z.buildRemoteScan(1)
	missed := z.buildBatch(txn.NoInputLimit, program)
	z.now = z.now.Add(time.Second)
	for _, batch := range []*txn.Batch{missed, z.buildBatch(txn.NoInputLimit, program)} {
		z.queue = nil
		require.NoError(t, reader.Append(txn.Stream{Home: eu}, batch, nil))
		z.runUntilIdle(reader)
	}
	deliverQueued := func() {
		for ; len(z.queue) > 0; z.queue = z.queue[1:] {
			require.LessOrEqual(t, int(z.queue[0].To), len(z.engines), "only one replica is asked")
			z.deliverMessage(z.queue[0])
		}
	}
	deliverQueued()
	require.NoError(t, writer.Append(txn.Stream{Home: eu}, missed, nil))
	z.runUntilIdle(writer)
	deliverQueued()
	z.requireRowCount(1, 1)
}
