package sim

import (
	"testing"

	"github.com/domicile-db/domicile/internal/test/knownissues"
)

// The plan orders a rebuild, which the simulation lacks, if another region still has the rows. Otherwise no replica catches up.
func TestKnownIssueF530(t *testing.T) {
	t.Parallel()
	violation := ""
	for seed := uint64(113); seed < 137 && violation == ""; seed++ {
		if _, err := RunRecovery(Options{Seed: seed, RegionCount: 2, NodesPerZone: 3, PartitionCount: 1}, LostInputs); err != nil {
			violation = err.Error()
		}
	}
	knownissues.RequireViolation(t, "F530", violation, `has not caught up|gets the action .*Rebuild:0x`)
}
