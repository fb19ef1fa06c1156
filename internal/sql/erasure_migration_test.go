package sql

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
)

// newRetypedDatabase returns a database whose table old had the name riders in a backup. Each has a row with a name for each of its keys.
func newRetypedDatabase(t *testing.T, version clusterversion.Version, oldType string, oldKeys []string, newType string, newKeys []string) *testDatabase {
	d := newTestDatabaseAt(t, version)
	createRiders := func(keyType string, keys []string) {
		d.mustExecute("CREATE TABLE riders (id " + keyType + " PRIMARY KEY, name personal.text)")
		for _, key := range keys {
			d.mustExecute("INSERT INTO riders VALUES ('" + key + "', 'canary-name')")
		}
	}
	createRiders(oldType, oldKeys)
	d.registerBackup("first", "id")
	d.mustExecute("ALTER TABLE riders RENAME TO old")
	createRiders(newType, newKeys)
	return d
}

func (d *testDatabase) hasNameAt(tableName, key string) bool {
	return d.hasName(fmt.Sprintf("%s WHERE id = '%s'", tableName, key))
}

func TestErasureReachesTheCallersSpellingInAReplacedTable(t *testing.T) {
	const uuid, otherUUID = "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11", "B0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11"
	for _, testCase := range []struct{ newType, oldKey, otherKey, argument string }{
		{"bigint", "000042", "000043", "000042"}, {"uuid", uuid, otherUUID, uuid}, {"bigint", "42", "43", "042"},
	} {
		for _, version := range []clusterversion.Version{4, 5} {
			keys := []string{testCase.oldKey, testCase.otherKey}
			d := newRetypedDatabase(t, version, "text", keys, testCase.newType, keys)
			require.True(t, d.hasNameAt("old", testCase.oldKey))
			d.mustExecute("CALL domicile.erase_reused_key('riders', 'eu', '" + testCase.argument + "', 'both')")
			require.Equal(t, version < 5 && testCase.oldKey == testCase.argument, d.hasNameAt("old", testCase.oldKey), testCase)
			require.False(t, d.hasNameAt("riders", testCase.oldKey))
			require.True(t, d.hasNameAt("old", testCase.otherKey) && d.hasNameAt("riders", testCase.otherKey))
		}
	}
}

func TestRepetitionReachesTheCallersSpelling(t *testing.T) {
	d := newRetypedDatabase(t, 5, "text", []string{"042", "043"}, "bigint", []string{"42"})
	restored := d.store.Clone()
	d.mustExecute("CALL domicile.erase_reused_key('riders', 'eu', '042', 'both')")
	request := d.takeRequests()[0]
	d.store = restored
	require.Equal(t, "CALL", d.executeInternal(NewErasureRepetition(0, []erasure.Repetition{{Request: request, Selected: request.Erased}})))
	require.False(t, d.hasNameAt("old", "042"))
	require.True(t, d.hasNameAt("old", "043"))
}

func TestBothRefusesTwoSpellingsWithHolders(t *testing.T) {
	const call = "CALL domicile.erase_reused_key('riders', 'eu', '%s', '%s')"
	d := newRetypedDatabase(t, 5, "bigint", []string{"42"}, "text", []string{"42", "042"})
	require.Contains(t, d.executeScript(fmt.Sprintf(call, "042", "both")), "ERROR 55000")
	d.mustExecute(fmt.Sprintf(call, "42", "both"))
	require.True(t, d.hasNameAt("riders", "042") && !d.hasName("old"))

	d = newRetypedDatabase(t, 5, "bigint", []string{"42"}, "text", []string{"042"})
	d.mustExecute(fmt.Sprintf(call, "042", "both"))
	require.False(t, d.hasName("riders") || d.hasName("old"))

	d = newRetypedDatabase(t, 5, "text", []string{"42", "042"}, "bigint", []string{"42"})
	require.Contains(t, d.executeScript(fmt.Sprintf(call, "042", "both")), "ERROR 55000")
	d.mustExecute(fmt.Sprintf(call, "42", "both"))
	require.True(t, d.hasNameAt("old", "042") && !d.hasNameAt("old", "42"))
}

func TestListedBackupsRefuseTwoSpellingsWithHolders(t *testing.T) {
	const call = "CALL domicile.erase_reused_key('riders', 'eu', '042', 'backups:first')"
	require.Contains(t, newRetypedDatabase(t, 5, "text", []string{"42", "042"}, "bigint", nil).executeScript(call), "ERROR 55000")
	require.Contains(t, newRetypedDatabase(t, 5, "bigint", []string{"42"}, "text", []string{"42", "042"}).executeScript(call), "ERROR 55000")
	newRetypedDatabase(t, 5, "text", []string{"43", "042"}, "bigint", nil).mustExecute(call)
	newRetypedDatabase(t, 4, "text", []string{"42", "042"}, "bigint", nil).mustExecute(call)
}

func TestErasureAsksAboutAReplacedChildBeforeItIsArchived(t *testing.T) {
	for _, replacement := range []string{"DROP TABLE %s;", "ALTER TABLE %s RENAME TO old_%[1]s;"} {
		for _, testCase := range []struct {
			version   clusterversion.Version
			state     int64
			isRelated bool
		}{{5, catalog.ContinuousBackupState, true}, {5, 0, false}, {4, catalog.ContinuousBackupState, false}} {
			d := newTestDatabaseAt(t, testCase.version)
			d.mustExecute("CREATE TABLE riders" + holderColumns)
			d.registerBackupInState("week", "id", testCase.state)
			d.mustExecute("CREATE TABLE profiles" + holderColumns + "; CREATE TABLE cards" + holderColumns + "; CREATE TABLE tags (id int PRIMARY KEY)")
			var expected []holder.Subject
			if testCase.isRelated {
				expected = append(expected, d.readTarget("profiles", 1).GetSubject())
			}
			const ownedColumns = " (id int PRIMARY KEY, rider_id int CONSTRAINT c_data_subject REFERENCES riders, name personal.text)"
			d.mustExecute(fmt.Sprintf(replacement, "tags") + "CREATE TABLE tags" + ownedColumns)
			d.mustExecute(fmt.Sprintf(replacement, "profiles") + "CREATE TABLE profiles (id int PRIMARY KEY REFERENCES riders, name personal.text)")
			require.ElementsMatch(t, expected, d.requestErasure("riders", "").Related, testCase)

			d.mustExecute(fmt.Sprintf(replacement, "cards") + "CREATE TABLE cards" + ownedColumns)
			require.Equal(t, testCase.isRelated, d.executeScript("CALL domicile.erase('riders', 'eu', 1)") != "CALL", testCase)
		}
	}
}

func TestTableThatWasSwappedInAndOutIsRelatedBeforeItIsArchived(t *testing.T) {
	d := newTestDatabaseAt(t, 5)
	d.mustExecute("CREATE TABLE riders" + holderColumns + "; CREATE TABLE copies" + holderColumns)
	d.registerBackupInState("week", "id", catalog.ContinuousBackupState)
	require.Empty(t, d.requestErasure("riders", "").Related)
	const swap = "ALTER TABLE riders RENAME TO swapped; ALTER TABLE copies RENAME TO riders; ALTER TABLE swapped RENAME TO copies"
	d.mustExecute(swap)
	d.mustExecute("INSERT INTO riders VALUES (1, 'canary-name'), (2, 'canary-other')")
	d.mustExecute(swap)
	require.True(t, d.hasNameAt("copies", "1"))
	require.Equal(t, []holder.Subject{d.readTarget("copies", 1).GetSubject()}, d.requestErasure("riders", "both").Related)
	require.True(t, d.hasNameAt("copies", "2") && !d.hasNameAt("copies", "1"))
}
