package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTakeOverAppliesTheErasuresThatFollowedTheRestore(t *testing.T) {
	t.Parallel()
	earlier, settings := startBackupClusterWithPeople(t)
	earlier.writer.query("CREATE TABLE guests (id int PRIMARY KEY, name personal.text UNIQUE, phone personal.text UNIQUE)")
	earlier.writer.query("INSERT INTO guests VALUES (1, 'canary-guest-1', 'phone-1'), (2, 'canary-guest-2', 'phone-2')")
	earlier.runCommand("backup", "--name", "nightly")
	earlier.writer.query("CALL domicile.erase('guests', 'eu', 2)")
	c := startBackupCluster(t, settings)
	c.runCommand("restore", "nightly")
	earlier.erase(1)
	earlier.writer.query("CALL domicile.erase('guests', 'eu', 1)")
	waitUntil(t, "the erasures are purged", func() bool { return earlier.writer.query("SELECT count(purged_at) FROM domicile.erasures") == "3" })
	earlier.writer.query("UPDATE people SET name = 'canary-later' WHERE home = 'eu' AND id = 1")
	earlier.runCommand("backup", "--name", "newer")
	earlier.destroy()

	c.writer.query("UPDATE guests SET phone = 'new-1' WHERE id = 1; UPDATE guests SET phone = 'new-2' WHERE id = 2")
	c.runCommand("backup", "take-over")
	c.writer.requireRows("0;2", "SELECT id FROM people WHERE name IS NOT NULL ORDER BY id")
	// The take-over erases guest 1 whole. The restore has applied the erasure of guest 2.
	c.writer.requireRows("NULL|NULL;NULL|new-2", "SELECT name, phone FROM guests ORDER BY id")
	c.writer.requireCode("23505", "INSERT INTO guests VALUES (3, NULL, 'new-2')")
	waitUntil(t, "the erasures are purged", func() bool {
		return c.writer.query("SELECT count(*) FROM domicile.erasures WHERE purged_at IS NULL") == "0"
	})
	c.requireBackupsPurged("canary-1-", "canary-guest-")
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "canary-later"))
	c.writer.query("INSERT INTO guests VALUES (3, 'canary-guest-1', NULL)")

	c.writer.query("UPDATE guests SET phone = 'newest' WHERE id = 1")
	c.runCommand("backup", "take-over")
	c.writer.requireRows("newest", "SELECT phone FROM guests WHERE id = 1")
}

func TestErasureWaitsForTheBackupDirectoryAfterRecover(t *testing.T) {
	t.Parallel()
	for name, hasBackup := range map[string]bool{"unmounted": true, "unused": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, _ := startBackupClusterWithPeople(t)
			c.insertPerson(3, "eu-c")
			waitForCheckpoints(t, c.Cluster, 2)
			applyFault(t, c.Kill, "eu-c")
			if hasBackup {
				c.runCommand("backup", "--name", "nightly")
				require.NoError(t, os.Rename(c.getBackupPath("eu"), c.getBackupPath("unmounted")))
			}
			applyFault(t, c.Kill, "eu")
			applyFault(t, c.Wipe, "eu-a")
			applyFault(t, c.Wipe, "eu-b")
			applyFault(t, c.Start, "eu")
			recoverOnceReady(t, c.Cluster, "The longest copy of partition 0 of eu is on eu-c-1")
			applyFault(t, c.Kill, "eu-a")
			applyFault(t, c.Start, "eu-a")
			waitUntilHealthy(t, c.GetNode("eu-a"))
			c.writer = connect(t, c.Cluster, "eu-a")
			waitUntil(t, "the restarted node commits", func() bool {
				_, err := c.writer.tryQuery("UPDATE people SET score = 1")
				return err == nil
			})
			if hasBackup {
				c.writer.requireCode("40003", "CALL domicile.erase('people', 'eu', 1)")
				c.writer.requireRows("1|0|0", "SELECT count(*), count(acknowledged_at), count(purged_at) FROM domicile.erasures")
				require.NoError(t, os.Rename(c.getBackupPath("unmounted"), c.getBackupPath("eu")))
			} else if _, err := c.writer.tryQuery("CALL domicile.erase('people', 'eu', 1)"); err != nil {
				require.Equal(t, "40003", getCode(err))
			}
			waitUntil(t, "the erasure is purged", func() bool {
				purgedCount, _ := c.writer.tryQuery("SELECT count(purged_at) FROM domicile.erasures")
				return purgedCount == "1"
			})
			if hasBackup {
				c.requireBackupsPurged("canary-1-")
			}
		})
	}
}
