package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// longRowCount exceeds the limits of newLimitedZone.
const longRowCount = 20

// newLimitedZone returns a zone of one node, for which a program that writes a long row is expensive.
func newLimitedZone(t *testing.T, limits shard.Limits) *zone {
	z := newZone(t, 1, limits)
	z.config.WorkLimits = shard.WorkLimits{InlineKeyCount: 8, InlineScanKeyCount: 3, SliceKeyCount: 2}
	z.config.EstimateStepCount = func(program []byte) int { return len(program) / (4 * testRowBytes) << 20 }
	z.startNode(0)
	return z
}

func TestLongTransactionDelaysOnlyThoseThatNeedItsRows(t *testing.T) {
	for name, buildProgram := range map[string]func(keys []txn.Key, prefix, target txn.Key) tally{
		"long range": func(_ []txn.Key, prefix, target txn.Key) tally {
			return tally{Spans: []txn.Span{txn.NewPrefixSpan(prefix)}, Targets: []txn.Key{target}}
		},
		"many keys": func(keys []txn.Key, _, target txn.Key) tally { return tally{Targets: append(keys, target)} },
		"expensive program": func(_ []txn.Key, _, target txn.Key) tally {
			return tally{Targets: []txn.Key{target}, Row: make(row.Row, 4*testRowBytes)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			z := newLimitedZone(t, shard.Limits{})
			prefix := z.findPartition(1, 0)
			keys, target := z.storeRows(prefix, longRowCount), prefix.AppendInt(2*longRowCount)
			z.isWorkHeld = true
			long := z.submit(txn.NoInputLimit, buildProgram(keys, prefix, target))
			if z.engines[0].GetFrontier(eu).Time < z.lastSeal.Time {
				// The record is large enough to be decoded by a job.
				require.True(t, finishWork(z.engines[0], z.engines[0].TakeWork()))
			}
			dependent := z.submit(txn.NoInputLimit, tally{Keys: []txn.Key{target}})
			// This key lies between those of the long transaction.
			z.requireRowCount(0, z.submit(txn.NoInputLimit, tally{Targets: []txn.Key{prefix.AppendInt(longRowCount)}}))
			require.Len(t, z.outcomes, 1)

			// The restarted node has lost the work, and must find the versions from before the later write.
			z.writeCheckpoints()
			z.startNode(0)
			z.isWorkHeld = false
			z.runTicks(1)
			z.requireRowCount(map[string]int64{"long range": longRowCount}[name], long)
			z.requireRowCount(1, dependent)
		})
	}
}

func TestCheckpointWaitsForSlicesWhichDoNotPostponeSmallTransactions(t *testing.T) {
	z := newLimitedZone(t, shard.Limits{UnsavedBytes: 4 * testRowBytes})
	engine := z.engines[0]
	buildBulkWrite := func(relation txn.RelationID) tally {
		return tally{Targets: z.storeRows(z.findPartition(relation, 0), longRowCount), Row: make(row.Row, testRowBytes)}
	}
	z.isWorkHeld = true
	first := z.submit(txn.NoInputLimit, buildBulkWrite(1))
	for engine.GetStatistics().DirtyCount < longRowCount/2 {
		require.True(t, finishWork(engine, engine.TakeWork()))
		require.NoError(t, engine.Run(z.now))
	}
	require.Nil(t, engine.TakeSnapshot())
	z.requireRowCount(0, z.submit(txn.NoInputLimit, tally{Targets: []txn.Key{z.findPartition(9, 0)}}))

	z.isWorkHeld = false
	second := z.submit(txn.NoInputLimit, buildBulkWrite(2))
	z.requireRowCount(0, first)
	require.NotContains(t, z.outcomes, second)
	z.writeCheckpoints()
	z.runTicks(1)
	z.requireRowCount(0, second)
}
