package e2e

import (
	"testing"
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
	const purgedQuery = "SELECT subject_id FROM domicile.erasures WHERE subject_table = 'guests' AND purged_at IS NOT NULL ORDER BY 1"
	waitForRows("5", purgedQuery)
	waitForRows("3;4", "SELECT subject_id FROM domicile.erasures WHERE acknowledged_at IS NULL AND pending_nodes = 'backup:nightly' ORDER BY 1")

	c.writer.query("CALL domicile.erase_reused_key('guests', 'eu', 3, 'both')")
	waitForRows("3;3;5", purgedQuery)
	c.runCommand("backup", "delete", "nightly")
	waitForRows("3;3;4;5", purgedQuery)
}
