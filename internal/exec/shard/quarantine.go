package shard

import (
	"bytes"
	"iter"
	"math"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// maxListedKeyCount is the number of keys above which a transaction's keys are summarized in BulkWrites, so that a
// bulk write does not make every Quarantine large.
const maxListedKeyCount = 4096

// Quarantine is a segment of one node's quarantine: some of the transactions that a root blocks there, and the rows that they
// may write. It is immutable. It only makes gateways refuse and exempts from backpressure, so no result depends on it.
type Quarantine struct {
	// ID differs between the segments of one node, also across restarts.
	ID uint64
	// Since is the lowest time of Positions.
	Since txn.Time
	// Positions is sorted, and holds the roots and the transactions that wait for them.
	Positions []txn.Position
	// Derivations is those of Positions that block the other nodes of the zone.
	Derivations []Derivation
	// Writes is what they may write. A key has mode Add if all of them only add to it, and its bounds
	// are then the sums of theirs. Unlike in a record's footprint, such a key may lie in a span.
	Writes txn.Footprint
	// BulkWrites has only spans, which cover the written keys that Writes omits. Only a read at the
	// owner tells whether a key in them is written.
	BulkWrites txn.Footprint
}

// Derivation says why the distributed transaction at Position is blocked on a node. It is a root there if Position equals
// Root, and otherwise waits there for a lower transaction that Root blocks.
type Derivation struct{ Position, Root txn.Position }

// HasRoot reports whether one of the transactions of q is a root on its node.
func (q *Quarantine) HasRoot() bool {
	return slices.ContainsFunc(q.Derivations, func(d Derivation) bool { return d.Position == d.Root })
}

// blockedWrites is the keys and spans in which the readers of one home on this node wait for a transaction.
type blockedWrites struct {
	keys             []txn.KeyAccess
	spans, bulkSpans []txn.SpanAccess
	// unlisted has the written keys that keys omits, and may have keys that are only read.
	unlisted txn.Footprint
}

// copyPendingWrites returns the writes of t, in memory that outlasts t.
func (e *homeEngine) copyPendingWrites(t *transaction) (writes blockedWrites) {
	isBulk := len(t.keys) > maxListedKeyCount
	if isBulk {
		// Its transaction is too large to be reused.
		writes.unlisted.Keys = t.record.Footprint.Keys
	}
	for i, access := range t.record.Footprint.Keys {
		switch hasPlaceholder := t.keys[i].chain != nil; {
		case hasPlaceholder && isBulk:
			writes.bulkSpans = coverKey(writes.bulkSpans, access.Key)
		case hasPlaceholder:
			access.Bounds = slices.Clone(access.Bounds)
			writes.keys = append(writes.keys, access)
		case t.coveringSpans != nil && !isBulk:
			writes.unlisted.Keys = append(writes.unlisted.Keys, txn.KeyAccess{Key: access.Key, Mode: access.Mode})
		}
	}
	writes.bulkSpans = append(writes.bulkSpans, t.coveringSpans...)
	for _, access := range t.record.Footprint.Spans {
		if access.Mode == txn.Write && e.ownsPartOf(t, access.Span) {
			writes.spans = append(writes.spans, access)
		}
	}
	return writes
}

// buildQuarantine returns the segment of entries, which is not empty.
func buildQuarantine(id uint64, entries []*blockedEntry) *Quarantine {
	q := &Quarantine{ID: id, Since: txn.NoDeadline}
	for _, entry := range entries {
		q.Since, q.Positions = min(q.Since, entry.position.Time), append(q.Positions, entry.position)
		if entry.blocksPeers {
			q.Derivations = append(q.Derivations, Derivation{entry.position, entry.root})
		}
		q.Writes.Keys, q.Writes.Spans = append(q.Writes.Keys, entry.writes.keys...), append(q.Writes.Spans, entry.writes.spans...)
		q.BulkWrites.Spans = append(q.BulkWrites.Spans, entry.writes.bulkSpans...)
	}
	slices.SortFunc(q.Positions, txn.Position.Compare)
	q.Positions = slices.Compact(q.Positions)
	q.Writes = txn.Footprint{Keys: mergeKeyAccesses(q.Writes.Keys), Spans: mergeSpanAccesses(q.Writes.Spans)}
	q.BulkWrites.Spans = mergeSpanAccesses(q.BulkWrites.Spans)
	for _, entry := range entries {
		if entry.writes.unlisted.Keys != nil {
			q.excludeAddsBehind(&entry.writes.unlisted)
		}
	}
	return q
}

// excludeAddsBehind changes the mode of the listed adds whose keys unlisted writes. A read of such a key
// waits in any case, so it cannot show that a further add would.
func (q *Quarantine) excludeAddsBehind(unlisted *txn.Footprint) {
	for i, listed := range q.Writes.Keys {
		if index, isDeclared := unlisted.FindKey(listed.Key); isDeclared && unlisted.Keys[index].Mode != txn.Read {
			q.Writes.Keys[i] = txn.KeyAccess{Key: listed.Key, Mode: txn.Write}
		}
	}
}

func mergeKeyAccesses(accesses []txn.KeyAccess) (merged []txn.KeyAccess) {
	slices.SortStableFunc(accesses, func(a, b txn.KeyAccess) int { return bytes.Compare(a.Key, b.Key) })
	for _, access := range accesses {
		if len(merged) == 0 || !bytes.Equal(merged[len(merged)-1].Key, access.Key) {
			merged = append(merged, txn.KeyAccess{Key: access.Key, Mode: txn.Add})
		}
		if sum := &merged[len(merged)-1]; access.Mode != txn.Add || sum.Mode != txn.Add || !accumulateBounds(sum, access.Bounds) {
			sum.Mode, sum.Bounds = txn.Write, nil
		}
	}
	return merged
}

// accumulateBounds adds bounds to those of sum, and reports whether the results fit in an int64.
func accumulateBounds(sum *txn.KeyAccess, bounds []txn.AddBound) bool {
	for _, bound := range bounds {
		index := slices.IndexFunc(sum.Bounds, func(known txn.AddBound) bool { return known.Field >= bound.Field })
		if index < 0 {
			index = len(sum.Bounds)
		}
		if index == len(sum.Bounds) || sum.Bounds[index].Field != bound.Field {
			sum.Bounds = slices.Insert(sum.Bounds, index, txn.AddBound{Field: bound.Field})
		}
		total := &sum.Bounds[index]
		if total.Min < math.MinInt64-bound.Min || total.Max > math.MaxInt64-bound.Max {
			return false
		}
		total.Min, total.Max = total.Min+bound.Min, total.Max+bound.Max
	}
	return true
}

func mergeSpanAccesses(accesses []txn.SpanAccess) (merged []txn.SpanAccess) {
	slices.SortFunc(accesses, func(a, b txn.SpanAccess) int { return bytes.Compare(a.Start, b.Start) })
	for _, access := range accesses {
		if last := len(merged) - 1; last < 0 || !merged[last].Overlaps(access.Span) {
			merged = append(merged, access)
		} else if bytes.Compare(merged[last].End, access.End) < 0 {
			merged[last].End = access.End
		}
	}
	return merged
}

// ContainsPosition reports whether the transaction at position is blocked.
func (q *Quarantine) ContainsPosition(position txn.Position) bool {
	_, isFound := slices.BinarySearchFunc(q.Positions, position, txn.Position.Compare)
	return isFound
}

// ListWrittenSpans returns spans that cover Writes and BulkWrites.
func (q *Quarantine) ListWrittenSpans() (spans []txn.Span) {
	for _, access := range q.Writes.Keys {
		spans = append(spans, txn.Span{Start: access.Key, End: access.Key.GetSuccessor()})
	}
	for _, access := range slices.Concat(q.Writes.Spans, q.BulkWrites.Spans) {
		spans = append(spans, access.Span)
	}
	return spans
}

// FindAddBounds returns the sums of the bounds of the blocked adds to key, or nil.
func (q *Quarantine) FindAddBounds(key txn.Key) []txn.AddBound {
	if index, isFound := q.Writes.FindKey(key); isFound {
		return q.Writes.Keys[index].Bounds
	}
	return nil
}

// FindConflict returns a key at which a transaction with footprint would wait for a blocked one, or
// nil. It assumes that no bounded add of footprint is ambiguous, and ignores BulkWrites.
func (q *Quarantine) FindConflict(footprint *txn.Footprint) txn.Key {
	keys, spans := q.Writes.Keys, q.Writes.Spans
	for _, access := range footprint.Keys {
		if index, isFound := q.Writes.FindKey(access.Key); isFound && (access.Mode != txn.Add || keys[index].Mode != txn.Add) {
			return access.Key
		}
		if _, isFound := q.Writes.FindSpan(access.Key); isFound {
			return access.Key
		}
	}
	for _, access := range footprint.Spans {
		if index, _ := q.Writes.FindKey(access.Start); index < len(keys) && access.Contains(keys[index].Key) {
			return keys[index].Key
		}
		if index, _ := q.Writes.FindSpan(access.Start); index < len(spans) && access.Overlaps(spans[index].Span) {
			return access.Start
		}
	}
	return nil
}

// IterateBulkOverlaps yields the parts of footprint that lie in BulkWrites, apart from the keys that Writes lists. A span
// whose End is nil is the single key Start.
func (q *Quarantine) IterateBulkOverlaps(footprint *txn.Footprint) iter.Seq[txn.Span] {
	return func(yield func(txn.Span) bool) {
		for _, bulk := range q.BulkWrites.Spans {
			start, _ := footprint.FindKey(bulk.Start)
			end, _ := footprint.FindKey(bulk.End)
			for _, access := range footprint.Keys[start:end] {
				if _, isListed := q.Writes.FindKey(access.Key); !isListed && !yield(txn.Span{Start: access.Key}) {
					return
				}
			}
			for _, access := range footprint.Spans {
				if access.Overlaps(bulk.Span) && !yield(access.Intersect(bulk.Span)) {
					return
				}
			}
		}
	}
}

// EncodeRows appends q without ID and Derivations, which cluster version 5 lacks.
func (q *Quarantine) EncodeRows(w *codec.Writer) {
	w.PutInt(int64(q.Since))
	codec.PutList(w, q.Positions, txn.Position.Encode)
	q.Writes.Encode(w)
	q.BulkWrites.Encode(w)
}

// DecodeQuarantineRows consumes what EncodeRows appended.
func DecodeQuarantineRows(r *codec.Reader) *Quarantine {
	return &Quarantine{Since: txn.Time(r.GetInt()), Positions: codec.GetList(r, txn.DecodePosition), Writes: txn.DecodeFootprint(r), BulkWrites: txn.DecodeFootprint(r)}
}

// Encode appends q.
func (q *Quarantine) Encode(w *codec.Writer) {
	q.EncodeRows(w)
	w.PutUint(q.ID)
	codec.PutList(w, q.Derivations, func(d Derivation, w *codec.Writer) {
		d.Position.Encode(w)
		d.Root.Encode(w)
	})
}

// DecodeQuarantine consumes a Quarantine.
func DecodeQuarantine(r *codec.Reader) *Quarantine {
	q := DecodeQuarantineRows(r)
	q.ID = r.GetUint()
	q.Derivations = codec.GetList(r, func(r *codec.Reader) Derivation { return Derivation{txn.DecodePosition(r), txn.DecodePosition(r)} })
	return q
}
