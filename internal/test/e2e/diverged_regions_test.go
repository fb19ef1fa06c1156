package e2e

import (
	"bytes"
	"errors"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/lsm"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// replaceInStoredRows changes the checkpoint of a stopped node as faulty memory could, with valid checksums.
func replaceInStoredRows(t *testing.T, dataDirectory, original, replacement string) (rowCount int) {
	const rowsFormatVersion = 2
	options := lsm.Options{FS: vfs.Default, Directory: filepath.Join(dataDirectory, storage.RowsDirectory), Logger: slog.New(slog.DiscardHandler)}
	store, err := lsm.Open(options, rowsFormatVersion)
	require.NoError(t, err)
	var batch lsm.Batch
	err = store.Scan([]byte{0}, []byte{0xFF}, false, func(key, value []byte) (bool, error) {
		if bytes.Contains(value, []byte(original)) {
			batch.Set(key, bytes.ReplaceAll(value, []byte(original), []byte(replacement)))
		}
		return true, nil
	})
	require.NoError(t, errors.Join(err, store.Commit(&batch), store.Close()))
	return batch.GetEntryCount()
}

func (c client) requireDivergenceError(text string) {
	c.t.Helper()
	_, err := c.tryQuery(text)
	require.ErrorContains(c.t, err, "differ between the regions (SQLSTATE 55R01)", text)
}

func TestTwoDivergedRegionsStopServingEachOthersHomes(t *testing.T) {
	t.Parallel()
	for _, writingGateway := range []string{"eu-a", "us-a"} {
		t.Run(writingGateway, func(t *testing.T) {
			t.Parallel()
			checkDivergedRegions(t, writingGateway)
		})
	}
}

// checkDivergedRegions changes the stored rows of us, and then updates them through writingGateway.
func checkDivergedRegions(t *testing.T, writingGateway string) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, NodesPerZone: 2, CheckpointInterval: time.Second}})
	listNodes := func(region string) []devcluster.Node {
		nodes, err := cluster.ReadManifest().SelectNodes(region)
		require.NoError(t, err)
		return nodes
	}
	eu := connect(t, cluster, "eu-a")
	eu.query(`CREATE TABLE notes (home region, id int, body text, PRIMARY KEY (home, id))`)
	eu.query(`INSERT INTO notes VALUES ('eu', 1, 'original'), ('us', 1, 'original'), ('world', 1, 'intact')`)
	us := connect(t, cluster, "us-a")
	us.continueSession(eu)
	us.requireRows("3", `SELECT count(*) FROM notes`)
	waitForCheckpoints(t, cluster, 2)
	applyFault(t, cluster.Kill, "us")
	replacedCount := 0
	for _, node := range listNodes("us") {
		replacedCount += replaceInStoredRows(t, node.DataDirectory, "original", "modified")
	}
	require.Equal(t, 6, replacedCount)
	restartAllNodes(t, cluster)
	connect(t, cluster, "us-a").requireRows("modified;modified", `SELECT body FROM notes WHERE home <> 'world'`)
	connect(t, cluster, writingGateway).query(`UPDATE notes SET body = body || '!' WHERE home IN ('eu', 'us') AND id = 1`)

	requireRefusals := func(region, foreignHome string) {
		for _, node := range listNodes(region) {
			c := connect(t, cluster, node.Name)
			c.requireRows("1", `UPDATE notes SET body = body WHERE home = '`+region+`' AND id = 1 RETURNING id`)
			c.requireDivergenceError(`INSERT INTO notes VALUES ('` + foreignHome + `', 2, 'new')`)
			for _, mode := range []string{"fresh", "session", "stale"} {
				c.query(`SET domicile.read_mode = '` + mode + `'`)
				c.requireDivergenceError(`SELECT body FROM notes WHERE home = '` + foreignHome + `' AND id = 1`)
				c.requireDivergenceError(`SELECT body FROM notes WHERE home = '` + foreignHome + `'`)
			}
		}
	}
	for region, foreignHome := range map[string]string{"eu": "us", "us": "eu"} {
		for _, node := range listNodes(region) {
			c := connect(t, cluster, node.Name)
			waitUntil(t, node.Name+" refuses the other home", func() bool {
				_, err := c.tryQuery(`SELECT body FROM notes WHERE home = '` + foreignHome + `'`)
				return err != nil && strings.Contains(err.Error(), "differ between the regions")
			})
			c.requireRows("intact", `SELECT body FROM notes WHERE home = 'world'`)
		}
		requireRefusals(region, foreignHome)
	}
	connect(t, cluster, "eu-a").requireRows("original!", `SELECT body FROM notes WHERE home = 'eu'`)

	// Without eu, no comparison can find the difference again.
	waitForCheckpoints(t, cluster, 2)
	killAllNodes(t, cluster)
	applyFault(t, cluster.Start, "us")
	for _, node := range listNodes("us") {
		waitUntilHealthy(t, node)
	}
	requireRefusals("us", "eu")
}
