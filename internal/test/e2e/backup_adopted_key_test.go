package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErasureOfAReusedKeySparesItsHolderInAnAdoptedBackup(t *testing.T) {
	t.Parallel()
	original, settings := startBackupClusterWithPeople(t)
	original.runCommand("backup", "--name", "first")
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "first")
	original.insertPerson(3)
	original.insertPerson(4)
	original.writer.query("INSERT INTO people (home, id, name) SELECT 'eu', 100 + i, 'filler' FROM generate_series(1, 1500) i")
	original.runCommand("backup", "--name", "final")
	original.destroy()

	c.runCommand("backup", "take-over")
	c.writer.query("INSERT INTO people (home, id, name) VALUES ('eu', 3, 'canary-new-3'), ('eu', 1600, 'other')")
	c.runCommand("backup", "--name", "successor")
	c.writer.requireCode("55000", "CALL domicile.erase('people', 'eu', 3)")
	c.writer.requireCode("55000", "CALL domicile.erase('people', 'eu', 1600)")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 3, 'current')")
	c.erase(1)
	c.erase(4)
	c.waitForErasure(4, "t|")
	c.requireBackupsPurged("canary-1-", "canary-new-3", "canary-4-")
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "canary-3-name"))
}

func TestKeysThatAreReusedBeforeTheTakeOverAreAmbiguous(t *testing.T) {
	t.Parallel()
	original, settings := startBackupClusterWithPeople(t)
	original.runCommand("backup", "--name", "first")
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "first")
	original.writer.query("DELETE FROM notes WHERE home = 'eu'; DELETE FROM people WHERE home = 'eu' AND id = 2")
	for id := 2; id <= 5; id++ {
		original.insertPerson(id)
	}
	original.runCommand("backup", "--name", "final")
	original.destroy()

	c.writer.query("INSERT INTO people (home, id, name) VALUES ('eu', 3, 'other-3'), ('eu', 4, 'other-4')")
	c.writer.query("DELETE FROM people WHERE home = 'eu' AND id = 4")
	c.runCommand("backup", "take-over")
	for _, id := range []string{"2", "3", "4"} {
		c.writer.requireCode("55000", "CALL domicile.erase('people', 'eu', "+id+")")
	}
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 3, 'current')")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 4, 'backups:final')")
	c.erase(1)
	c.erase(5)
	c.waitForErasure(5, "t|")
	c.requireBackupsPurged("canary-1-", "canary-4-", "canary-5-")
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "canary-3-name"))
}

func TestSecondRestoreKnowsOfAReuseWhoseFormerHolderIsErased(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	c.runCommand("backup", "--name", "older")
	c.insertPerson(3)
	c.insertPerson(4)
	c.runCommand("backup", "--name", "newer")
	c.destroy()

	c = startBackupCluster(t, settings)
	c.runCommand("restore", "older", "--take-over")
	c.erase(3)
	c.writer.query("INSERT INTO people (home, id, name) VALUES ('eu', 3, 'canary-new-3'), ('eu', 4, 'canary-new-4')")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 4, 'former')")
	c.runCommand("backup", "--name", "successor")
	c.destroy()

	c = startBackupCluster(t, settings)
	c.runCommand("restore", "newer", "--take-over")
	c.writer.requireCode("55000", "CALL domicile.erase('people', 'eu', 3)")
	c.writer.requireCode("55000", "CALL domicile.erase('people', 'eu', 4)")
	c.erase(1)
}

func TestErasureBeforeTheTakeOverStaysPendingOnAReusedKey(t *testing.T) {
	t.Parallel()
	original, settings := startBackupClusterWithPeople(t)
	original.runCommand("backup", "--name", "first")
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "first")
	original.insertPerson(3)
	original.insertPerson(4)
	c.writer.query("INSERT INTO people (home, id, name) VALUES ('eu', 3, 'other-3')")
	c.erase(3)
	c.erase(4)
	c.writer.query("UPDATE people SET name = 'canary-new-3' WHERE home = 'eu' AND id = 3")
	original.runCommand("backup", "--name", "final")
	original.destroy()

	c.runCommand("backup", "take-over")
	c.runCommand("backup", "--name", "successor")
	c.erase(1)
	c.waitForErasure(1, "t|")
	// The drill knew no holder of key 4, so its caller may not have meant the one of the later backup.
	c.waitForErasure(4, "f|backup:final")
	c.waitForErasure(3, "f|backup:final")
	c.requireBackupsPurged("canary-1-")
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "canary-3-name"))
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "canary-new-3"))

	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 3, 'both')")
	c.erase(4)
	waitUntil(t, "all erasures are purged", func() bool {
		return c.writer.query("SELECT count(*) FROM domicile.erasures WHERE purged_at IS NULL") == "0"
	})
	c.requireBackupsPurged("canary-3-", "canary-4-")
}
