package sim_test

import (
	"testing"
	"time"

	"github.com/domicile-db/domicile/internal/test/knownissues"
	"github.com/domicile-db/domicile/internal/test/sim"
)

// A change to the system can change this seed's schedule. If the violation disappears without a fix, find another seed with scripts/fault-sweep.
func TestKnownIssueF2121(t *testing.T) {
	t.Parallel()
	var violation string
	options := sim.Options{Seed: 910412, RegionCount: 3, NodesPerZone: 2, PartitionCount: 2, LoadDuration: 16 * time.Second, Scenario: sim.SlowMachines}
	if _, err := sim.Run(options); err != nil {
		violation = err.Error()
	}
	knownissues.RequireViolation(t, "F2121", violation, `a call took \S+ with a timeout of`)
}
