package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// replaceCluster destroys c, and returns a new cluster that has restored backupName and taken over.
func (c backupCluster) replaceCluster(settings devcluster.Settings, backupName string) backupCluster {
	c.destroy()
	successor := startBackupCluster(c.t, settings)
	successor.runCommand("restore", backupName, "--take-over")
	return successor
}

// reuseKeys gives each of ids to a new person with the name canary-NAME-ID.
func (c backupCluster) reuseKeys(name string, ids ...int) {
	for _, id := range ids {
		c.writer.query(fmt.Sprintf("DELETE FROM notes WHERE home = 'eu' AND person_id = %d; DELETE FROM people WHERE home = 'eu' AND id = %[1]d", id))
		c.writer.query(fmt.Sprintf("INSERT INTO people (home, id, name) VALUES ('eu', %d, 'canary-%s-%[1]d')", id, name))
	}
}

func (c backupCluster) eraseHolder(id int, holder string) {
	c.t.Helper()
	c.writer.query(fmt.Sprintf("CALL domicile.erase_reused_key('people', 'eu', %d, '%s')", id, holder))
	c.waitForErasure(id, "t|")
}

func (c backupCluster) requireBackedUp(backupName, canary string) {
	c.t.Helper()
	require.NotEmpty(c.t, scanForCanaries(c.t, c.getBackupPath("eu", backupName), canary), "%s in %s", canary, backupName)
}

func TestSecondRestoreRecognizesItsHolderInABackupOfTheFirstSuccessor(t *testing.T) {
	t.Parallel()
	// wednesday descends from monday, and not from evening.
	for _, restoredName := range []string{"monday", "evening"} {
		t.Run(restoredName, func(t *testing.T) {
			t.Parallel()
			c, settings := startBackupClusterWithPeople(t)
			c.insertPerson(3)
			c.runCommand("backup", "--name", "monday")
			c.runCommand("backup", "--name", "evening")
			c.reuseKeys("bob", 1, 2, 3)
			c.runCommand("backup", "--name", "tuesday")
			c = c.replaceCluster(settings, "monday")
			c.eraseHolder(3, "former")
			c.runCommand("backup", "--name", "wednesday")

			c = c.replaceCluster(settings, restoredName)
			c.eraseHolder(1, "current")
			c.eraseHolder(2, "former")
			c.eraseHolder(3, "current")
			c.requireBackupsPurged("canary-1-", "canary-bob-2", "canary-3-")
			c.requireBackedUp("wednesday", "canary-2-name")
			c.requireBackedUp("tuesday", "canary-bob-1")
		})
	}
}

func TestSecondRestoreKeepsTheLostHolderOfTheFirst(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	c.runCommand("backup", "--name", "monday")
	c.reuseKeys("bob", 3)
	c.runCommand("backup", "--name", "tuesday")
	c = c.replaceCluster(settings, "monday")
	c.reuseKeys("carol", 3)
	c.runCommand("backup", "--name", "wednesday")
	c.reuseKeys("dan", 3)
	c.runCommand("backup", "--name", "thursday")

	c = c.replaceCluster(settings, "wednesday")
	c.eraseHolder(3, "current")
	c.requireBackupsPurged("canary-carol-3")
	c.requireBackedUp("tuesday", "canary-bob-3")
	c.requireBackedUp("thursday", "canary-dan-3")
}

func TestFormerHolderIsAmbiguousAmongLostBackups(t *testing.T) {
	t.Parallel()
	for _, isAdopted := range []bool{false, true} {
		t.Run(fmt.Sprint("isAdopted=", isAdopted), func(t *testing.T) {
			t.Parallel()
			first, settings := startBackupClusterWithPeople(t)
			first.runCommand("backup", "--name", "monday")
			first.reuseKeys("bob", 3)
			first.runCommand("backup", "--name", "tuesday")
			first = first.replaceCluster(settings, "monday")
			c := startBackupCluster(t, settings)
			if isAdopted {
				c.runCommand("restore", "monday")
			}
			first.reuseKeys("carol", 3, 4, 5, 5)
			first.runCommand("backup", "--name", "wednesday")
			first.reuseKeys("dan", 4)
			first.runCommand("backup", "--name", "thursday")
			first.destroy()
			if !isAdopted {
				c.runCommand("restore", "monday")
			}
			c.runCommand("backup", "take-over")

			c.reuseKeys("eve", 3, 4, 5)
			// A restore separates the holders of key 3, and a deletion those of key 4. The deletion of key 5 precedes both of its backups.
			c.writer.requireCode("55000", "CALL domicile.erase_reused_key('people', 'eu', 3, 'former')")
			c.writer.requireCode("55000", "CALL domicile.erase_reused_key('people', 'eu', 4, 'former')")
			c.eraseHolder(3, "backups:tuesday")
			c.eraseHolder(5, "former")
			c.requireBackupsPurged("canary-bob-3", "canary-carol-5")
			c.requireBackedUp("wednesday", "canary-carol-3")
		})
	}
}

func TestFormerHolderIsAmbiguousAcrossALostTruncation(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	c.runCommand("backup", "--name", "monday")
	c.reuseKeys("bob", 3, 4)
	c.runCommand("backup", "--name", "tuesday")
	c.writer.query("TRUNCATE people, notes")
	c.reuseKeys("carol", 3)
	c.runCommand("backup", "--name", "wednesday")

	c = c.replaceCluster(settings, "monday")
	c.reuseKeys("dan", 3, 4)
	c.writer.requireCode("55000", "CALL domicile.erase_reused_key('people', 'eu', 3, 'former')")
	c.eraseHolder(4, "former")
	c.requireBackupsPurged("canary-bob-4")
}

func TestSecondRestoreRecognizesItsHolderInABackupThatTheFirstTakeOverAdopted(t *testing.T) {
	t.Parallel()
	original, settings := startBackupClusterWithPeople(t)
	original.runCommand("backup", "--name", "monday")
	original.runCommand("backup", "--name", "evening")
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "monday")
	original.runCommand("backup", "--name", "tuesday")
	original.destroy()
	c.runCommand("backup", "take-over")
	c.runCommand("backup", "--name", "wednesday")
	c.reuseKeys("bob", 1, 2)
	c.runCommand("backup", "--name", "thursday")

	c = c.replaceCluster(settings, "wednesday")
	c.eraseHolder(1, "current")
	c.eraseHolder(2, "former")
	c.requireBackupsPurged("canary-1-", "canary-bob-2")
	c.requireBackedUp("tuesday", "canary-2-name")
	c.requireBackedUp("thursday", "canary-bob-1")
}

func TestThirdRestoreRecognizesItsHolderInABackupOfAnotherSuccessor(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	c.runCommand("backup", "--name", "monday")
	c.reuseKeys("bob", 1, 2, 3)
	c.runCommand("backup", "--name", "tuesday")
	for _, name := range []string{"wednesday", "thursday"} {
		c = c.replaceCluster(settings, "monday")
		c.reuseKeys(name, 3)
		c.runCommand("backup", "--name", name)
	}

	c = c.replaceCluster(settings, "wednesday")
	c.eraseHolder(1, "current")
	c.eraseHolder(2, "former")
	c.eraseHolder(3, "current")
	c.requireBackupsPurged("canary-1-", "canary-bob-2", "canary-wednesday-3")
	c.requireBackedUp("thursday", "canary-2-name")
	c.requireBackedUp("thursday", "canary-thursday-3")
}
