package backup

import (
	"fmt"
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

const (
	declareCardOwner = "ALTER TABLE cards ADD CONSTRAINT c_data_subject FOREIGN KEY (rider_id) REFERENCES riders"
	createOwnedCards = "CREATE TABLE cards (id int PRIMARY KEY, rider_id int CONSTRAINT c_data_subject REFERENCES riders, token personal.text)"
	insertRiders     = "INSERT INTO riders (id) VALUES (1), (2)"
)

// requireAllErased runs scripts, and fails unless the backups then lack all their values or, if isErased is false, none.
func (d *modelDatabase) requireAllErased(isErased bool, scripts ...string) {
	for _, script := range scripts {
		d.mustExecute(script)
	}
	d.requireErased(nil, func(*modelBackup, uint64, bool) bool { return isErased })
}

func TestFormerHolderInASwappedTableNeedsItsOwnErasure(t *testing.T) {
	d := newRiderDatabase(t)
	d.markFirstKeyLost("cards")
	d.requireAllErased(false, "ALTER TABLE cards RENAME TO old; ALTER TABLE riders RENAME TO cards", "DROP TABLE old", "INSERT INTO cards VALUES (1, 'other')")
	name := d.loadCatalog().ListDroppedTables("old")[0].FormatUniqueName()
	err := d.executeScript("CALL domicile.erase_reused_key('cards', 'eu', 1, 'former')")
	require.Error(t, err)
	require.Contains(t, sqlerr.Convert(err).Detail, name)
	d.requireAllErased(false, "CALL domicile.erase_reused_key('cards', 'eu', 1, 'current')")
	d.requireAllErased(true, "CALL domicile.erase_reused_key('"+name+"', 'eu', 1, 'former')")
}

func TestRekeyedChildIsMatchedByTheColumnOfItsNewKey(t *testing.T) {
	const createCards = "CREATE TABLE cards (%[1]s int REFERENCES riders, id int, token personal.text, PRIMARY KEY (%[1]s, id))"
	d := newRiderDatabase(t)
	d.requireAllErased(false, "DROP TABLE cards", fmt.Sprintf(createCards, "rider_id"), "CALL domicile.erase_reused_key('riders', 'eu', 1, 'both')")
	d.requireAllErased(true, "CALL domicile.erase_reused_key('riders', 'eu', 2, 'both')")

	d = newRiderDatabase(t)
	d.mustExecute("DROP TABLE cards;" + fmt.Sprintf(createCards, "owner_id"))
	d.requireRefusal("CALL domicile.erase_reused_key('riders', 'eu', 1, 'both')")
}

func TestErasureOfBothReachesARenamedChildInTheCluster(t *testing.T) {
	d := newRiderDatabase(t)
	d.requireAllErased(false, "ALTER TABLE cards RENAME TO old;"+createOwnedCards, insertRiders, "INSERT INTO cards VALUES (1, 2, 'copy')",
		"CALL domicile.erase_reused_key('riders', 'eu', 1, 'both')")
	require.Len(t, listValues(d.loadCatalog(), d.store), 2)
	d.requireAllErased(true, "CALL domicile.erase_reused_key('riders', 'eu', 2, 'both')")
	require.Empty(t, listValues(d.loadCatalog(), d.store))
}

func TestReplacedChildRecordsTheOwnersOfItsDeletedRows(t *testing.T) {
	d := newRiderDatabase(t)
	d.requireAllErased(false, "DROP TABLE cards;"+createOwnedCards, insertRiders, "INSERT INTO cards VALUES (1, 2, 'copy')", "DELETE FROM cards",
		"CALL domicile.erase('riders', 'eu', 1)")
	d.requireAllErased(true, "CALL domicile.erase('riders', 'eu', 2)")
}

func TestRowThatIsRewrittenWithoutASubjectKeyIsAmbiguous(t *testing.T) {
	for _, rewrite := range []string{"UPDATE cards SET rider_id = 1, token = 'again'", "DELETE FROM cards; INSERT INTO cards VALUES (1, 1, 'again')"} {
		d := newModelDatabase(t)
		d.requireAllErased(false, "CREATE TABLE riders (id int PRIMARY KEY);"+createOwnedCards, insertRiders, "INSERT INTO cards VALUES (1, 2, 'token')")
		d.createBackup()
		d.requireAllErased(false, "ALTER TABLE cards RENAME CONSTRAINT c_data_subject TO c_not_data_subject", rewrite,
			"ALTER TABLE cards RENAME CONSTRAINT c_not_data_subject TO c_data_subject")
		d.requireRefusal("CALL domicile.erase('riders', 'eu', 1)")
		d.requireAllErased(false, "CALL domicile.erase_reused_key('riders', 'eu', 1, 'current')")
		d.requireAllErased(true, "CALL domicile.erase_reused_key('riders', 'eu', 1, 'both')")
	}
}

func TestLostKeyOfAnOwnedRowIsAmbiguous(t *testing.T) {
	d := newRiderDatabase(t)
	d.mustExecute("DELETE FROM cards")
	d.markFirstKeyLost("cards")
	d.requireAllErased(false, insertRiders, declareCardOwner, "INSERT INTO cards VALUES (1, 1, 'of rider 1')")
	d.requireRefusal("CALL domicile.erase('riders', 'eu', 1)")
	d.requireAllErased(false, "CALL domicile.erase_reused_key('riders', 'eu', 1, 'current')")
	d.requireAllErased(true, "CALL domicile.erase_reused_key('riders', 'eu', 1, 'both')")
}

func TestColumnThatPrecedesTheRecordOfADivergenceIsFoundByName(t *testing.T) {
	d := newModelDatabase(t)
	d.requireAllErased(false, "CREATE TABLE riders (id int PRIMARY KEY); CREATE TABLE cards (id int PRIMARY KEY, token personal.text)", insertRiders)
	recovered := d.store.Clone()
	d.requireAllErased(false, "ALTER TABLE cards ADD level int", "INSERT INTO cards VALUES (7, 'token', 1)")
	d.createBackup()
	d.engine, d.store, d.backups[0].isRegisteredAgain = sql.NewEngine(modelRegions), recovered, true
	d.requireAllErased(false, "ALTER TABLE cards ADD rider_id int", declareCardOwner, "CALL domicile.erase('riders', 'eu', 1)")
}

func TestKeyOfATableThatIsSwappedInIsNotReused(t *testing.T) {
	newRiderDatabase(t).requireAllErased(true, insertRiders, "DROP TABLE cards", "ALTER TABLE riders RENAME TO cards", "CALL domicile.erase('cards', 'eu', 1)")
}

func TestOwnersOutliveTheirTableWhileABackupPrecedesTheirDeclaration(t *testing.T) {
	for _, removal := range []string{"DROP TABLE cards", "TRUNCATE cards", "DROP TABLE cards, riders", "ALTER TABLE cards DROP token, DROP rider_id"} {
		d := newRiderDatabase(t)
		d.requireAllErased(false, "INSERT INTO riders (id) VALUES (1), (3)", "UPDATE cards SET rider_id = 3", declareCardOwner)
		indexID := d.loadCatalog().FindTable("", "cards").Indexes[0].ID
		d.requireAllErased(false, removal, "CREATE TABLE first (id int)", "CALL domicile.erase('riders', 'eu', 1)")
		d.requireAllErased(true, "CALL domicile.erase('riders', 'eu', 3)")
		require.False(t, d.loadCatalog().IsDropped(indexID))
		require.NoError(t, d.store.Put(buildRegistrationKey("a"), nil))
		d.mustExecute("CREATE TABLE second (id int)")
		require.True(t, d.loadCatalog().IsDropped(indexID))
	}
}

func TestOwnersOutliveTheirKeyWhileABackupPrecedesTheirDeclaration(t *testing.T) {
	const (
		dropKey      = "ALTER TABLE cards DROP token, DROP CONSTRAINT c_data_subject"
		withdrawKey  = "ALTER TABLE cards RENAME CONSTRAINT c_data_subject TO c_not_data_subject"
		redeclareKey = "ALTER TABLE cards RENAME CONSTRAINT c_not_data_subject TO c_data_subject"
	)
	for _, scripts := range [][]string{
		{dropKey}, {dropKey, "DELETE FROM cards"}, {dropKey, "UPDATE cards SET rider_id = 1"}, {dropKey, "DROP TABLE cards"}, {"DELETE FROM cards", "DROP TABLE cards"},
		{withdrawKey, "TRUNCATE cards", redeclareKey},
	} {
		d := newRiderDatabase(t)
		d.requireAllErased(false, "INSERT INTO riders (id) VALUES (1), (3)", "UPDATE cards SET rider_id = 3", declareCardOwner)
		d.requireAllErased(false, append(scripts, "CALL domicile.erase('riders', 'eu', 1)")...)
		d.requireAllErased(true, "CALL domicile.erase('riders', 'eu', 3)")
	}
}

func TestWithdrawnKeyDoesNotResumeWithAnotherParent(t *testing.T) {
	d := newRiderDatabase(t)
	d.requireAllErased(false, "INSERT INTO riders (id) VALUES (3)", "UPDATE cards SET rider_id = 3", declareCardOwner,
		"ALTER TABLE cards RENAME CONSTRAINT c_data_subject TO c_not_data_subject", "CREATE TABLE drivers (id int PRIMARY KEY)", "INSERT INTO drivers VALUES (3)",
		"ALTER TABLE cards ADD CONSTRAINT d_data_subject FOREIGN KEY (rider_id) REFERENCES drivers", "CALL domicile.erase('riders', 'eu', 3)")
	d.requireAllErased(true, "CALL domicile.erase('drivers', 'eu', 3)")
}

func TestDroppedKeyDoesNotApplyToALaterBackup(t *testing.T) {
	d := newRiderDatabase(t)
	d.requireAllErased(false, "INSERT INTO riders (id) VALUES (3)", "UPDATE cards SET rider_id = 3", declareCardOwner,
		"ALTER TABLE cards DROP token, DROP CONSTRAINT c_data_subject", "ALTER TABLE cards ADD holder personal.text", "UPDATE cards SET holder = 'its own subject'")
	d.createBackup()
	liveValues := listValues(d.loadCatalog(), d.store)
	d.mustExecute("CALL domicile.erase('riders', 'eu', 3)")
	d.requireErased(liveValues, func(b *modelBackup, _ uint64, _ bool) bool { return b == d.backups[0] })
	require.NoError(t, d.store.Put(buildRegistrationKey("a"), nil))
	d.mustExecute("CREATE TABLE later (id int)")
	require.Empty(t, d.loadCatalog().ListRetainedIndexes())
	require.False(t, d.loadCatalog().IsDropped(d.loadCatalog().FindTable("", "cards").Indexes[0].ID))
}

func TestRowWhoseOwnerRowIsUnwrittenIsNotOwnerless(t *testing.T) {
	d := newModelDatabase(t)
	d.requireAllErased(false, "CREATE TABLE riders (id int PRIMARY KEY);"+createOwnedCards, "CREATE TABLE memos (id int PRIMARY KEY REFERENCES cards, body personal.text)",
		insertRiders, "INSERT INTO cards VALUES (7, 1)", "INSERT INTO memos VALUES (7, 'of rider 1')")
	d.createBackup()
	d.requireAllErased(false, "DELETE FROM memos; UPDATE cards SET rider_id = 2", "CALL domicile.erase('riders', 'eu', 2)")
	b := d.backups[0]
	b.isIncomplete = true
	require.NoError(t, b.store.Put(txn.NewKey(0, b.catalog.FindTable("", "cards").ID).AppendInt(7), nil))
	d.requireAllErased(false)
}

func TestTableThatIsRenamedToADroppedOnesNameIsAmbiguous(t *testing.T) {
	d := newModelDatabase(t)
	d.mustExecute("CREATE TABLE riders (id int PRIMARY KEY, name personal.text)")
	d.mustExecute("INSERT INTO riders VALUES (1, 'rider')")
	d.createBackup()
	d.mustExecute("CREATE TABLE users (id int PRIMARY KEY, name personal.text)")
	d.mustExecute("INSERT INTO users VALUES (1, 'user')")
	d.mustExecute("DROP TABLE riders; ALTER TABLE users RENAME TO riders")
	d.requireRefusal("CALL domicile.erase('riders', 'eu', 1)")
	d.requireAllErased(false, "CALL domicile.erase_reused_key('riders', 'eu', 1, 'current')")
	require.Empty(t, listValues(d.loadCatalog(), d.store))
	d.requireAllErased(true, "CALL domicile.erase_reused_key('riders', 'eu', 1, 'both')")
}

func TestLostKeyThatWasInsertedWithoutAMarkIsAmbiguous(t *testing.T) {
	d := newRiderDatabase(t)
	// The cluster has key 1 before it looks up lost keys, as after an insertion during a take-over.
	d.markFirstKeyLost("cards")
	d.requireRefusal("CALL domicile.erase('cards', 'eu', 1)")
	d.mustExecute("DELETE FROM cards")
	d.requireRefusal("CALL domicile.erase('cards', 'eu', 1)")
}
