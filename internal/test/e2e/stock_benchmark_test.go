package e2e

import (
	"net/url"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// newProgramRunner returns a function that runs name and returns its output. It skips t without name.
func newProgramRunner(t *testing.T, name string, commonArguments ...string) func(...string) string {
	requireInstalled(t, name, "--version")
	return func(arguments ...string) string {
		output, err := exec.CommandContext(t.Context(), name, slices.Concat(commonArguments, arguments)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
}

func testStockBenchmarks(t *testing.T, cluster *devtest.Cluster) {
	sqlURL := cluster.GetNode("us-a").SQLURL + "&options=-cstatement_timeout%3D120000"
	t.Run("pgbench", func(t *testing.T) {
		runPgbench := newProgramRunner(t, "pgbench", sqlURL)
		runPgbench("--initialize", "--foreign-keys")
		c := connect(t, cluster, "us-a")
		for _, protocol := range []string{"simple", "prepared"} {
			output := runPgbench("--no-vacuum", "--protocol", protocol, "--client", "2", "--transactions", "20", "--max-tries", "1000")
			require.Contains(t, output, "actually processed: 40/40")
		}
		total := c.query("SELECT sum(delta) FROM pgbench_history")
		c.requireRows("80|100000|"+total+"|"+total, `SELECT (SELECT count(*) FROM pgbench_history), count(*), sum(abalance),
			(SELECT sum(tbalance) FROM pgbench_tellers) FROM pgbench_accounts`)
	})
	t.Run("sysbench", func(t *testing.T) {
		address, err := url.Parse(sqlURL)
		require.NoError(t, err)
		runSysbench := newProgramRunner(t, "sysbench", "oltp_read_write", "--db-driver=pgsql", "--table-size=2000", "--events=50", "--time=0",
			"--pgsql-host="+address.Hostname(), "--pgsql-port="+address.Port(), "--pgsql-user=domicile", "--pgsql-db=domicile")
		runSysbench("prepare")
		require.Regexp(t, `transactions: +50 `, runSysbench("run"))
		c := connect(t, cluster, "us-a")
		c.requireRows("2000|1|2000", "SELECT count(*), min(id), max(id) FROM sbtest1")
		runSysbench("cleanup")
		c.requireCode("42P01", "SELECT * FROM sbtest1")
	})
}
