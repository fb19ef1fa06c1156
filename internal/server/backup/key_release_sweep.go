package backup

import (
	"context"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/table"
)

// sweepKeyReleases deletes the region's obsolete rows of table.KeyReleaseRelation after each deletion of a backup, until ctx ends.
// The next sweep deletes those that a restart leaves behind.
func (a *Agent) sweepKeyReleases(ctx context.Context) {
	var known map[string]registration
	var start txn.Key
	for a.Topology.GetLocation(a.Self).Index == 0 && clock.WaitForTick(ctx, summaryRetryInterval) {
		if !a.Runner.IsCaughtUp() || a.IsAdvancingSequences() {
			continue
		}
		hasLostRegistration := a.newRegistrationCheck()
		global, _, err := a.Gateway.LoadEra(a.Runner.GetHomeEra())
		if err != nil || hasLostRegistration(global) {
			continue
		}
		registrations := listRegistrations(global)
		for name, entry := range known {
			if registrations[name].id != entry.id {
				start = txn.NewKey(a.region, table.KeyReleaseRelation)
			}
		}
		for known = registrations; len(start) > 0 && ctx.Err() == nil; {
			next, _, err := a.Gateway.WriteWithValues(txn.Position{}, sql.NewKeyReleaseSweep(start), nil)
			if err != nil {
				break
			}
			start = next.GetBytes()
		}
	}
}
