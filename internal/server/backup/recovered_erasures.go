package backup

import (
	"context"
	"strconv"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/sql/erasure"
)

// The ledger may have erasures whose commits a recovery has lost. The gateway withholds the region's personal values from clients
// until this node has repeated those, so the repetitions erase no newer value.

// maxLostErasureAge is below the age at which the row of an erasure can expire, and so seem to be lost.
const maxLostErasureAge = erasure.PurgedRetention - time.Hour

// IsRepeatingErasures implements gateway.Config.IsRepeatingErasures.
func (a *Agent) IsRepeatingErasures() bool {
	return a.recovery.isRepeatingErasures.Load() || a.hasMissedRecovery()
}

// listLostErasures returns the cluster's own erasures that the ledger has and the rows lack, and the next cursor.
func (a *Agent) listLostErasures() (lost []erasure.Repetition, cursor uint64, _ error) {
	global, _, err := a.loadFreshEra()
	if err != nil {
		return nil, 0, err
	}
	r, _, err := a.findOwnRepository(global)
	if r == nil {
		return nil, 0, err
	}
	// The ledger is read first, so the rows have each of these that is not lost.
	recorded, cursor := r.ListOwnErasures(readCursor(global, a.directory.Region))
	rows, err := a.readAllErasures()
	if err != nil {
		return nil, 0, err
	}
	hasRow, now := map[string]bool{}, executor.ReadClock()
	for _, stored := range rows {
		hasRow[buildErasureIDPrefix(erasure.DecodeRow(stored.Row))] = true
	}
	abandonedAt := txn.Time(readInt(global, buildAbandonedLedgerKey(a.directory.Region)))
	for _, e := range recorded {
		id := strings.TrimSuffix(e.ID, provisionalSuffix)
		rowKey := strings.TrimRight(id, "0123456789")
		if hasRow[rowKey] || e.Stamp.Position.Time < abandonedAt || now.HasElapsed(e.Stamp.Position.Time, maxLostErasureAge) {
			continue
		}
		// Each request of a row gets another time, which follows the start of their transaction.
		index, _ := strconv.Atoi(id[len(rowKey):])
		identity := erasure.LostErasure{RowKey: rowKey, RepeatedAt: e.Stamp.Position.Time + 1 + txn.Time(index)}
		if p := (erasure.Repetition{Request: e.Request, Selected: e.Selected, Spared: e.Spared, Lost: identity}); !hasRow[buildErasureIDPrefix(p.NewLostRow())] {
			lost = append(lost, p)
		}
	}
	return lost, cursor, nil
}

// mayHaveLostErasures spares clients the wait for the other checks. A cluster without a registered backup does not wait for a
// repository that it cannot read.
func (a *Agent) mayHaveLostErasures(ctx context.Context, listing Response) bool {
	hasRegistration := len(listing.Registered) > len(listing.ReadOnly)
	if listing.DirectoryError != "" {
		return hasRegistration
	}
	lost, err := callUnlessObsolete(ctx, nil, func() ([]erasure.Repetition, error) {
		lost, _, err := a.listLostErasures()
		return lost, err
	})
	if err != nil {
		return hasRegistration || ctx.Err() != nil
	}
	return len(lost) > 0
}

// repeatLostErasures erases nothing if clients may have written new values since the recovery. It then leaves a pending question
// for each erasure.
func (a *Agent) repeatLostErasures(ctx context.Context, generation int64) error {
	if view, err := a.loadFreshView(); err != nil || view.Repository == nil || !view.GetOwnership().IsOwner {
		return err
	}
	lost, cursor, err := a.listLostErasures()
	if err != nil || len(lost) == 0 {
		return err
	} else if a.recovery.isRepeatingErasures.Load() {
		a.Logger.Warn("the recovery has lost erasures, which this node repeats", "count", len(lost))
	} else {
		a.Logger.Warn("the recovery has lost erasures; repeat those that domicile.erasures lists as pending", "count", len(lost))
		for i := range lost {
			if lost[i].Selected = nil; clusterversion.GetActive() < 5 {
				lost[i].Lost = erasure.LostErasure{}
			}
		}
	}
	if err := a.sendRepetitions(ctx, &job{request: &Request{}}, lost); err != nil {
		return err
	}
	// The cursor needs the global log.
	a.releaseValues(generation)
	return a.storeCursor(cursor)
}

// abandonLostErasures records that no node will repeat the erasures that the last recovery has lost. The directory may return, and a
// node that has missed the recovery would then wait for those.
func (a *Agent) abandonLostErasures() error {
	if clusterversion.GetActive() < 5 {
		return nil
	}
	_, err := a.updateGlobalRow(buildAbandonedLedgerKey(a.directory.Region), func(row.Row) row.Row { return row.Row{}.AppendInt(a.recovery.recoveredAt.Load()) })
	return err
}

// raiseAbandonedEpoch precedes the start of a backup and the record of an erasure in r, whose epoch the checks of a recovery may
// not have raised. It does nothing unless the cluster owns r, and those checks have ended without it.
func (a *Agent) raiseAbandonedEpoch(r *repository.Repository) error {
	global, _, err := a.Gateway.LoadEra(a.Runner.GetHomeEra())
	if err != nil {
		return err
	}
	abandonedAt := txn.Time(readInt(global, buildAbandonedLedgerKey(a.directory.Region)))
	if ownership := r.GetOwnership(); abandonedAt == 0 || !ownership.IsOwner || ownership.IsTakingOver {
		return nil
	}
	return r.RaiseEpoch(abandonedAt, max(abandonedAt, executor.ReadClock()))
}

// releaseValues clears isRepeatingErasures, also for the next process.
func (a *Agent) releaseValues(generation int64) {
	a.recovery.updateIfCurrent(generation, func() {
		if a.recovery.isRepeatingErasures.Load() {
			a.storeRecoveryChecks(false)
		}
	})
}
