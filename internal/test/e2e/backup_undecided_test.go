package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeferredErasureStaysPendingOnAnUndecidedBackup(t *testing.T) {
	t.Parallel()
	c, _ := startBackupClusterWithPeople(t)
	waitForRows := func(expected, query string) {
		waitUntil(t, query+" returns "+expected, func() bool { return c.writer.query(query) == expected })
	}
	c.writer.query("CREATE PROCEDURE forget(p_id bigint) LANGUAGE plpgsql AS $$ BEGIN CALL domicile.erase('guests', 'eu', p_id); END $$")
	c.writer.query("CREATE TABLE guests" + subjectColumns)
	c.runCommand("backup", "--name", "nightly")
	c.writer.query("ALTER TABLE guests RENAME TO guests_old")
	c.writer.query("CREATE TABLE guests" + subjectColumns)
	c.writer.query("INSERT INTO guests VALUES ('eu', 3, 'c'), ('eu', 4, 'd')")
	c.writer.query("CALL domicile.defer('forget', 3); CALL domicile.defer('forget', 4)")
	waitForRows("0", "SELECT count(*) FROM domicile.deferred_calls WHERE state <> 'failed'")
	c.writer.requireRows("NULL;NULL", "SELECT name FROM guests")

	// The purge of a later erasure implies that the purge point covers the deferred ones.
	c.writer.query("CALL domicile.erase_reused_key('guests', 'eu', 5, 'current')")
	const purgedQuery = "SELECT subject_id FROM domicile.erasures WHERE subject_table IN ('guests', 'visitors') AND purged_at IS NOT NULL ORDER BY 1"
	waitForRows("5", purgedQuery)
	waitForRows("3;4", "SELECT subject_id FROM domicile.erasures WHERE acknowledged_at IS NULL AND pending_nodes = 'backup:nightly' ORDER BY 1")

	c.writer.query("ALTER TABLE guests RENAME TO visitors")
	c.writer.query("CALL domicile.erase_reused_key('visitors', 'eu', 3, 'both')")
	waitForRows("3;3;5", purgedQuery)
	c.runCommand("backup", "delete", "nightly")
	waitForRows("3;3;4;5", purgedQuery)
}

func TestDeferredErasureOfAReusedKeyErasesItsCurrentHolder(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	c.writer.query("CREATE PROCEDURE forget(p_id bigint) LANGUAGE plpgsql AS $$ BEGIN CALL domicile.erase('people', 'eu', p_id); END $$")
	c.runCommand("backup", "--name", "older")
	c.insertPerson(3)
	c.runCommand("backup", "--name", "newer")
	c.destroy()

	c = startBackupCluster(t, settings)
	c.runCommand("restore", "older", "--take-over")
	c.writer.query("INSERT INTO people (home, id, name) VALUES ('eu', 3, 'canary-new-3')")
	c.writer.query("CALL domicile.defer('forget', 3)")
	waitUntil(t, "the call has ended", func() bool {
		return c.writer.query("SELECT count(*) FROM domicile.deferred_calls WHERE state <> 'failed'") == "0"
	})
	c.writer.requireRows("NULL", "SELECT name FROM people WHERE id = 3")
	c.erase(1)
	c.waitForErasure(1, "t|")
	c.waitForErasure(3, "f|backup:newer")
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "canary-3-name"))

	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 3, 'both')")
	waitUntil(t, "both erasures are purged", func() bool {
		return c.writer.query("SELECT count(purged_at) FROM domicile.erasures WHERE subject_id = '3'") == "2"
	})
	c.requireBackupsPurged("canary-3-")
}

func TestDeferredErasureWithADuplicateKeyNeverEntersTheLedger(t *testing.T) {
	t.Parallel()
	c, _ := startBackupClusterWithPeople(t)
	c.writer.query(`CREATE TABLE requests (id int PRIMARY KEY); CREATE PROCEDURE forget() LANGUAGE plpgsql AS $$
		BEGIN CALL domicile.erase('people', 'eu', 1); INSERT INTO requests VALUES (1); END $$`)
	c.writer.query("INSERT INTO requests VALUES (1)")
	c.runCommand("backup", "--name", "nightly")
	waitForCheckpoints(t, c.Cluster, 2)
	c.writer.query("CALL domicile.defer('forget')")
	waitUntil(t, "the call has failed", func() bool { return c.writer.query("SELECT error_code FROM domicile.deferred_calls") == "23505" })
	require.Empty(t, scanForCanaries(t, c.getBackupPath(), "tentative"))
}
