package executor

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
)

// maxDroppedRowCount bounds the rows of dropped relations that one checkpoint deletes.
const maxDroppedRowCount = 100_000

// Relations describes the tables and indexes of one catalog. Both lists are sorted.
type Relations struct {
	// Shared is those that exist, and whose rows can hold no personal value.
	Dropped, Shared []txn.RelationID
}

// droppedRelations tracks the deletion of the rows of dropped tables and indexes, which DDL cannot
// touch. Checkpoints delete them like any other row, with their personal values. Only personalDrops.unpurged is
// stored: after a restart every dropped relation is scanned once more.
type droppedRelations struct {
	homes [txn.Global]homeDiscards
	// spans holds the parts of the discarded relations that may still have stored rows, and are not retained. It is sorted and disjoint.
	spans []txn.Span
	personalDrops
}

// homeDiscards is the dropped relations whose rows in one home no snapshot can read any more.
type homeDiscards struct {
	// isDiscarded has all that were dropped through listedEra, and none that was dropped after newestEra.
	isDiscarded          map[txn.RelationID]bool
	listedEra, newestEra txn.Era
	// guardedStarts holds the start of the earliest known era without each relation that the DroppedRowGuard needs.
	guardedStarts map[txn.RelationID]txn.Seal
	// retained is the parts of the discarded relations that a transaction from before the drop may still use. It is sorted and disjoint.
	retained []txn.Span
}

// DroppedRowGuard reports whether a reader outside the executor needs the rows in home of a relation that was dropped by start,
// which is that of an era. global is of that era or a later one. It must not block, and delays the purge while it returns true.
type DroppedRowGuard func(global *globallog.Snapshot, home txn.Home, start txn.Seal) bool

// SetDroppedRowGuard must precede the first checkpoint. It outlasts Reload.
func (x *Executor) SetDroppedRowGuard(isNeeded DroppedRowGuard) { x.config.droppedRowGuard = isNeeded }

func getRelationSpan(home txn.Home, relation txn.RelationID) txn.Span {
	return txn.NewPrefixSpan(txn.NewKey(home, relation))
}

// overlapsSpans reports whether spans, which is sorted and disjoint, has a key of span. If span.End is nil, span is the single key span.Start.
func overlapsSpans(spans []txn.Span, span txn.Span) bool {
	return shard.RowSelection{Buckets: &allBuckets, Spans: spans}.Overlaps(span)
}

var allBuckets = placement.GetAllBuckets()

func sortSpans(spans []txn.Span) []txn.Span {
	slices.SortFunc(spans, func(a, b txn.Span) int { return bytes.Compare(a.Start, b.Start) })
	return spans
}

// isDiscarded reports whether the deletion of key is queued or done.
func (d *droppedRelations) isDiscarded(key txn.Key) bool {
	h := &d.homes[key.GetHome()]
	return h.isDiscarded[key.GetRelation()] && !overlapsSpans(h.retained, txn.Span{Start: key})
}

// queueDroppedRelations adds the rows that nothing can read any more to cp.dropped.spans.
func (cp *checkpointer) queueDroppedRelations() {
	if cp.config.ListRelations == nil {
		return
	}
	cp.discardOverduePersonalDrops()
	for home := range cp.config.Topology.GetHomes().All() {
		// No snapshot is protected in an era that has been dropped for its size.
		h, era := &cp.dropped.homes[home], max(cp.shards.GetOldestSnapshotEra(home), cp.history.GetOldestEra())
		if era > h.listedEra {
			if relations := cp.listRelations(era); relations != nil {
				isComplete := true
				for _, relation := range relations.Dropped {
					isComplete = cp.tryDiscardRelation(home, relation, cp.history.GetStart(era)) && isComplete
				}
				if isComplete {
					h.listedEra = era
				}
			}
		}
		cp.releaseRetainedSpans(home)
	}
}

// listRelations returns nil if the catalog of era cannot be loaded.
func (cp *checkpointer) listRelations(era txn.Era) *Relations {
	global := cp.history.GetSnapshot(era)
	if global == nil {
		return nil
	}
	relations, err := cp.config.ListRelations(global)
	if err != nil {
		cp.config.Logger.Error("failed to list the dropped relations", "era", era, "error", err)
	}
	return relations
}

// tryDiscardRelation takes a relation that does not exist in the era of start, and fails while the DroppedRowGuard needs it. The caller then calls releaseRetainedSpans.
func (cp *checkpointer) tryDiscardRelation(home txn.Home, relation txn.RelationID, start txn.Seal) bool {
	h, era := &cp.dropped.homes[home], start.Era
	if h.isDiscarded[relation] {
		return true
	} else if h.isDiscarded == nil {
		h.isDiscarded, h.guardedStarts = map[txn.RelationID]bool{}, map[txn.RelationID]txn.Seal{}
	}
	if earlier, exists := h.guardedStarts[relation]; exists {
		start = txn.MinSeal(start, earlier)
	}
	if isNeeded := cp.config.droppedRowGuard; isNeeded != nil && isNeeded(cp.history.GetSnapshot(max(era, cp.history.GetOldestEra())), home, start) {
		h.guardedStarts[relation] = start
		return false
	}
	delete(h.guardedStarts, relation)
	h.isDiscarded[relation], h.newestEra, h.retained = true, max(h.newestEra, era), append(h.retained, getRelationSpan(home, relation))
	cp.shards.DiscardRelation(home, relation, era)
	return true
}

// releaseRetainedSpans queues the retained rows that no unfinished transaction from before their drop declares, here or at their new owner.
func (cp *checkpointer) releaseRetainedSpans(home txn.Home) {
	h := &cp.dropped.homes[home]
	if len(h.retained) == 0 {
		return
	}
	needed := append(cp.shards.ListDeclaredSpans(home, allBuckets, h.newestEra), cp.listRequestableDrops(home)...)
	released := txn.SubtractSpans(sortSpans(h.retained), shard.MergeSpans(needed))
	h.retained = txn.SubtractSpans(h.retained, released)
	cp.dropped.addSpans(released)
}

// listRequestableDrops returns where a new owner may still ask for rows of discarded relations, for a transaction between the switch and the drop.
func (cp *checkpointer) listRequestableDrops(home txn.Home) []txn.Span {
	if cp.dropped.homes[home].newestEra <= cp.getMapState().SwitchEra {
		return nil
	}
	return cp.moves.ListRequestableSpans(home)
}

// forgetListedRelations must follow a copy of homes other than region, which may hold rows of relations that this node has already deleted once.
func (d *droppedRelations) forgetListedRelations(region txn.Home) {
	own := d.homes[region]
	clear(d.homes[:])
	d.homes[region] = own
}

// addSpans takes sorted, disjoint spans. After a copy between regions they may be queued already, and a checkpoint must not delete a key twice.
func (d *droppedRelations) addSpans(added []txn.Span) {
	d.spans = sortSpans(append(txn.SubtractSpans(d.spans, added), added...))
}

// deleteDroppedRows returns the changed rows of a checkpoint with deletions of the rows in spans, and
// the spans that remain. It modifies neither argument.
func deleteDroppedRows(stored storage.Reader, changed []storage.KeyVersion, spans []txn.Span) ([]storage.KeyVersion, []txn.Span, error) {
	if len(spans) == 0 {
		return changed, nil, nil
	}
	rows, spans := slices.Clone(changed), slices.Clone(spans)
	isListed := map[string]bool{}
	for i := range rows {
		if overlapsSpans(spans, txn.Span{Start: rows[i].Key}) {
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
