package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/table"
)

// newRiderDatabase returns a database with a backup of the unrelated tables "riders" and "cards".
func newRiderDatabase(t *testing.T) *modelDatabase {
	d := newModelDatabase(t)
	d.mustExecute("CREATE TABLE riders (id int PRIMARY KEY, name personal.text); CREATE TABLE cards (id int PRIMARY KEY, rider_id int, token personal.text)")
	d.mustExecute("INSERT INTO cards VALUES (1, 2, 'of rider 2')")
	d.createBackup()
	return d
}

func (d *modelDatabase) requireRefusal(script string) {
	err := d.executeScript(script)
	require.True(d.t, sqlerr.HasCode(err, sqlerr.ObjectNotInPrerequisiteState), "%s: %v", script, err)
}

// markFirstKeyLost records that only the first backup has key 1 of tableName.
func (d *modelDatabase) markFirstKeyLost(tableName string) {
	c, times := d.loadCatalog(), []txn.Time{d.backups[0].seal.Time}
	t := c.FindTable("", tableName)
	require.NoError(d.t, d.store.Put(c.EncodeRestoreEvent(0, catalog.HistoryEvent{Kind: catalog.KeysLost, Time: d.getTime(), Table: t.GetSummary(), BackupTimes: times})))
	require.NoError(d.t, d.store.Put(table.BuildLostKey(t.GetIdentity(), txn.NewKey(0, t.ID).AppendInt(1)), table.LostKey{BackupTimes: times}.Encode()))
	d.engine = sql.NewEngine(modelRegions)
}

func TestChildThatIsCreatedAgainWithAnotherKeyIsAmbiguous(t *testing.T) {
	d := newRiderDatabase(t)
	d.mustExecute("DROP TABLE cards; CREATE TABLE cards (rider_id int REFERENCES riders, id int, token personal.text, PRIMARY KEY (rider_id, id))")
	d.requireRefusal("CALL domicile.erase('riders', 'eu', 1)")
	d.mustExecute("CALL domicile.erase_reused_key('riders', 'eu', 1, 'current')")
	d.requireErased(nil, func(*modelBackup, uint64, bool) bool { return false })
}

func TestReplacedChildKeepsTheOwnersOfItsBackup(t *testing.T) {
	d := newRiderDatabase(t)
	d.mustExecute("DROP TABLE cards; CREATE TABLE cards (id int PRIMARY KEY, rider_id int CONSTRAINT c_data_subject REFERENCES riders, token personal.text)")
	d.requireRefusal("TRUNCATE cards")
}

func TestLostKeyThatACopyOfItsTableReusesIsAmbiguous(t *testing.T) {
	d := newRiderDatabase(t)
	d.markFirstKeyLost("riders")
	d.mustExecute("CREATE TABLE users (id int PRIMARY KEY REFERENCES riders, name personal.text)")
	d.mustExecute("DROP TABLE riders CASCADE")
	d.mustExecute("INSERT INTO users VALUES (1, 'another person')")
	d.requireRefusal("CALL domicile.erase('users', 'eu', 1)")
}

func TestErasureOfAFormerHolderSparesAnAmbiguousTable(t *testing.T) {
	d := newRiderDatabase(t)
	d.markFirstKeyLost("riders")
	d.markFirstKeyLost("cards")
	d.mustExecute("ALTER TABLE cards RENAME TO tokens; ALTER TABLE riders RENAME TO cards")
	d.mustExecute("CALL domicile.erase_reused_key('cards', 'eu', 1, 'former')")
	d.requireErased(nil, func(*modelBackup, uint64, bool) bool { return false })
	d.mustExecute("CALL domicile.erase_reused_key('tokens', 'eu', 1, 'former')")
	d.requireErased(nil, func(*modelBackup, uint64, bool) bool { return true })
}
