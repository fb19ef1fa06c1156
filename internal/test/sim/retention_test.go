package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/sim"
)

// With one node a zone no inputs are exchanged, so only truncation can make the node need a snapshot.
func TestNodeThatIsDownPastTheLogRetentionTakesASnapshot(t *testing.T) {
	for retention, expectedSnapshotCount := range map[time.Duration]int{2 * time.Second: 1, time.Minute: 0} {
		t.Run(fmt.Sprint(retention), func(t *testing.T) {
			t.Parallel()
			summary, err := sim.Run(sim.Options{
				Seed: 1, RegionCount: 2, NodesPerZone: 1, PartitionCount: 1, LoadDuration: 12 * time.Second, OutageNode: 1, LogRetention: retention,
			})
			require.NoError(t, err)
			require.Equal(t, expectedSnapshotCount, summary.SnapshotCount)
		})
	}
}
