package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/audit"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
	"github.com/domicile-db/domicile/internal/tools/workload"
)

// runPsql runs script through the stock client, continuing the session that token names. It returns
// the output, errors included, and the token after the script.
func runPsql(t *testing.T, cluster *devtest.Cluster, region, token, script string) (output, nextToken string) {
	t.Helper()
	if token != "" {
		script = "SET domicile.session_token = '" + token + "';\n" + script
	}
	command := exec.CommandContext(t.Context(), "psql", "-XqAt", "-v", "VERBOSITY=sqlstate", cluster.GetNode(region).SQLURL)
	command.Stdin = strings.NewReader("SET statement_timeout = '2min';\n" + script + "\nSHOW domicile.session_token;")
	combined, err := command.CombinedOutput()
	require.NoError(t, err, string(combined))
	lines := strings.Split(strings.TrimSpace(string(combined)), "\n")
	return strings.Join(lines[:len(lines)-1], "\n"), lines[len(lines)-1]
}

// listFilesWith returns the files at or below path that contain text.
func listFilesWith(t *testing.T, path, text string) []string {
	t.Helper()
	matches, err := audit.ListFilesWith(path, text)
	require.NoError(t, err)
	return matches
}

// An EU rider takes a trip with a Brazilian driver, and pays by a card whose token is copied by a
// transaction that Brazil's gateway submits. Afterwards only EU files hold the rider's values.
func TestCrossBorderTripKeepsPersonalValuesAtHome(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("psql"); err != nil && os.Getenv("CI") == "" {
		t.Skip("psql is not installed")
	}
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
		Regions: []string{"eu", "br", "us"}, RTT: devcluster.RTTZalenta, Capture: true, CheckpointInterval: time.Second,
	}})
	var token string
	run := func(region, script string) (output string) {
		t.Helper()
		output, token = runPsql(t, cluster, region, token, script)
		return output
	}
	require.NotContains(t, run("eu", workload.RidesSQL), "ERROR")
	require.Empty(t, run("eu", `
		INSERT INTO global.fare_rules VALUES ('shared-product', 300, 100);
		INSERT INTO accounts VALUES ('eu', 1, 0);
		INSERT INTO riders VALUES ('eu', 1, 'eu-canary-name', 'eu-canary-phone', 'eu-canary-card', 1, NULL); -- eu-canary-comment
		UPDATE riders SET name = name || 'eu-canary-suffix' WHERE home = 'eu' AND phone = 'eu-canary-phone';`))
	require.Empty(t, run("br", `
		INSERT INTO cities VALUES ('br', 1, 100);
		INSERT INTO city_ledgers VALUES ('br', 1, 0, 0);
		INSERT INTO drivers VALUES ('br', 7, 'br-canary-name', -23.5, -46.6, 1, 1, true, 0);`))

	require.Equal(t, "1300", run("eu", `SELECT request_trip('eu', 1, 1, 'br', 7, 1, 'shared-product', 10, -23.55, -46.63, 'eu-canary-dropoff');`))
	require.Equal(t, "t\ncard\n1040", run("br", `
		SELECT start_trip('eu', 1, 1);
		SELECT complete_trip('eu', 1, 1);
		SELECT earnings_cents FROM drivers WHERE home = 'br' AND id = 7;`))

	const selectDropoff = `SELECT dropoff FROM trips WHERE home = 'eu' AND rider_id = 1 AND id = 1;`
	reference := run("br", selectDropoff)
	require.Regexp(t, `^ref:eu:\S+$`, reference)
	require.Equal(t, "eu-canary-dropoff\neu-canary-dropoff\neu-canary-card", run("eu", selectDropoff+`
		SELECT domicile.resolve('`+reference+`');
		SELECT card_token FROM card_charges WHERE home = 'eu' AND rider_id = 1;`))
	for _, refused := range []string{
		`SELECT domicile.resolve('` + reference + `');`,
		`SELECT pickup_lat FROM trips WHERE home = 'eu';`,
		`SELECT length(name) FROM riders WHERE home = 'eu';`,
		`SELECT id FROM riders WHERE home = 'eu' AND phone = 'refused-canary';`,
		`UPDATE riders SET name = 'refused-canary' WHERE home = 'eu' AND id = 1;`,
		`SELECT request_trip('eu', 1, 2, 'br', 7, 1, 'shared-product', 10, 0, 0, 'refused-canary');`,
		`UPDATE trips SET state = dropoff WHERE home = 'eu' AND rider_id = 1;`,
	} {
		require.Contains(t, run("br", refused), "42501", refused)
	}

	// Each region reads at the token, so its copy is complete, and then writes a checkpoint of it.
	require.Equal(t, "completed", run("us", `SELECT state FROM trips WHERE home = 'eu';`))
	waitForCheckpoints(t, cluster, 2)
	require.NoError(t, cluster.Down())

	for _, node := range cluster.ReadManifest().Nodes {
		require.NotEmpty(t, listFilesWith(t, node.DataDirectory, "shared-product"), node.Name)
		require.Empty(t, listFilesWith(t, node.LogFile, "canary"), node.Name)
		require.Empty(t, listFilesWith(t, node.DataDirectory, "refused-canary"), node.Name)
		require.Empty(t, listFilesWith(t, node.DataDirectory, "eu-canary-comment"), node.Name)
		for _, canary := range []string{"eu-canary-name", "eu-canary-suffix", "eu-canary-phone", "eu-canary-card", "eu-canary-dropoff", "br-canary-name"} {
			files := listFilesWith(t, node.DataDirectory, canary)
			require.Equal(t, strings.HasPrefix(canary, node.Region), len(files) > 0, "%s on %s: %v", canary, node.Name, files)
			for _, file := range files {
				require.Contains(t, strings.TrimPrefix(file, node.DataDirectory), "personal", canary)
			}
		}
	}
	require.NotEmpty(t, listFilesWith(t, filepath.Join(cluster.CaptureDirectory(), "eu-br.bin"), "shared-product"))
	require.Empty(t, listFilesWith(t, cluster.CaptureDirectory(), "canary"))
}
