package e2e

import (
	"context"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

const (
	// debianPython is the interpreter for which Debian's python3-* packages are installed.
	debianPython  = "/usr/bin/python3"
	jdbcClassPath = "/usr/share/java/postgresql.jar:/usr/share/java/HikariCP.jar:/usr/share/java/slf4j-api.jar"
)

// requireInstalled skips t if probe fails, or fails t if the environment has CI=true.
func requireInstalled(t *testing.T, probe ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), probe[0], probe[1:]...).CombinedOutput(); err != nil {
		require.NotEqual(t, "true", os.Getenv("CI"), "%q: %v\n%s", probe, err, output)
		t.Skipf("%q: %v; .ci/run installs the client", probe, err)
	}
}

// listClientVariables returns the environment variables that name the gateway of sqlURL.
func listClientVariables(t *testing.T, sqlURL string) []string {
	location, err := url.Parse(sqlURL)
	require.NoError(t, err)
	config, err := pgconn.ParseConfig(sqlURL)
	require.NoError(t, err)
	variables := []string{
		"PGHOST=" + location.Hostname(), "PGPORT=" + location.Port(), "PGDATABASE=domicile", "PGUSER=" + location.User.Username(), "PGPASSWORD=" + config.Password,
		"PGSSLMODE=" + location.Query().Get("sslmode"), "PGOPTIONS=-cstatement_timeout=120000", "PYTHONDONTWRITEBYTECODE=1",
	}
	if authority := location.Query().Get("sslrootcert"); authority != "" {
		variables = append(variables, "PGSSLROOTCERT="+authority, "NODE_EXTRA_CA_CERTS="+authority)
	}
	return variables
}

// testStockClients runs the programs in testdata/clients. Each must leave the same rows in table accounts.
func testStockClients(t *testing.T, cluster *devtest.Cluster) {
	directory, err := filepath.Abs("testdata/clients")
	require.NoError(t, err)
	schema, err := os.ReadFile(directory + "/schema.sql")
	require.NoError(t, err)
	connect(t, cluster, "eu").query(string(schema))
	sqlURL := cluster.GetNode("eu").SQLURL

	runCheck := func(name string, check func(*testing.T)) {
		t.Run(name, func(t *testing.T) {
			eu, us := connect(t, cluster, "eu-b"), connect(t, cluster, "us")
			eu.query("DELETE FROM accounts; DELETE FROM samples; DELETE FROM trips")
			check(t)
			eu.requireRows("251|2505|250", "SELECT count(*), sum(balance), count(*) FILTER (WHERE name = 'name ' || id) FROM accounts")
			us.continueSession(eu)
			us.requireRows("ref:eu:", "SELECT left(domicile.ref(name), 7) FROM accounts WHERE home = 'eu' AND id = 249")
		})
	}
	runCheck("pgx", func(t *testing.T) { checkPgx(t, sqlURL+"&statement_timeout=120000") })
	for _, program := range []struct {
		name           string
		probe, command []string
	}{
		{"psql", []string{"psql", "--version"}, []string{"psql", "-X", "-f", directory + "/check_psql.sql"}},
		{"psycopg2", []string{debianPython, "-c", "import psycopg2"}, []string{debianPython, directory + "/check_psycopg2.py"}},
		{"psycopg3", []string{debianPython, "-c", "import psycopg"}, []string{debianPython, directory + "/check_psycopg3.py"}},
		{"asyncpg", []string{debianPython, "-c", "import asyncpg"}, []string{debianPython, directory + "/check_asyncpg.py"}},
		{"sqlalchemy", []string{debianPython, "-c", "import sqlalchemy, psycopg2"}, []string{debianPython, directory + "/check_sqlalchemy.py"}},
		{"node-postgres", []string{"npm", "ls", "--prefix", directory}, []string{"node", directory + "/check_node_postgres.js"}},
		{
			"jdbc", []string{"javap", "-cp", jdbcClassPath, "org.postgresql.Driver", "com.zaxxer.hikari.HikariConfig"},
			[]string{"java", "-cp", jdbcClassPath, directory + "/CheckJdbc.java"},
		},
	} {
		runCheck(program.name, func(t *testing.T) {
			requireInstalled(t, program.probe...)
			// This ends before statement_timeout does, so a cancel request that is ignored fails the test.
			ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
			defer cancel()
			command := exec.CommandContext(ctx, program.command[0], program.command[1:]...)
			command.Dir, command.Env = t.TempDir(), append(os.Environ(), listClientVariables(t, sqlURL)...)
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
		})
	}
}

func TestStockClients(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	t.Run("drivers", func(t *testing.T) { testStockClients(t, cluster) })
	t.Run("protocol", func(t *testing.T) { testProtocolDetails(t, cluster) })
	t.Run("oversized statements", func(t *testing.T) { testOversizedStatements(t, cluster) })
	t.Run("import", func(t *testing.T) { testImport(t, cluster) })
	t.Run("deferred enums", func(t *testing.T) { testDeferredEnumArguments(t, cluster) })
	t.Run("personal types of PREPARE", func(t *testing.T) { testPersonalTypesOfPrepare(t, cluster) })
}

func TestStockClientsWithTLS(t *testing.T) {
	t.Parallel()
	testStockClients(t, devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, Secure: true}}))
}
