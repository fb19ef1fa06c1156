package e2e

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// In these statements, $ stands for the prefix of a case's names, "-- SQLSTATE" for an expected error, and "=> ROWS" for expected rows.
const (
	subjectColumns = " (home region, id bigint, name personal.text, PRIMARY KEY (home, id))"
	loadRiders     = "CREATE TABLE $riders" + subjectColumns + "; INSERT INTO $riders VALUES ('eu', 1, 'a'), ('eu', 2, 'b');"
	loadCards      = "CREATE TABLE $cards" + subjectColumns + "; INSERT INTO $cards VALUES ('eu', 7, 'a'), ('eu', 8, 'b');"
	addOwnerColumn = "ALTER TABLE $cards ADD rider_id bigint; UPDATE $cards SET rider_id = id - 6 WHERE home = 'eu';"
	declareOwner   = "ALTER TABLE $cards ADD CONSTRAINT c_data_subject FOREIGN KEY (home, rider_id) REFERENCES $riders ON DELETE CASCADE;"
	copyRiders     = `CREATE TABLE $new (home region, id bigint, name personal.text, PRIMARY KEY (home, id), FOREIGN KEY (home, id) REFERENCES $riders);
		INSERT INTO $new SELECT * FROM $riders WHERE home = 'eu';`
	deleteRiders       = "DELETE FROM $riders WHERE home = 'eu';"
	reassignCard       = "UPDATE $cards SET rider_id = 1, name = 'c' WHERE home = 'eu' AND id = 8;"
	reuseName          = "ALTER TABLE $riders RENAME TO $old; CREATE TABLE $riders" + subjectColumns + ";"
	loadDrivers        = "CREATE TABLE $drivers" + subjectColumns + "; INSERT INTO $drivers VALUES ('eu', 1, 'a'), ('eu', 2, 'b');"
	shareTemporaryName = "ALTER TABLE $drivers RENAME TO $tmp; DROP TABLE $tmp; ALTER TABLE $riders RENAME TO $tmp;"
	withdrawOwner      = "ALTER TABLE $cards RENAME CONSTRAINT c_data_subject TO c_not_data_subject;"
	redeclareOwner     = "ALTER TABLE $cards RENAME CONSTRAINT c_not_data_subject TO c_data_subject;"
	linkDrivers        = "ALTER TABLE $drivers ADD CONSTRAINT rider_key FOREIGN KEY (home, id) REFERENCES $riders;"
	loadNotes          = "CREATE TABLE $notes" + subjectColumns + "; INSERT INTO $notes VALUES ('eu', 8, 'a');"
	linkNotes          = "ALTER TABLE $notes ADD FOREIGN KEY (home, id) REFERENCES $cards ON DELETE CASCADE;"
	deleteCards        = "DELETE FROM $cards WHERE home = 'eu';"
	renameRiders       = "ALTER TABLE $riders RENAME TO $users;"
	swapUsers          = "ALTER TABLE $users RENAME TO $old; CREATE TABLE $users" + subjectColumns + ";"
	eraseUserInBoth    = "CALL domicile.erase('$users', 'eu', 1) -- 55000; CALL domicile.erase_reused_key('$users', 'eu', 1, 'both')"
	eraseRiderInBoth   = "CALL domicile.erase('$riders', 'eu', '1') -- 55000; CALL domicile.erase_reused_key('$riders', 'eu', '1', 'both')"
	eraseCurrentRider  = "CALL domicile.erase('$riders', 'eu', 1) -- 55000; CALL domicile.erase_reused_key('$riders', 'eu', 1, 'current')"
	eraseRider         = "CALL domicile.erase('$riders', 'eu', 1);"
)

// Unless expected is set, the restored table must lack the value of its first row and have that of its second.
var backupIdentityCases = []struct{ name, beforeBackup, afterBackup, table, expected string }{
	{"reused name", loadRiders, "ALTER TABLE $riders RENAME TO $staff; CREATE TABLE $riders" + subjectColumns + ";" + eraseCurrentRider, "riders", "a;b"},
	{"reused name of a dropped table", loadRiders, reuseName + "DROP TABLE $old;" + eraseCurrentRider, "riders", "a;b"},
	{"swap by renames", loadRiders, reuseName + eraseRiderInBoth, "riders", ""},
	{"former name", loadRiders, "ALTER TABLE $riders RENAME TO $staff; CALL domicile.erase('$riders', 'eu', 1) -- 42P01", "riders", "a;b"},
	{"copy and swap", loadRiders + copyRiders, "DROP TABLE $riders CASCADE; ALTER TABLE $new RENAME TO $riders;" + eraseRiderInBoth, "riders", ""},
	{"copy under another name", loadRiders + copyRiders, "DROP TABLE $riders CASCADE; CALL domicile.erase('$new', 'eu', 1) -- 55000; CALL domicile.erase_reused_key('$new', 'eu', 1, 'both')", "riders", ""},
	{
		"swap with another key type", loadRiders + "CREATE TABLE $new (home region, id text, PRIMARY KEY (home, id))",
		"ALTER TABLE $riders RENAME TO $old; ALTER TABLE $new RENAME TO $riders; DROP TABLE $old;" + eraseRiderInBoth, "riders", "",
	},
	{
		"swap and rename", loadRiders + "CREATE TABLE $new" + subjectColumns,
		"DROP TABLE $riders; ALTER TABLE $new RENAME TO $riders;" + renameRiders + eraseUserInBoth, "riders", "",
	},
	{"rename and drop", loadRiders, "ALTER TABLE $riders RENAME TO $users; DROP TABLE $users; CALL domicile.erase('$users', 'eu', 1)", "riders", ""},
	{
		"ID of a dropped table", loadRiders,
		"DROP TABLE $riders; CALL domicile.erase('$riders', 'eu', '2.0') -- 22P02; CALL domicile.erase('$riders', 'eu', 1.0)", "riders", "",
	},
	{"reassigned row", loadRiders + loadCards + addOwnerColumn + declareOwner, reassignCard + eraseRider, "cards", ""},
	{"row without an owner", loadRiders + loadCards + "ALTER TABLE $cards ADD rider_id bigint;" + declareOwner, reassignCard + eraseRider, "cards", "a;b"},
	{"late link, reassigned row", loadRiders + loadCards + addOwnerColumn, declareOwner + reassignCard + eraseRider, "cards", ""},
	{"late link, dropped tables", loadRiders + loadCards + addOwnerColumn, declareOwner + "DROP TABLE $cards; DROP TABLE $riders;" + eraseRider, "cards", ""},
	{
		"late link, dropped key", loadRiders + loadCards + addOwnerColumn,
		declareOwner + "ALTER TABLE $cards DROP name, DROP CONSTRAINT c_data_subject;" + eraseRider, "cards", "",
	},
	{
		"key dropped before the backup", loadRiders + loadCards + addOwnerColumn + declareOwner + `ALTER TABLE $cards DROP name, DROP CONSTRAINT c_data_subject;
			ALTER TABLE $cards ADD name personal.text; UPDATE $cards SET name = 'c' WHERE home = 'eu'`, eraseRider, "cards", "c;c",
	},
	{
		"column filled after the backup", loadRiders + loadCards + "ALTER TABLE $cards ADD rider_id bigint",
		"UPDATE $cards SET rider_id = id - 6 WHERE home = 'eu';" + declareOwner + "TRUNCATE $cards; DROP TABLE $cards;" + eraseRider, "cards", "",
	},
	{
		"column changed after the backup, dropped table", loadRiders + loadCards + "ALTER TABLE $cards ADD rider_id bigint; UPDATE $cards SET rider_id = 0 WHERE home = 'eu'",
		"UPDATE $cards SET rider_id = id - 6 WHERE home = 'eu';" + declareOwner + "DROP TABLE $cards;" + eraseRider, "cards", "",
	},
	{"reassigned row, declared again", loadRiders + loadCards + addOwnerColumn + declareOwner, reassignCard + withdrawOwner + redeclareOwner + eraseRider, "cards", ""},
	{
		"reassigned row, swapped owner", loadRiders + loadCards + addOwnerColumn + declareOwner, reassignCard + copyRiders + withdrawOwner +
			strings.ReplaceAll(declareOwner, "$riders", "$new") + "DROP TABLE $riders CASCADE; ALTER TABLE $new RENAME TO $riders;" + eraseRiderInBoth, "cards", "",
	},
	{
		"values of a child moved without a subject key", loadRiders + loadCards + loadNotes + addOwnerColumn + declareOwner + linkNotes,
		withdrawOwner + reassignCard + redeclareOwner + eraseRider, "notes", "NULL",
	},
	{"recreated child", loadRiders + loadDrivers, "DROP TABLE $drivers;" + loadDrivers + linkDrivers + eraseRiderInBoth, "drivers", ""},
	{
		"recreated owned table", loadRiders + loadCards,
		"DROP TABLE $cards;" + loadCards + addOwnerColumn + declareOwner + "CALL domicile.erase_reused_key('$cards', 'eu', 7, 'both');" + eraseCurrentRider, "cards", "",
	},
	{"swapped child", loadRiders + loadDrivers, "ALTER TABLE $drivers RENAME TO $old;" + loadDrivers + linkDrivers + eraseRiderInBoth, "drivers", ""},
	{"child with a reused name", loadRiders + loadDrivers, "ALTER TABLE $drivers RENAME TO $old;" + loadDrivers + linkDrivers + eraseCurrentRider, "drivers", "a;b"},
	{
		"key prefix dropped before its parent", loadRiders + "CREATE TABLE $drivers (home region, id bigint, PRIMARY KEY (home, id));" + linkDrivers,
		"ALTER TABLE $drivers DROP CONSTRAINT rider_key; DROP TABLE $riders; CALL domicile.erase('$drivers', 'eu', 1)", "riders", "a;b",
	},
	{"late parent, deleted rows", loadCards + addOwnerColumn, loadRiders + declareOwner + deleteRiders + eraseRider, "cards", ""},
	{"late column, deleted rows", loadRiders + loadCards, addOwnerColumn + declareOwner + reassignCard + deleteRiders + eraseRider, "cards", ""},
	{
		"late column, discarded rows", loadRiders + loadCards,
		addOwnerColumn + declareOwner + "TRUNCATE $cards; DROP TABLE $cards;" + eraseRider, "cards", "",
	},
	{
		"emptied table, same subjects", loadRiders,
		reuseName + "TRUNCATE $old; CALL domicile.erase('$riders', 'eu', 1) -- 55000; CALL domicile.erase_reused_key('$riders', 'eu', 1, 'both')", "riders", "",
	},
	{"emptied table, other subjects", loadRiders, reuseName + "TRUNCATE $old; CALL domicile.erase_reused_key('$riders', 'eu', 1, 'current')", "riders", "a;b"},
	{"copy and swap before the drop", loadRiders, copyRiders + "ALTER TABLE $riders RENAME TO $old; ALTER TABLE $new RENAME TO $riders;" + eraseRiderInBoth, "riders", ""},
	{
		"swap by renames, drop and rename", loadRiders, reuseName + `DROP TABLE $old; ALTER TABLE $riders RENAME TO $users;
			CALL domicile.erase('$users', 'eu', 1) -- 55000; CALL domicile.erase_reused_key('$users', 'eu', 1, 'both')`, "riders", "",
	},
	{
		"reused staging name", loadRiders + loadDrivers, "DROP TABLE $drivers; CREATE TABLE $drivers" + subjectColumns + `; DROP TABLE $riders;
			ALTER TABLE $drivers RENAME TO $riders; CALL domicile.erase('$riders', 'eu', 1) -- 55000; CALL domicile.erase_reused_key('$riders', 'eu', 1, 'current')`,
		"drivers", "a;b",
	},
	{
		"backup between swap and drop", loadRiders + renameRiders + swapUsers, "DROP TABLE $old;" + eraseUserInBoth, "old", "",
	},
	{"backup between swap and drop, rename", loadRiders + reuseName, "DROP TABLE $old;" + renameRiders + eraseUserInBoth, "old", ""},
	{"name reused before the backup", loadRiders + reuseName, "CALL domicile.erase('$riders', 'eu', 3)", "old", "a;b"},
	{"rename, swap and drop", loadRiders, renameRiders + swapUsers + "DROP TABLE $old;" + eraseUserInBoth, "riders", ""},
	{"rename, swap and truncate", loadRiders, renameRiders + swapUsers + "TRUNCATE $old;" + eraseUserInBoth, "riders", ""},
	{"temporary name", loadRiders + loadDrivers, shareTemporaryName + "ALTER TABLE $tmp RENAME TO $riders;" + eraseCurrentRider, "drivers", "a;b"},
	{
		"temporary name and a new one", loadRiders + loadDrivers, shareTemporaryName + `ALTER TABLE $tmp RENAME TO $users; CALL domicile.erase('$users', 'eu', 2) -- 55000;
			CALL domicile.erase_reused_key('$users', 'eu', 1, 'both'); CALL domicile.erase_reused_key('$users', 'eu', 2, 'current')`, "drivers", "",
	},
	{
		"corrected subject key", loadRiders + loadCards + "ALTER TABLE $cards ADD rider_id bigint DEFAULT 2;" + declareOwner,
		withdrawOwner + "ALTER TABLE $cards RENAME rider_id TO added_by;" + addOwnerColumn + declareOwner + eraseRider, "cards", "",
	},
	{
		"owners merged without a subject key", loadRiders + loadCards + addOwnerColumn + declareOwner,
		withdrawOwner + "UPDATE $cards SET rider_id = 1 WHERE home = 'eu'; ALTER TABLE $cards RENAME CONSTRAINT c_not_data_subject TO c_data_subject;" + eraseRider,
		"cards", "NULL;NULL",
	},
	{
		"late column, deleted rows, swapped owner", loadRiders + loadCards, addOwnerColumn + declareOwner + deleteCards + copyRiders + withdrawOwner +
			strings.ReplaceAll(declareOwner, "$riders", "$new") + "DROP TABLE $riders CASCADE; ALTER TABLE $new RENAME TO $riders;" + eraseRiderInBoth, "cards", "",
	},
	{"second link", loadRiders + loadCards + loadNotes, addOwnerColumn + declareOwner + reassignCard + linkNotes + eraseRider, "cards", ""},
	{"second link, deleted rows", loadRiders + loadCards + loadNotes, addOwnerColumn + declareOwner + reassignCard + linkNotes + deleteCards + eraseRider, "cards", ""},
	{"second link's table", loadRiders + loadCards + loadNotes, addOwnerColumn + declareOwner + reassignCard + linkNotes + eraseRider, "notes", "NULL"},
	{
		"second link's table, deleted rows", loadRiders + loadCards + loadNotes,
		addOwnerColumn + declareOwner + reassignCard + linkNotes + deleteCards + eraseRider, "notes", "NULL",
	},
}

func expandScript(index int, script string) string {
	return strings.ReplaceAll(script, "$", fmt.Sprintf("c%02d_", index))
}

// runScript runs each statement of the case at index as a transaction.
func (c backupCluster) runScript(index int, script string) {
	for line := range strings.FieldsFuncSeq(expandScript(index, script), func(r rune) bool { return r == ';' }) {
		statement, expectedCode, _ := strings.Cut(line, " -- ")
		statement, expectedRows, _ := strings.Cut(statement, " => ")
		if rows, err := c.writer.tryQuery(statement); expectedCode == "" && assert.NoError(c.t, err, statement) {
			assert.Equal(c.t, expectedRows, rows, statement)
		} else if expectedCode != "" && assert.Error(c.t, err, statement) {
			assert.Equal(c.t, expectedCode, getCode(err), statement)
		}
	}
}

func TestErasureReachesExactlyItsSubjectInABackup(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startBackupCluster(t, settings)
	for i, testCase := range backupIdentityCases {
		c.runScript(i, testCase.beforeBackup)
	}
	c.runCommand("backup", "--name", "nightly")
	for i, testCase := range backupIdentityCases {
		c.runScript(i, testCase.afterBackup)
	}
	c.destroy()

	c = startBackupCluster(t, settings)
	c.runCommand("restore", "nightly")
	for i, testCase := range backupIdentityCases {
		assert.Equal(t, cmp.Or(testCase.expected, "NULL;b"), c.writer.query(expandScript(i, "SELECT name FROM $"+testCase.table+" ORDER BY id")), testCase.name)
	}
}
