package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// The first change that the restore omits is DDL, so its position is the end of an era.
func TestSuccessorOfARestoreJustBeforeDDLKnowsTheNewerBackups(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startContinuousCluster(t, settings)
	c.writer.query(`CREATE TABLE riders (home region, id bigint, name personal.text, PRIMARY KEY (home, id));
		CREATE TABLE cards (home region, id bigint, token personal.text, PRIMARY KEY (home, id)); CREATE SEQUENCE tickets`)
	c.runCommand("backup", "--name", "changes", "--continuous")
	c.writer.query("INSERT INTO riders VALUES ('eu', 1, 'Ada'), ('eu', 2, 'Bob'); INSERT INTO cards VALUES ('eu', 1, 'first'), ('eu', 2, 'second')")
	restoredTime := c.writer.readCommitTime()
	c.writer.query("ALTER TABLE cards ADD added_by bigint, ADD rider_id bigint")
	c.writer.query("UPDATE cards SET rider_id = id, added_by = 3 - id WHERE home = 'eu'")
	c.writer.query("INSERT INTO cards VALUES ('eu', 3, 'later', 2, 1)")
	c.runCommand("backup", "--name", "nightly")
	c.waitUntilRestorable(c.writer.readCommitTime())

	successor := startContinuousCluster(t, settings)
	successor.runCommand("restore", "changes", "--until", restoredTime)
	lastTicket := c.writer.query("SELECT max(nextval('tickets')) FROM generate_series(1, 5000)")
	c.writer.query("UPDATE cards SET added_by = 1 WHERE home = 'eu'")
	c.waitUntilRestorable(c.writer.readCommitTime())
	c.destroy()
	successor.runCommand("backup", "take-over")
	require.Equal(t, "t", successor.writer.query("SELECT nextval('tickets') > "+lastTicket))

	// rider_id gets the field number that added_by has in nightly.
	successor.runCommand("backup", "delete", "changes")
	successor.writer.query("ALTER TABLE cards ADD rider_id bigint")
	successor.writer.query("UPDATE cards SET rider_id = id WHERE home = 'eu'")
	successor.writer.query("ALTER TABLE cards ADD CONSTRAINT cards_data_subject FOREIGN KEY (home, rider_id) REFERENCES riders")
	successor.writer.query("CALL domicile.erase('riders', 'eu', 1)")
	successor.destroy()
	c = startContinuousCluster(t, settings)
	c.runCommand("restore", "nightly")
	c.writer.requireRows("1|NULL;2|second;1|NULL", "SELECT rider_id, token FROM cards WHERE home = 'eu' ORDER BY id")
}

func TestDamagedIncrementsLeaveOnlyTheEarlierTimes(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startContinuousCluster(t, settings)
	c.writer.query("CREATE TABLE payments (home region, id int, PRIMARY KEY (home, id))")
	c.runCommand("backup", "--name", "week", "--continuous")
	c.writer.query("INSERT INTO payments VALUES ('eu', 1)")
	restoredTime := c.writer.readCommitTime()
	c.waitUntilRestorable(restoredTime)
	listDescriptions := func() []string {
		paths, err := filepath.Glob(c.getBackupPath("eu", "week", "changes-0", "*", strings.Repeat("[0-9]", 12)))
		require.NoError(t, err)
		return paths
	}
	intactCount := len(listDescriptions())
	c.writer.query("INSERT INTO payments VALUES ('eu', 2)")
	waitUntil(t, "the chain has doubled", func() bool { return len(listDescriptions()) > 2*intactCount+4 })

	// An interrupted command leaves an empty directory.
	require.NoError(t, os.Mkdir(c.getBackupPath("eu", "monday"), 0o700))
	c.requireRefusal("--force", "backup", "delete", "monday")
	c.runCommand("backup", "delete", "monday", "--force")
	require.NoDirExists(t, c.getBackupPath("eu", "monday"))
	c.destroy()

	c = startContinuousCluster(t, settings)
	chainPath, movedPath := c.getBackupPath("eu", "week", "changes-0"), filepath.Join(t.TempDir(), "moved")
	require.NoError(t, os.Rename(chainPath, movedPath))
	c.requireRefusal("changes-0", "restore", "week")
	require.NoError(t, os.Rename(movedPath, chainPath))
	paths := listDescriptions()
	// The repository may lack the end of the very last increment.
	for _, path := range paths[len(paths)-2:] {
		require.NoError(t, os.Remove(path))
	}
	c.requireRefusal(filepath.Base(paths[len(paths)-2]), "restore", "week")
	paths = paths[:len(paths)-2]
	for _, path := range []string{paths[len(paths)-1], paths[len(paths)/2]} {
		require.NoError(t, os.WriteFile(path, make([]byte, 100), 0o600))
		require.Contains(t, c.runCommand("backup", "list"), "restorable from")
		c.requireRefusal("choose a time with --until", "restore", "week")
	}
	c.runCommand("restore", "week", "--until", restoredTime)
	c.writer.requireRows("1", "SELECT id FROM payments WHERE home = 'eu'")
}
