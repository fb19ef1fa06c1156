package backup

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/purge"
)

// IsDroppedRowNeeded is an executor.DroppedRowGuard. A dropped table may have the owners of changes that are not archived yet,
// which pastRowReader reads. Its rows wait for the archive as long as the values of those changes do.
func (a *Agent) IsDroppedRowNeeded(global *globallog.Snapshot, home txn.Home, start txn.Seal) bool {
	if home != a.region || ListArchivedHomes(global, a.region, a.Topology.GetWorld()) == 0 {
		return false
	}
	archived, isNeeded := a.FindArchivedSeal(home)
	return isNeeded && shouldAwaitArchive(archived, start, executor.ReadClock(), a.Deadline)
}

// shouldAwaitArchive reports whether rows that were dropped by start must stay at now, if the archive ends at archived.
func shouldAwaitArchive(archived, start txn.Seal, now txn.Time, deadline purge.Deadline) bool {
	droppedAt := start.Time
	// A home that was cut off enters the era after its start. The end of an era has a time above every clock reading.
	if archived.Time <= now {
		droppedAt = max(droppedAt, archived.Time)
	}
	return archived.Era < start.Era && now.Sub(droppedAt) < deadline.GetMaxArchiveWait()
}
