package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
	"github.com/domicile-db/domicile/internal/tools/workload"
)

const snapshotMetric = "domicile_installed_snapshots_total"

var checkpointDirectories = []string{"rows", "personal"}

// getHealthStatus returns the status code of /healthz, or 0 if the node does not answer.
func getHealthStatus(t *testing.T, node devcluster.Node) int {
	status, _ := fetchHealth(t, node)
	return status
}

func waitUntilHealthy(t *testing.T, node devcluster.Node) {
	t.Helper()
	waitUntil(t, node.Name+" is healthy", func() bool { return getHealthStatus(t, node) == http.StatusOK })
}

func applyFault(t *testing.T, fault func(selector string) ([]string, error), selector string) {
	t.Helper()
	_, err := fault(selector)
	require.NoError(t, err)
}

func removeCheckpoint(t *testing.T, node devcluster.Node) {
	for _, name := range checkpointDirectories {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, name)))
	}
}

// The load runs on the other gateways while one node of two in its zone is down, and while it returns
// without its data.
func TestWipedNodeStallsNobodyAndCatchesUpUnderLoad(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
		Regions: []string{"eu", "br"}, NodesPerZone: 2, RTT: devcluster.RTTZalenta, CheckpointInterval: time.Second,
	}})
	faultyNode, target := cluster.GetNode("eu-a-2"), buildTarget(cluster)
	require.NoError(t, workload.Load(t.Context(), target, 3000))
	healthyTarget := buildTarget(cluster)
	healthyTarget.Regions[0].GatewayURLs = slices.DeleteFunc(healthyTarget.Regions[0].GatewayURLs, func(url string) bool { return url == faultyNode.SQLURL })

	run := startWorkload(t, healthyTarget, workload.RunOptions{Rate: 100, Duration: 20 * time.Second, CrossBorderPercent: 30, Seed: 1})
	time.Sleep(2 * time.Second)
	applyFault(t, cluster.Wipe, faultyNode.Name)
	// This outlasts the statement timeout, so a transaction that waited for the node would end with 40003.
	time.Sleep(12 * time.Second)
	applyFault(t, cluster.Start, faultyNode.Name)
	waitUntilHealthy(t, faultyNode)
	require.Positive(t, readMetric(t, faultyNode, snapshotMetric))
	run.waitForEnd(t)
	measurements := run.measurements
	t.Logf("transactions %+v, reads %+v, errors %v, latencies %+v", measurements.Transactions, measurements.Reads, measurements.ErrorCounts, measurements.Latencies)
	require.Zero(t, measurements.Transactions.Unknown+measurements.Transactions.Failed+measurements.Reads.Failed, "%v", measurements.ErrorCounts)

	requireEqualDigests(t, cluster)
	requireInvariants(t, target, run.history)
}

// A node restarts on a checkpoint that holds an erased value and an overwritten one, and later on a
// corrupt checkpoint.
func TestOldOrCorruptCheckpointIsNeverRead(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
		Regions: []string{"eu"}, RTT: devcluster.RTTNone, Capture: true, CheckpointInterval: 300 * time.Millisecond,
	}})
	faultyNode, writer := cluster.GetNode("eu-a"), connect(t, cluster, "eu-b")
	writer.query("CREATE TABLE people (home region, id bigint, name personal.text, score bigint, PRIMARY KEY (home, id))")
	writer.query("INSERT INTO people VALUES ('eu', 1, 'erased-canary', 1), ('eu', 2, 'kept', 2)")
	waitForCheckpoints(t, cluster, 3)
	applyFault(t, cluster.Kill, faultyNode.Name)
	backup := t.TempDir()
	for _, name := range checkpointDirectories {
		require.NoError(t, os.CopyFS(filepath.Join(backup, name), os.DirFS(filepath.Join(faultyNode.DataDirectory, name))))
	}
	require.NotEmpty(t, listFilesWith(t, backup, "erased-canary"))
	applyFault(t, cluster.Start, faultyNode.Name)
	waitUntilHealthy(t, faultyNode)
	writer.query("CALL domicile.erase('people', 'eu', 1)")
	writer.query("UPDATE people SET score = 10 WHERE home = 'eu' AND id = 1")
	waitForCheckpoints(t, cluster, 3)

	requireCurrentRows := func() {
		var connection *pgx.Conn
		waitUntil(t, faultyNode.Name+" accepts a connection", func() bool {
			connection, _ = pgx.Connect(t.Context(), faultyNode.SQLURL+"&statement_timeout=120000")
			return connection != nil
		})
		reader := client{t: t, Conn: connection}
		for _, mode := range []string{"stale", "session", "fresh"} {
			reader.query("SET domicile.read_mode = '" + mode + "'")
			reader.requireRows("10;2", "SELECT score FROM people WHERE home = 'eu' ORDER BY id")
			reader.requireRows("NULL;kept", "SELECT name FROM people WHERE home = 'eu' ORDER BY id")
		}
		require.NoError(t, connection.Close(t.Context()))
	}

	// Without the other zones the node cannot learn how old its checkpoint is.
	applyFault(t, cluster.Kill, faultyNode.Name)
	removeCheckpoint(t, faultyNode)
	require.NoError(t, os.CopyFS(faultyNode.DataDirectory, os.DirFS(backup)))
	require.NoError(t, cluster.Cut(t.Context(), faultyNode.Name, ""))
	applyFault(t, cluster.Start, faultyNode.Name)
	waitUntil(t, faultyNode.Name+" listens", func() bool { return getHealthStatus(t, faultyNode) != 0 })
	time.Sleep(2 * time.Second)
	require.Equal(t, http.StatusServiceUnavailable, getHealthStatus(t, faultyNode))
	_, err := pgx.Connect(t.Context(), faultyNode.SQLURL)
	require.Equal(t, "57P03", getCode(err))
	require.NoError(t, cluster.Heal(t.Context()))
	requireCurrentRows()

	applyFault(t, cluster.Kill, faultyNode.Name)
	tables, err := filepath.Glob(filepath.Join(faultyNode.DataDirectory, "rows", "*.sst"))
	require.NoError(t, err)
	for _, path := range tables {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		clear(data[:min(16, len(data))])
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	applyFault(t, cluster.Start, faultyNode.Name)
	requireCurrentRows()
	require.Positive(t, readMetric(t, faultyNode, snapshotMetric))
	requireEqualDigests(t, cluster)
	applyFault(t, cluster.Kill, faultyNode.Name)
	require.Empty(t, listFilesWith(t, filepath.Join(faultyNode.DataDirectory, "personal"), "erased-canary"))
}
