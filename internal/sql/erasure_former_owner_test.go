package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/erasure/legacy"
)

func TestSubjectKeyOfVersion2RecordsFormerOwners(t *testing.T) {
	for _, lacksColumn := range []bool{false, true} {
		d := newTestDatabase(t)
		d.replayAsVersion2("CREATE TABLE riders (id int PRIMARY KEY)")
		d.replayAsVersion2("CREATE TABLE cards (id int PRIMARY KEY, token personal.text, rider_id int CONSTRAINT c_data_subject REFERENCES riders)")
		tables := d.loadCatalog().ListBackupTables()
		var expected, owned []legacy.Partition
		if lacksColumn {
			tables[1].FieldCount = 2
			expected = []legacy.Partition{{Table: tables[1].TableIdentity, Value: string(txn.Key{}.AppendInt(7))}}
		}
		registration := row.Row{}.AppendString("first").AppendString("id").AppendInt(0).AppendInt(0).AppendInt(0)
		require.NoError(t, d.store.Put(txn.NewKey(txn.Global, catalog.BackupRelation).AppendString("first"), catalog.AppendBackupSummary(registration, 5, tables)))
		d.mustExecute("INSERT INTO riders VALUES (1); INSERT INTO cards VALUES (7, 'canary-a', 1), (8, 'canary-b', 1)")
		require.Equal(t, "DELETE 1", d.replayAsVersion2("DELETE FROM cards WHERE id = 8"))
		d.mustReplayAsVersion3("DELETE FROM cards WHERE id = 7")
		d.mustReplayAsVersion3("CALL domicile.erase('riders', 'eu', 1)")
		require.NoError(t, d.store.Scan(erasure.NewPendingSpan(0), 0, func(_ txn.Key, stored row.Row) (bool, error) {
			owned = append(owned, legacy.DecodeErasure(stored).DecodeReach().OwnedRows...)
			return true, nil
		}))
		require.Equal(t, expected, owned)
	}
}
