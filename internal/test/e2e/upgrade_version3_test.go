package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// migrationCount is the number of roles that add one to catalog.Catalog.EstimatePassCost.
const migrationCount = 8

const stateQuery, acknowledgedState = "SELECT count(*), sum(balance), (SELECT count(*) FROM pg_roles WHERE rolname = 'role_0') FROM accounts", "8|80|0"

// killAfterMigrations returns a cluster of v0.3 whose log has, after the last checkpoint, setup, a migration with rows for
// each remainder of the number of roles, and DROP ROLE.
func killAfterMigrations(t *testing.T, setup ...string) *devtest.Cluster {
	settings := devcluster.Settings{Regions: []string{"eu"}, CheckpointInterval: time.Hour}
	cluster := devtest.Start(t, devtest.Options{Settings: settings, Executable: devtest.BuildReleaseExecutable(t, "74db538")})
	c := connect(t, cluster, "eu")
	c.query("CREATE TABLE accounts (id int PRIMARY KEY, balance int); CREATE TABLE trips (id int PRIMARY KEY)")
	c.query("INSERT INTO trips VALUES (1)")
	for _, statement := range setup {
		c.query(statement)
	}
	for number := range migrationCount {
		c.query(fmt.Sprintf("CREATE ROLE role_%d", number))
		c.query(fmt.Sprintf("INSERT INTO accounts VALUES (%d, 10); ALTER TABLE trips ADD CHECK (id > -%[1]d)", number))
	}
	c.query("DROP ROLE role_0")
	c.requireRows(acknowledgedState, stateQuery)
	killAllNodes(t, cluster)
	require.NoError(t, cluster.Down()) // the link proxy has the earlier release too
	return cluster
}

func TestUpgradeFromVersion3KeepsRowsChecksAndCalls(t *testing.T) {
	t.Parallel()
	cluster := killAfterMigrations(t,
		`CREATE TABLE users (id int PRIMARY KEY, email text CHECK (email = lower(email)), tags jsonb CHECK (tags ->> 'a' !~ '\w' AND NOT tags ->> 'a' ILIKE 'é'),
			digest bytea CHECK (substring(digest FROM 1 FOR 1) <> '\x00' AND ~id < 0));
		CREATE FUNCTION to_char(amount numeric, currency text) RETURNS text LANGUAGE sql AS 'SELECT amount || currency'`,
		`INSERT INTO users VALUES (1, lower('JOÃO'), '{"a": "É"}', '\x01')`)
	require.NoError(t, cluster.WithExecutable(devtest.BuildExecutable(t)).Up(newProgressContext(t)))
	c := connect(t, cluster, "eu")
	c.requireRows(acknowledgedState, stateQuery)
	waitUntil(t, "the upgrade is finalized", func() bool {
		return readMetric(t, cluster.GetNode("eu"), "domicile_cluster_version") == float64(clusterversion.Max)
	})
	waitUntil(t, "the routine gets its calls", func() bool { return c.query("SELECT to_char(1.5, 'EUR'::text)") == "1.5EUR" })
	c.requireRows("joÃo", "UPDATE users SET email = email, tags = tags, digest = digest RETURNING email")
	c.requireCode("23514", "UPDATE users SET email = 'A'")
	c.requireCode("23514", `UPDATE users SET digest = '\x00'`)
	c.requireRows(`CHECK ((email = lower(email COLLATE "C")))`, "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'users_email_check'")
	requireEqualDigests(t, cluster)
}

// v0.4 aborts some of those transactions when it replays them. Two nodes store that outcome, and the third replays them again.
func TestReplayAgreesWithReplicasOfVersion4(t *testing.T) {
	t.Parallel()
	cluster := killAfterMigrations(t)
	require.NoError(t, cluster.WithExecutable(devtest.BuildReleaseExecutable(t, "a83b7af")).Up(newProgressContext(t)))
	state := connect(t, cluster, "eu-c").query(stateQuery)
	require.NotEqual(t, acknowledgedState, state)
	applyFault(t, cluster.Kill, "eu-c")
	later := cluster.WithExecutable(devtest.BuildExecutable(t))
	require.NoError(t, later.Up(newProgressContext(t)))
	for _, zone := range []string{"eu-a", "eu-b"} {
		require.NoError(t, later.Restart(newProgressContext(t), zone)) // the drain takes a checkpoint
	}
	for _, node := range cluster.ReadManifest().Nodes {
		connect(t, cluster, node.Name).requireRows(state, stateQuery)
		require.EqualValues(t, clusterversion.First, readMetric(t, node, "domicile_cluster_version"))
	}
	requireEqualDigests(t, cluster)
}

// One zone of us gives the global log no majority, so eu cannot finalize the upgrade. eu-c-1 has an empty disk.
func TestUpgradeFromVersion3ServesNoClientAtVersion4(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}, Executable: devtest.BuildReleaseExecutable(t, "74db538")})
	connect(t, cluster, "eu").query("CREATE TABLE users (email text CHECK (email = lower(email)))")
	killAllNodes(t, cluster)
	require.NoError(t, cluster.Down()) // the link proxy has the earlier release too
	later := cluster.WithExecutable(devtest.BuildExecutable(t))
	require.NoError(t, os.RemoveAll(cluster.GetNode("eu-c-1").DataDirectory))
	applyFault(t, later.Start, "eu")
	applyFault(t, later.Start, "us-a") // it holds keys of eu
	for _, node := range []string{"eu-a-1", "eu-c-1"} {
		waitUntil(t, node+" has caught up, and refuses clients", func() bool {
			connection, err := pgx.Connect(t.Context(), cluster.GetNode(node).SQLURL)
			if err == nil {
				require.NoError(t, connection.Close(t.Context()))
			}
			require.Error(t, err)
			return strings.Contains(err.Error(), "is being finalized")
		})
	}
	require.NoError(t, later.Up(newProgressContext(t)))
	connect(t, cluster, "eu-c-1").query("INSERT INTO users VALUES ('joÃo')")
}
