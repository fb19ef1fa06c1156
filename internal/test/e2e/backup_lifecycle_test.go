package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestDrillDeletesNoBackupOfAnotherCluster(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	c.runCommand("backup", "--name", "first")
	drill := startBackupCluster(t, settings)
	drill.runCommand("restore", "first")
	c.runCommand("backup", "--name", "second")
	drill.requireRefusal("cannot take backups until it has taken over", "backup", "--name", "drill")
	require.NoDirExists(t, c.getBackupPath("eu", "drill"))

	drill.requireRefusal("does not belong", "backup", "delete", "second", "--force")
	require.Contains(t, drill.runCommand("backup", "delete", "first", "--force"), "unregistered")
	drill.requireRefusal("does not belong", "backup", "delete", "first", "--force")
	for _, name := range []string{"first", "second"} {
		require.FileExists(t, c.getBackupPath("eu", name, "manifest"))
	}

	// A cluster can still delete the files of its own backup after it has unregistered that.
	require.NoError(t, os.Rename(c.getBackupPath("eu"), c.getBackupPath("unmounted")))
	require.Contains(t, c.runCommand("backup", "delete", "second", "--force"), "unregistered")
	require.NoError(t, os.Rename(c.getBackupPath("unmounted"), c.getBackupPath("eu")))
	waitUntil(t, "the ledger has the deletion", func() bool { return strings.Contains(c.runCommand("backup", "list"), "only its files remain") })
	c.runCommand("backup", "delete", "second")
	require.NoDirExists(t, c.getBackupPath("eu", "second"))
}

func TestSuccessorAccountsForEveryBackupOfTheEarlierCluster(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	tables := []string{"riders", "drivers", "guests"}
	insertSubjects := func(c backupCluster, table string) string {
		c.writer.query("INSERT INTO " + table + " (note) SELECT 'a' FROM generate_series(1, 3)")
		return c.writer.query("SELECT max(id) FROM " + table)
	}
	for _, table := range tables {
		c.writer.query("CREATE TABLE " + table + " (id serial PRIMARY KEY, note text)")
		insertSubjects(c, table)
	}
	c.runCommand("backup", "--name", "older")
	c.writer.query("SELECT setval('riders_id_seq', 100)")
	c.writer.query("ALTER SEQUENCE drivers_id_seq RESTART WITH 200")
	lastRider, lastDriver := insertSubjects(c, "riders"), insertSubjects(c, "drivers")
	c.runCommand("backup", "--name", "newer")

	successor := startBackupCluster(t, settings)
	successor.runCommand("restore", "older")
	assert.Equal(t, "t|t", successor.writer.query("SELECT nextval('riders_id_seq') > "+lastRider+", nextval('drivers_id_seq') > "+lastDriver))
	lastGuest := insertSubjects(c, "guests")
	c.runCommand("backup", "--name", "final")
	c.destroy()
	successor.runCommand("backup", "delete", "newer", "--force")
	successor.runCommand("backup", "take-over")
	assert.Equal(t, "t", successor.writer.query("SELECT nextval('guests_id_seq') > "+lastGuest))
	successor.erase(1)
	successor.waitForErasure(1, "t|")
	successor.requireBackupsPurged("canary-1-")
}

func TestRestoreOfARowThatExceedsARecord(t *testing.T) {
	t.Parallel()
	const query = "SELECT note, email, md5(a), md5(b), md5(c), md5(d) FROM documents WHERE email = 'canary-email'"
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir(), MemoryMiB: 2048}
	c := startBackupCluster(t, settings)
	c.writer.query("SET statement_timeout = 0")
	c.writer.query(`CREATE TABLE documents (id int PRIMARY KEY, a personal.text, note text, b personal.text, c personal.text,
		email personal.text UNIQUE, d personal.text)`)
	c.writer.query("INSERT INTO documents (id, note, email) VALUES (1, 'shared', 'canary-email')")
	for _, column := range "abcd" {
		c.writer.query(fmt.Sprintf("UPDATE documents SET %c = repeat('column-%[1]c', %d) WHERE id = 1", column, 19<<20/8))
	}
	expected := c.writer.query(query)
	c.runCommand("backup", "--name", "wide")
	c.destroy()

	c = startBackupCluster(t, settings)
	c.runCommand("restore", "wide")
	c.writer.query("SET statement_timeout = 0")
	c.writer.requireRows(expected, query)
}

func TestBackupDeletionInACutBlocksNoErasure(t *testing.T) {
	t.Parallel()
	c := startBackupCluster(t, devcluster.Settings{Regions: []string{"eu", "us", "br"}, RTT: devcluster.RTTNone, BackupDirectory: t.TempDir()})
	c.purgeCluster = createPurgeSchema(t, c.Cluster)
	c.runCommand("backup", "--name", "nightly")
	require.NoError(t, c.Cut(t.Context(), "eu", ""))
	deletion := exec.CommandContext(t.Context(), devtest.BuildExecutable(t), "backup", "delete", "nightly", "--dir", c.GetDirectory())
	require.NoError(t, deletion.Start())
	isDeleted := func(region string) bool {
		_, err := os.Stat(c.getBackupPath(region, "nightly"))
		return os.IsNotExist(err)
	}
	waitUntil(t, "us has deleted its files", func() bool { return isDeleted("us") })
	_ = deletion.Process.Kill() // it may have exited
	require.Error(t, deletion.Wait())
	connect(t, c.Cluster, "us").query("CALL domicile.erase('people', 'us', 1)")

	require.NoError(t, c.Heal(t.Context()))
	waitUntil(t, "every region has deleted its files", func() bool { return isDeleted("eu") && isDeleted("br") })
	require.NotContains(t, c.runCommand("backup", "list"), "nightly")
	waitUntil(t, "the name can be used again", func() bool {
		_, err := c.tryCommand("backup", "--name", "nightly")
		return err == nil
	})
	c.erase(1)
	c.waitForErasure(1, "t|")
}

func TestAbandonedBackupDoesNotBlockThePurge(t *testing.T) {
	t.Parallel()
	c, _ := startBackupClusterWithPeople(t)
	c.createTokenTable("cards", "data_subject")
	c.writer.query(`CREATE TABLE charges (home region, card_id bigint, id bigint, memo personal.text, PRIMARY KEY (home, card_id, id),
		FOREIGN KEY (home, card_id) REFERENCES cards)`)
	c.writer.query("INSERT INTO people SELECT 'eu', 100 + i, 'filler', NULL, 0 FROM generate_series(1, 1000) i; INSERT INTO cards VALUES ('eu', 1, 1, NULL)")
	waitForCheckpoints(t, c.Cluster, 3)

	// The backup writes the rows that change at its start first, and its scan never reaches the card.
	command := exec.CommandContext(t.Context(), devtest.BuildExecutable(t), "backup", "--max-rows-per-second", "1", "--dir", c.GetDirectory())
	require.NoError(t, command.Start())
	id := 0
	waitUntil(t, "the backup has a segment", func() bool {
		for range 20 {
			id++
			c.writer.query(fmt.Sprintf("INSERT INTO charges VALUES ('eu', 1, %d, 'canary-memo')", id))
		}
		return len(scanForCanaries(t, c.getBackupPath(), "canary-memo", liveCanary)) > 0
	})
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	// A node that stops cancels its export without waiting for the lease.
	applyFault(t, c.Stop, "eu-a")
	applyFault(t, c.Start, "eu-a")
	c.writer = connect(t, c.Cluster, "eu-b")
	c.erase(2)
	c.waitForErasure(2, "t|")
	waitUntil(t, "the backup has no value", func() bool { return len(scanForCanaries(t, c.getBackupPath(), "canary-")) == 0 })
}
