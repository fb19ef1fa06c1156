package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/storagetest"
)

type homedRelation struct {
	home     txn.Home
	relation txn.RelationID
}

func getHomedRelation(key txn.Key) homedRelation {
	return homedRelation{key.GetHome(), key.GetRelation()}
}

func buildRows(home txn.Home, relation txn.RelationID, first, end int64) (rows []storage.KeyVersion) {
	for id := first; id < end; id++ {
		rows = append(rows, storage.KeyVersion{Key: txn.NewKey(home, relation).AppendInt(id), Version: storage.Version{Row: row.Row{}.AppendInt(id)}})
	}
	return rows
}

func TestDroppedRowsAreDeletedInBoundedCheckpoints(t *testing.T) {
	const dropped, live, rowCount = 1, 2, maxDroppedRowCount * 3 / 2
	var store storagetest.Memory
	for _, rows := range [][]storage.KeyVersion{buildRows(0, dropped, 0, rowCount), buildRows(0, live, 0, 5), buildRows(1, dropped, 0, 7)} {
		store.WriteCheckpoint(storage.Checkpoint{Rows: rows})
	}
	// Some of the changed rows of the dropped relation are stored, and some are new.
	changed := append(buildRows(0, dropped, -3, 3), buildRows(0, live, 5, 6)...)
	spans := []txn.Span{txn.NewPrefixSpan(txn.NewKey(0, dropped))}
	checkpointCount := 0
	for ; spans != nil; checkpointCount++ {
		rows, remaining, err := deleteDroppedRows(&store, changed, spans)
		require.NoError(t, err)
		require.LessOrEqual(t, len(rows), len(changed)+maxDroppedRowCount)
		keys := map[string]bool{}
		for _, written := range rows {
			keys[string(written.Key)] = true
		}
		require.Equal(t, len(rows), len(keys), "a checkpoint's keys must be distinct")
		store.WriteCheckpoint(storage.Checkpoint{Rows: rows})
		changed, spans = nil, remaining
	}
	require.Equal(t, 2, checkpointCount)
	rowCounts := map[homedRelation]int{}
	require.NoError(t, store.Scan(txn.Span{Start: txn.Key{0}, End: txn.Key{0xFF}}, false, false, func(found storage.KeyVersion) bool {
		rowCounts[getHomedRelation(found.Key)]++
		return true
	}))
	require.Equal(t, map[homedRelation]int{{0, live}: 6, {1, dropped}: 7}, rowCounts)
}
