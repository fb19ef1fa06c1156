package executor

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
)

func TestPeriodicCheckpointsAreStaggered(t *testing.T) {
	const interval, nodeCount = 10 * time.Second, 18
	start := time.Unix(1_800_000_000, 12345)
	var dueTimes []time.Time
	for node := txn.NodeID(1); node <= nodeCount; node++ {
		dueAt := computeDueTime(node, start, interval)
		require.WithinRange(t, dueAt, start.Add(1), start.Add(interval))
		require.Equal(t, dueAt.Add(interval), computeDueTime(node, dueAt.Add(interval/3), interval), "a late checkpoint keeps the phase")
		dueTimes = append(dueTimes, dueAt)
	}
	slices.SortFunc(dueTimes, time.Time.Compare)
	for index := 1; index < nodeCount; index++ {
		require.Greater(t, dueTimes[index].Sub(dueTimes[index-1]), interval/nodeCount/2)
	}
}
