package backup

import (
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
)

// droppedRowHolds holds, by era, when IsDroppedRowNeeded first delayed the deletion of the relations that were dropped by then.
type droppedRowHolds struct {
	mutex     sync.Mutex
	startedAt map[txn.Era]time.Time
}

// IsDroppedRowNeeded is an executor.DroppedRowGuard. A dropped table may have the owners of changes that are not archived yet,
// which pastRowReader reads. Its rows wait for the archive as long as the values of those changes do.
func (a *Agent) IsDroppedRowNeeded(global *globallog.Snapshot, home txn.Home, era txn.Era) bool {
	if home != a.region || ListArchivedHomes(global, a.region, a.Topology.GetWorld()) == 0 {
		return false
	}
	holds := &a.droppedRowHolds
	holds.mutex.Lock()
	defer holds.mutex.Unlock()
	if archived, isNeeded := a.FindArchivedSeal(home); !isNeeded || archived.Era >= era {
		delete(holds.startedAt, era)
		return false
	}
	if _, exists := holds.startedAt[era]; !exists {
		holds.startedAt[era] = time.Now()
	}
	return time.Since(holds.startedAt[era]) < a.Deadline.GetMaxArchiveWait()
}
