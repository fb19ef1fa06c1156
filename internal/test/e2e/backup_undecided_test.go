package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

func TestUncheckedErasureStaysPendingOnAnUndecidedBackup(t *testing.T) {
	t.Parallel()
	c, _ := startBackupClusterWithPeople(t)
	waitForRows := func(expected, query string) {
		waitUntil(t, query+" returns "+expected, func() bool { return c.writer.query(query) == expected })
	}
	c.writer.query("CREATE TABLE guests" + subjectColumns)
	c.writer.query("INSERT INTO guests VALUES ('eu', 3, 'a'), ('eu', 4, 'b')")
	c.runCommand("backup", "--name", "nightly")
	c.writer.query("ALTER TABLE guests RENAME TO guests_old")
	c.writer.query("CREATE TABLE guests" + subjectColumns)
	// The table has no holder of these keys, so their erasures commit without the repository.
	require.NoError(t, os.Rename(c.getBackupPath("eu"), c.getBackupPath("unmounted")))
	c.writer.query("SET statement_timeout = '4s'")
	c.writer.requireCode("40003", "CALL domicile.erase('guests', 'eu', 3); CALL domicile.erase('guests', 'eu', 4)")
	c.writer.query("RESET statement_timeout")
	require.NoError(t, os.Rename(c.getBackupPath("unmounted"), c.getBackupPath("eu")))

	// The purge of a later erasure implies that the purge point covers the earlier ones.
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

func TestDeferredErasureOfAReusedKeyFails(t *testing.T) {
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
	c.writer.requireRows("55000", "SELECT error_code FROM domicile.deferred_calls")
	c.writer.requireRows("canary-new-3", "SELECT name FROM people WHERE id = 3")
	c.erase(1)
	c.waitForErasure(1, "t|")
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "canary-3-name"))

	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 3, 'both')")
	c.waitForErasure(3, "t|")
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
	require.Empty(t, scanForCanaries(t, c.getBackupPath(), "CommitDeadline"))
}

func TestRestoreAppliesOnlyTheErasuresThatADeferredCallCommitted(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	c.writer.query(`CREATE TABLE guests (id int PRIMARY KEY, name personal.text); CREATE TABLE quotas (id int PRIMARY KEY, remaining int CHECK (remaining >= 0));
		CREATE PROCEDURE erase_in_branch(p_id int) LANGUAGE plpgsql AS $$ BEGIN
			UPDATE quotas SET remaining = remaining - 1 WHERE id = 1 AND remaining > 0;
			IF FOUND THEN CALL domicile.erase('guests', 'eu', p_id); END IF;
		END $$;
		CREATE PROCEDURE erase_in_block(p_id int) LANGUAGE plpgsql AS $$ BEGIN
			CALL domicile.erase('guests', 'eu', p_id + 100);
			BEGIN
				UPDATE quotas SET remaining = remaining - 1 WHERE id = 2;
				CALL domicile.erase('guests', 'eu', p_id);
			EXCEPTION WHEN check_violation THEN NULL;
			END;
		END $$`)
	c.writer.query("INSERT INTO quotas VALUES (1, 1), (2, 1); INSERT INTO guests SELECT i + j, 'guest' FROM generate_series(1, 8) i, (VALUES (0), (10), (110)) v (j)")
	c.runCommand("backup", "--name", "nightly")
	// The calls run concurrently, so more dry runs than replays find a quota.
	c.writer.query("DO $$ BEGIN FOR i IN 1..8 LOOP CALL domicile.defer('erase_in_branch', i); CALL domicile.defer('erase_in_block', i + 10); END LOOP; END $$")
	waitUntil(t, "the calls have committed", func() bool { return c.writer.query("SELECT count(*) FROM domicile.deferred_calls") == "0" })
	waitUntil(t, "the tentative entries are canceled", func() bool { return c.countTentativeErasures("nightly") == 0 })
	c.writer.requireRows("10", "SELECT count(*) FROM guests WHERE name IS NULL")
	const erasedQuery = "SELECT id FROM guests WHERE name IS NULL ORDER BY id"
	expectedIDs := c.writer.query(erasedQuery)
	c.destroy()

	c = startBackupCluster(t, settings)
	c.runCommand("restore", "nightly")
	c.writer.requireRows(expectedIDs, erasedQuery)
}

func TestQuestionAfterTheCommitErasesTheLastHolderAndStaysPending(t *testing.T) {
	t.Parallel()
	c := startContinuousCluster(t, devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()})
	c.runCommand("backup", "--name", "main", "--continuous")
	c.writer.query("CREATE TABLE people" + subjectColumns)
	c.writer.query("INSERT INTO people VALUES ('eu', 1, 'canary-old-1')")
	c.writer.query("ALTER TABLE people RENAME TO people_old; CREATE TABLE people" + subjectColumns)
	// The archive need not have the replaced table yet.
	c.writer.requireCode("55000", "CALL domicile.erase('people', 'eu', 1)")
	c.writer.query("INSERT INTO people VALUES ('eu', 2, 'canary-new-2'), ('eu', 3, 'canary-new-3')")
	c.waitUntilRestorable(c.writer.readCommitTime())

	// The check precedes the insertion of the other holder.
	_, err := c.writer.tryQuery("INSERT INTO people_old VALUES ('eu', 2, 'canary-old-2'); CALL domicile.erase('people', 'eu', 2)")
	require.Equal(t, "40003", getCode(err), err)
	c.writer.requireRows("NULL;canary-old-2", "SELECT name FROM people WHERE id = 2 UNION ALL SELECT name FROM people_old WHERE id = 2")
	// The purge of a later erasure implies that the purge point covers the earlier one.
	c.erase(3)
	c.waitForErasure(3, "t|")
	c.waitForErasure(2, "f|backup:main")
	c.writer.requireRows("2", "SELECT subject_id FROM domicile.erasures WHERE acknowledged_at IS NULL")
	waitUntil(t, "the backup has only the other holder", func() bool {
		return len(scanForCanaries(t, c.getBackupPath(), "canary-new-2")) == 0 && len(scanForCanaries(t, c.getBackupPath(), "canary-old-2")) > 0
	})

	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 2, 'both')")
	waitUntil(t, "every erasure is purged", func() bool {
		return c.writer.query("SELECT count(*) FROM domicile.erasures WHERE purged_at IS NULL") == "0"
	})
	require.Empty(t, scanForCanaries(t, c.getBackupPath(), "canary-old-2"))
}
