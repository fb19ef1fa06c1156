package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// The subdirectory stands for a mount point.
func TestNodeStartsOnAnEmptyDataDirectoryThatHasASubdirectory(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	connect(t, cluster, "eu-a").query("CREATE TABLE riders (id bigint PRIMARY KEY, name personal.text); INSERT INTO riders VALUES (1, 'name')")
	for _, name := range []string{"rows", "personal", "log", "personal-log"} {
		applyFault(t, cluster.Wipe, "eu-c")
		require.NoError(t, os.MkdirAll(filepath.Join(cluster.GetNode("eu-c").DataDirectory, name, "lost+found"), 0o700))
		require.NoError(t, cluster.Up(newProgressContext(t)), name)
		connect(t, cluster, "eu-c").requireRows("name", "SELECT name FROM riders")
	}
}
