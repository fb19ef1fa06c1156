package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// The release with cluster version 4 stores txn.NoDeadline for a restore to the end of an era.
func TestRestoreWithAnUnknownTimeHasNoLaterColumnAsAnAncestor(t *testing.T) {
	const schema = "CREATE TABLE cards (home region, id int, token personal.text, PRIMARY KEY (home, id))"
	older, newer, successor := newTestDatabase(t, schema), newTestDatabase(t, schema, "ALTER TABLE cards ADD added_by int"), newTestDatabase(t, schema)
	restored := successor.loadCatalog()
	require.NoError(t, successor.store.Put(restored.EncodeRestoreEvent(0, restored.NewRestoreEvent(catalog.RestorePoint{RestoredAt: newer.getTime() + 1, BackupTime: txn.NoDeadline}))))
	successor.executeScripts("ALTER TABLE cards ADD rider_id int")
	live := successor.loadCatalog()
	require.True(t, live.IsDescendantOf(older.loadCatalog(), older.getTime()))
	require.False(t, live.IsDescendantOf(newer.loadCatalog(), newer.getTime()))

	link := catalog.DroppedLink{Child: live.ListTables()[0].GetIdentity(), OwnerField: live.ListTables()[0].FieldCount - 1}
	live.ClusterVersion = 4
	require.False(t, live.ListEarlierRestores(link)[0].IsDiverged(newer.loadCatalog(), newer.getTime()))
	live.ClusterVersion = 5
	require.True(t, live.ListEarlierRestores(link)[0].IsDiverged(newer.loadCatalog(), newer.getTime()))
}
