package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestImportNeedsOnlyTheHomesOfItsFile(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	c := connect(t, cluster, "eu-a")
	c.query("CREATE TABLE samples (home region, id int, PRIMARY KEY (home, id))")
	earlier := newImporter(t, cluster, "samples", "home,id\nus,1\neu,1\n")
	earlier.requireOutput("eu-a", true, "")
	c.requireRows("2", "SELECT count(*) FROM samples")
	require.NoError(t, cluster.Cut(t.Context(), "us", ""))
	c.requireRows("1", "SELECT count(*) FROM samples WHERE home = 'eu'")

	// The entry of this chunk is in us.
	earlier.writeFile("home,id\n\neu,1\n")
	earlier.requireOutput("eu-a", false, "differs from the one", "--retry-timeout", "15s")
	local := newImporter(t, cluster, "samples", "home,id\neu,2\neu,3\n")
	for range 2 {
		local.requireOutput("eu-a", true, "", "--name", "local", "--retry-timeout", "15s")
	}
	c.requireRows("3", "SELECT count(*) FROM samples WHERE home = 'eu'")

	// The versions of eu at the position of us expire.
	waitUntil(t, "a stale read of all homes fails", func() bool {
		reader := connect(t, cluster, "eu-a")
		defer func() { _ = reader.Close(t.Context()) }()
		reader.query("SET domicile.read_mode = 'stale'")
		_, err := reader.tryQuery("SELECT count(*) FROM samples")
		time.Sleep(time.Second)
		return getCode(err) == "72000"
	})
	local.requireOutput("eu-a", true, "", "--name", "local", "--retry-timeout", "15s")
}
