package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func runOperatorCommand(t *testing.T, cluster *devtest.Cluster, arguments ...string) (string, error) {
	arguments = append(arguments, "--config", filepath.Join(cluster.GetDirectory(), "config.json"))
	output, err := exec.CommandContext(newProgressContext(t), devtest.BuildExecutable(t), arguments...).CombinedOutput()
	return string(output), err
}

// recoverOnceReady repeats the dry run for eu until it prints expectedPlan and no fork, and then accepts the loss.
func recoverOnceReady(t *testing.T, cluster *devtest.Cluster, expectedPlan string) string {
	t.Helper()
	waitUntil(t, "recover says "+expectedPlan, func() bool {
		output, _ := runOperatorCommand(t, cluster, "recover", "eu")
		return strings.Contains(output, expectedPlan) && strings.Contains(output, "pass --accept-data-loss") &&
			!strings.Contains(output, "not answer") && !strings.Contains(output, "--accept-fork")
	})
	output, err := runOperatorCommand(t, cluster, "recover", "eu", "--accept-data-loss")
	require.NoError(t, err, output)
	require.NoError(t, cluster.Up(newProgressContext(t)))
	return output
}

func TestRecoverTakesBackTheCommitsThatOnlyAMirrorHas(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, CheckpointInterval: time.Second}})
	session := connect(t, cluster, "eu-a")
	session.query("CREATE TABLE riders (home region, id bigint, balance bigint, name personal.text, PRIMARY KEY (home, id), UNIQUE (home, name))")
	session.query("INSERT INTO riders VALUES ('eu', 1, 10, 'Ada'), ('eu', 2, 20, 'Bo')")
	session.requireRows("2", "SELECT count(*) FROM riders WHERE home = 'eu'")
	waitForCheckpoints(t, cluster, 1)

	applyFault(t, cluster.Kill, "eu-a")
	session = connect(t, cluster, "eu-b")
	session.query("INSERT INTO riders VALUES ('eu', 3, 30, 'Cy')")
	session.query("CALL domicile.erase('riders', 'eu', 2)")
	session.query("INSERT INTO riders VALUES ('eu', 4, 40), ('us', 4, -40)")
	// Checkpoints in us let its mirror truncate whatever eu has released.
	checkpointCount := readMetric(t, cluster.GetNode("us-a"), "domicile_checkpoints_total")
	waitUntil(t, "us has checkpointed", func() bool {
		return readMetric(t, cluster.GetNode("us-a"), "domicile_checkpoints_total") >= checkpointCount+4
	})
	applyFault(t, cluster.Wipe, "eu-b")
	applyFault(t, cluster.Wipe, "eu-c")
	applyFault(t, cluster.Start, "eu")
	recoverOnceReady(t, cluster, "Region us returns the commits")

	session = connect(t, cluster, "eu-b")
	session.requireRows("100", "SELECT sum(balance) FROM riders WHERE home = 'eu'")
	session.requireRows("Ada", "SELECT name FROM riders WHERE home = 'eu' AND id <= 2 AND name IS NOT NULL")
	session.requireCode("XX001", "SELECT name FROM riders WHERE home = 'eu' AND id = 3")
	session.requireRows("3", "SELECT id FROM riders WHERE home = 'eu' AND name IS NOT NULL AND domicile.resolve(domicile.ref(name)) IS NULL")
	session.query("UPDATE riders SET balance = balance + 1")
	session.query("UPDATE riders SET name = 'Di' WHERE home = 'eu' AND id = 3")
	session.requireRows("Di", "SELECT name FROM riders WHERE home = 'eu' AND id = 3")
	requireEqualDigests(t, cluster)
}

func TestRecoverRevivesReplacementsThatLostTheirDisks(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	for _, name := range []string{"eu-a-1", "eu-b-1"} {
		_, err := cluster.ReplaceNode(newProgressContext(t), name)
		require.NoError(t, err)
	}
	applyFault(t, cluster.Wipe, "eu-a")
	connect(t, cluster, "eu-c").query("CREATE TABLE riders (id bigint PRIMARY KEY, name personal.text)")
	connect(t, cluster, "eu-c").query("INSERT INTO riders VALUES (1, 'Ada')")
	applyFault(t, cluster.Wipe, "eu-b")
	applyFault(t, cluster.Start, "eu")
	recoverOnceReady(t, cluster, "The longest copy of partition 0 of eu is on eu-c-1")
	connect(t, cluster, "eu-a").requireRows("Ada", "SELECT name FROM riders")
}

func TestRecoverReportsARegionWithoutAUsableCheckpoint(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, CheckpointInterval: 300 * time.Millisecond}})
	waitForCheckpoints(t, cluster, 1)
	changeAllDisks(t, cluster, func(directory string) {
		tables, err := filepath.Glob(filepath.Join(directory, "rows", "*.sst"))
		require.NoError(t, err)
		for _, path := range tables {
			require.NoError(t, os.Remove(path))
		}
	})
	applyFault(t, cluster.Start, "eu")
	waitUntil(t, "recover names the lost checkpoints", func() bool {
		output, err := runOperatorCommand(t, cluster, "recover", "eu")
		return err != nil && strings.Contains(output, "No running node has a usable checkpoint of the rows of eu-a-1, eu-b-1, eu-c-1")
	})
}

// The second node of each zone has the log of world. The first nodes survive, and two have executed more of it than zone c has.
func TestRecoverLeavesNoNodeBeyondTheLogOfWorld(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: 2}})
	session := connect(t, cluster, "eu-a-1")
	session.query("CREATE TABLE accounts (home region, id int, balance int, PRIMARY KEY (home, id))")
	session.query("INSERT INTO accounts SELECT 'world', id, 0 FROM generate_series(1, 100) id")
	applyFault(t, cluster.Kill, "eu-c")
	session.query("UPDATE accounts SET balance = 1 WHERE home = 'world'")
	// The commit is lost only if eu-a-1 has executed it, and no node spools it between the two wipes.
	session.requireRows("100", "SELECT sum(balance) FROM accounts WHERE home = 'world'")
	require.NoError(t, cluster.Cut(t.Context(), "eu-a", "eu-b"))
	applyFault(t, cluster.Wipe, "eu-a-2")
	applyFault(t, cluster.Wipe, "eu-b-2")
	require.NoError(t, cluster.Heal(t.Context()))
	removeSpools(t, cluster, "eu-a-1")
	removeSpools(t, cluster, "eu-b-1")
	applyFault(t, cluster.Start, "eu")
	waitUntil(t, "recover names the node with the lost commit", func() bool {
		output, err := runOperatorCommand(t, cluster, "recover", "eu")
		return err != nil && (strings.Contains(output, "eu-a-1 has executed batches of partition 0 of world") || strings.Contains(output, "The checkpoint of eu-a-1"))
	})
	output, err := runOperatorCommand(t, cluster, "recover", "eu", "--accept-data-loss", "--accept-fork")
	require.Error(t, err, output)
	require.Contains(t, output, "nothing was changed")
}

// During the cut no mirror fetches the update that eu-c-2 executes from the other zones.
func TestRecoverReplacesRowsWithLostCommitsFromAnotherRegion(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, NodesPerZone: 2, CheckpointInterval: time.Second}})
	session := connect(t, cluster, "eu-a-1")
	session.query("CREATE TABLE riders (home region, id int, name personal.text, balance int, PRIMARY KEY (home, id))")
	session.query("INSERT INTO riders SELECT 'eu', id, 'Ada', 1 FROM generate_series(1, 20) id")
	// The logs then have durably truncated their first batches.
	waitForCheckpoints(t, cluster, 25)
	applyFault(t, cluster.Kill, "eu-c-1")
	require.NoError(t, cluster.Cut(t.Context(), "eu", "us"))
	session.query("UPDATE riders SET balance = 2 WHERE home = 'eu'")
	survivor := cluster.GetNode("eu-c-2")
	checkpointCount := readMetric(t, survivor, "domicile_checkpoints_total")
	waitUntil(t, "eu-c-2 has checkpointed the update", func() bool { return readMetric(t, survivor, "domicile_checkpoints_total") >= checkpointCount+4 })
	applyFault(t, cluster.Kill, "eu")
	require.NoError(t, cluster.Heal(t.Context()))
	applyFaultToAll(t, cluster.Wipe, "eu-a", "eu-b")
	applyFault(t, cluster.Start, "eu")
	waitUntil(t, "recover names the rows of eu-c-2", func() bool {
		output, _ := runOperatorCommand(t, cluster, "recover", "eu")
		return strings.Contains(output, "move only rows/ out of "+survivor.DataDirectory)
	})
	applyFault(t, cluster.Kill, "eu-c-2")
	require.NoError(t, os.RemoveAll(filepath.Join(survivor.DataDirectory, "rows")))
	applyFault(t, cluster.Start, "eu-c-2")
	recoverOnceReady(t, cluster, "takes all rows from")
	connect(t, cluster, "eu-b-1").requireRows("20", "SELECT sum(balance) FROM riders WHERE home = 'eu' AND name = 'Ada'")
}
