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
