package backup

import (
	"context"
	"reflect"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// summaryRetryInterval is the pause before another attempt on a backup whose summary could not be checked.
const summaryRetryInterval = time.Second

// repairSummaries makes each registration list the tables of its backup, until ctx ends. It lacks them if an earlier
// release wrote it, if DDL ran before the backup's position, or if the backup was unreadable at its take-over.
func (a *Agent) repairSummaries(ctx context.Context) {
	isChecked := map[registration]bool{}
	for a.Topology.GetLocation(a.Self).Index == 0 && clock.WaitForTick(ctx, summaryRetryInterval) {
		if !a.Runner.IsCaughtUp() {
			continue
		}
		global, _, err := a.Gateway.LoadEra(a.Runner.GetHomeEra())
		if err != nil {
			continue
		}
		wasChecked := isChecked
		isChecked = map[registration]bool{}
		for name, entry := range listRegistrations(global) {
			stored, _ := global.Get(buildRegistrationKey(name), 0) // a snapshot is in memory
			isChecked[entry] = wasChecked[entry] || entry.isDeleted || a.repairSummary(ctx, entry, stored)
		}
	}
}

// repairSummary reports whether the registration of entry, whose row was stored, is now correct.
func (a *Agent) repairSummary(ctx context.Context, entry registration, stored row.Row) bool {
	repaired, _ := callUnlessObsolete(ctx, nil, func() (row.Row, error) { return a.encodeInherited(entry), nil }) // an empty row has no summary
	expected := catalog.DecodeBackupSummary(repaired)
	if expected.StartedAt == 0 || reflect.DeepEqual(expected.ListTables(), catalog.DecodeBackupSummary(stored).ListTables()) {
		return expected.StartedAt != 0
	}
	_, err := a.updateRegistration(entry.name, func(current row.Row) row.Row {
		if decodeRegistration(current) != entry {
			return current
		}
		return repaired
	})
	return err == nil
}
