package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// These statements have the syntax of runScript. The backups must lose each value that starts with "erased", and no other.
const (
	createRiders = "CREATE TABLE $riders" + subjectColumns + ";"
	createTrips  = `CREATE TABLE $trips (home region, rider_id bigint, id bigint, name personal.text, PRIMARY KEY (home, rider_id, id),
		FOREIGN KEY (home, rider_id) REFERENCES $riders ON DELETE CASCADE);`
	createOwnedCards = "CREATE TABLE $cards" + subjectColumns + "; ALTER TABLE $cards ADD rider_id bigint;"
	addErasedRider   = "INSERT INTO $riders VALUES ('eu', 1, 'erased-$rider');"
	addKeptRider     = "INSERT INTO $riders VALUES ('eu', 1, 'kept-$rider');"
	addOtherRider    = "INSERT INTO $riders VALUES ('eu', 1, 'other');"
	expectUndecided  = "SELECT count(*) FROM domicile.erasures WHERE subject_table LIKE '$%' AND acknowledged_at IS NULL => 1;"
	loadOwnedCard    = createRiders + createOwnedCards + addErasedRider + "INSERT INTO $cards VALUES ('eu', 7, 'erased-$card', 1);"
	disownCard       = declareOwner + "UPDATE $cards SET rider_id = NULL, name = 'kept-$card' WHERE home = 'eu';"
)

// A backup follows each of the first four scripts, which the earlier cluster runs. The successor restores the second backup,
// and runs drill before the last.
var backupHistoryCases = []struct{ name, older, restored, newer, final, afterBackups, drill, afterTakeOver string }{
	{
		name:  "table renamed to a dropped one's name",
		older: createRiders + addKeptRider + "CREATE TABLE $users" + subjectColumns + "; INSERT INTO $users VALUES ('eu', 1, 'erased-$user')",
		drill: "DROP TABLE $riders; ALTER TABLE $users RENAME TO $riders", afterTakeOver: eraseCurrentRider,
	},
	{name: "key reused before the take-over", older: createRiders, final: addKeptRider, drill: addOtherRider, afterTakeOver: eraseCurrentRider},
	{name: "key of a backup that the restore could not read", older: createRiders, newer: addKeptRider, final: deleteRiders, afterTakeOver: addOtherRider + eraseCurrentRider},
	{name: "reused key truncated", older: createRiders, final: addKeptRider, drill: addOtherRider + "TRUNCATE $riders", afterTakeOver: eraseCurrentRider},
	{name: "reused key erased before the take-over", older: createRiders, final: addKeptRider, drill: addOtherRider + eraseRider, afterTakeOver: expectUndecided},
	{
		name: "key deleted before the restored backup", older: createRiders + addErasedRider, restored: deleteRiders, newer: addKeptRider,
		afterTakeOver: "CALL domicile.erase('$riders', 'eu', 1) -- 55000; CALL domicile.erase_reused_key('$riders', 'eu', 1, 'backups:older')",
	},
	{
		name: "table recreated by the earlier cluster", older: createRiders + addErasedRider, final: "DROP TABLE $riders;" + createRiders + addKeptRider,
		drill: eraseRider, afterTakeOver: expectUndecided,
	},
	{
		name:  "erasure in a child table",
		older: createRiders + createTrips + addKeptRider + "INSERT INTO $trips VALUES ('eu', 1, 1, 'erased-$trip')",
		final: deleteRiders + addOtherRider + "INSERT INTO $trips VALUES ('eu', 1, 1, 'kept-$trip')",
		drill: "CALL domicile.erase('$trips', 'eu', 1)", afterTakeOver: expectUndecided,
	},
	{name: "restored holder in an adopted backup", restored: createRiders + addErasedRider, final: deleteRiders + addKeptRider, afterTakeOver: eraseCurrentRider},
	{name: "restored holder dropped", older: createRiders + addErasedRider, final: deleteRiders + addKeptRider, drill: "DROP TABLE $riders", afterTakeOver: eraseCurrentRider},
	{
		name: "current holder erased before the take-over", older: createRiders + addKeptRider, restored: deleteRiders + addErasedRider,
		drill: "CALL domicile.erase_reused_key('$riders', 'eu', 1, 'current')",
	},
	{name: "former owner in an inherited backup", older: loadOwnedCard, restored: disownCard, afterTakeOver: eraseRider},
	{name: "former owner after a redeclaration", older: loadOwnedCard, restored: disownCard, afterTakeOver: withdrawOwner + redeclareOwner + eraseRider},
	{
		name: "values that the drill has overwritten or derived", older: createRiders + createTrips + addErasedRider, afterBackups: eraseRider,
		drill:         "INSERT INTO $trips SELECT home, id, 1, upper(name) FROM $riders WHERE home = 'eu'; UPDATE $riders SET name = 'new' WHERE home = 'eu'",
		afterTakeOver: "SELECT r.name, t.name FROM $riders r, $trips t => NULL|NULL",
	},
	{
		name: "key that no backup has under a reused name", older: createRiders + addKeptRider,
		afterTakeOver: reuseName + "INSERT INTO $riders VALUES ('eu', 2, 'other'); CALL domicile.erase('$riders', 'eu', 2)",
	},
	{
		name: "truncated row without an owner", older: createRiders + createOwnedCards + declareOwner + addErasedRider + "INSERT INTO $cards VALUES ('eu', 7, 'kept-$card')",
		afterTakeOver: "TRUNCATE $cards; INSERT INTO $cards VALUES ('eu', 7, 'other', 1);" + eraseRider,
	},
}

// hideRowFiles moves the row files of a backup out of its directory while action runs.
func (c backupCluster) hideRowFiles(backupName string, action func()) {
	paths, err := filepath.Glob(c.getBackupPath("eu", backupName, "rows-*"))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths)
	directory := c.t.TempDir()
	for _, path := range paths {
		require.NoError(c.t, os.Rename(path, filepath.Join(directory, filepath.Base(path))))
	}
	action()
	for _, path := range paths {
		require.NoError(c.t, os.Rename(filepath.Join(directory, filepath.Base(path)), path))
	}
}

// The earlier cluster has itself restored an older backup than its successor, and deletes the one that the successor has restored.
func TestErasureReachesExactlyItsHolderAcrossATakeOver(t *testing.T) {
	t.Parallel()
	earlier, settings := startBackupClusterWithPeople(t)
	listValues := func(prefix string) (values []string) {
		for i, testCase := range backupHistoryCases {
			values = append(values, regexp.MustCompile(prefix+`-\w+`).FindAllString(expandScript(i, fmt.Sprint(testCase)), -1)...)
		}
		return values
	}
	for i, testCase := range backupHistoryCases {
		earlier.runScript(i, testCase.older)
	}
	earlier.runCommand("backup", "--name", "older")
	for i, testCase := range backupHistoryCases {
		earlier.runScript(i, testCase.restored)
	}
	earlier.runCommand("backup", "--name", "first-restored")
	earlier.runCommand("backup", "--name", "restored")
	earlier = earlier.replaceCluster(settings, "first-restored")
	for i, testCase := range backupHistoryCases {
		earlier.runScript(i, testCase.newer)
	}
	earlier.runCommand("backup", "--name", "newer")
	c := startBackupCluster(t, settings)
	c.hideRowFiles("newer", func() { c.runCommand("restore", "restored") })
	for i, testCase := range backupHistoryCases {
		earlier.runScript(i, testCase.final)
		c.runScript(i, testCase.drill)
	}
	earlier.runCommand("backup", "--name", "final")
	for _, value := range listValues("erased") {
		require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), value), value)
	}
	for i, testCase := range backupHistoryCases {
		earlier.runScript(i, testCase.afterBackups)
	}
	earlier.runCommand("backup", "delete", "restored")
	earlier.destroy()

	c.requireRefusal("cannot take backups until it has taken over", "backup", "--name", "drill")
	c.runCommand("backup", "take-over")
	for i, testCase := range backupHistoryCases {
		c.runScript(i, testCase.afterTakeOver)
	}
	c.erase(1)
	c.waitForErasure(1, "t|")
	for _, value := range listValues("erased") {
		assert.Empty(t, scanForCanaries(t, c.getBackupPath(), value), value)
	}
	for _, value := range listValues("kept") {
		assert.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), value), value)
	}
}

func TestErasuresDuringATakeOverSpareTheOtherHolders(t *testing.T) {
	t.Parallel()
	const firstID, lastID = 1001, 1300
	insertion := fmt.Sprintf("INSERT INTO people (home, id, name) SELECT 'eu', i, 'name' FROM generate_series(%d, %d) i", firstID, lastID)
	original, settings := startBackupClusterWithPeople(t)
	original.runCommand("backup", "--name", "restored")
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "restored")
	original.writer.query(insertion)
	original.runCommand("backup", "--name", "adopted")
	original.destroy()
	c.writer.query(insertion)

	takeOverResults := make(chan error, 1)
	go func() {
		_, err := c.tryCommand("backup", "take-over")
		takeOverResults <- err
	}()
	for id := firstID; id <= lastID && len(takeOverResults) == 0; id++ {
		if _, err := c.writer.tryQuery(fmt.Sprintf("CALL domicile.erase('people', 'eu', %d)", id)); err != nil {
			require.Contains(t, []string{"55000", "40003"}, getCode(err))
		}
	}
	require.NoError(t, <-takeOverResults)
	c.erase(1)
	c.waitForErasure(1, "t|")
	c = c.replaceCluster(settings, "adopted")
	c.writer.requireRows("1", "SELECT id FROM people WHERE name IS NULL")
}
