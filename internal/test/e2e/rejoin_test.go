package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/log/raftlog"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// Each zone in turn loses its log files, which are deleted, corrupt or old. Every later commit needs a
// replica that has rejoined.
func TestZonesRejoinAfterLosingTheirLogs(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	connect(t, cluster, "eu-a").query("CREATE TABLE counters (id bigint PRIMARY KEY)")
	listLogDirectories := func(zone string) []string {
		directory := cluster.GetNode(zone).DataDirectory
		return []string{filepath.Join(directory, raftlog.PublicDirectory), filepath.Join(directory, raftlog.PersonalDirectory)}
	}
	restartZone := func(zone string, changeFiles func(directory string)) {
		_, err := cluster.Kill(zone)
		require.NoError(t, err)
		for _, directory := range listLogDirectories(zone) {
			changeFiles(directory)
		}
		require.NoError(t, cluster.Up(t.Context()))
		waitUntil(t, zone+" has rejoined", func() bool { return readMetric(t, cluster.GetNode(zone), "domicile_rejoining_replicas") == 0 })
	}
	backup := t.TempDir()
	restartZone("eu-c", func(directory string) {
		require.NoError(t, os.CopyFS(filepath.Join(backup, filepath.Base(directory)), os.DirFS(directory)))
	})

	for i, fault := range []struct {
		zone, expectedLog string
		changeFiles       func(directory string)
	}{
		{"eu-a", "has lost data", func(directory string) { require.NoError(t, os.RemoveAll(directory)) }},
		{"eu-b", "set the corrupt log files aside", func(directory string) { corruptFirstFrames(t, directory) }},
		{"eu-c", "has lost data", func(directory string) {
			require.NoError(t, os.RemoveAll(directory))
			require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(backup, filepath.Base(directory)))))
		}},
	} {
		connect(t, cluster, fault.zone).query(fmt.Sprintf("INSERT INTO counters VALUES (%d)", i))
		restartZone(fault.zone, fault.changeFiles)
		require.NotEmpty(t, listFilesWith(t, cluster.GetNode(fault.zone).LogFile, fault.expectedLog))
		connect(t, cluster, fault.zone).requireRows(fmt.Sprint(i+1), "SELECT count(*) FROM counters")
	}
	requireEqualDigests(t, cluster)
}

// corruptFirstFrames changes a byte near the start of every segment file in directory.
func corruptFirstFrames(t *testing.T, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.log"))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		data[24] ^= 0xff
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
}
