package check

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyACompletedRepairOfAnInjectedCorruptionIsPermitted(t *testing.T) {
	const log = `time=2027-01-01T00:00:01.000Z level=INFO msg="this node has caught up"
time=2027-01-01T00:00:20.000Z level=WARN msg="this node needs a snapshot, and answers no client until it has one" cause="the stored checkpoint is corrupt"
time=2027-01-01T00:00:20.500Z level=INFO msg="installed a snapshot"
time=2027-01-01T00:00:21.000Z level=INFO msg="this node has caught up"
time=2027-01-01T00:00:40.000Z level=INFO msg="this node has caught up"
`
	injectedAt := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	start, end, isFound := findRepair(log, injectedAt)
	require.True(t, isFound)
	require.Equal(t, []time.Duration{20 * time.Second, 21 * time.Second}, []time.Duration{start.Sub(injectedAt), end.Sub(injectedAt)})

	_, _, isFound = findRepair(log, injectedAt.Add(30*time.Second))
	require.False(t, isFound, "the repair precedes the fault")
	_, _, isFound = findRepair(strings.ReplaceAll(log, "is corrupt", "is too old"), injectedAt)
	require.False(t, isFound, "the snapshot has another cause")
	_, _, isFound = findRepair(strings.ReplaceAll(log, "caught up", "started"), injectedAt)
	require.False(t, isFound, "the repair never ends")
}
