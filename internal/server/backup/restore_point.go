package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// restorePoint is the catalog, the home Global and the sequence counters of a backup at one position.
type restorePoint struct {
	backup *archive.Backup
	// time separates the backups that the restored history includes from the later ones.
	time txn.Time
	// era is the last of which it has a change.
	era     txn.Era
	catalog *catalog.Catalog
	// changedRows holds, by key, those of its rows that have changed since the backup's own position. A deleted one is nil.
	changedRows map[string]row.Row
	// isStageCommitted is Response.IsStageCommitted.
	isStageCommitted bool
}

func isRestorePointRow(key txn.Key) bool { return isGlobal(key.GetHome()) || sql.IsCounterRow(key) }

// loadRestorePoint returns b at request.Seal if b is continuous. It passes the other changes until then to merge, which may be nil.
func (a *Agent) loadRestorePoint(ctx context.Context, b *archive.Backup, request *Request, merge *changeMerge) (p *restorePoint, err error) {
	p = &restorePoint{backup: b, era: request.Seal.Era, changedRows: map[string]row.Row{}}
	if !b.IsContinuous {
		var seal txn.Seal
		p.catalog, seal, err = loadCatalog(b)
		p.time, p.era = seal.Time, seal.Era
		return p, err
	}
	chains, err := a.listChains(b)
	var decision row.Row
	// Every stage of this format version decides in home world.
	decisionKey := sql.BuildDecisionKey(&catalog.Stage{IsSinceVersion3: true}, a.Topology.GetWorld())
	for i := 0; i < len(chains) && err == nil; i++ {
		err = visitChain(chains[i], request.Seal, func(changes []archive.Row) (err error) {
			for i := 0; i < len(changes) && err == nil; i++ {
				change := &changes[i]
				if bytes.Equal(change.Key, decisionKey) {
					decision = change.Row
				}
				if isRestorePointRow(change.Key) {
					p.changedRows[string(change.Key)] = append(row.Row(nil), change.Row...)
				} else if merge != nil {
					err = merge.addChange(change)
				}
			}
			return cmp.Or(err, context.Cause(ctx))
		})
	}
	if err != nil {
		return nil, err
	} else if p.time, err = findRestoreTime(b, request); err != nil {
		return nil, err
	}
	return p, p.loadChangedCatalog(decision, request.IsStageCommitted)
}

// findRestoreTime returns the time of request.Seal in the continuous backup b. The end of an era has none, so it takes request.Until,
// which the command of an earlier release does not send.
func findRestoreTime(b *archive.Backup, request *Request) (txn.Time, error) {
	if request.Seal.Time != txn.NoDeadline {
		return request.Seal.Time, nil
	}
	start, err := b.ReadCatalogSeal()
	return max(start.Time, request.Until), err
}

// loadChangedCatalog ends a staged schema change, as the nodes would after the loss of its gateway: it is published if its rows
// have committed, and discarded otherwise. decision is its decision row, if the region's chains have that.
func (p *restorePoint) loadChangedCatalog(decision row.Row, isStageCommitted bool) error {
	rows, _, err := p.backup.ReadCatalog(catalog.RelationID)
	store := newCatalogStore(rows)
	for key, stored := range p.changedRows {
		if isGlobal(txn.Key(key).GetHome()) {
			err = errors.Join(err, store.Put(txn.Key(key), stored))
		}
	}
	if err != nil {
		return err
	}
	if p.catalog, err = catalog.Load(store); err != nil || p.catalog.Stage == nil {
		return err
	}
	state, _ := sql.DecodeDecision(decision, p.catalog.Stage)
	p.isStageCommitted = isStageCommitted || p.catalog.Stage.HasHomedRecord && state == sql.StageDone
	finished := workspace.NewBuffer(store)
	if err := p.catalog.FinishStage(finished, p.isStageCommitted); err != nil {
		return err
	}
	finished.VisitWrites(func(write workspace.Write) { p.changedRows[string(write.Key)] = write.Row })
	p.catalog, err = catalog.Load(finished)
	return err
}

func newCatalogStore(rows []archive.Row) *workspace.Buffer {
	store := workspace.NewBuffer(globallog.NewEmptySnapshot())
	for _, found := range rows {
		_ = store.Put(found.Key, found.Row) // it only stores the row
	}
	return store
}

// isUnchanged reports whether the restore has found, a row of the backup's own segments, unless a changeMerge has its key.
func (p *restorePoint) isUnchanged(found *archive.Row) bool {
	_, isChanged := p.changedRows[string(found.Key)]
	return !p.backup.IsContinuous || !isChanged && sql.IsBackedUp(p.catalog, found.Key.GetRelation())
}

// visitChangedRows calls visit with each existing row of changedRows whose home satisfies isSelected.
func (p *restorePoint) visitChangedRows(isSelected func(txn.Home) bool, visit func(*archive.Row) error) error {
	for _, text := range slices.Sorted(maps.Keys(p.changedRows)) {
		if key, stored := txn.Key(text), p.changedRows[text]; len(stored) > 0 && isSelected(key.GetHome()) && sql.IsBackedUp(p.catalog, key.GetRelation()) {
			if err := visit(&archive.Row{Key: key, Row: stored}); err != nil {
				return err
			}
		}
	}
	return nil
}

// visitRows calls visit with each row of p whose home satisfies isSelected.
func (p *restorePoint) visitRows(ctx context.Context, isSelected func(txn.Home) bool, visit func(*archive.Row) error) error {
	if err := visitRows(ctx, p.backup, isSelected, func(found *archive.Row) error {
		if isRestorePointRow(found.Key) && p.isUnchanged(found) {
			return visit(found)
		}
		return nil
	}); err != nil {
		return err
	}
	return p.visitChangedRows(isSelected, visit)
}
