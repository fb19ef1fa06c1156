package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// startContinuousCluster has a purge deadline under which the change log keeps its values for a minute.
func startContinuousCluster(t *testing.T, settings devcluster.Settings) backupCluster {
	settings.PurgeDeadline = 150 * time.Second
	cluster := devtest.Start(t, devtest.Options{Settings: settings})
	return backupCluster{purgeCluster{Cluster: cluster, t: t, writer: connect(t, cluster, "eu-a")}}
}

// readCommitTime returns the time of the position of the last commit of c, which must be homed.
func (c client) readCommitTime() string {
	position, isValid := txn.ParseToken(c.query("SHOW domicile.session_token"))
	require.True(c.t, isValid && position.Time > 0)
	return backup.FormatTime(position.Time)
}

var restorableRangePattern = regexp.MustCompile(`restorable from \S+ to ([^\s,]+)`)

func (c backupCluster) waitUntilRestorable(expected string) {
	c.t.Helper()
	waitUntil(c.t, "the backup has the time "+expected, func() bool {
		output, _ := c.tryCommand("backup", "list") // a region may be electing a leader
		match := restorableRangePattern.FindStringSubmatch(output)
		return match != nil && !parseTime(c.t, match[1]).Before(parseTime(c.t, expected))
	})
}

func parseTime(t *testing.T, text string) time.Time {
	parsed, err := time.Parse(time.RFC3339, text)
	require.NoError(t, err)
	return parsed
}

const transferSchema = `
	CREATE TABLE wallets (home region, id bigint, balance bigint, memo personal.text, PRIMARY KEY (home, id));
	CREATE TABLE transfers (home region, id bigint, PRIMARY KEY (home, id));
	CREATE TABLE global.rates (name text PRIMARY KEY, percent int);
	CREATE TABLE tickets (id serial PRIMARY KEY);
	CREATE PROCEDURE move_unit(p_id bigint, p_memo personal.text) LANGUAGE plpgsql AS $$
	BEGIN
		INSERT INTO transfers VALUES ('eu', p_id), ('us', p_id);
		UPDATE wallets SET balance = balance - 1, memo = p_memo WHERE home = 'eu' AND id = 1;
		UPDATE wallets SET balance = balance + 1 WHERE home = 'us' AND id = 1;
	END $$`

// Transfer n moves one unit from eu to us and sets the memo, so a consistent state is a function of one number.
func TestContinuousBackupRestoresOneTimeAfterTheLossOfZones(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu", "us"}, BackupDirectory: t.TempDir()}
	c := startContinuousCluster(t, settings)
	c.writer.query(transferSchema)
	c.writer.query("INSERT INTO wallets VALUES ('eu', 1, 0, 'canary-0'), ('us', 1, 0, NULL)")
	c.runCommand("backup", "--name", "main", "--continuous")
	var transferCount int
	transfer := func() {
		transferCount++
		waitUntil(t, "the transfer has committed", func() bool {
			_, err := c.writer.tryQuery(fmt.Sprintf("CALL move_unit(%d, 'canary-%[1]d')", transferCount))
			return err == nil || getCode(err) == "23505"
		})
	}

	// Whichever node writes the increments, it is lost once.
	for i, zone := range euZones {
		c.writer = connect(t, c.Cluster, euZones[(i+1)%len(euZones)])
		transfer()
		applyFault(t, c.Kill, zone)
		transfer()
		c.waitUntilRestorable(c.writer.readCommitTime())
		applyFault(t, c.Start, zone)
		waitUntilHealthy(t, c.GetNode(zone))
	}
	c.writer.query("INSERT INTO global.rates VALUES ('tax', 19)")
	c.writer.query("CREATE INDEX ON transfers (home, id DESC)")
	c.writer.query("INSERT INTO tickets DEFAULT VALUES")
	transfer()
	expectedCount, expectedTime := transferCount, c.writer.readCommitTime()
	transfer()
	c.writer.query("INSERT INTO tickets SELECT FROM generate_series(1, 2000)")
	lastTicket := c.writer.query("SELECT max(id) FROM tickets")
	c.writer.query("DROP TABLE global.rates")
	c.writer.query("DELETE FROM transfers")
	c.waitUntilRestorable(c.writer.readCommitTime())
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath("eu"), "canary-3"))
	require.Empty(t, scanForCanaries(t, c.getBackupPath("us"), "canary-"))
	c.destroy()

	c = startContinuousCluster(t, settings)
	c.requireRefusal("it is restorable from", "restore", "main", "--until", "0001-01-01T00:00:00Z")
	c.requireRefusal("it is restorable from", "restore", "main", "--until", time.Now().Format(time.RFC3339Nano))
	require.NotContains(t, c.runCommand("restore", "main", "--until", expectedTime), "warning")
	c.writer.requireRows(fmt.Sprintf("%d|%[1]d", expectedCount), "SELECT count(*), max(id) FROM transfers WHERE home = 'us'")
	c.writer.requireRows(fmt.Sprintf("%d|%[1]d", expectedCount), "SELECT count(*), max(id) FROM transfers WHERE home = 'eu'")
	c.writer.requireRows(fmt.Sprintf("-%d;%[1]d", expectedCount), "SELECT balance FROM wallets ORDER BY balance")
	c.writer.requireRows(fmt.Sprint("canary-", expectedCount), "SELECT memo FROM wallets WHERE home = 'eu'")
	c.writer.requireRows("19|1", "SELECT percent, (SELECT count(*) FROM tickets) FROM global.rates")
	c.writer.requireRows("t", "INSERT INTO tickets DEFAULT VALUES RETURNING id > "+lastTicket)
}

// findLastTableWrite returns the time of a change that has values of the newest table in the backup name.
func (c backupCluster) findLastTableWrite(name string) txn.Time {
	paths, err := filepath.Glob(c.getBackupPath("eu", name, "changes-0", "*", "*[0-9]-"+strings.Repeat("?", len(rand.Text()))))
	require.NoError(c.t, err)
	var last archive.Row
	for _, path := range paths {
		err := archive.VisitEncryptedRows(path, func(_, _ string, found archive.Row) error {
			if last.Key == nil || found.Key.GetRelation() > last.Key.GetRelation() {
				last = found
			}
			return nil
		})
		require.True(c.t, err == nil || os.IsNotExist(err), err) // a writer deletes its segment after a collision
	}
	return last.Position.Time
}

const ownerSchema = `
	CREATE TABLE people (home region, id bigint, name personal.text, phone personal.text, score bigint, PRIMARY KEY (home, id), UNIQUE (home, phone));
	CREATE TABLE notes (home region, person_id bigint, id bigint, body personal.text,
		PRIMARY KEY (home, person_id, id), FOREIGN KEY (home, person_id) REFERENCES people);
	CREATE TABLE cards (home region, id bigint, person_id bigint, PRIMARY KEY (home, id),
		CONSTRAINT cards_data_subject FOREIGN KEY (home, person_id) REFERENCES people);
	CREATE TABLE payments (home region, card_id bigint, id bigint, shop personal.text,
		PRIMARY KEY (home, card_id, id), FOREIGN KEY (home, card_id) REFERENCES cards);
	CREATE TABLE devices (home region, id bigint, person_id bigint, label personal.text, PRIMARY KEY (home, id))`

func TestContinuousBackupLosesOnlyErasedValues(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startContinuousCluster(t, settings)
	c.writer.query(ownerSchema)
	c.writer.query("INSERT INTO people VALUES ('eu', 0, '" + liveCanary + "', NULL, 0), ('eu', 4, 'former-4', NULL, 0), ('eu', 5, 'former-5', NULL, 0)")
	erased := c.insertPerson(1)
	c.runCommand("backup", "--name", "main", "--continuous")

	// Commits continue while the directory is away, and their changes follow once it is back.
	require.NoError(t, os.Rename(c.getBackupPath("eu"), c.getBackupPath("unmounted")))
	erased = append(erased, c.insertPerson(2)...)
	c.insertPerson(3)
	c.writer.query("UPDATE people SET name = 'erased-update' WHERE home = 'eu' AND id = 1")
	c.writer.query("UPDATE people SET score = 7 WHERE home = 'eu'")
	c.writer.query("INSERT INTO cards VALUES ('eu', 1, 2), ('eu', 2, 3); INSERT INTO payments VALUES ('eu', 1, 1, 'erased-shop'), ('eu', 2, 1, 'kept-shop')")
	c.writer.query("INSERT INTO notes VALUES ('eu', 4, 1, 'kept-former'), ('eu', 5, 1, 'erased-former')")
	c.writer.query("CREATE TABLE guests (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	c.writer.query("INSERT INTO guests VALUES ('eu', 1, 'erased-replaced')")
	c.writer.query("BEGIN; CREATE TABLE staged (home region, id bigint, name personal.text, PRIMARY KEY (home, id), UNIQUE (home, name));" +
		"INSERT INTO staged VALUES ('eu', 1, 'erased-staged'), ('eu', 2, 'kept-staged'); COMMIT")
	c.writer.query("DELETE FROM payments; DELETE FROM cards; DELETE FROM notes WHERE person_id > 3; DELETE FROM people WHERE id > 3")
	c.writer.query("INSERT INTO people VALUES ('eu', 4, 'erased-current', NULL, 0), ('eu', 5, 'kept-current', NULL, 0), ('eu', 6, 'erased-deleted', NULL, 0)")
	c.writer.query("ALTER TABLE guests RENAME TO old_guests; CREATE TABLE guests (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	c.writer.query("DELETE FROM people WHERE id = 6")
	waitUntil(t, "the metric shows the lag", func() bool { return readMetric(t, c.GetNode("eu-b"), "domicile_backup_archive_lag_seconds") > 5 })
	require.NoError(t, os.Rename(c.getBackupPath("unmounted"), c.getBackupPath("eu")))
	c.waitUntilRestorable(c.writer.readCommitTime())
	erased = append(erased, "erased-update", "erased-shop", "erased-former", "erased-staged", "erased-current", "erased-deleted", "erased-replaced")
	for _, canary := range erased {
		require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), canary), canary)
	}

	c.writer.query("UPDATE people SET phone = 'erased-unarchived' WHERE home = 'eu' AND id = 1")
	c.writer.query("CALL domicile.erase('people', 'eu', 1); UPDATE people SET name = 'kept-later' WHERE home = 'eu' AND id = 1")
	c.erase(2)
	c.erase(6)
	c.writer.query("CALL domicile.erase('staged', 'eu', 1)")
	c.writer.requireCode("55000", "CALL domicile.erase('guests', 'eu', 1)")
	c.writer.query("CALL domicile.erase_reused_key('guests', 'eu', 1, 'former')")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 4, 'current')")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 5, 'former')")
	c.writer.query("INSERT INTO devices VALUES ('eu', 1, 3, 'unbound')")
	c.waitUntilRestorable(c.writer.readCommitTime())
	waitUntil(t, "the backup is purged", func() bool { return len(scanForCanaries(t, c.getBackupPath(), append(erased, "erased-")...)) == 0 })
	for _, canary := range []string{"kept-shop", "kept-former", "kept-staged", "kept-current", "kept-later"} {
		require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), canary), canary)
	}

	// The rows of the schema change have committed at stagedAt, and its definitions take effect later.
	stagedAt, drill := c.findLastTableWrite("main"), startContinuousCluster(t, settings)
	drill.runCommand("restore", "main", "--until", backup.FormatTime(stagedAt-1))
	drill.writer.query("CREATE TABLE staged (id int PRIMARY KEY)")
	drill.writer.requireRows("0", "SELECT count(*) FROM staged")
	drill.destroy()
	drill = startContinuousCluster(t, settings)
	require.NotContains(t, drill.runCommand("restore", "main", "--until", backup.FormatTime(stagedAt)), "warning")
	drill.writer.requireRows(liveCanary+"|NULL|7;NULL|NULL|7;NULL|NULL|7;canary-3-name|canary-3-phone|7;former-4|NULL|7;NULL|NULL|7",
		"SELECT name, phone, score FROM people WHERE home = 'eu' ORDER BY id")
	drill.writer.requireRows("NULL;NULL;canary-3-note;kept-former;NULL", "SELECT body FROM notes WHERE home = 'eu' ORDER BY person_id")
	drill.writer.requireRows("NULL;kept-shop", "SELECT shop FROM payments WHERE home = 'eu' ORDER BY card_id")
	drill.writer.requireRows("NULL;kept-staged", "SELECT name FROM staged WHERE home = 'eu' ORDER BY id")
	drill.writer.requireCode("23505", "INSERT INTO people VALUES ('eu', 9, NULL, 'canary-3-phone', 0)")
	drill.writer.requireCode("23505", "INSERT INTO staged VALUES ('eu', 9, 'kept-staged')")

	c.writer.query("ALTER TABLE devices ADD CONSTRAINT devices_data_subject FOREIGN KEY (home, person_id) REFERENCES people")
	c.requireBackedUp("main", "unbound")
	c.eraseAfterRewrite("people", 3)
	c.waitUntilBackupsLack("unbound")
	c.runCommand("backup", "delete", "main")
	require.NoDirExists(t, c.getBackupPath("eu", "main"))
	waitUntil(t, "the metric is reset", func() bool { return readMetric(t, c.GetNode("eu-b"), "domicile_backup_archive_lag_seconds") == 0 })
}

// The recovery loses a commit that the archive has, so no later change may follow it.
func TestContinuousBackupEndsWithARecovery(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir(), CheckpointInterval: time.Second}
	c := startContinuousCluster(t, settings)
	c.writer.query("CREATE TABLE events (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	c.runCommand("backup", "--name", "main", "--continuous")
	connect(t, c.Cluster, "eu-c").query("INSERT INTO events VALUES ('eu', 1, 'kept')")
	waitForCheckpoints(t, c.Cluster, 2)
	applyFault(t, c.Kill, "eu-c")
	insertEvents := func(session client, rows string) {
		waitUntil(t, "the logs have leaders", func() bool {
			_, err := session.tryQuery("INSERT INTO events VALUES " + rows + " ON CONFLICT DO NOTHING")
			return err == nil
		})
	}
	insertEvents(c.writer, "('eu', 2, 'lost'), ('eu', 3, 'erased')")
	c.waitUntilRestorable(c.writer.readCommitTime())
	applyFault(t, c.Kill, "eu")
	applyFaultToAll(t, c.Wipe, "eu-a", "eu-b")
	applyFault(t, c.Start, "eu")
	recoverOnceReady(t, c.Cluster, "The longest copy of partition 0 of eu is on eu-c-1")
	c.writer = connect(t, c.Cluster, "eu-c")
	insertEvents(c.writer, "('eu', 4, 'later')")
	waitUntil(t, "the backup has ended", func() bool {
		output, _ := c.tryCommand("backup", "list")
		return strings.Contains(output, "'domicile recover' has run")
	})
	c.writer.query("CALL domicile.erase('events', 'eu', 3)")
	c.writer.query("INSERT INTO events VALUES ('eu', 2, 'another holder')")
	c.writer.requireCode("55000", "CALL domicile.erase('events', 'eu', 2)")
	c.writer.query("CALL domicile.erase_reused_key('events', 'eu', 2, 'current')")
	c.destroy()

	c = startContinuousCluster(t, settings)
	c.runCommand("restore", "main")
	c.writer.requireRows("1|kept;2|lost;3|NULL", "SELECT id, name FROM events WHERE home = 'eu' ORDER BY id")
}
