package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// IsDroppedRowNeeded is an executor.DroppedRowGuard. A dropped table may have the owners of changes that are not archived yet,
// which pastRowReader reads. Its rows wait for the archive as long as a node's files may keep replaced values. That only
// spares the archive a read of its whole chain for droppedRows.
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
	return archived.Era < start.Era && now.Sub(droppedAt) < deadline.GetMaxSavedValueAge()
}

var errRelationNotLoaded = errors.New("the archived rows of a dropped relation are not loaded")

// droppedRows reads the rows of dropped relations from a continuous backup, after the nodes have deleted them.
type droppedRows struct {
	relations []txn.RelationID
	// history is nil until loadRelations has read relations.
	history *rowHistory
}

// readRow returns the last archived version of the row at key, or nil. After errRelationNotLoaded, it needs another loadRelations.
func (d *droppedRows) readRow(key txn.Key) (row.Row, error) {
	if !slices.Contains(d.relations, key.GetRelation()) {
		d.close()
		d.relations = append(d.relations, key.GetRelation())
		return nil, errRelationNotLoaded
	}
	return d.history.readRow(key, repository.MaxPosition)
}

// loadRelations reads the changes of the relations that readRow has needed, through the increment lastNumber of b.
func (d *droppedRows) loadRelations(ctx context.Context, a *Agent, b *archive.Backup, lastNumber uint64) (err error) {
	if d.relations == nil {
		return nil
	} else if d.history == nil {
		if d.history, err = a.openRowHistory(b); err != nil {
			return err
		}
	}
	for err == nil && d.history.last.Number < lastNumber {
		var changes []archive.Row
		changes, err = d.history.readNextChanges(ctx)
		for i := 0; i < len(changes) && err == nil; i++ {
			if key := changes[i].Key; key.GetHome() == a.region && slices.Contains(d.relations, key.GetRelation()) {
				err = d.history.addVersion(&changes[i])
			}
		}
	}
	return errors.Join(err, d.history.commitEntries())
}

// closeIfPassed forgets the relations once archived, the catalog at the end of the chain, has dropped them all.
func (d *droppedRows) closeIfPassed(archived *catalog.Catalog) {
	if !slices.ContainsFunc(d.relations, func(relation txn.RelationID) bool { return !archived.IsDropped(relation) }) {
		d.close()
		d.relations = nil
	}
}

func (d *droppedRows) close() {
	if d.history != nil {
		d.history.close()
		d.history = nil
	}
}
