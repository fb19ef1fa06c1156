package backup

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/sql/erasure"
)

// maxLostErasureAge is below the age at which the row of an erasure can expire, and so seem to be lost.
const maxLostErasureAge = erasure.PurgedRetention - time.Hour

// repeatLostErasures leaves a pending question for each of the cluster's own erasures that the ledger has, and whose commit a
// recovery has lost. It erases nothing, because clients may have written new values since the recovery.
func (a *Agent) repeatLostErasures(ctx context.Context) error {
	global, c, err := a.loadFreshEra()
	if err != nil {
		return err
	}
	view := a.newRepositoryView(global, c)
	if view.Repository == nil || !view.GetOwnership().IsOwner {
		return nil
	}
	// The ledger is read first, so the rows have each of these that is not lost.
	recorded, cursor := view.ListOwnErasures(readCursor(global, a.directory.Region))
	rows, err := a.readAllErasures()
	if err != nil {
		return err
	}
	hasRow, now := map[string]bool{}, executor.ReadClock()
	for _, stored := range rows {
		hasRow[buildErasureIDPrefix(erasure.DecodeRow(stored.Row))] = true
	}
	lost := slices.DeleteFunc(recorded, func(e repository.Erasure) bool {
		return hasRow[strings.TrimRight(strings.TrimSuffix(e.ID, provisionalSuffix), "0123456789")] || now.HasElapsed(e.Stamp.Position.Time, maxLostErasureAge)
	})
	for i := range lost {
		lost[i].Selected = nil
	}
	if len(lost) > 0 {
		a.Logger.Warn("the recovery has lost erasures; repeat those that domicile.erasures lists as pending", "count", len(lost))
	}
	return a.applyRepetitions(ctx, &job{request: &Request{}}, lost, cursor)
}
