package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
)

func TestErasureTellsTheHistoriesOfRestoredClustersApart(t *testing.T) {
	t.Parallel()
	original, settings := startBackupClusterWithPeople(t)
	original.writer.query("CREATE TABLE cards" + subjectColumns)
	original.writer.query("INSERT INTO cards VALUES ('eu', 1, 'a'), ('eu', 2, 'b')")
	original.runCommand("backup", "--name", "first")
	original.insertPerson(3)
	original.insertPerson(4)
	original.writer.query("ALTER TABLE cards ADD level bigint DEFAULT 1, ADD person_id bigint")
	original.writer.query("INSERT INTO cards VALUES ('eu', 3, 'c', 2, 1)")
	original.runCommand("backup", "--name", "second")

	c := startBackupCluster(t, settings)
	c.runCommand("restore", "first")
	original.runCommand("backup", "--name", "final")
	original.destroy()
	c.runCommand("backup", "take-over")
	c.writer.query("INSERT INTO people (home, id, name) VALUES ('eu', 3, 'canary-new-3'), ('eu', 4, 'canary-new-4')")
	c.writer.query("ALTER TABLE cards ADD person_id bigint")
	c.writer.query("UPDATE cards SET person_id = id WHERE home = 'eu'")
	c.writer.query("ALTER TABLE cards ADD CONSTRAINT cards_data_subject FOREIGN KEY (home, person_id) REFERENCES people")
	c.runCommand("backup", "--name", "third")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 3, 'former')")
	c.erase(1)
	c.destroy()

	c = startBackupCluster(t, settings)
	c.runCommand("restore", "final", "--take-over")
	assert.Equal(t, "NULL;canary-4-name", c.writer.query("SELECT name FROM people WHERE id >= 3 ORDER BY id"), "an adopted backup has the former holder")
	assert.Equal(t, "NULL;b;NULL", c.writer.query("SELECT name FROM cards ORDER BY id"), "person_id has another field number in the backup")
	c.writer.requireCode("55000", "CALL domicile.erase('people', 'eu', 4)")
	c.writer.query("CALL domicile.erase_reused_key('people', 'eu', 4, 'current')")
	c.waitForErasure(4, "t|")
	c.requireBackupsPurged("canary-3-", "canary-4-")
	for _, canary := range []string{"canary-new-3", "canary-new-4"} {
		assert.NotEmpty(t, scanForCanaries(t, c.getBackupPath(), canary), canary)
	}
}

func TestRestoreSkipsATentativeErasureThatThePurgeHasSettled(t *testing.T) {
	t.Parallel()
	c, settings := startBackupClusterWithPeople(t)
	c.runCommand("backup", "--name", "nightly")

	// A node that stops before it submits a deferred erasure leaves such an entry.
	newEntry := func(id string, timeout time.Duration) archive.Erasure {
		now := executor.ReadClock()
		stored := row.Row{}.AppendInt(0).AppendInt(int64(now)).AppendInt(0).AppendString("people").AppendString(id)
		return archive.Erasure{Kind: archive.Tentative, Position: txn.Position{Time: now.Add(timeout)}, Row: stored}
	}
	b, err := archive.Directory{Path: c.getBackupPath("eu"), Region: "eu"}.Open("nightly", "")
	require.NoError(t, err)
	defer b.Close()
	require.NoError(t, new(archive.LedgerWriter).Append(b, []archive.Erasure{newEntry("1", 0), newEntry("2", 24*time.Hour)}))
	waitUntil(t, "the ledger has a settlement", func() bool { return len(scanForCanaries(t, c.getBackupPath(), string(archive.Settlement))) > 0 })
	c.destroy()

	c = startBackupCluster(t, settings)
	c.runCommand("restore", "nightly")
	c.writer.requireRows("canary-1-name;NULL", "SELECT name FROM people WHERE id > 0 ORDER BY id")
}
