package catalog_test

import (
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
	writes := catalog.EncodeOrderedChanges(listChanges(table), 1, 2)
	require.Equal(t, writes, catalog.EncodeOrderedChanges(listChanges(table.Clone()), 1, 2))
	require.Len(t, writes, 1)
	require.Equal(t, key.GetBucket(), writes[0].Key.GetBucket())
}
