package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

var smallPendingLimits = shard.Limits{PendingBytes: 32 << 10}

// submitUntilPaused submits program until isPaused, which must take more than a few records and fewer than 100.
func (z *zone) submitUntilPaused(program tally, isPaused func() bool) {
	for !isPaused() {
		require.Less(z, z.submit(txn.NoInputLimit, program), uint64(100))
	}
	require.Greater(z, z.serial, uint64(8))
	require.Empty(z, z.outcomes)
}

// requireDrained requires that all transactions finish without another batch, which ends the pause.
func (z *zone) requireDrained(isPaused func() bool) {
	z.isWorkHeld, z.isLost = false, nil
	z.runTicks(20)
	require.Len(z, z.outcomes, int(z.serial))
	require.False(z, isPaused())
}

func (z *zone) isExecutionBehind() bool { return z.engines[0].IsExecutionBehind(eu, nil) }

func TestTransactionsBehindAJobAreBounded(t *testing.T) {
	z := newLimitedZone(t, smallPendingLimits)
	prefix, hotRow := z.findPartition(1, 0), []txn.Key{z.findPartition(9, 0)}
	z.storeRows(prefix, longRowCount)
	z.isWorkHeld = true
	z.submit(txn.NoInputLimit, tally{Spans: []txn.Span{txn.NewPrefixSpan(prefix)}, Targets: hotRow})
	z.submitUntilPaused(tally{Targets: hotRow}, z.isExecutionBehind)
	require.False(t, z.engines[0].IsExecutionBehind(z.config.Topology.GetWorld(), nil))
	z.requireDrained(z.isExecutionBehind)
}

func TestTransactionsBehindAnotherNodeAreBounded(t *testing.T) {
	z := newZone(t, 2, smallPendingLimits)
	z.isLost = func(m message.Message) bool { return m.To == 1 }
	program := z.buildRemoteScan(1)
	z.submit(txn.NoInputLimit, program)
	first := txn.NewLocalPosition(z.lastSeal, txn.Stream{Home: eu}, 0)
	z.submitUntilPaused(program, z.isExecutionBehind)
	require.False(t, z.engines[0].IsExecutionBehind(eu, []*shard.Quarantine{{Positions: []txn.Position{first}}}),
		"a transaction that waits for a cut-off region must not pause its home")
	z.requireDrained(z.isExecutionBehind)
}

func TestLargeRecordsAboveTheFrontierAreBounded(t *testing.T) {
	z := newLimitedZone(t, smallPendingLimits)
	z.isWorkHeld = true
	isBacklogged := func() bool { return z.engines[0].IsBacklogged(txn.Stream{Home: eu}) }
	z.submitUntilPaused(tally{Targets: []txn.Key{z.findPartition(9, 0)}, Row: make(row.Row, 100*testRowBytes)}, isBacklogged)
	z.requireDrained(isBacklogged)
}

// The decision may need a later batch of the same log.
func TestTransactionsBehindAnUndecidedOnePauseNothing(t *testing.T) {
	h := newHarness(t)
	h.engine.PendingBytes = smallPendingLimits.PendingBytes
	h.submitCrossBorder(step{Key: account, Row: buildBalance(1)})
	for range 100 {
		h.submitLocal(step{Key: account, Delta: 1})
		require.False(t, h.engine.IsExecutionBehind(eu, nil) || h.engine.IsBacklogged(txn.Stream{Home: eu}))
	}
	require.Empty(t, h.outcomes)
}
