package devcluster_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestMachineFaultsLastUntilHealAndResumeNoPausedNode(t *testing.T) {
	const observationWindow = 300 * time.Millisecond
	cluster := devtest.Start(t, newFakeOptions())
	newStateCheck := func(name string, expectsPaused bool) func() bool {
		pid := strconv.Itoa(cluster.GetNode(name).PID)
		return func() bool { return strings.Contains(readText(t, "/proc", pid, "stat"), ") T ") == expectsPaused }
	}
	waitForSyncDelays := func(expected string) {
		require.Eventually(t, func() bool {
			return strings.Contains(readText(t, cluster.GetDirectory(), "sync-delays.json"), expected)
		}, testTimeout, pollInterval)
	}
	require.NoError(t, cluster.Throttle(t.Context(), "eu", 50))
	require.NoError(t, cluster.DelaySyncs(t.Context(), "br-a", time.Millisecond))
	for _, expectsPaused := range []bool{true, false, true} {
		require.Eventually(t, newStateCheck("eu-a-1", expectsPaused), testTimeout, pollInterval)
	}
	waitForSyncDelays(`"br-a-1": 1000000`)

	_, err := cluster.Pause("eu-b-1")
	require.NoError(t, err)
	require.Never(t, newStateCheck("eu-b-1", false), observationWindow, pollInterval)

	require.NoError(t, cluster.Heal(t.Context()))
	require.Never(t, newStateCheck("eu-a-1", true), observationWindow, pollInterval)
	waitForSyncDelays("{}")
	require.Equal(t, "rprrrr r", getStates(t, cluster.Cluster))
}
