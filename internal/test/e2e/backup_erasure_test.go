package e2e

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

func (c backupCluster) readBackupFiles() map[string][]byte {
	files := map[string][]byte{}
	require.NoError(c.t, filepath.WalkDir(c.getBackupPath(), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = os.ReadFile(path)
		}
		return err
	}))
	return files
}

func TestAcknowledgedErasureSurvivesTheLossOfItsRegion(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu", "us"}, NodesPerZone: 2, BackupDirectory: t.TempDir()}
	c := startBackupCluster(t, settings)
	c.purgeCluster = createPurgeSchema(t, c.Cluster)
	c.erase(3)
	c.waitForErasure(3, "t|")
	for id := 1; id <= 3; id++ {
		c.insertPerson(id)
	}
	c.runCommand("backup", "--name", "nightly")
	c.erase(1)
	connect(t, c.Cluster, "us").query("CALL domicile.erase('people', 'eu', 2)")
	c.destroy()

	settings.NodesPerZone = 1
	c = startBackupCluster(t, settings)
	require.NotContains(t, c.runCommand("restore", "nightly"), "warning")
	c.writer.requireRows(liveCanary+";NULL;NULL;canary-3-name", "SELECT name FROM people ORDER BY id")
	c.writer.requireRows("NULL;NULL;canary-3-note", "SELECT body FROM notes ORDER BY person_id")

	// Nothing shows whether this cluster is a drill or the successor, so the backup stays and purged_at waits.
	files := c.readBackupFiles()
	c.erase(3)
	waitForCheckpoints(t, c.Cluster, 5)
	c.waitForErasure(3, "t|;f|eu-a-1,eu-b-1,eu-c-1,backup:nightly")
	require.Equal(t, files, c.readBackupFiles())
	c.runCommand("backup", "take-over")
	c.waitForErasure(3, "t|;t|")
	c.requireBackupsPurged("canary-1-", "canary-2-", "canary-3-")
}

func TestBackupLosesOnlyErasedSubjectsAndADrillChangesNothing(t *testing.T) {
	t.Parallel()
	const fillerCount = 60
	settings := devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: 2, BackupDirectory: t.TempDir()}
	c := startBackupCluster(t, settings)
	c.purgeCluster = createPurgeSchema(t, c.Cluster)
	c.writer.query("CREATE TABLE guests (home region, id text, name personal.text, PRIMARY KEY (home, id))")
	c.writer.query("INSERT INTO guests VALUES ('eu', 'a', 'canary-guest-a'), ('eu', 'b', 'canary-guest-b')")
	c.insertPerson(1)
	c.insertPerson(2)
	c.writer.query(`CREATE TABLE cards (home region, id bigint, person_id bigint, token personal.text, PRIMARY KEY (home, id),
			CONSTRAINT cards_data_subject FOREIGN KEY (home, person_id) REFERENCES people (home, id));
		CREATE TABLE charges (home region, card_id bigint, id bigint, memo personal.text, PRIMARY KEY (home, card_id, id),
			FOREIGN KEY (home, card_id) REFERENCES cards (home, id))`)
	c.writer.query("INSERT INTO cards VALUES ('eu', 2, 1, 'canary-1-token'), ('eu', 1, 2, 'canary-2-token')")
	c.writer.query("INSERT INTO charges VALUES ('eu', 2, 1, 'canary-1-memo'), ('eu', 1, 1, 'canary-2-memo')")
	c.writer.query(fmt.Sprintf("INSERT INTO people SELECT 'eu', 100 + i, '0', NULL, 0 FROM generate_series(1, %d) i", fillerCount))

	// Every value of the fillers is overwritten before the backup's scan reaches it.
	failures := make(chan error, 1)
	go func() {
		_, err := c.tryCommand("backup", "--name", "nightly", "--max-rows-per-second", "10")
		failures <- err
	}()
	for version := 1; len(failures) == 0; version++ {
		c.writer.query(fmt.Sprintf("UPDATE people SET name = '%d', score = score + 1 WHERE home = 'eu' AND id > 100; SELECT pg_sleep(0.3)", version))
	}
	require.NoError(t, <-failures)
	c.writer.query("DELETE FROM notes")
	c.writer.query("DROP TABLE notes, guests, charges, cards")
	c.writer.query("ALTER TABLE people RENAME TO members")
	c.writer.query("TRUNCATE members")
	c.writer.query("CALL domicile.erase('members', 'eu', 1); CALL domicile.erase('guests', 'eu', 'a')")
	c.writer.requireCode("42P01", "CALL domicile.erase('absent', 'eu', 1)")
	waitUntil(t, "the backup is purged", func() bool { return len(scanForCanaries(t, c.getBackupPath(), "canary-1-", "canary-guest-a")) == 0 })

	files := c.readBackupFiles()
	settings.NodesPerZone = 1
	drill := startBackupCluster(t, settings)
	require.NotContains(t, drill.runCommand("restore", "nightly"), "warning")
	drill.writer.requireRows("NULL|NULL;canary-2-name|canary-2-note", "SELECT name, body FROM people p JOIN notes ON person_id = p.id ORDER BY p.id")
	drill.writer.requireRows("NULL|NULL;canary-2-token|canary-2-memo", "SELECT token, memo FROM cards c JOIN charges ON card_id = c.id ORDER BY person_id")
	drill.writer.requireRows("NULL;canary-guest-b", "SELECT name FROM guests ORDER BY id")
	drill.writer.requireRows(fmt.Sprint(fillerCount), "SELECT count(*) FROM people WHERE home = 'eu' AND name = score::text")
	drill.writer.query("DELETE FROM people WHERE id = 0")
	drill.erase(2)
	drill.waitForErasure(2, "t|")
	drill.requireRefusal("belongs to the cluster", "backup", "delete", "nightly")
	require.Equal(t, files, c.readBackupFiles())
}
