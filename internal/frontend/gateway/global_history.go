package gateway

import (
	"cmp"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/globallog"
)

// globalHistoryTimeout outlasts the retention of an era while all homes advance.
const globalHistoryTimeout = 5 * time.Second

// awaitGlobalMemory returns once the node has the memory for the rows that attempt adds and supersedes, if t is a client's global
// transaction. The gateway's own are small or restore a backup, and homed writes depend on those of sequences.
func (w *writeCoordinator) awaitGlobalMemory(t *transaction, attempt *writeAttempt) error {
	if !t.isGlobal || t.isInternal {
		return nil
	}
	g := w.gateway
	growthBytes, writesTable := measureGlobalTableWrites(&attempt.guess)
	if err := w.reserveGlobalMemory(attempt, growthBytes); err != nil {
		return err
	}
	// Writes to the tables must not use up the history that a REVOKE needs during a cut.
	return w.poll(func() bool { return !g.Executor.IsGlobalHistoryFull(!writesTable) }, func(waited time.Duration) error {
		if waited < globalHistoryTimeout && !g.isAnyHomeUnreachable() {
			return nil
		}
		return sqlerr.New(sqlerr.OutOfMemory, "the earlier versions of global rows that are kept for a lagging or unreachable region have reached their bound").
			WithHint("Retry once all regions have caught up, or raise memory_mib.")
	})
}

// reserveGlobalMemory returns 54000 if growthBytes exceed the limit of the global tables. Another session's write counts twice from its
// execution until its reply, so an attempt that only the reservations keep from fitting waits for those.
func (w *writeCoordinator) reserveGlobalMemory(attempt *writeAttempt, growthBytes int) error {
	if growthBytes <= 0 {
		return nil
	}
	g, freeBytes := w.gateway, 0
	maxBytes := g.Executor.GetMaxGlobalRowBytes()
	tryReserve := func() bool {
		pendingBytes := int(g.pendingGlobalBytes.Add(int64(growthBytes)))
		if freeBytes = maxBytes - cmp.Or(g.Executor.GetGlobalSnapshot(g.getNewestEra()), attempt.guess.era.global).GetRowBytes(); pendingBytes <= freeBytes {
			attempt.globalGrowthBytes = int64(growthBytes)
			return true
		}
		g.pendingGlobalBytes.Add(-int64(growthBytes))
		return false
	}
	return w.poll(tryReserve, func(time.Duration) error {
		if growthBytes <= freeBytes {
			return nil
		}
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "the global tables, which every node holds in memory, would exceed %d MiB", maxBytes>>20).
			WithHint("Delete rows, move a table out of schema global, or raise memory_mib.")
	})
}

// releaseGlobalMemory follows every attempt that has reached awaitGlobalMemory.
func (w *writeCoordinator) releaseGlobalMemory(attempt *writeAttempt) {
	if attempt.globalGrowthBytes != 0 {
		w.gateway.pendingGlobalBytes.Add(-attempt.globalGrowthBytes)
	}
}

// measureGlobalTableWrites returns the memory that latest adds to the global tables and their indexes, and whether it writes any of them.
func measureGlobalTableWrites(latest *guess) (growthBytes int, writesTable bool) {
	latest.recorder.VisitWrites(func(write workspace.Write) {
		if write.Key.GetHome() == txn.Global && write.Key.GetRelation() >= txn.FirstUserRelationID {
			previous, _ := latest.era.global.Get(write.Key, 0) // it fails only for another home
			growthBytes, writesTable = growthBytes+globallog.EstimateRowBytes(write.Key, write.Row)-globallog.EstimateRowBytes(write.Key, previous), true
		}
	})
	return growthBytes, writesTable
}
