package sim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/exec/digestcheck"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/test/sim"
)

// All zones of one region make the same wrong writes, so only another region can show it.
func TestRegionThatDivergesStops(t *testing.T) {
	t.Parallel()
	_, err := sim.Run(sim.Options{
		Seed: 1, RegionCount: 3, NodesPerZone: 1, HasUnequalRegions: true, PartitionCount: 1, LoadDuration: 15 * time.Second,
		OutageNode: 1, Defect: sim.CorruptExecution,
	})
	require.ErrorIs(t, err, digestcheck.ErrRegionDiverged)
}

func TestDivergenceInHomeGlobalIsDetected(t *testing.T) {
	t.Parallel()
	for defect, expected := range map[sim.Defect]error{sim.CorruptGlobalExecution: digestcheck.ErrRegionDiverged, sim.CorruptGlobalReplica: executor.ErrDiverged} {
		_, err := sim.Run(sim.Options{Seed: 1, RegionCount: 3, NodesPerZone: 1, PartitionCount: 1, LoadDuration: 15 * time.Second, OutageNode: 1, Defect: defect})
		assert.ErrorIs(t, err, expected)
	}
}
