package e2e

import (
	"testing"
)

func TestTakeOverReadsABackupThatWasRunningDuringTheRestore(t *testing.T) {
	t.Parallel()
	earlier, settings := startBackupClusterWithPeople(t)
	earlier.writer.query("CREATE TABLE guests (id serial PRIMARY KEY, name personal.text)")
	earlier.runCommand("backup", "--name", "monday")
	earlier.writer.query("INSERT INTO guests (name) VALUES ('canary-guest')")
	lostID := earlier.writer.query("SELECT id FROM guests")
	c := startBackupCluster(t, settings)
	earlier.createBackupWithDelayedExport("tuesday", func() { c.runCommand("restore", "monday") })
	earlier.destroy()

	c.runCommand("backup", "take-over")
	c.writer.requireRows("t", "INSERT INTO guests (name) VALUES ('new') RETURNING id > "+lostID)
	c.writer.query("INSERT INTO guests VALUES (" + lostID + ", 'reused')")
	c.writer.requireCode("55000", "CALL domicile.erase('guests', 'eu', "+lostID+")")
}
