package catalog_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Whether two statements share one copy of a definition depends on the plan cache of the node.
func TestOrderedChangesDependOnlyOnTheContentOfTables(t *testing.T) {
	table := &catalog.Table{ID: catalog.FirstRelationID, Columns: []catalog.Column{{Name: "id", Type: value.NewType(value.Int8)}}}
	key, stored := txn.NewKey(1, table.ID).AppendInt(7), row.Row(nil).AppendInt(7)
	listChanges := func(second *catalog.Table) []catalog.OrderedChange {
		return []catalog.OrderedChange{{Table: table, Key: key, Row: stored}, {Table: second, Key: key, Previous: stored}}
	}
	writes := slices.Collect(catalog.EncodeOrderedChanges(listChanges(table), 1, 2))
	require.Equal(t, writes, slices.Collect(catalog.EncodeOrderedChanges(listChanges(table.Clone()), 1, 2)))
	require.Len(t, writes, 1)
	require.Equal(t, key.GetBucket(), writes[0].Key.GetBucket())
}

func TestEncodingOrderedChangesAllocatesTheirSizeOnce(t *testing.T) {
	const changeCount, rowBytes = 1024, 64 << 10
	table, deleted := &catalog.Table{}, make([]byte, rowBytes)
	changes := make([]catalog.OrderedChange, changeCount)
	for i := range changes {
		changes[i] = catalog.OrderedChange{Table: table, Key: txn.NewKey(0, txn.FirstUserRelationID).AppendInt(int64(i % 8)), Previous: deleted}
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	writes := slices.Collect(catalog.EncodeOrderedChanges(changes, 1, 2))
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(changeCount*rowBytes*3/2))
	decodedKeys, writtenKeys := map[int]txn.Key{}, map[string]bool{}
	for _, write := range writes {
		writtenKeys[string(write.Key)] = true
		require.NoError(t, catalog.DecodeOrderedChanges(write.Row, map[string]*catalog.Layout{}, func(index int, change catalog.OrderedChange) {
			require.Equal(t, write.Key.GetBucket(), change.Key.GetBucket())
			decodedKeys[index] = change.Key
		}))
	}
	require.Len(t, writtenKeys, len(writes))
	for i, change := range changes {
		require.Equal(t, change.Key, decodedKeys[i])
	}
}
