package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTakeOverReadsTheReuseMarksOfAnAdoptedBackup(t *testing.T) {
	t.Parallel()
	original, settings := startBackupClusterWithPeople(t)
	original.runCommand("backup", "--name", "monday")
	original.insertPerson(3)
	original.runCommand("backup", "--name", "tuesday")
	original.destroy()
	earlier, c := startBackupCluster(t, settings), startBackupCluster(t, settings)
	earlier.runCommand("restore", "monday", "--take-over")
	earlier.writer.query("INSERT INTO people (home, id, name) VALUES ('eu', 3, 'canary-other')")
	c.runCommand("restore", "tuesday")
	earlier.runCommand("backup", "--name", "wednesday")
	earlier.destroy()

	c.runCommand("backup", "take-over")
	c.writer.requireCode("55000", "CALL domicile.erase('people', 'eu', 3)")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 3, 'current')")
	c.erase(1)
	c.waitForErasure(3, "t|")
	c.waitForErasure(1, "t|")
	c.requireBackupsPurged("canary-1-", "canary-3-")
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "canary-other"))
}
