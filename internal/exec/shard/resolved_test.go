package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// submitResolved sequences the write set of s in eu.
func (h *harness) submitResolved(s step, section personal.Values) {
	h.seal(eu, h.buildResolved(s), section)
}

func (h *harness) buildResolved(s step) *txn.Record {
	record := h.newRecord(s)
	writes := txn.WriteSet{Keys: record.Footprint.Keys}
	if s.Delta == 0 {
		txn.Assignment{Row: s.Row}.Encode(&writes.Assignments)
	}
	return record.BuildResolved(&writes, s.Key.GetBucket())
}

// readProvenance omits the checksum.
func (h *harness) readProvenance(span txn.Span) workspace.Provenance {
	result, _ := h.engine.TryRead(&shard.ReadRequest{Span: span, Mode: shard.ReadGuessing, Limit: 10})
	result.Provenance.Checksum = workspace.PageChecksum{}
	return result.Provenance
}

func TestWriteSetQueuesBehindLowerPlaceholdersAcrossARestart(t *testing.T) {
	h := newHarness(t)
	h.submitLocal(step{Key: account, Row: buildBalance(100)})
	payment := h.submitCrossBorder(step{Key: account, Delta: -60})
	h.submitResolved(step{Key: account, Delta: -30}, nil)
	h.submitResolved(step{Key: account, Row: buildBalance(5)}, nil)
	h.submitResolved(step{Key: account, Delta: 2}, nil)
	require.Equal(t, shard.ReadBlocked, h.read(account, h.now).Status)
	h.checkpoint()
	h.start()

	h.seal(br, payment, nil)
	require.Equal(t, shard.StatusCommitted, h.outcomes[payment.ID.Serial], "the payment reads the version below the write sets")
	h.requireBalance(7)
}

func TestWriteSetKeepsTheStoredVersionAndItsPersonalValues(t *testing.T) {
	h := newHarness(t)
	kept, added := txn.Reference{Slot: 1}, txn.Reference{Slot: 2}
	values := personal.Values(nil).Append(kept, []byte("kept"))
	h.submitResolved(step{Key: account, Row: row.Row(nil).AppendReference(kept)}, values)
	h.checkpoint()
	h.start()

	snapshotTime := h.now
	h.submitResolved(step{Key: account, Row: row.Row(nil).AppendReference(kept).AppendReference(added)}, personal.Values(nil).Append(added, []byte("added")))
	h.checkpoint()
	require.Equal(t, values, h.read(account, snapshotTime).Rows[0].Personal)
	require.Equal(t, values.Append(added, []byte("added")), h.read(account, h.now).Rows[0].Personal)
}

func TestGuessReportsEachKindOfPendingWrite(t *testing.T) {
	h := newHarness(t)
	point, relation := txn.Span{Start: account}, txn.NewPrefixSpan(txn.NewKey(eu, 1))
	requirePending := func(span txn.Span, interval workspace.KeyInput) {
		t.Helper()
		require.Equal(t, workspace.Provenance{Frontier: txn.Seal{Time: h.now}, HasPendingWrite: true, Interval: interval}, h.readProvenance(span))
	}
	h.submitLocal(step{Key: account, Row: buildBalance(100)})
	require.Equal(t, workspace.Provenance{Frontier: txn.Seal{Time: h.now}}, h.readProvenance(relation))

	h.submitCrossBorder(step{Key: account, Delta: -60})
	h.submitLocal(step{Key: account, Delta: 5})
	requirePending(point, workspace.KeyInput{Row: buildBalance(45), High: buildBalance(105)})
	requirePending(relation, workspace.KeyInput{})

	h.submitLocal(step{Key: account, IsErase: true})
	requirePending(point, workspace.KeyInput{})

	h.submitCrossBorder(step{Key: otherAccount, Row: buildBalance(1)})
	requirePending(txn.Span{Start: otherAccount}, workspace.KeyInput{})
	requirePending(txn.NewPrefixSpan(otherAccount), workspace.KeyInput{})
}

func TestWriteSetSuppliesTheSupersededRowOfAnotherHome(t *testing.T) {
	h := newHarness(t)
	h.startAs(4)
	snapshotTime, record := h.now, h.newRecord(step{Key: account, Row: buildBalance(5)})
	previousPosition := txn.Position{Time: snapshotTime, TieBreak: 1}
	writes := txn.WriteSet{Keys: record.Footprint.Keys}
	txn.Assignment{Row: buildBalance(5), Undo: txn.NewUndo(previousPosition, buildBalance(100), buildBalance(5))}.Encode(&writes.Assignments)
	h.seal(eu, record.BuildResolved(&writes, account.GetBucket()), nil)

	h.requireBalance(5)
	previous := h.read(account, snapshotTime)
	require.Equal(t, buildBalance(100), previous.Rows[0].Row, "storage has no such row, so it was not read")
	require.Equal(t, previousPosition, previous.Position)
}
