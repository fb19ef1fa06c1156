package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

func TestErasureOfAReusedKeyNamesItsHolder(t *testing.T) {
	t.Parallel()
	const createGuests = "CREATE TABLE guests (id serial PRIMARY KEY, name personal.text)"
	c, settings := startBackupClusterWithPeople(t)
	c.runCommand("backup", "--name", "older")
	for id := 3; id <= 7; id++ {
		c.insertPerson(id)
	}
	c.insertPerson(9)
	c.writer.query(createGuests)
	c.writer.query("INSERT INTO guests (name) VALUES ('canary-guest')")
	c.runCommand("backup", "--name", "newer")
	c.destroy()

	c = startBackupCluster(t, settings)
	c.runCommand("restore", "older", "--take-over")
	c.writer.query("INSERT INTO people (home, id, name) VALUES ('eu', 3, 'canary-new-3'), ('eu', 4, 'canary-new-4'), ('eu', 5, 'canary-new-5'), ('eu', 6, 'a'), ('eu', 8, 'b')")
	c.writer.query("DELETE FROM people WHERE home = 'eu' AND id = 6")
	c.writer.query(createGuests)
	c.writer.query("INSERT INTO guests (name) VALUES ('other')")
	c.runCommand("backup", "--name", "successor")
	for _, arguments := range []string{"'people', 'eu', 3", "'notes', 'eu', 3", "'people', 'eu', 6", "'guests', 'eu', 1"} {
		c.writer.requireCode("55000", "CALL domicile.erase("+arguments+")")
	}
	c.writer.requireCode("22023", "CALL domicile.erase_reused_key('people', 'eu', 3, NULL)")
	c.writer.requireCode("55000", "CALL domicile.erase_reused_key('people', 'eu', 2, 'former')")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 3, 'current')")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 4, 'former')")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 5, 'current'); CALL domicile.erase_reused_key('people', 'eu', 5, 'former')")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 9, 'current')")
	for _, id := range []int{1, 7, 8} {
		c.erase(id)
	}
	c.writer.requireRows("NULL;canary-new-4;NULL;NULL", "SELECT name FROM people WHERE id >= 3 ORDER BY id")
	c.waitForErasure(8, "t|")
	c.requireBackupsPurged("canary-1-", "canary-new-3", "canary-4-", "canary-5-", "canary-new-5", "canary-7-", "canary-9-")
	for _, canary := range []string{"canary-3-name", "canary-3-note", "canary-new-4", "canary-6-name", "canary-guest"} {
		require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), canary), canary)
	}
}

func TestErasureTellsADeletedSubjectFromTheNextHolderOfItsKey(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	c.writer.query("CREATE PROCEDURE forget(p_id bigint) LANGUAGE plpgsql AS $$ BEGIN CALL domicile.erase('people', 'eu', p_id); END $$")
	for id := 3; id <= 7; id++ {
		c.insertPerson(id)
	}
	c.runCommand("backup", "--name", "older")
	c.erase(5)
	c.writer.query("DELETE FROM notes WHERE home = 'eu'; DELETE FROM people WHERE home = 'eu'; INSERT INTO people (home, id, name) VALUES ('eu', 6, 'canary-new-6')")
	c.writer.query("INSERT INTO people (home, id, name) VALUES ('eu', 1, 'canary-new-1'), ('eu', 2, 'canary-new-2'), ('eu', 3, 'canary-new-3'), ('eu', 4, 'canary-new-4'), ('eu', 5, 'canary-new-5')")
	c.runCommand("backup", "--name", "newer")
	c.writer.requireCode("55000", "CALL domicile.erase('people', 'eu', 1)")
	c.writer.requireCode("55000", "CALL domicile.erase('notes', 'eu', 1)")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 1, 'current')")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 2, 'former')")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 3, 'both')")
	c.writer.query("CALL domicile.defer('forget', 4)")
	waitUntil(t, "the deferred call has failed", func() bool { return c.writer.query("SELECT error_code FROM domicile.deferred_calls") == "55000" })
	c.writer.requireRows("canary-new-4", "SELECT name FROM people WHERE id = 4")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 4, 'current')")
	for id := 5; id <= 7; id++ {
		c.erase(id)
	}
	c.waitForErasure(7, "t|")
	c.waitForErasure(4, "t|")
	c.requireBackupsPurged("canary-new-1", "canary-2-", "canary-3-", "canary-new-3", "canary-new-4", "canary-5-", "canary-new-5", "canary-6-", "canary-new-6", "canary-7-")
	c.destroy()

	// The restored person 2 is not the one of the newer backup.
	c = startBackupCluster(t, settings)
	c.runCommand("restore", "older", "--take-over")
	c.writer.requireRows("0;1;4", "SELECT id FROM people WHERE name IS NOT NULL ORDER BY id")
	c.writer.requireCode("55000", "CALL domicile.erase('people', 'eu', 2)")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 2, 'current')")
	c.waitForErasure(2, "t|")
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "canary-new-2"))
}

func TestErasureOfASuppliedSerialKeyNamesItsHolder(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	c.writer.query("CREATE TABLE guests (id serial PRIMARY KEY, name personal.text)")
	c.runCommand("backup", "--name", "older")
	c.writer.query("INSERT INTO guests (name) VALUES ('canary-guest')")
	c.runCommand("backup", "--name", "newer")
	c.destroy()

	c = startBackupCluster(t, settings)
	c.runCommand("restore", "older", "--take-over")
	c.writer.query("INSERT INTO guests VALUES (1, 'other')")
	c.writer.requireCode("55000", "CALL domicile.erase('guests', 'eu', 1)")
}

func TestKeyThatRecoverHasLostIsReused(t *testing.T) {
	t.Parallel()
	c, _ := startBackupClusterWithPeople(t)
	c.insertPerson(3, "eu-c")
	applyFault(t, c.Kill, "eu-c")
	waitUntil(t, "the other zones commit", func() bool {
		_, err := c.writer.tryQuery("INSERT INTO people (home, id, name) VALUES ('eu', 4, 'canary-4-name') ON CONFLICT DO NOTHING")
		return err == nil
	})
	c.runCommand("backup", "--name", "nightly")
	applyFault(t, c.Kill, "eu")
	applyFault(t, c.Wipe, "eu-a")
	applyFault(t, c.Wipe, "eu-b")
	applyFault(t, c.Start, "eu")
	recoverOnceReady(t, c.Cluster, "The longest copy of partition 0 of eu is on eu-c-1")
	waitUntil(t, "a node has completed its checks", func() bool {
		_, err := os.Stat(filepath.Join(c.GetNode("eu-c").DataDirectory, "backup-recovery-pending"))
		return os.IsNotExist(err)
	})
	c.writer = connect(t, c.Cluster, "eu-a")
	c.writer.query("INSERT INTO people (home, id, name) VALUES ('eu', 4, 'other')")
	c.writer.requireCode("55000", "CALL domicile.erase('people', 'eu', 4)")
}

// The directory is absent, so the sequence cannot skip the keys of the backup whose registration recover has lost.
func TestKeyThatASequenceDrawsAgainAfterRecoverHasANewHolder(t *testing.T) {
	t.Parallel()
	c, _ := startBackupClusterWithPeople(t)
	connect(t, c.Cluster, "eu-c").query("CREATE TABLE guests (id bigserial PRIMARY KEY, name personal.text)")
	waitForCheckpoints(t, c.Cluster, 2)
	applyFault(t, c.Kill, "eu-c")
	insertGuest := func(name string) (id string) {
		waitUntil(t, "a guest is inserted", func() bool {
			id, _ = c.writer.tryQuery("INSERT INTO guests (name) VALUES ('" + name + "') RETURNING id")
			return id != ""
		})
		return id
	}
	id := insertGuest("canary-guest")
	c.runCommand("backup", "--name", "nightly")
	applyFault(t, c.Wipe, "eu-a")
	applyFault(t, c.Wipe, "eu-b")
	require.NoError(t, os.Rename(c.getBackupPath("eu"), c.getBackupPath("unmounted")))
	applyFault(t, c.Start, "eu")
	recoverOnceReady(t, c.Cluster, "eu-c-1")
	c.writer = connect(t, c.Cluster, "eu-c")
	insertGuest("other")
	// A failed attempt may have consumed that value.
	c.writer.query("INSERT INTO guests VALUES (" + id + ", 'other') ON CONFLICT DO NOTHING")

	require.NoError(t, os.Rename(c.getBackupPath("unmounted"), c.getBackupPath("eu")))
	waitUntil(t, "the erasure asks for its holder", func() bool {
		_, err := c.writer.tryQuery("CALL domicile.erase('guests', 'eu', " + id + ")")
		require.Error(t, err)
		return getCode(err) == "55000"
	})
	c.erase(1)
	c.waitForErasure(1, "t|")
	c.requireBackupsPurged("canary-1-")
	c.requireBackedUp("nightly", "canary-guest")
}

func TestSweepKeepsTheHolderOfAKeyThatABackupHas(t *testing.T) {
	t.Parallel()
	c := startBackupCluster(t, devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir(), IdempotencyKeyLifetimeS: 2})
	c.purgeCluster = createPurgeSchema(t, c.Cluster)
	c.insertPerson(1)
	c.runCommand("backup", "--name", "nightly")
	c.reuseKeys("bob", 1, 2)
	c.writer.query("DELETE FROM people WHERE home = 'eu' AND id > 0")
	// The sweep that deletes the holder of key 2 has also found that of key 1.
	waitUntil(t, "a holder row is swept", func() bool { return sumMetric(t, c.Cluster, "domicile_expired_rows_total") > 0 })
	c.writer.requireCode("55000", "CALL domicile.erase('people', 'eu', 1)")
}
