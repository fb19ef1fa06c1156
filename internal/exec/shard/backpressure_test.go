package shard_test

import (
	"slices"
	"testing"
	"time"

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

func (z *zone) isPendingFull() bool {
	return z.engines[0].IsPendingFull(z.now, txn.Stream{Home: eu}, z.now)
}

func TestTransactionsBehindAJobAreBounded(t *testing.T) {
	z := newLimitedZone(t, smallPendingLimits)
	prefix, hotRow := z.findPartition(1, 0), []txn.Key{z.findPartition(9, 0)}
	z.storeRows(prefix, longRowCount)
	z.isWorkHeld = true
	z.submit(txn.NoInputLimit, tally{Spans: []txn.Span{txn.NewPrefixSpan(prefix)}, Targets: hotRow})
	z.submitUntilPaused(tally{Targets: hotRow}, z.isPendingFull)
	require.False(t, z.engines[0].IsPendingFull(z.now, txn.Stream{Home: z.config.Topology.GetWorld()}, z.now))
	z.requireDrained(z.isPendingFull)
}

func TestTransactionsBehindAnotherNodeAreBounded(t *testing.T) {
	z := newZone(t, 2, smallPendingLimits)
	z.isLost = func(m message.Message) bool { return m.To == 1 }
	program := z.buildRemoteScan(1)
	z.submit(txn.NoInputLimit, program)
	first := txn.NewLocalPosition(z.lastSeal, txn.Stream{Home: eu}, 0)
	z.submitUntilPaused(program, z.isPendingFull)
	z.runTicks(100)
	require.True(t, z.isPendingFull(), "no timeout lifts the bound")
	root := txn.Position{Time: 1}
	peer := &shard.Quarantine{Derivations: []shard.Derivation{{Position: first, Root: root}}}
	z.engines[0].UpdateQuarantine(newQuarantineRequest(z.now, 0, peer))
	require.True(t, z.isPendingFull(), "nor does a peer's list without a root")
	z.runTicks(1)
	peer.Derivations = append(peer.Derivations, shard.Derivation{Position: root, Root: root})
	z.engines[0].UpdateQuarantine(newQuarantineRequest(z.now, 0, peer))
	require.False(t, z.isPendingFull(), "a transaction that waits for a cut-off region must not pause its home")
	z.requireDrained(z.isPendingFull)
}

func TestLargeRecordsAboveTheFrontierAreBounded(t *testing.T) {
	z := newLimitedZone(t, smallPendingLimits)
	z.isWorkHeld = true
	z.submitUntilPaused(tally{Targets: []txn.Key{z.findPartition(9, 0)}, Row: make(row.Row, 100*testRowBytes)}, z.isPendingFull)
	z.requireDrained(z.isPendingFull)
}

func TestOnlyLateTransactionsHaveTheSmallBound(t *testing.T) {
	const pendingCount, maxLateCount = 4, 16
	z := newZone(t, 2, shard.Limits{PendingCount: pendingCount})
	z.isLost = func(m message.Message) bool { return m.To == 1 }
	program := z.buildRemoteScan(1)
	z.submit(txn.NoInputLimit, slices.Repeat([]tally{program}, maxLateCount)...)
	for range 20 {
		z.submit(txn.NoInputLimit)
	}
	z.submit(txn.NoInputLimit, slices.Repeat([]tally{program}, shard.TotalPendingFactor*pendingCount-maxLateCount)...)
	for range 8 {
		z.submit(txn.NoInputLimit)
		require.False(t, z.isPendingFull())
	}
	require.True(t, z.engines[0].IsPendingFull(z.now, txn.Stream{Home: eu}, z.now.Add(-2*time.Second)), "a late batch")
	for range 4 {
		z.submit(txn.NoInputLimit)
	}
	require.True(t, z.isPendingFull(), "all have become late")
	z.requireDrained(z.isPendingFull)
}

func (h *harness) isPendingFull(home txn.Home) bool {
	return h.engine.IsPendingFull(h.now, txn.Stream{Home: home}, h.now)
}

func TestWaitersOfARootDoNotCountTowardTheBound(t *testing.T) {
	h := newHarness(t)
	h.engine.PendingBytes = smallPendingLimits.PendingBytes
	h.submitCrossBorder(step{Key: account, Row: buildBalance(1)})
	for range 100 {
		h.submitLocal(step{Key: account, Delta: 1})
	}
	require.True(t, h.isPendingFull(eu))
	require.False(t, h.isPendingFull(br), "the decision needs that log")
	h.buildQuarantine(h.now)
	require.False(t, h.isPendingFull(eu))
	require.Empty(t, h.outcomes)
}

func TestHomePassesItsBoundOnlyForACertificate(t *testing.T) {
	h := newHarness(t)
	h.engine.PendingCount = 1
	appendUncertified := func(home txn.Home, sealTime txn.Time, record *txn.Record) {
		h.now = sealTime
		batch := txn.Batch{Seal: txn.Seal{Time: sealTime}, Entries: []txn.Entry{{Record: record.Encode()}}}
		require.NoError(t, h.engine.Append(txn.Stream{Home: home}, &batch, nil))
		require.NoError(t, h.engine.Run(h.now))
	}
	h.seal(eu, nil, nil)
	payment := h.newRecord(step{Key: account, Row: buildBalance(1)})
	payment.Homes, payment.View = txn.NewHomeSet(eu, br), txn.InitialView
	payment.Position = txn.NewCrossBorderPosition(txn.Seal{Time: h.now + 5}, payment.ID)
	appendUncertified(eu, h.now+10, payment)
	for range shard.TotalPendingFactor {
		appendUncertified(eu, h.now+10, h.newRecord(step{Key: account, Delta: 1}))
	}
	require.True(t, h.isPendingFull(eu), "no batch of eu supplies the fragment of br")
	appendUncertified(br, h.now+10, payment)
	require.False(t, h.isPendingFull(eu))
	appendUncertified(eu, h.now.Add(shard.MaxCertificateDelay), h.newRecord(step{Key: account, Delta: 1}))
	require.True(t, h.isPendingFull(eu))
	require.Equal(t, 1, h.engine.GetStatistics().CertifyingRecordCount)

	h.engine.ReadCertificatesAhead(txn.Stream{Home: eu}, &txn.Batch{Certificates: []txn.Certificate{{Witness: br, FrozenBelow: txn.InitialView + 1, Seal: txn.Seal{Time: h.now}}}})
	h.engine.ReadCertificatesAhead(txn.Stream{Home: eu}, &txn.Batch{Certificates: []txn.Certificate{{Witness: br, Seal: txn.Seal{Time: h.now}}}})
	require.NoError(t, h.engine.Run(h.now))
	require.Len(t, h.outcomes, int(h.serial), "the certificate of a later view replaces none")
	require.False(t, h.isPendingFull(eu))
}

func TestCrossBorderRecordsCountFromTheirAppend(t *testing.T) {
	const pendingCount = 4
	h := newHarness(t)
	h.engine.PendingCount = pendingCount
	appendUntilFull := func(lead time.Duration) (count int) {
		for ; !h.engine.IsPendingFull(h.now.Add(time.Minute), txn.Stream{Home: br}, h.now); count++ {
			h.now += 10
			record := h.newRecord(step{Key: account, Delta: 1})
			record.Homes, record.View = txn.NewHomeSet(eu, br), txn.InitialView
			record.Position = txn.NewCrossBorderPosition(txn.Seal{Time: h.now.Add(lead) - 5}, record.ID)
			require.NoError(t, h.engine.Append(txn.Stream{Home: br}, &txn.Batch{Seal: txn.Seal{Time: h.now}, Entries: []txn.Entry{{Record: record.Encode()}}}, nil))
		}
		require.NoError(t, h.engine.Run(h.now))
		return count
	}
	require.Equal(t, 2*pendingCount+1, appendUntilFull(time.Second))
	require.Equal(t, 2*pendingCount+1, appendUntilFull(0), "records above the seal leave room for a backlog")
	require.Zero(t, appendUntilFull(0))
}
