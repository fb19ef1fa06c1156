package e2e

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestRecoverContinuesARegionFromItsLastGoodZone(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	runRecover := func(flags ...string) (string, error) {
		arguments := append([]string{"recover", "--config", filepath.Join(cluster.GetDirectory(), "config.json"), "eu"}, flags...)
		output, err := exec.CommandContext(t.Context(), devtest.BuildExecutable(t), arguments...).CombinedOutput()
		return string(output), err
	}
	waitUntilRefused := func(expected string, flags ...string) {
		t.Helper()
		waitUntil(t, "recover says "+expected, func() bool {
			output, err := runRecover(flags...)
			return err != nil && strings.Contains(output, expected)
		})
	}
	output, err := runRecover("--accept-data-loss")
	require.NoError(t, err, output)
	require.Contains(t, output, "Nothing was changed")

	// Every commit from here on needs eu-c, which so is a good zone.
	applyFault(t, cluster.Wipe, "eu-a")
	session := connect(t, cluster, "eu-c")
	session.query("CREATE TABLE riders (home region, id bigint, name personal.text, PRIMARY KEY (home, id))")
	session.query("INSERT INTO riders VALUES ('eu', 1, 'Ada')")
	applyFault(t, cluster.Wipe, "eu-b")
	waitUntilRefused("Start eu-a-1 or eu-b-1", "--accept-data-loss")

	applyFault(t, cluster.Start, "eu-b")
	waitUntilRefused("The longest copy of partition 0 of eu is on eu-c-1")
	waitUntilReasonIsGiven(t, cluster.GetNode("eu-b"), "have lost data and wait for eu-a-1")
	output, err = runRecover("--accept-data-loss")
	require.NoError(t, err, output)
	t.Log(output)
	waitUntilHealthy(t, cluster.GetNode("eu-b"))
	connect(t, cluster, "eu-b").requireRows("Ada", "SELECT name FROM riders WHERE home = 'eu' AND id = 1")

	require.NoError(t, cluster.Up(t.Context()))
	session = connect(t, cluster, "us-a")
	session.query("INSERT INTO riders VALUES ('eu', 2), ('us', 2)")
	session.requireRows("3", "SELECT count(*) FROM riders")
	requireEqualDigests(t, cluster)
}
