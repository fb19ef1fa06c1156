package executor

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
)

// maxObservedCatalogCount bounds the catalogs that one call of observeDrops loads. The relations that later ones drop all count as personal.
const maxObservedCatalogCount = 32

// personalDrop is a dropped relation that may have personal values.
type personalDrop struct {
	relation txn.RelationID
	// The drop follows the positions through precedingSeal, and took effect by start, which is that of an era.
	precedingSeal, start txn.Seal
}

func (d personalDrop) encode(w *codec.Writer) {
	w.PutUint(uint64(d.relation))
	d.precedingSeal.Encode(w)
	d.start.Encode(w)
}

func decodePersonalDrop(r *codec.Reader) personalDrop {
	return personalDrop{relation: txn.RelationID(r.GetUint()), precedingSeal: txn.DecodeSeal(r), start: txn.DecodeSeal(r)}
}

// personalDrops tracks the dropped relations that hold back the purge of the region's home.
type personalDrops struct {
	// observed is the relations in observedEra, or nil.
	observed    *Relations
	observedEra txn.Era
	// unpurged is the observed drops whose rows may still be stored. Checkpoints have it from cluster version 5, because the
	// history forgets the era of a drop, and a restart must not renew its age.
	unpurged []personalDrop
	// valuelessSpans is their retained rows that have no personal value in the durable checkpoint.
	valuelessSpans []txn.Span
	// purgePoint is that of the newest checkpoint, as far as it precedes those.
	purgePoint purge.Point
}

// observeDrops raises observedEra to era, and reports whether it could.
func (cp *checkpointer) observeDrops(era txn.Era) bool {
	d, oldestEra := &cp.dropped, cp.history.GetOldestEra()
	for catalogCount := 0; d.observed == nil || d.observedEra < era; {
		next := max(d.observedEra+1, oldestEra)
		if d.observed == nil {
			next = oldestEra
		} else if catalogCount >= maxObservedCatalogCount {
			next = max(next, era)
		}
		relations := cp.listRelations(next)
		if relations == nil {
			return false
		}
		if relations != d.observed {
			d.addDrops(relations, cp.history.GetStart(next))
			catalogCount++
		}
		d.observed, d.observedEra = relations, next
	}
	return true
}

// addDrops adds the relations that were dropped between observedEra and the era of start, in which the catalog has relations.
func (d *personalDrops) addDrops(relations *Relations, start txn.Seal) {
	previous, drop := Relations{}, personalDrop{start: start}
	if d.observed != nil {
		if previous.Dropped = d.observed.Dropped; start.Era == d.observedEra+1 {
			previous.Shared, drop.precedingSeal = d.observed.Shared, txn.Seal{Era: d.observedEra, Time: start.Time}
		}
	}
	isListed := map[txn.RelationID]bool{}
	for _, listed := range d.unpurged {
		isListed[listed.relation] = true
	}
	for _, drop.relation = range relations.Dropped {
		_, wasDropped := slices.BinarySearch(previous.Dropped, drop.relation)
		if _, wasShared := slices.BinarySearch(previous.Shared, drop.relation); !wasDropped && !wasShared && !isListed[drop.relation] {
			d.unpurged = append(d.unpurged, drop)
		}
	}
}

// discardOverduePersonalDrops keeps an open snapshot, and the stale reads of a cut, from delaying the purge past its deadline.
func (cp *checkpointer) discardOverduePersonalDrops() {
	home := cp.location.Region
	frontier := cp.shards.GetFrontier(home)
	cp.observeDrops(frontier.Era)
	for _, drop := range cp.dropped.unpurged {
		if drop.start.Era <= frontier.Era && frontier.Time.Sub(drop.start.Time) >= cp.moves.AbsenceTimeout {
			cp.tryDiscardRelation(home, drop.relation, drop.start)
		}
	}
}

// advanceDroppedPurgePoint is called when a checkpoint has become durable.
func (cp *checkpointer) advanceDroppedPurgePoint() {
	d, home, point := &cp.dropped, cp.location.Region, cp.GetPurgePoint()
	if cp.config.ListRelations != nil && !cp.observeDrops(point.Through.Era) {
		return
	}
	h := &d.homes[home]
	isDeletedOutside := func(retained []txn.Span, drop personalDrop) bool {
		span := getRelationSpan(home, drop.relation)
		return h.isDiscarded[drop.relation] && !overlapsSpans(d.spans, span) && !overlapsSpans(retained, span)
	}
	d.unpurged = slices.DeleteFunc(d.unpurged, func(drop personalDrop) bool { return isDeletedOutside(h.retained, drop) })
	retainedWithValues := txn.SubtractSpans(h.retained, d.valuelessSpans)
	for _, drop := range d.unpurged {
		if !isDeletedOutside(retainedWithValues, drop) {
			// The last point precedes every drop that has been observed since.
			point.Through = txn.MinSeal(point.Through, txn.MaxSeal(drop.precedingSeal, d.purgePoint.Through))
		}
	}
	d.purgePoint = point
}
