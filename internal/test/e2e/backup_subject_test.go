package e2e

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

func startBackupClusterWithPeople(t *testing.T) (backupCluster, devcluster.Settings) {
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startBackupCluster(t, settings)
	c.purgeCluster = createPurgeSchema(t, c.Cluster)
	c.insertPerson(1)
	c.insertPerson(2)
	return c, settings
}

func (c backupCluster) createTokenTable(name, constraintSuffix string) {
	c.writer.query(fmt.Sprintf(`CREATE TABLE %s (home region, id bigint, person_id bigint, token personal.text, PRIMARY KEY (home, id),
		CONSTRAINT %[1]s_%s FOREIGN KEY (home, person_id) REFERENCES people)`, name, constraintSuffix))
}

func TestErasureDoesNotConfuseTablesThatReuseAnID(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	c.runCommand("backup", "--name", "older")
	c.createTokenTable("cards", "data_subject")
	c.writer.query("INSERT INTO cards VALUES ('eu', 7, 2, 'canary-kept-7'), ('eu', 8, 2, 'canary-kept-8'), ('eu', 9, 1, 'canary-1-token')")
	c.runCommand("backup", "--name", "newer")
	c.destroy()

	c = startBackupCluster(t, settings)
	c.runCommand("restore", "older", "--take-over")
	c.createTokenTable("devices", "data_subject")
	c.writer.query("INSERT INTO devices VALUES ('eu', 7, 1, 'canary-1-device')")
	c.writer.query("CALL domicile.erase('devices', 'eu', 8)")
	c.erase(1)
	c.waitForErasure(1, "t|")
	c.requireBackupsPurged("canary-1-")
	require.Len(t, scanForCanaries(t, c.getBackupPath(), "canary-kept-7", "canary-kept-8"), 2)
}

func TestBackupFollowsLaterDeclarationsAndKeepsDeletedValues(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	c.insertPerson(4)
	c.createTokenTable("cards", "not_data_subject")
	c.createTokenTable("devices", "data_subject")
	c.writer.query(`CREATE TABLE charges (home region, card_id bigint, id bigint, memo personal.text, PRIMARY KEY (home, card_id, id),
			FOREIGN KEY (home, card_id) REFERENCES cards)`)
	c.writer.query(`INSERT INTO cards VALUES ('eu', 7, 1, 'canary-1-token'), ('eu', 8, 2, 'canary-2-token');
		INSERT INTO charges VALUES ('eu', 7, 1, 'canary-1-memo'), ('eu', 8, 1, 'canary-2-memo');
		INSERT INTO devices VALUES ('eu', 1, 1, 'canary-1-former'), ('eu', 2, 2, 'canary-2-former'), ('eu', 3, 4, 'canary-resent'), ('eu', 100, 2, 'short-lived')`)

	// Most of these rows are deleted before a checkpoint has their values.
	failures := make(chan error, 1)
	go func() {
		_, err := c.tryCommand("backup", "--name", "nightly")
		failures <- err
	}()
	for id := 100; len(failures) == 0; id++ {
		c.writer.query(fmt.Sprintf("DELETE FROM devices WHERE home = 'eu' AND id = %d; INSERT INTO devices VALUES ('eu', %d, 2, 'short-lived')", id, id+1))
	}
	require.NoError(t, <-failures)
	// The purge has then indexed the backup without the declaration.
	c.erase(3)
	c.waitForErasure(3, "t|")

	c.writer.query("ALTER TABLE cards RENAME CONSTRAINT cards_not_data_subject TO cards_data_subject")
	c.writer.query("DELETE FROM charges; DELETE FROM cards")
	c.writer.query("UPDATE devices SET person_id = 2, token = NULL WHERE id = 1; UPDATE devices SET person_id = 1, token = 'canary-1-resent' WHERE id = 2")
	c.writer.query("UPDATE devices SET person_id = 1, token = 'canary-resent' WHERE id = 3")
	c.erase(1)
	c.waitForErasure(1, "t|")
	assert.Empty(t, scanForCanaries(t, c.getBackupPath(), "canary-1-"))
	// The backup has the resent value as that of person 4.
	assert.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "canary-resent"))
	c.erase(4)
	c.waitForErasure(4, "t|")
	assert.Empty(t, scanForCanaries(t, c.getBackupPath(), "canary-resent"))
	c.destroy()

	c = startBackupCluster(t, settings)
	c.runCommand("restore", "nightly")
	c.writer.requireRows("NULL;canary-2-former;NULL;short-lived", "SELECT token FROM devices ORDER BY id")
	c.writer.requireRows("NULL|NULL;canary-2-token|canary-2-memo", "SELECT token, memo FROM cards c JOIN charges ON card_id = c.id ORDER BY c.id")
}

func TestErasureFollowsLaterDeclarationsOfDroppedTables(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	c.createTokenTable("cards", "not_data_subject")
	c.writer.query(`CREATE TABLE charges (home region, card_id bigint, id bigint, memo personal.text, PRIMARY KEY (home, id),
			CONSTRAINT charges_not_data_subject FOREIGN KEY (home, card_id) REFERENCES cards)`)
	c.writer.query(`INSERT INTO cards VALUES ('eu', 7, 1, 'canary-1-token'), ('eu', 8, 2, 'canary-2-token');
		INSERT INTO charges VALUES ('eu', 7, 1, 'canary-1-memo'), ('eu', 8, 2, 'canary-2-memo')`)
	c.runCommand("backup", "--name", "nightly")
	c.writer.query("ALTER TABLE cards RENAME CONSTRAINT cards_not_data_subject TO cards_data_subject")
	c.writer.query("ALTER TABLE charges RENAME CONSTRAINT charges_not_data_subject TO charges_data_subject")
	// Each TRUNCATE replaces the IDs of the tables.
	c.writer.query("TRUNCATE cards CASCADE")
	c.writer.query("DROP TABLE charges")
	c.writer.query("DROP TABLE cards")
	c.writer.query("TRUNCATE people CASCADE")
	c.erase(1)
	c.destroy()

	c = startBackupCluster(t, settings)
	c.runCommand("restore", "nightly")
	c.writer.requireRows("NULL|NULL;canary-2-token|canary-2-memo", "SELECT token, memo FROM cards c JOIN charges ON card_id = c.id ORDER BY c.id")
}

func TestDuplicateErasureWaitsForTheLedger(t *testing.T) {
	t.Parallel()
	c, _ := startBackupClusterWithPeople(t)
	c.writer.query("CREATE PROCEDURE forget(p_home region, p_id bigint) LANGUAGE plpgsql AS $$ BEGIN CALL domicile.erase('people', p_home, p_id); END $$")
	c.runCommand("backup", "--name", "nightly")
	sendWithKey := func(key string, statements ...string) (code string) {
		session := connect(t, c.Cluster, "eu-b")
		session.query("SET statement_timeout = '3s'; SET domicile.idempotency_key = '" + key + "'")
		for _, statement := range statements {
			if _, err := session.tryQuery(statement); err != nil {
				return getCode(err)
			}
		}
		return ""
	}
	const erasure, update = "CALL domicile.erase('people', 'eu', 1)", "UPDATE people SET score = 1 WHERE home = 'eu' AND id = 1"

	require.NoError(t, os.Rename(c.getBackupPath("eu"), c.getBackupPath("unmounted")))
	require.Equal(t, "40003", sendWithKey("erasure", erasure))
	require.Equal(t, "40003", sendWithKey("erasure", erasure))
	resender := connect(t, c.Cluster, "eu-a")
	waitUntil(t, "a resend gets the ID of a pending transaction", func() bool {
		resender.query("SET statement_timeout = '2s'; SET domicile.idempotency_key = 'erasure'")
		_, err := resender.tryQuery(erasure)
		if resender.query("RESET statement_timeout"); getTicket(err) == "" {
			return false
		}
		resender.requireRows("pending", buildStatusQuery(getTicket(err)))
		return true
	})
	require.Equal(t, "40003", sendWithKey("erasure", "BEGIN", erasure))
	require.Equal(t, "22023", sendWithKey("erasure", "BEGIN", update))
	require.Empty(t, sendWithKey("update", update))
	require.Equal(t, "23505", sendWithKey("update", update))
	c.writer.query("CALL domicile.defer('forget', 'eu', 2)")
	waitUntil(t, "the deferred call has been attempted", func() bool {
		return sumMetric(t, c.Cluster, `domicile_deferred_steps_total{outcome="retried"}`) > 0
	})
	c.writer.requireRows("canary-2-name", "SELECT name FROM people WHERE id = 2")
	c.writer.requireRows("pending", "SELECT state FROM domicile.deferred_calls")
	c.writer.requireRows("1|0|0", "SELECT count(*), count(acknowledged_at), count(purged_at) FROM domicile.erasures")

	require.NoError(t, os.Rename(c.getBackupPath("unmounted"), c.getBackupPath("eu")))
	waitUntil(t, "the erasure is acknowledged", func() bool { return sendWithKey("erasure", erasure) == "23505" })
	c.writer.requireRows("1", "SELECT count(acknowledged_at) FROM domicile.erasures WHERE subject_id = '1'")
	c.waitForErasure(2, "t|")
	c.requireBackupsPurged("canary-1-", "canary-2-")
}

func TestErasureAfterAnOlderRestoreReachesItsSubjectInANewerBackup(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	c.createTokenTable("cards", "data_subject")
	c.writer.query("CREATE TABLE guests (id serial PRIMARY KEY, name personal.text)")
	c.runCommand("backup", "--name", "older")
	c.writer.query(`INSERT INTO people (home, id, name) VALUES ('eu', 3, 'canary-kept-3'), ('eu', 4, 'canary-erased-4'), ('eu', 5, 'canary-erased-5');
		INSERT INTO cards VALUES ('eu', 10, 3, 'canary-kept-10'), ('eu', 11, 4, 'canary-erased-11');
		INSERT INTO guests (name) VALUES ('canary-kept-guest');
		UPDATE people SET name = 'canary-erased-1' WHERE home = 'eu' AND id = 1`)
	c.runCommand("backup", "--name", "newer")
	c.destroy()

	// Person 1 is in both backups, 4 is entered again and renamed, and 5 is only in the newer backup.
	c = startBackupCluster(t, settings)
	c.runCommand("restore", "older", "--take-over")
	c.writer.query("INSERT INTO people (home, id, name) VALUES ('eu', 4, 'canary-erased-4')")
	c.writer.query("UPDATE people SET name = 'renamed' WHERE home = 'eu' AND id = 4")
	guestID := c.writer.query("INSERT INTO guests (name) VALUES ('other') RETURNING id")
	c.writer.query("CALL domicile.erase('guests', 'eu', " + guestID + ")")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 4, 'both')")
	for _, id := range []int{1, 4, 5} {
		c.erase(id)
	}
	c.waitForErasure(5, "t|")
	c.requireBackupsPurged("canary-erased-")
	c.destroy()

	c = startBackupCluster(t, settings)
	c.runCommand("restore", "newer", "--take-over")
	c.writer.requireRows("canary-kept-3;NULL;NULL", "SELECT name FROM people WHERE id >= 3 ORDER BY id")
	c.writer.requireRows("canary-kept-10;NULL", "SELECT token FROM cards ORDER BY id")
	c.writer.requireRows("canary-kept-guest", "SELECT name FROM guests")
}

func TestDeferredErasureSurvivesARestoreUnlessItFailed(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	c.writer.query(`CREATE PROCEDURE forget(p_id bigint) LANGUAGE plpgsql AS $$
		BEGIN CALL domicile.erase('people', 'eu', p_id); IF p_id = 1 THEN RAISE EXCEPTION 'refused'; END IF; END $$`)
	c.writer.query(`CREATE TABLE guests (id int PRIMARY KEY, name personal.text, slot int UNIQUE);
		CREATE PROCEDURE forget_guest(p_id int) LANGUAGE plpgsql AS $$
		BEGIN CALL domicile.erase('guests', 'eu', p_id); UPDATE guests SET slot = 1 WHERE id = p_id; END $$`)
	c.writer.query("INSERT INTO guests SELECT i, 'guest' FROM generate_series(1, 8) i")
	c.runCommand("backup", "--name", "nightly")
	// These run concurrently, so most of them fail only after a successful dry run.
	c.writer.query("DO $$ BEGIN FOR i IN 1..8 LOOP CALL domicile.defer('forget_guest', i); END LOOP; END $$")
	c.writer.query("CALL domicile.defer('forget', 1)")
	waitUntil(t, "the calls have ended", func() bool { return c.writer.query("SELECT DISTINCT state FROM domicile.deferred_calls") == "failed" })
	c.writer.query("CALL domicile.defer('forget', 2)")
	waitUntil(t, "the deferred erasure is visible", func() bool { return c.writer.query("SELECT name FROM people WHERE id = 2") == "NULL" })
	c.destroy()

	c = startBackupCluster(t, settings)
	c.runCommand("restore", "nightly")
	c.writer.requireRows("canary-1-name;NULL", "SELECT name FROM people WHERE id > 0 ORDER BY id")
	c.writer.requireRows("7", "SELECT count(*) FROM guests WHERE name IS NOT NULL")
}
