package executor

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/storage"
)

// maxDroppedRowCount bounds the rows of dropped relations that one checkpoint deletes.
const maxDroppedRowCount = 100_000

type homedRelation struct {
	home     txn.Home
	relation txn.RelationID
}

func getHomedRelation(key txn.Key) homedRelation {
	return homedRelation{key.GetHome(), key.GetRelation()}
}

// droppedRelations tracks the deletion of the rows of dropped tables and indexes, which DDL cannot
// touch. Checkpoints delete them like any other row, with their personal values. Nothing of this is
// stored: after a restart every dropped relation is scanned once more.
type droppedRelations struct {
	// listedEras holds, by home, the era whose dropped relations are in known.
	listedEras [txn.Global]txn.Era
	known      map[homedRelation]bool
	// isNeeded may be nil. firstListedEras holds the era in which each relation that it retains was first listed.
	isNeeded        DroppedRowGuard
	firstListedEras map[homedRelation]txn.Era
	// spans holds the parts of those relations that may still have stored rows.
	spans []txn.Span
	// purgePoint is that of the newest checkpoint that held no row of a dropped relation of the region's home.
	purgePoint purge.Point
}

// DroppedRowGuard reports whether a reader outside the executor needs the rows in home of a relation that was dropped by era.
// global is of that era or a later one. It must not block, and delays the purge while it returns true.
type DroppedRowGuard func(global *globallog.Snapshot, home txn.Home, era txn.Era) bool

// SetDroppedRowGuard must precede the first checkpoint.
func (x *Executor) SetDroppedRowGuard(isNeeded DroppedRowGuard) {
	x.checkpoints.dropped.isNeeded, x.checkpoints.dropped.firstListedEras = isNeeded, map[homedRelation]txn.Era{}
}

// tryRetainRelation reports whether the rows of dropped, which global of era lists, must stay for now.
func (d *droppedRelations) tryRetainRelation(global *globallog.Snapshot, dropped homedRelation, era txn.Era) bool {
	firstEra := cmp.Or(d.firstListedEras[dropped], era)
	if d.isNeeded == nil || !d.isNeeded(global, dropped.home, firstEra) {
		delete(d.firstListedEras, dropped)
		return false
	}
	d.firstListedEras[dropped] = firstEra
	return true
}

// queueDroppedRelations adds the relations that nothing can read any more to cp.dropped.spans.
func (cp *checkpointer) queueDroppedRelations() {
	if cp.config.ListDroppedRelations == nil {
		return
	}
	d := &cp.dropped
	var added []txn.Span
	for index, era := range cp.shards.ListOldestReadEras() {
		// No snapshot is protected in an era that has been dropped for its size.
		era = max(era, cp.history.GetOldestEra())
		home, global := txn.Home(index), cp.history.GetSnapshot(era)
		if era <= d.listedEras[home] || global == nil {
			continue
		}
		relations, err := cp.config.ListDroppedRelations(global)
		if err != nil {
			cp.config.Logger.Error("failed to list the dropped relations", "era", era, "error", err)
			continue
		}
		previousEra := d.listedEras[home]
		d.listedEras[home] = era
		for _, relation := range relations {
			switch dropped := (homedRelation{home, relation}); {
			case d.known[dropped]:
			case d.tryRetainRelation(global, dropped, era):
				d.listedEras[home] = previousEra
			default:
				d.known[dropped] = true
				added = append(added, txn.NewPrefixSpan(txn.NewKey(home, relation)))
				cp.shards.DiscardRelation(home, relation, era)
			}
		}
	}
	d.addSpans(added)
}

// forgetListedRelations must follow a copy of other homes, which may hold rows of relations that this node has already deleted once.
func (d *droppedRelations) forgetListedRelations() {
	d.known, d.listedEras = map[homedRelation]bool{}, [txn.Global]txn.Era{}
}

// addSpans adds the spans of whole relations. After a copy between regions they may be queued already, and then replace
// what remains of them, because a checkpoint must not delete a key twice.
func (d *droppedRelations) addSpans(added []txn.Span) {
	isAdded := map[homedRelation]bool{}
	for _, span := range added {
		isAdded[getHomedRelation(span.Start)] = true
	}
	remaining := slices.DeleteFunc(slices.Clone(d.spans), func(span txn.Span) bool { return isAdded[getHomedRelation(span.Start)] })
	d.spans = slices.Concat(remaining, added)
}

// deleteDroppedRows returns the changed rows of a checkpoint with deletions of the rows in spans, and
// the spans that remain. It modifies neither argument.
func deleteDroppedRows(stored storage.Reader, changed []storage.KeyVersion, spans []txn.Span) ([]storage.KeyVersion, []txn.Span, error) {
	if len(spans) == 0 {
		return changed, nil, nil
	}
	rows, spans := slices.Clone(changed), slices.Clone(spans)
	isDropped, isListed := map[homedRelation]bool{}, map[string]bool{}
	for _, span := range spans {
		isDropped[getHomedRelation(span.Start)] = true
	}
	for i := range rows {
		if isDropped[getHomedRelation(rows[i].Key)] {
			rows[i].Version, isListed[string(rows[i].Key)] = storage.Version{}, true
		}
	}
	for ; len(spans) > 0; spans = spans[1:] {
		isExhausted := true
		err := stored.Scan(spans[0], false, false, func(found storage.KeyVersion) bool {
			if isExhausted = len(rows)-len(changed) < maxDroppedRowCount; !isExhausted {
				spans[0].Start = found.Key
			} else if !isListed[string(found.Key)] {
				// The copy keeps the row's bytes from being retained.
				rows = append(rows, storage.KeyVersion{Key: slices.Clone(found.Key)})
			}
			return isExhausted
		})
		if err != nil || !isExhausted {
			return rows, spans, err
		}
	}
	return rows, nil, nil
}
