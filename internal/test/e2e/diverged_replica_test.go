package e2e

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// The gateway of the faulty zone computes a write set from a row that the transaction only reads.
func TestWrongRowOfOneReplicaDoesNotSpread(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: 1, CheckpointInterval: time.Second}})
	faulty, healthy := cluster.GetNode("eu-c-1"), connect(t, cluster, "eu-a")
	healthy.query(`CREATE TABLE notes (home region, id int, body text, PRIMARY KEY (home, id))`)
	healthy.query(`INSERT INTO notes VALUES ('eu', 1, 'original'), ('eu', 2, ''), ('eu', 3, '')`)
	connect(t, cluster, faulty.Name).requireRows("3", `SELECT count(*) FROM notes WHERE home = 'eu'`)
	waitForCheckpoints(t, cluster, 2)
	applyFault(t, cluster.Kill, faulty.Name)
	require.Equal(t, 1, replaceInStoredRows(t, faulty.DataDirectory, "original", "modified"))
	applyFault(t, cluster.Start, faulty.Name)
	waitUntilHealthy(t, faulty)

	c := connect(t, cluster, faulty.Name)
	c.requireRows("modified", `SELECT body FROM notes WHERE home = 'eu' AND id = 1`)
	waitUntil(t, "the log has a write set of the faulty node", func() bool {
		c.query(`UPDATE notes SET body = body || '.' WHERE home = 'eu' AND id = 3`)
		return readMetric(t, faulty, "domicile_resolved_commits_total") > 0
	})
	// The node may stop before it answers.
	_, _ = c.tryQuery(`UPDATE notes SET body = (SELECT body || '!' FROM notes WHERE home = 'eu' AND id = 1) WHERE home = 'eu' AND id = 2`)
	for _, zone := range []string{"eu-a", "eu-b"} {
		connect(t, cluster, zone).requireRows("original!", `SELECT body FROM notes WHERE home = 'eu' AND id = 2`)
	}
	waitUntil(t, "the faulty node has stopped", func() bool {
		log, err := os.ReadFile(faulty.LogFile)
		return err == nil && strings.Contains(string(log), "this replica has diverged")
	})
}
