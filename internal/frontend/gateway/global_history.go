package gateway

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// globalHistoryTimeout outlasts the retention of an era while all homes advance.
const globalHistoryTimeout = 5 * time.Second

// awaitGlobalHistory returns once the node has the memory for the rows that t would supersede, if t is a client's global
// transaction. The gateway's own are small, and homed writes depend on those of sequences.
func (w *writeCoordinator) awaitGlobalHistory(t *transaction) error {
	if !t.isGlobal || t.isInternal {
		return nil
	}
	g := w.gateway
	w.releaseSlot()
	return w.poll(func() bool { return !g.Executor.IsGlobalHistoryFull() }, func(waited time.Duration) error {
		if waited < globalHistoryTimeout && !g.isAnyHomeUnreachable() {
			return nil
		}
		return sqlerr.New(sqlerr.OutOfMemory, "the earlier versions of global rows that are kept for a lagging or unreachable region have reached their bound").
			WithHint("Retry once all regions have caught up, or raise memory_mib.")
	})
}
