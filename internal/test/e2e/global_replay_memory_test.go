package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// The node misses short records that supersede 900 MB of global rows.
func TestNodeBehindLargeGlobalWritesStaysWithinMemory(t *testing.T) {
	t.Parallel()
	for name, isPaused := range map[string]bool{"restarted": false, "paused": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkGlobalReplayMemory(t, isPaused, 0)
		})
	}
	t.Run("behind long transactions of a home", func(t *testing.T) {
		t.Parallel()
		checkGlobalReplayMemory(t, false, 12*time.Second)
	})
}

// checkGlobalReplayMemory first runs long transactions for homeWorkDuration. They are cross-border ones, so every node replays them.
func checkGlobalReplayMemory(t *testing.T, isPaused bool, homeWorkDuration time.Duration) {
	const memoryMiB, versionCount = 512, 112
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, MemoryMiB: memoryMiB}})
	writer := connect(t, cluster, "eu-b")
	writer.query("CREATE TABLE global.documents (id int PRIMARY KEY, body text); INSERT INTO global.documents SELECT generate_series(1, 8)")
	writer.query("CREATE TABLE totals (home region, id bigint, total bigint, PRIMARY KEY (home, id)); SET statement_timeout = '2min'")
	stop, start := cluster.Kill, cluster.Start
	if isPaused {
		stop, start = cluster.Pause, cluster.Resume
	}
	applyFault(t, stop, "eu-c")
	for id, startedAt := 0, time.Now(); time.Since(startedAt) < homeWorkDuration; id++ {
		writer.query(fmt.Sprintf("INSERT INTO totals SELECT 'world', %d, sum(a * b) FROM generate_series(1, 1000) a, generate_series(1, 1000) b", id))
	}
	for version := 1; version <= versionCount; version++ {
		waitUntil(t, "the history of global tables is below its bound", func() bool {
			_, err := writer.tryQuery(fmt.Sprintf("UPDATE global.documents SET body = repeat('%03d' || id, 250000)", version))
			return err == nil
		})
	}
	applyFault(t, start, "eu-c")
	waitUntilHealthy(t, cluster.GetNode("eu-c"))
	connect(t, cluster, "eu-c").requireRows(fmt.Sprint(versionCount), "SELECT substr(body, 1, 3) FROM global.documents WHERE id = 1")
	peakMiB := readPeakMemoryMiB(t, cluster.GetNode("eu-c"))
	t.Logf("peak resident size: %d MiB", peakMiB)
	require.Less(t, peakMiB, memoryMiB*3/2)
}
