package backup

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/archive/archivetest"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const tableID, backupTime = 1024, 10

// plaintextBackup has format version 3.
type plaintextBackup struct {
	*archive.Backup
	path string
}

// createTestBackup returns a backup at backupTime whose catalog has the table "people".
func createTestBackup(t *testing.T) plaintextBackup {
	change, store := catalog.NewEmpty().NewChange(), workspace.NewBuffer(globallog.NewEmptySnapshot())
	change.PutTable(&catalog.Table{
		ID: tableID, Subject: tableID, Schema: catalog.PublicSchema, Name: "people", Kind: catalog.HomedInRegion,
		Columns: []catalog.Column{{Name: "id", Type: value.NewType(value.Int8)}}, PrimaryKey: []int{0},
	})
	_, err := change.Save(store)
	require.NoError(t, err)
	var catalogRows []archive.Row
	store.VisitWrites(func(write workspace.Write) {
		catalogRows = append(catalogRows, archive.Row{Key: write.Key, Row: write.Row})
	})
	directory := archive.Directory{Path: t.TempDir(), Region: "eu"}
	path := archivetest.WriteBackup(t, directory, archive.Header{Name: "test", ID: "id", Regions: []string{"eu"}}, txn.Seal{Era: 1, Time: backupTime}, catalogRows)
	b, err := directory.Open("test", "id")
	require.NoError(t, err)
	t.Cleanup(b.Close)
	return plaintextBackup{b, path}
}

func encodeErasureRow(startedAt txn.Time, id string) row.Row {
	return row.Row{}.AppendInt(0).AppendInt(int64(startedAt)).AppendInt(0).AppendString("people").AppendString(id)
}

// listRestoreErasures appends entries to the ledger of b, and returns the keys that a restore then erases.
func listRestoreErasures(t *testing.T, b plaintextBackup, entries ...archive.Erasure) (keys []txn.Key) {
	archivetest.WriteLedgerFile(t, b.path, entries)
	c, seal, err := loadCatalog(b.Backup)
	require.NoError(t, err)
	subjects := newErasedSubjects(b.Backup, c, archive.Manifest{Seal: seal})
	entries, err = subjects.readLedger()
	require.NoError(t, err)
	require.NoError(t, subjects.applyErasures(entries))
	for _, key := range slices.Sorted(maps.Keys(subjects.keys)) {
		keys = append(keys, txn.Key(key))
	}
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

func TestTentativeErasureAppliesUnlessItsClusterSettlesIt(t *testing.T) {
	const commitDeadline, successorRestoredAt = 100, 50
	b := createTestBackup(t)
	newEntry := func(kind archive.EntryKind, time, writerRestoredAt txn.Time) archive.Erasure {
		return archive.Erasure{Kind: kind, Position: txn.Position{Time: time}, WriterRestoredAt: writerRestoredAt, Row: encodeErasureRow(1, "7")}
	}
	require.Equal(t, []txn.Key{txn.NewKey(0, tableID).AppendInt(7)}, listRestoreErasures(t, b,
		newEntry(archive.Tentative, commitDeadline, 0), newEntry(archive.Settlement, commitDeadline-1, 0), newEntry(archive.Settlement, commitDeadline, successorRestoredAt)))
	require.Empty(t, listRestoreErasures(t, b, newEntry(archive.Settlement, commitDeadline, 0)))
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
