package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestSalvageKeepsTheMeaningOfChecksOfEachRelease(t *testing.T) {
	t.Parallel()
	for commit, expected := range map[string]string{"74db538": `CHECK (email = lower(email COLLATE "C"))`, "a83b7af": "CHECK (email = lower(email))"} {
		cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}, Executable: devtest.BuildReleaseExecutable(t, commit)})
		connect(t, cluster, "eu").query("CREATE TABLE users (id int PRIMARY KEY, email text CHECK (email = lower(email)))")
		killAllNodes(t, cluster)
		export := runSalvage(t, cluster, "eu", listDataDirectories(cluster, "eu"))
		require.Contains(t, export.readFiles("post-data.sql"), expected, commit)
	}
}
