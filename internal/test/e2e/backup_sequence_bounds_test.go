package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

func TestRestoreSkipsTheValuesThatALaterResetHides(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startContinuousCluster(t, settings)
	c.writer.query(`CREATE SEQUENCE rewound; CREATE SEQUENCE restarted; CREATE SEQUENCE falling INCREMENT -1; CREATE SEQUENCE recreated; CREATE SEQUENCE earlier;
		CREATE TABLE marks (home region, id int, PRIMARY KEY (home, id))`)
	c.runCommand("backup", "--name", "week", "--continuous")
	drawValues := func(name string) string {
		return c.writer.query("SELECT max(abs(nextval('" + name + "'))) FROM generate_series(1, 5000)")
	}
	c.writer.query("SELECT setval('earlier', 100000)")
	drawValues("earlier")
	c.writer.query("SELECT setval('earlier', 7)")
	c.writer.query("INSERT INTO marks VALUES ('eu', 1)")
	restoredTime, lastValues := c.writer.readCommitTime(), map[string]string{}
	for name, resets := range map[string][2]string{
		"rewound":   {"SELECT setval('rewound', 50000)", "SELECT setval('rewound', 2)"},
		"falling":   {"SELECT setval('falling', -50000)", "SELECT setval('falling', -2)"},
		"restarted": {"ALTER SEQUENCE restarted RESTART 50000", "ALTER SEQUENCE restarted RESTART"},
		"recreated": {"DROP SEQUENCE recreated; CREATE SEQUENCE recreated", "DROP SEQUENCE recreated"},
	} {
		c.writer.query(resets[0])
		lastValues[name] = drawValues(name)
		c.writer.query(resets[1])
	}
	c.writer.query("INSERT INTO marks VALUES ('eu', 2)")
	c.waitUntilRestorable(c.writer.readCommitTime())
	c.destroy()

	c = startContinuousCluster(t, settings)
	require.NotContains(t, c.runCommand("restore", "week", "--until", restoredTime, "--take-over"), "warning")
	for name, last := range lastValues {
		require.Equal(t, "t", c.writer.query("SELECT abs(nextval('"+name+"')) > "+last), name)
	}
	require.Equal(t, "8", c.writer.query("SELECT nextval('earlier')"))
}

// Without its last increments, the chain of us is that of a region that was down. The chain of world is in the directory of eu.
func TestRestoreSkipsTheValuesBeyondTheEndOfALaggingHome(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu", "us"}, BackupDirectory: t.TempDir()}
	c := startContinuousCluster(t, settings)
	c.writer.query("CREATE TABLE riders (home region, id bigserial, PRIMARY KEY (home, id))")
	c.runCommand("backup", "--name", "week", "--continuous")
	c.writer.query("INSERT INTO riders (home) VALUES ('eu')")
	c.waitUntilRestorable(c.writer.readCommitTime())
	listLaggingFiles := func() []string {
		paths, err := filepath.Glob(c.getBackupPath("*", "week", "changes-[12]", "*", strings.Repeat("[0-9]", 12)))
		require.NoError(t, err)
		return paths
	}
	isRetained := map[string]bool{}
	for _, path := range listLaggingFiles() {
		isRetained[path] = true
	}
	c.writer.query("INSERT INTO riders (home) SELECT 'eu' FROM generate_series(1, 5000)")
	c.waitUntilRestorable(c.writer.readCommitTime())
	lastKey := c.writer.query("SELECT max(id) FROM riders WHERE home = 'eu'")
	c.destroy()
	for _, path := range listLaggingFiles() {
		if !isRetained[path] {
			require.NoError(t, os.Remove(path))
		}
	}

	c = startContinuousCluster(t, settings)
	c.runCommand("restore", "week")
	c.writer.requireRows("1", "SELECT count(*) FROM riders WHERE home = 'eu'")
	c.writer.requireRows("t", "INSERT INTO riders (home) VALUES ('eu') RETURNING id > "+lastKey)
}

func TestRestoreNamesTheNewerBackupsThatItCannotRead(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startBackupCluster(t, settings)
	c.writer.query("CREATE SEQUENCE tickets")
	for _, name := range []string{"older", "damaged", "later-release"} {
		c.runCommand("backup", "--name", name)
	}
	c.destroy()
	require.NoError(t, os.Truncate(c.getBackupPath("eu", "damaged", "header"), 30))
	header, err := os.ReadFile(c.getBackupPath("eu", "later-release", "header"))
	require.NoError(t, err)
	header[len("domicile backup\n")+3]++
	require.NoError(t, os.WriteFile(c.getBackupPath("eu", "later-release", "header"), header, 0o600))

	c = startBackupCluster(t, settings)
	const refusal = "repeat with --ignore-unreadable-backups"
	c.requireRefusal(refusal, "restore", "older")
	output := c.runCommand("restore", "older", "--ignore-unreadable-backups")
	require.Contains(t, output, `warning: region eu cannot read all of backup "later-release"`)
	c.requireRefusal(refusal, "backup", "take-over")
	require.NoError(t, os.RemoveAll(c.getBackupPath("eu", "later-release")))
	require.Contains(t, c.runCommand("backup", "take-over"), `warning: region eu cannot read all of backup "damaged"`)
}

func TestRestoreRefusesAClusterWithASlotOrABackup(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	c := startBackupCluster(t, settings)
	c.writer.query("CREATE TABLE trips (id int PRIMARY KEY)")
	c.runCommand("backup", "--name", "monday")
	c.destroy()

	c = startBackupCluster(t, settings)
	c.writer.query("SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')")
	c.requireRefusal(`replication slot "warehouse"`, "restore", "monday")
	c.writer.query("SELECT pg_drop_replication_slot('warehouse')")
	c.runCommand("restore", "monday")
	c.destroy()

	c = startBackupCluster(t, settings)
	c.runCommand("backup", "--name", "successor")
	c.requireRefusal("has had a backup", "restore", "monday")
	c.destroy()

	c = startBackupCluster(t, settings)
	c.writer.query(`SELECT domicile.backup_command('{"Version": 4, "Command": "begin_restore", "JobID": "job"}')`)
	c.writer.requireCode("55000", "SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')")
	c.requireRefusal("a restore of this cluster is in progress", "backup", "--name", "during")
}
