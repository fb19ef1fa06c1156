package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const tableID, backupTime = 1024, 10

// createTestBackup returns a backup at backupTime whose catalog has the table "people".
func createTestBackup(t *testing.T) *archive.Backup {
	directory := archive.Directory{Path: t.TempDir(), Region: "eu"}
	require.NoError(t, directory.Create(archive.Header{Name: "test", ID: "id", Regions: []string{"eu"}}))
	b, err := directory.Open("test", "id")
	require.NoError(t, err)
	t.Cleanup(b.Close)
	change, store := catalog.NewEmpty().NewChange(), workspace.NewBuffer(globallog.NewEmptySnapshot())
	change.PutTable(&catalog.Table{
		ID: tableID, Subject: tableID, Schema: catalog.PublicSchema, Name: "people", Kind: catalog.HomedInRegion,
		Columns: []catalog.Column{{Name: "id", Type: value.NewType(value.Int8)}}, PrimaryKey: []int{0},
	})
	_, err = change.Save(store)
	require.NoError(t, err)
	builder := b.NewCatalog(txn.Seal{Era: 1, Time: backupTime})
	store.VisitWrites(func(write workspace.Write) { builder.Add(archive.Row{Key: write.Key, Row: write.Row}) })
	_, err = builder.Write(1)
	require.NoError(t, err)
	return b
}

func encodeErasureRow(startedAt txn.Time, id string) row.Row {
	return row.Row{}.AppendInt(0).AppendInt(int64(startedAt)).AppendInt(0).AppendString("people").AppendString(id)
}

// listRestoreErasures appends entries to the ledger of b, and returns the keys that a restore then erases.
func listRestoreErasures(t *testing.T, b *archive.Backup, entries ...archive.Erasure) []txn.Key {
	require.NoError(t, new(archive.LedgerWriter).Append(b, entries))
	subjects, err := newErasedSubjects(b)
	require.NoError(t, err)
	keys, err := subjects.readLedger(b, nil)
	require.NoError(t, err)
	return keys
}

func TestRestoredErasureDoesNotApplyToALaterBackup(t *testing.T) {
	const restoredAt = 50
	newEntry := func(startedAt, writtenAt txn.Time, id string) archive.Erasure {
		return archive.Erasure{Position: txn.Position{Time: writtenAt}, IsFromSuccessor: true, WriterRestoredAt: restoredAt, Row: encodeErasureRow(startedAt, id)}
	}
	keys := listRestoreErasures(t, createTestBackup(t),
		newEntry(backupTime-1, restoredAt, "1"), newEntry(backupTime+1, restoredAt, "2"), newEntry(backupTime-1, restoredAt+1, "3"))
	require.Equal(t, []txn.Key{txn.NewKey(0, tableID).AppendInt(2), txn.NewKey(0, tableID).AppendInt(3)}, keys)
}

func TestAbandonedBackupIsNeverCompleted(t *testing.T) {
	abandoned, complete := createTestBackup(t), createTestBackup(t)
	require.False(t, abandoned.IsAbandoned())
	require.NoError(t, abandoned.Abandon())
	require.ErrorContains(t, abandoned.Complete(txn.Seal{}, nil), "abandoned")
	require.True(t, abandoned.IsAbandoned())

	require.NoError(t, complete.Complete(txn.Seal{}, nil))
	require.NoError(t, complete.Abandon())
	require.False(t, complete.IsAbandoned())
}

func TestTentativeErasureAppliesUnlessItsClusterSettlesIt(t *testing.T) {
	const commitDeadline = 100
	b := createTestBackup(t)
	appendEntry := func(kind archive.EntryKind, time, writerRestoredAt txn.Time) {
		require.NoError(t, new(archive.LedgerWriter).Append(b, []archive.Erasure{{
			Kind: kind, Position: txn.Position{Time: time}, WriterRestoredAt: writerRestoredAt,
			Row: encodeErasureRow(1, "7"),
		}}))
	}
	listErasedKeys := func(owner *registration) []txn.Key {
		subjects, err := newErasedSubjects(b)
		require.NoError(t, err)
		keys, err := subjects.readLedger(b, owner)
		require.NoError(t, err)
		return keys
	}
	expected, successor := []txn.Key{txn.NewKey(0, tableID).AppendInt(7)}, &registration{restoredAt: txn.Seal{Time: 50}}

	appendEntry(archive.Tentative, commitDeadline, 0)
	appendEntry(archive.Settlement, commitDeadline-1, 0)
	appendEntry(archive.Settlement, commitDeadline, successor.restoredAt.Time)
	require.Empty(t, listErasedKeys(&registration{}), "the writer's purge waits for the outcome")
	require.Equal(t, expected, listErasedKeys(nil))
	require.Equal(t, expected, listErasedKeys(successor))

	appendEntry(archive.Settlement, commitDeadline, 0)
	require.Empty(t, listErasedKeys(nil))
	require.Empty(t, listErasedKeys(successor))
}

func TestLaterAttemptCancelsATentativeErasure(t *testing.T) {
	newEntry := func(kind archive.EntryKind, serial uint64, attemptNumber int, stored row.Row) archive.Erasure {
		return archive.Erasure{Kind: kind, Position: txn.Position{Time: 100}, Transaction: txn.ID{Origin: 1, Serial: serial}, AttemptNumber: attemptNumber, Row: stored}
	}
	keys := listRestoreErasures(t, createTestBackup(t),
		newEntry(archive.Cancellation, 1, 2, nil), newEntry(archive.Tentative, 1, 1, encodeErasureRow(20, "1")),
		newEntry(archive.Tentative, 2, 1, encodeErasureRow(20, "2")), newEntry(archive.Tentative, 2, 2, encodeErasureRow(20, "3")),
		newEntry(archive.Tentative, 3, 1, encodeErasureRow(20, "4")))
	require.Equal(t, []txn.Key{txn.NewKey(0, tableID).AppendInt(3), txn.NewKey(0, tableID).AppendInt(4)}, keys)
}

func TestPurgeSettlesATentativeErasureAtItsDeadline(t *testing.T) {
	const commitDeadline = 100
	b := createTestBackup(t)
	p := &purger{agent: &Agent{ledgers: ledgerWriters{writers: map[registration]*lockedLedgerWriter{}}}}
	listRestoreErasures(t, b, archive.Erasure{Kind: archive.Tentative, Position: txn.Position{Time: commitDeadline}, Row: encodeErasureRow(20, "1")})
	for _, frontier := range []txn.Time{commitDeadline - 1, commitDeadline} {
		_, erased, err := p.updateFilter(b, registration{}, &backupState{}, pendingErasures{frontier: txn.Position{Time: frontier}})
		require.NoError(t, err)
		require.Empty(t, erased)
		require.Equal(t, frontier < commitDeadline, len(listRestoreErasures(t, b)) > 0)
	}
}
