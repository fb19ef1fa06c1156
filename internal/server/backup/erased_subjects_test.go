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

func TestTentativeErasureAppliesUnlessItsClusterSettlesIt(t *testing.T) {
	const tableID, commitDeadline = 1024, 100
	directory := archive.Directory{Path: t.TempDir(), Region: "eu"}
	require.NoError(t, directory.Create(archive.Header{Name: "test", ID: "id", Regions: []string{"eu"}}))
	b, err := directory.Open("test", "id")
	require.NoError(t, err)
	defer b.Close()
	change, store := catalog.NewEmpty().NewChange(), workspace.NewBuffer(globallog.NewEmptySnapshot())
	change.PutTable(&catalog.Table{
		ID: tableID, Subject: tableID, Schema: catalog.PublicSchema, Name: "people", Kind: catalog.HomedInRegion,
		Columns: []catalog.Column{{Name: "id", Type: value.NewType(value.Int8)}}, PrimaryKey: []int{0},
	})
	_, err = change.Save(store)
	require.NoError(t, err)
	builder := b.NewCatalog(txn.Seal{Era: 1})
	store.VisitWrites(func(write workspace.Write) { builder.Add(archive.Row{Key: write.Key, Row: write.Row}) })
	_, err = builder.Write(1)
	require.NoError(t, err)

	appendEntry := func(kind archive.EntryKind, time, writerRestoredAt txn.Time) {
		require.NoError(t, new(archive.LedgerWriter).Append(b, []archive.Erasure{{
			Kind: kind, Position: txn.Position{Time: time}, WriterRestoredAt: writerRestoredAt,
			Row: row.Row{}.AppendInt(0).AppendInt(1).AppendInt(0).AppendString("people").AppendString("7"),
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
