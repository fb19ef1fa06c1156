package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestErasureReachesAReassignedRowInABackupOfAnotherHistory(t *testing.T) {
	t.Parallel()
	original, settings := startBackupClusterWithPeople(t)
	original.writer.query("CREATE TABLE cards (home region, id bigint, holder_id bigint, token personal.text, PRIMARY KEY (home, id))")
	original.writer.query("INSERT INTO cards VALUES ('eu', 5, 1, 'canary-1-token'), ('eu', 6, 2, 'canary-2-token')")
	original.runCommand("backup", "--name", "first")
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "first")
	c.writer.query("ALTER TABLE cards ADD COLUMN person_id bigint")
	c.writer.query("UPDATE cards SET person_id = holder_id WHERE home = 'eu'")
	c.writer.query("ALTER TABLE cards ADD CONSTRAINT cards_data_subject FOREIGN KEY (home, person_id) REFERENCES people")
	c.writer.query("UPDATE cards SET person_id = 2, token = 'reissued' WHERE home = 'eu' AND id = 5")
	original.runCommand("backup", "--name", "final")
	original.destroy()

	c.runCommand("backup", "take-over")
	c.erase(1)
	c.waitForErasure(1, "t|")
	c.requireBackupsPurged("canary-1-")
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "canary-2-token"))
}

func TestErasuresReachAnAdoptedBackupWithoutTheRestoredOne(t *testing.T) {
	t.Parallel()
	original, settings := startBackupClusterWithPeople(t)
	original.runCommand("backup", "--name", "first")
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "first")
	original.runCommand("backup", "--name", "final")
	original.runCommand("backup", "delete", "first")
	original.destroy()

	c.erase(1)
	c.writer.query("UPDATE people SET name = 'changed', phone = 'changed' WHERE home = 'eu' AND id = 2")
	c.runCommand("backup", "take-over")
	c.erase(2)
	c.waitForErasure(1, "t|")
	c.waitForErasure(2, "t|")
	c.requireBackupsPurged("canary-1-", "canary-2-")
}

func TestTakeOverTellsTheHoldersOfAdoptedBackupsApart(t *testing.T) {
	t.Parallel()
	original, settings := startBackupClusterWithPeople(t)
	original.runCommand("backup", "--name", "monday")
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "monday")
	original.runCommand("backup", "--name", "tuesday")
	original.writer.query("DELETE FROM notes WHERE home = 'eu'; DELETE FROM people WHERE home = 'eu'")
	original.writer.query("INSERT INTO people (home, id, name) VALUES ('eu', 1, 'canary-other-1'), ('eu', 2, 'canary-other-2')")
	original.runCommand("backup", "--name", "friday")
	original.destroy()

	c.runCommand("backup", "take-over")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 1, 'current')")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 2, 'former')")
	c.waitForErasure(1, "t|")
	c.waitForErasure(2, "t|")
	c.requireBackupsPurged("canary-1-", "canary-other-2")
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath("eu", "tuesday"), "canary-2-name"))
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath("eu", "friday"), "canary-other-1"))
}

func TestRestoredReuseMarkDoesNotApplyToAnAdoptedBackup(t *testing.T) {
	t.Parallel()
	original, settings := startBackupClusterWithPeople(t)
	original.runCommand("backup", "--name", "older")
	original.insertPerson(3)
	original.runCommand("backup", "--name", "newer")
	original.destroy()

	original = startBackupCluster(t, settings)
	original.runCommand("restore", "older", "--take-over")
	original.writer.query("INSERT INTO people (home, id, name) VALUES ('eu', 3, 'canary-new-3')")
	original.runCommand("backup", "delete", "older")
	original.runCommand("backup", "delete", "newer")
	original.runCommand("backup", "--name", "first")
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "first")
	original.runCommand("backup", "--name", "final")
	original.destroy()

	c.runCommand("backup", "take-over")
	c.erase(3)
	c.waitForErasure(3, "t|")
	c.requireBackupsPurged("canary-new-3")
}

func TestAdoptedBackupKeepsTheHolderThatTheSuccessorDeleted(t *testing.T) {
	t.Parallel()
	original, settings := startBackupClusterWithPeople(t)
	original.insertPerson(3)
	original.insertPerson(4)
	original.writer.query("CREATE TABLE guests (id int PRIMARY KEY, name personal.text)")
	original.writer.query("INSERT INTO guests VALUES (5, 'canary-5-name')")
	original.runCommand("backup", "--name", "monday")
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "monday")
	c.writer.query("DELETE FROM notes WHERE home = 'eu'; DELETE FROM people WHERE home = 'eu' AND id IN (3, 4)")
	c.writer.query("TRUNCATE guests")
	original.runCommand("backup", "--name", "tuesday")
	c.writer.query("DELETE FROM people WHERE home = 'eu' AND id IN (1, 2)")
	original.writer.query("DELETE FROM guests; DELETE FROM notes WHERE home = 'eu'; DELETE FROM people WHERE home = 'eu' AND id IN (1, 2, 3)")
	original.writer.query("INSERT INTO guests VALUES (5, 'canary-other-5')")
	original.writer.query("INSERT INTO people (home, id, name) VALUES ('eu', 1, 'canary-other-1'), ('eu', 2, 'canary-other-2'), ('eu', 3, 'canary-other-3')")
	original.runCommand("backup", "--name", "wednesday")
	original.destroy()

	c.runCommand("backup", "take-over")
	c.writer.query("CALL domicile.erase_reused_key('guests', 'eu', 5, 'current')")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 1, 'current')")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 2, 'former')")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 3, 'current')")
	c.waitForErasure(3, "t|")
	c.requireBackupsPurged("canary-1-", "canary-other-2", "canary-3-", "canary-5-")
	require.Len(t, scanForCanaries(t, c.getBackupPath("eu", "wednesday"), "canary-other-1", "canary-other-3", "canary-other-5"), 3)

	// The remaining backups are newer than the deletion of key 4, and have its former holder.
	c.runCommand("backup", "delete", "monday")
	c.writer.query("INSERT INTO people (home, id, name) VALUES ('eu', 4, 'canary-other-4')")
	c.writer.requireCode("55000", "CALL domicile.erase('people', 'eu', 4)")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 4, 'current')")
	c.waitForErasure(4, "t|")
	require.Len(t, scanForCanaries(t, c.getBackupPath("eu", "tuesday"), "canary-2-name", "canary-4-name"), 2)
}

func TestSeveralAdoptedBackupsHaveTheRestoredHolder(t *testing.T) {
	t.Parallel()
	original, settings := startBackupClusterWithPeople(t)
	original.runCommand("backup", "--name", "monday")
	original.runCommand("backup", "--name", "tuesday")
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "monday")
	original.runCommand("backup", "--name", "wednesday")
	original.runCommand("backup", "--name", "thursday")
	original.writer.query("DELETE FROM notes WHERE home = 'eu'; DELETE FROM people WHERE home = 'eu'")
	original.writer.query("INSERT INTO people (home, id, name) VALUES ('eu', 1, 'canary-other-1'), ('eu', 2, 'canary-other-2')")
	original.runCommand("backup", "--name", "friday")
	original.destroy()

	c.runCommand("backup", "take-over")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 1, 'current')")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 2, 'former')")
	c.waitForErasure(1, "t|")
	c.waitForErasure(2, "t|")
	c.requireBackupsPurged("canary-1-", "canary-other-2")
	require.Len(t, scanForCanaries(t, c.getBackupPath(), "canary-2-name"), 4)
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath("eu", "friday"), "canary-other-1"))
}

func TestDeletionAppliesToALaterBackupOfTheEarlierCluster(t *testing.T) {
	t.Parallel()
	original, settings := startBackupClusterWithPeople(t)
	original.writer.query("CREATE TABLE guests (id int PRIMARY KEY, name personal.text)")
	original.writer.query("INSERT INTO guests (id) SELECT generate_series(1, 29999); INSERT INTO guests VALUES (30000, 'canary-guest')")
	original.runCommand("backup", "--name", "monday")
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "monday")
	c.writer.query("DELETE FROM notes WHERE home = 'eu'; DELETE FROM people WHERE home = 'eu'")
	c.writer.query("DELETE FROM guests WHERE id < 30000; DELETE FROM guests")
	c.writer.query("INSERT INTO people (home, id, name) VALUES ('eu', 1, 'canary-other-1'), ('eu', 2, 'canary-other-2'); INSERT INTO guests VALUES (30000)")
	original.runCommand("backup", "--name", "tuesday")
	original.destroy()

	c.runCommand("backup", "take-over")
	c.runCommand("backup", "--name", "own")
	c.runCommand("backup", "delete", "monday")
	// The deletions must also outlive the sweep, which starts within a second.
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		c.writer.requireCode("55000", "CALL domicile.erase('people', 'eu', 1)")
		c.writer.requireCode("55000", "CALL domicile.erase('guests', 'eu', 30000)")
	}
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 1, 'current')")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 2, 'former')")
	c.waitForErasure(1, "t|")
	c.waitForErasure(2, "t|")
	c.requireBackupsPurged("canary-other-1", "canary-2-")
	require.Len(t, scanForCanaries(t, c.getBackupPath(), "canary-1-name", "canary-other-2", "canary-guest"), 3)

	// The erasure of the holder in "tuesday" does not cover the backup "own", which has the second holder.
	c.writer.query("DELETE FROM people WHERE home = 'eu' AND id = 2")
	c.writer.query("INSERT INTO people (home, id, name) VALUES ('eu', 2, 'third')")
	c.writer.requireCode("55000", "CALL domicile.erase('people', 'eu', 2)")
}
