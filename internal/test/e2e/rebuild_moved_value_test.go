package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// removeSeed gives the plain entry that ends with value the form of an earlier release, which only a second zone can confirm.
func removeSeed(t *testing.T, directory, value string) {
	paths, err := filepath.Glob(filepath.Join(directory, "personal", "*.values"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if _, padding, isFound := bytes.Cut(content, []byte(value)); isFound {
			clear(padding[:4])
			require.NoError(t, os.WriteFile(path, content, 0o600))
			return
		}
	}
	t.Fatalf("no file of %s has %q", directory, value)
}

// The personal files have the values under the old keys, and the log no longer has them.
func TestRebuildKeepsTheValuesOfRowsThatMovedAfterTheCheckpoint(t *testing.T) {
	t.Parallel()
	for _, isPlain := range []bool{false, true} {
		t.Run(fmt.Sprint("plain=", isPlain), func(t *testing.T) {
			t.Parallel()
			cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, PurgeDeadline: 30 * time.Second, Capture: isPlain}})
			session, directories := connect(t, cluster, "eu"), listDataDirectories(cluster, "eu")
			session.query(`CREATE TABLE riders (home region, id int, PRIMARY KEY (home, id));
				CREATE TABLE trips (home region, rider_id int, id int, address personal.text, PRIMARY KEY (home, rider_id, id), FOREIGN KEY (home, rider_id) REFERENCES riders)`)
			session.query("INSERT INTO riders VALUES ('eu', 1); INSERT INTO trips VALUES " + formatNumberedList("('eu', 1, %[1]d, 'street-%[1]d.')", 300))
			waitForCheckpoints(t, cluster, 2)
			waitUntil(t, "the logs have purged the values", func() bool {
				paths, err := filepath.Glob(filepath.Join(cluster.GetDirectory(), "data", "eu-*", "personal-log", "*.log"))
				return err == nil && paths == nil
			})
			// These copies take the place of any checkpoint between the move and the kill.
			for _, directory := range directories {
				require.NoError(t, os.CopyFS(directory+".personal", os.DirFS(filepath.Join(directory, "personal"))))
			}
			session.query("UPDATE trips SET id = id + 1000 WHERE home = 'eu' AND rider_id = 1")
			const query = "SELECT id, address FROM trips WHERE home = 'eu'"
			expected := session.query(query)
			killAllNodes(t, cluster)
			for _, directory := range directories {
				require.NoError(t, os.RemoveAll(filepath.Join(directory, "personal")))
				require.NoError(t, os.Rename(directory+".personal", filepath.Join(directory, "personal")))
				paths, err := filepath.Glob(filepath.Join(directory, "rows", "*.sst"))
				require.NoError(t, err)
				for _, path := range paths {
					require.NoError(t, os.Truncate(path, 0))
				}
			}
			if isPlain {
				// The first value is intact in two zones, and the second in only one.
				damageBlocks(t, directories[0], "personal/*.values", "street-7.")
				damageBlocks(t, directories[1], "personal/*.values", "street-290.")
				damageBlocks(t, directories[2], "personal/*.values", "eet-290.")
				for _, directory := range directories {
					removeSeed(t, directory, "street-100.")
				}
			}
			// This is what remains if the other region has another number of virtual nodes.
			export := runSalvage(t, cluster, "eu", listDataDirectories(cluster, "eu", "us-a"))
			require.Equal(t, expected, strings.ReplaceAll(export.readRows("eu", "trips"), "eu|1|", ""))

			applyFault(t, cluster.Start, "us")
			applyFault(t, cluster.Start, "eu")
			recoverOnceReady(t, cluster, "takes all rows from region us")
			for _, zone := range []string{"eu-a", "eu-b", "eu-c"} {
				waitUntil(t, zone+" has copied its missing values", func() bool { return readMetric(t, cluster.GetNode(zone), "domicile_incomplete_personal_stores") == 0 })
				connect(t, cluster, zone).requireRows(expected, query)
			}
		})
	}
}
