package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/sim"
)

// Zones of this size get their read indexes through delegates, and no certificate ahead of the log.
func TestLargeZones(t *testing.T) {
	t.Parallel()
	_, err := sim.Run(sim.Options{Seed: 1, RegionCount: 2, NodesPerZone: 7, PartitionCount: 2, LoadDuration: 8 * time.Second})
	require.NoError(t, err)
}
