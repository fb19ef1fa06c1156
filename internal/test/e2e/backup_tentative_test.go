package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/coordinator"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// openRepository returns the repository of home eu as the writer of the backup name sees it, and that backup.
func (c backupCluster) openRepository(name string) (*repository.Repository, repository.Backup) {
	b, err := archive.Directory{Path: c.getBackupPath("eu"), Region: "eu"}.Open(name, "")
	require.NoError(c.t, err)
	defer b.Close()
	r := repository.Open(c.getBackupPath("eu"), "", b.Lineage, b.WriterID)
	require.NoError(c.t, r.Refresh())
	return r, r.FindBackup(b.ID)
}

func (c backupCluster) countTentativeErasures(backupName string) int {
	r, b := c.openRepository(backupName)
	return len(r.ListTentativeErasures(b))
}

// unrelatedTables implements repository.Cluster.
type unrelatedTables struct{}

func (unrelatedTables) ListRelatedSubjects(request holder.Request, _ []repository.Backup) []holder.Subject {
	return []holder.Subject{request.Subject}
}

func TestRestoreOmitsAndListsTheTentativeErasuresThatThePurgeHasNotSettled(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	c.runCommand("backup", "--name", "nightly")

	// A node that stops before it submits a deferred erasure leaves such an entry.
	r, b := c.openRepository("nightly")
	recordAttempt := func(id int64, number int, timeout time.Duration) {
		request := holder.Request{TableName: "people", KeyText: fmt.Sprint(id)}
		for _, table := range b.Tables {
			if table.Name == request.TableName {
				request.Subject = holder.Subject{Table: holder.Table(table.TableIdentity), Key: string(txn.Key{}.AppendInt(id))}
			}
		}
		attempt := repository.Attempt{Transaction: txn.ID{Origin: 1, Serial: uint64(id)}, Number: number, CommitDeadline: executor.ReadClock().Add(timeout)}
		require.NoError(t, r.RecordAttempt(unrelatedTables{}, attempt, []repository.Commit{{Request: request}}))
	}
	recordAttempt(2, 1, 24*time.Hour)
	recordAttempt(1, 1, 0)
	waitUntil(t, "the purge has settled one attempt", func() bool { return c.countTentativeErasures("nightly") == 1 })
	c.destroy()
	// This deadline shortens the wait of each restore for the outcome.
	recordAttempt(2, 2, 0)

	for flag, expected := range map[string]string{"--ignore-tentative-erasures=false": "NULL|NULL", "--ignore-tentative-erasures": "canary-2-name|canary-2-note"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			drill := startBackupCluster(t, settings)
			// A restore that is interrupted at its report has changed nothing, so the next one is accepted.
			manifest, err := devcluster.ReadManifest(drill.GetDirectory())
			require.NoError(t, err)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			_, err = (&coordinator.Cluster{Nodes: manifest.ListBackupNodes()}).Restore(ctx, "nightly", coordinator.RestoreOptions{ReportTentativeErasure: func(string) { cancel() }})
			require.Error(t, err)
			require.Error(t, ctx.Err())
			output := drill.runCommand("restore", "nightly", flag)
			require.Contains(t, output, `unknown (table "people", home "eu", key 2)`)
			require.NotContains(t, output, "key 1")
			drill.writer.requireRows("canary-1-name|canary-1-note;"+expected, "SELECT name, body FROM people p JOIN notes ON person_id = p.id ORDER BY p.id")
		})
	}
}

func TestTentativeErasureSelectsAHolderThatOnlyChangesHave(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startContinuousCluster(t, settings)
	c.writer.query(ownerSchema)
	c.writer.query(`CREATE PROCEDURE forget() LANGUAGE plpgsql AS $$ BEGIN
		CALL domicile.erase_reused_key('people', 'eu', 1, 'former'); CALL domicile.erase_reused_key('people', 'eu', 2, 'current'); END $$`)
	c.runCommand("backup", "--name", "main", "--continuous")
	c.reuseKeys("alice", 1, 2)
	firstHoldersAt := c.writer.readCommitTime()
	c.reuseKeys("bob", 1, 2)
	lastHoldersAt := c.writer.readCommitTime()
	c.waitUntilRestorable(lastHoldersAt)
	keyStores, err := filepath.Glob(c.getBackupPath("eu", "*", "keys"))
	require.NoError(t, err)
	require.Len(t, keyStores, 2)
	unpurged := filepath.Join(t.TempDir(), "keys")
	require.NoError(t, os.CopyFS(unpurged, os.DirFS(keyStores[0])))
	c.writer.query("CALL domicile.defer('forget')")
	c.waitForErasure(1, "t|")
	c.destroy()

	// A cluster that is lost before it records the commit leaves the ledger without its last batches, and has destroyed no secret.
	for _, path := range keyStores {
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.CopyFS(path, os.DirFS(unpurged)))
	}
	for c.countTentativeErasures("main") == 0 {
		paths, err := filepath.Glob(c.getBackupPath("eu", "*", "ledger", "????????????"))
		require.NoError(t, err)
		slices.SortFunc(paths, func(a, b string) int { return strings.Compare(filepath.Base(b), filepath.Base(a)) })
		for _, path := range paths {
			if filepath.Base(path) == filepath.Base(paths[0]) {
				require.NoError(t, os.Remove(path))
			}
		}
	}
	for until, expected := range map[string]string{firstHoldersAt: "NULL;canary-alice-2", lastHoldersAt: "canary-bob-1;NULL"} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			drill := startContinuousCluster(t, settings)
			drill.runCommand("restore", "main", "--until", until)
			drill.writer.requireRows(expected, "SELECT name FROM people WHERE home = 'eu' ORDER BY id")
		})
	}
}
