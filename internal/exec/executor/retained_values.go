package executor

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
)

// No erasure reaches the rows of a dropped relation, or those that this node has given away. A transaction in doubt retains the
// ones that it declares, but its replay needs only their references. So a pass discards their personal values, except in the
// partitions in which such a transaction writes a row that can hold a copy.

// discardPageKeyCount bounds the keys that one tick of a pass examines.
const discardPageKeyCount = 1024

// retainedRows is rows of the region's home that only transactions below era can use.
type retainedRows struct {
	shard.RowSelection
	era txn.Era
	// requestableSpans is where a new owner may still copy the rows, with their values. It is sorted and disjoint.
	requestableSpans []txn.Span
}

// valueDiscard tracks the passes over one kind of retainedRows. It is not stored, so a restart repeats the pass.
type valueDiscard struct {
	// pass is in progress, or nil.
	pass *discardPass
	// valueless is rows that have no personal value, and to which none can return.
	valueless shard.RowSelection
}

type discardPass struct {
	rows, remaining shard.RowSelection
	// copiedPartitions holds the partition values whose rows keep their values. The empty one stands for all.
	copiedPartitions map[string]bool
	// mayLeaveValues is set if rows may have a value after the pass.
	mayLeaveValues, isRunning bool
}

func (p *discardPass) isKept(key txn.Key) bool {
	return p.copiedPartitions[""] || p.copiedPartitions[string(key.PartitionValue())]
}

// listRetainedDrops returns the retained rows of the dropped relations that may have personal values.
func (cp *checkpointer) listRetainedDrops() retainedRows {
	home := cp.location.Region
	h := &cp.dropped.homes[home]
	rows := retainedRows{RowSelection: shard.RowSelection{Buckets: &allBuckets}, era: h.newestEra, requestableSpans: cp.listRequestableDrops(home)}
	for _, span := range h.retained {
		if slices.ContainsFunc(cp.dropped.unpurged, func(drop personalDrop) bool { return drop.relation == span.Start.GetRelation() }) {
			rows.Spans = append(rows.Spans, span)
		}
	}
	return rows
}

// updateDiscards precedes each checkpoint. It returns the retained spans of dropped relations that have no value in it.
func (cp *checkpointer) updateDiscards() (valuelessDrops []txn.Span) {
	moved := retainedRows{era: cp.getMapState().SwitchEra}
	moved.RowSelection, moved.requestableSpans = cp.moves.ListRetainedRows()
	cp.moves.SetRetainedRowsValueless(cp.updateDiscard(&cp.movedValues, moved))
	if dropped := cp.listRetainedDrops(); cp.updateDiscard(&cp.droppedValues, dropped) {
		return dropped.Spans
	}
	return nil
}

// updateDiscard reports whether rows are known to have no value. Otherwise it starts a pass, unless one is in progress.
func (cp *checkpointer) updateDiscard(d *valueDiscard, rows retainedRows) (isValueless bool) {
	awaitedBuckets := cp.moves.ListAwaitedBuckets(cp.location.Region)
	// Release 4 would take txn.DiscardedValue for a value.
	if len(rows.Spans) == 0 || clusterversion.GetActive() < 5 {
		*d = valueDiscard{}
		return false
	}
	if !awaitedBuckets.IsEmpty() {
		// The rows that this node still copies have values.
		if d.valueless = (shard.RowSelection{}); d.pass != nil {
			d.pass.mayLeaveValues = true
		}
	}
	if d.valueless.Buckets != nil && *d.valueless.Buckets == *rows.Buckets && txn.SubtractSpans(rows.Spans, d.valueless.Spans) == nil {
		return true
	}
	if d.pass == nil {
		d.pass = cp.planDiscard(rows)
		d.pass.mayLeaveValues = d.pass.mayLeaveValues || !awaitedBuckets.IsEmpty()
	}
	return false
}

// planDiscard relies on the frontier having entered rows.era, so that no further transaction below it can arrive.
func (cp *checkpointer) planDiscard(rows retainedRows) *discardPass {
	home := cp.location.Region
	p := &discardPass{rows: rows.RowSelection, remaining: rows.RowSelection, copiedPartitions: map[string]bool{}}
	p.remaining.Spans = txn.SubtractSpans(rows.Spans, rows.requestableSpans)
	for _, span := range rows.requestableSpans {
		p.mayLeaveValues = p.mayLeaveValues || cp.mayHoldValues(span, rows.era) && rows.Overlaps(span)
	}
	for _, span := range cp.shards.ListWrittenSpans(home, rows.era) {
		if !cp.mayHoldValues(span, rows.era) {
			continue
		}
		// The transaction has values of its own, and may store them there.
		p.mayLeaveValues = p.mayLeaveValues || rows.Overlaps(span)
		// That includes a dropped relation, whose changes a continuous backup still archives.
		var partitionValue []byte
		if _, isOnePartition := span.GetBucket(); isOnePartition {
			partitionValue = span.Start.PartitionValue()
		}
		p.copiedPartitions[string(partitionValue)] = true
	}
	return p
}

// mayHoldValues is false if span lies in a system relation, or in one that has no personal column in a catalog from era on.
func (cp *checkpointer) mayHoldValues(span txn.Span, era txn.Era) bool {
	d, relation := &cp.dropped, span.Start.GetRelation()
	if txn.SubtractSpans([]txn.Span{span}, []txn.Span{getRelationSpan(cp.location.Region, relation)}) != nil {
		return true
	} else if relation < txn.FirstUserRelationID || d.observed == nil || d.observedEra < era {
		return relation >= txn.FirstUserRelationID
	}
	_, isShared := slices.BinarySearch(d.observed.Shared, relation)
	return !isShared
}

// tickDiscards starts the next page of each pass. After an error the node cannot use its storage.
func (cp *checkpointer) tickDiscards() error {
	cp.advanceDiscard(&cp.movedValues)
	cp.advanceDiscard(&cp.droppedValues)
	return cp.discardFailure
}

func (cp *checkpointer) advanceDiscard(d *valueDiscard) {
	p := d.pass
	if p == nil || p.isRunning || cp.hasManyChanges() {
		return
	}
	if len(p.remaining.Spans) == 0 {
		if d.pass = nil; !p.mayLeaveValues {
			d.valueless = p.rows
		}
		return
	}
	var found []storage.KeyVersion
	var rest shard.RowSelection
	var err error
	shards, remaining := cp.shards, p.remaining
	p.isRunning = true
	shards.AddJob(func() { found, rest, err = shards.ScanNewestRows(remaining, false, discardPageKeyCount) }, func() {
		if err == nil && d.pass == p {
			page, hasKeptValue := shard.RowSelection{Buckets: remaining.Buckets, Spans: txn.SubtractSpans(remaining.Spans[:1], rest.Spans)}, false
			if page.Spans != nil {
				// A checkpoint may have released a row since the pass began, and a write would store it again.
				found = slices.DeleteFunc(found, func(row storage.KeyVersion) bool { return cp.dropped.isDiscarded(row.Key) })
				hasKeptValue, err = shards.DiscardValues(page, found, p.isKept)
			}
			p.remaining, p.isRunning, p.mayLeaveValues = rest, false, p.mayLeaveValues || hasKeptValue
		}
		if err != nil {
			cp.discardFailure = err
		}
	})
}
