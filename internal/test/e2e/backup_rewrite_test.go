package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/archive/archivetest"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// In the released cluster, card 11 has had a second holder since the backup.
func TestSuccessorThatRestoredABackupBeforeItsConversionGetsItsHolders(t *testing.T) {
	t.Parallel()
	earlier := devtest.Create(t, devtest.Options{Settings: upgradeSettings})
	runTar(t, "-xJf", releases["74db538"].archive, "-C", earlier.GetDirectory(), "data", "backups")
	c := startBackupCluster(t, devcluster.Settings{Regions: upgradeSettings.Regions, BackupDirectory: filepath.Join(earlier.GetDirectory(), "backups")})
	// The released cluster adds such an entry when it erases a person.
	recordErasure := func(id string) {
		now := executor.ReadClock()
		stored := row.Row{}.AppendInt(0).AppendInt(int64(now)).AppendInt(0).AppendString("people").AppendString(id)
		archivetest.WriteLedgerFile(t, c.getBackupPath("eu", "released"), []archive.Erasure{{Position: txn.Position{Era: 1000, Time: now}, Row: stored}})
	}
	recordErasure("4")
	c.runCommand("restore", "released")
	recordErasure("2")

	require.NoError(t, earlier.Up(t.Context()))
	eu := connect(t, earlier, "eu-a")
	waitUntil(t, "the upgraded cluster acknowledges an erasure", func() bool {
		_, err := eu.tryQuery("CALL domicile.erase_reused_key('cards', 'eu', 11, 'current')")
		return err == nil
	})
	killAllNodes(t, earlier)

	require.NotContains(t, c.runCommand("backup", "take-over"), "pending")
	c.writer.requireRows("canary-first-token;NULL", "SELECT token FROM cards WHERE home = 'eu' ORDER BY id")
	c.writer.requireRows("canary-1;NULL", "SELECT name FROM people WHERE home = 'eu' AND id <= 2 ORDER BY id")
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "canary-first-token"))
	c.writer.query("CALL domicile.erase('cards', 'eu', 11)")
	waitUntil(t, "the backup is purged", func() bool { return len(scanForCanaries(t, c.getBackupPath(), "canary-first-token")) == 0 })
	require.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), "canary-note"))
}

func TestErasureStaysPendingOnABackupWithARowOfUnknownOwner(t *testing.T) {
	t.Parallel()
	c, _ := startBackupClusterWithPeople(t)
	c.createTokenTable("cards", "not_data_subject")
	c.writer.query("INSERT INTO cards VALUES ('eu', 7, NULL, 'canary-1-first-token')")
	c.runCommand("backup", "--name", "undecided")
	c.writer.query("UPDATE cards SET person_id = 1, token = 'canary-1-second-token'")
	c.writer.query("ALTER TABLE cards RENAME CONSTRAINT cards_not_data_subject TO cards_data_subject")
	c.writer.query("CALL domicile.erase('notes', 'eu', 2)")
	c.writer.query("SET statement_timeout = '6s'")
	c.writer.requireCode("40003", "CALL domicile.erase('people', 'eu', 1)")
	c.writer.query("RESET statement_timeout")
	c.runCommand("backup", "--name", "later")
	waitForCheckpoints(t, c.Cluster, 3)
	c.writer.requireRows("t|t", "SELECT acknowledged_at IS NULL, purged_at IS NULL FROM domicile.erasures WHERE subject_id = '1'")
	waitUntil(t, "the erasure names the backup", func() bool {
		return strings.Contains(c.writer.query("SELECT pending_nodes FROM domicile.erasures WHERE subject_id = '1'"), "backup:undecided")
	})
	c.runCommand("backup", "delete", "undecided")
	c.waitForErasure(1, "t|")
	c.requireBackupsPurged("canary-1-")
}

// Each link may lead to the other node. No person has a value, and the accounts of the last two cards have no rows.
func TestBackupBindsEachRowToItsOwnersOnOtherNodes(t *testing.T) {
	t.Parallel()
	const personCount = 40
	settings := devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: 2, BackupDirectory: t.TempDir()}
	c := startBackupCluster(t, settings)
	c.writer.query(`CREATE TABLE people (home region, id bigint, PRIMARY KEY (home, id));
		CREATE TABLE accounts (home region, id bigint, person_id bigint, kind int, PRIMARY KEY (home, id), UNIQUE (home, id, kind),
			CONSTRAINT accounts_data_subject FOREIGN KEY (home, person_id) REFERENCES people);
		CREATE TABLE cards (home region, id bigint, account_id bigint, kind int, token personal.text, PRIMARY KEY (home, id),
			CONSTRAINT cards_data_subject FOREIGN KEY (home, account_id, kind) REFERENCES accounts (home, id, kind))`)
	c.writer.query(fmt.Sprintf(`INSERT INTO people SELECT 'eu', i FROM generate_series(1, %d) i;
		INSERT INTO accounts SELECT 'eu', 100 + i, i, 0 FROM generate_series(1, %[1]d) i;
		INSERT INTO cards SELECT 'eu', 200 + i, 100 + i, NULL, 'token' FROM generate_series(1, %[1]d + 2) i`, personCount))
	waitForCheckpoints(t, c.Cluster, 2)
	c.runCommand("backup", "--name", "nightly")
	c.writer.query(fmt.Sprintf("DO $$ BEGIN FOR i IN 1..%d BY 2 LOOP CALL domicile.erase('people', 'eu', i); END LOOP; CALL domicile.erase('accounts', 'eu', 101 + %[1]d); END $$", personCount))
	c.destroy()

	c = startBackupCluster(t, settings)
	c.runCommand("restore", "nightly")
	c.writer.requireRows(fmt.Sprintf("0|%d|%[1]d;1|%[1]d|0", personCount/2+1), "SELECT id % 2, count(*), count(token) FROM cards WHERE home = 'eu' GROUP BY 1 ORDER BY 1")
}

func TestOriginalClusterDoesNotTakeOverTheBackupOfAnEarlierDrill(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	c.runCommand("backup", "--name", "nightly")
	directory := archive.Directory{Path: c.getBackupPath("eu"), Region: "eu"}
	b, err := directory.Open("nightly", "")
	require.NoError(t, err)
	b.Close()
	rows := []archive.Row{{Key: txn.NewKey(0, 1024).AppendInt(1)}}
	archivetest.WriteBackup(t, directory, archive.Header{Name: "drill", ID: "id", Lineage: b.Lineage, WriterID: "drill", Regions: settings.Regions}, txn.Seal{Era: 1}, rows, rows)
	c.requireRefusal("no record of a restore", "backup", "take-over")
	c.requireRefusal("does not belong", "backup", "delete", "drill")
	c.erase(1)
	require.FileExists(t, c.getBackupPath("eu", "drill", "rows-0000-000000"))
}
