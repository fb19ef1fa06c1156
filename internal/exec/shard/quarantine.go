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

// Quarantine is the part of one node's buckets that is pending behind overdue cross-border
// transactions. It is immutable. It only makes gateways refuse, so no result depends on it.
type Quarantine struct {
	// Since is the position time of the oldest of those transactions on the node.
	Since txn.Time
	// Positions is sorted, and holds the overdue transactions and those that wait for them.
	Positions []txn.Position
	// Writes is what they may write. A key has mode Add if all of them only add to it, and its bounds
	// are then the sums of theirs. Unlike in a record's footprint, such a key may lie in a span.
	Writes txn.Footprint
	// BulkWrites has only spans, which cover the written keys that Writes omits. Only a read at the
	// owner tells whether a key in them is written.
	BulkWrites txn.Footprint
}

// BuildQuarantine returns nil unless a transaction is blocked: it is undecided with a position time
// below the result of getOverdueTime for its homes, or one of the quarantines of the zone's other nodes has it, or it waits for a
// blocked one. Only then does it pause the homes. If many transactions are pending, it may repeat its last result.
func (e *Engine) BuildQuarantine(getOverdueTime func(txn.HomeSet) txn.Time, peers []*Quarantine) *Quarantine {
	if !e.quarantineLimiter.tryStartScan(e.ranAt, &e.scheduler) {
		return e.quarantine
	}
	var overdue []*transaction
	for t := range e.iteratePending {
		if t.released != 0 && (!t.isCommitted() && t.position.Time < getOverdueTime(t.record.Homes) || isQuarantined(peers, t.position)) {
			overdue = append(overdue, t)
		}
	}
	if e.quarantine = nil; overdue != nil {
		e.PauseHomes(func() { e.quarantine = e.buildQuarantineOf(listBlocked(overdue)) })
	}
	e.quarantineLimiter.visitsKeys = e.quarantine != nil && len(e.quarantine.Positions) > maxUnlimitedScanCount
	return e.quarantine
}

// listBlocked returns the installed transactions of the homes that are parts of the distributed ones in overdue, or wait for one.
func listBlocked(overdue []*transaction) (blocked []*transaction) {
	isListed := map[*transaction]bool{}
	var addBlocked func(t *transaction)
	addBlocked = func(t *transaction) {
		if t == nil || t.isConcluded() || isListed[t] {
			return
		}
		isListed[t] = true
		if t.isInstalled() {
			blocked = append(blocked, t)
		}
		if t.part != nil {
			addBlocked(t.part.distributed)
		}
		for _, p := range t.parts {
			addBlocked(p.local)
		}
	}
	for _, t := range overdue {
		addBlocked(t)
	}
	for i := 0; i < len(blocked); i++ {
		for _, waiter := range blocked[i].waiters {
			addBlocked(waiter)
		}
	}
	return blocked
}

func (e *Engine) buildQuarantineOf(blocked []*transaction) *Quarantine {
	if blocked == nil {
		return nil
	}
	q := &Quarantine{Since: txn.NoDeadline}
	for _, t := range blocked {
		q.Since, q.Positions = min(q.Since, t.position.Time), append(q.Positions, t.position)
		e.homes[t.getHome()].appendPendingWrites(q, t)
	}
	slices.SortFunc(q.Positions, txn.Position.Compare)
	q.Positions = slices.Compact(q.Positions)
	q.Writes = txn.Footprint{Keys: mergeKeyAccesses(q.Writes.Keys), Spans: mergeSpanAccesses(q.Writes.Spans)}
	q.BulkWrites.Spans = mergeSpanAccesses(q.BulkWrites.Spans)
	for _, t := range blocked {
		if t.coveringSpans != nil || len(t.keys) > maxListedKeyCount {
			q.excludeAddsBehind(t)
		}
	}
	return q
}

// excludeAddsBehind changes the mode of the listed adds whose keys t writes without listing them. A read of such a key
// waits in any case, so it cannot show that a further add would.
func (q *Quarantine) excludeAddsBehind(t *transaction) {
	footprint := &t.record.Footprint
	for i, listed := range q.Writes.Keys {
		index, isDeclared := footprint.FindKey(listed.Key)
		if isDeclared && footprint.Keys[index].Mode != txn.Read && (t.keys[index].chain == nil || len(t.keys) > maxListedKeyCount) {
			q.Writes.Keys[i] = txn.KeyAccess{Key: listed.Key, Mode: txn.Write}
		}
	}
}

// appendPendingWrites adds to q the keys and spans in which readers on this node wait for t.
func (e *homeEngine) appendPendingWrites(q *Quarantine, t *transaction) {
	var spans []txn.SpanAccess
	for i, access := range t.record.Footprint.Keys {
		switch {
		case t.keys[i].chain == nil:
		case len(t.keys) <= maxListedKeyCount:
			q.Writes.Keys = append(q.Writes.Keys, access)
		default:
			spans = coverKey(spans, access.Key)
		}
	}
	q.BulkWrites.Spans = append(append(q.BulkWrites.Spans, spans...), t.coveringSpans...)
	for _, access := range t.record.Footprint.Spans {
		if access.Mode == txn.Write && e.ownsPartOf(t, access.Span) {
			q.Writes.Spans = append(q.Writes.Spans, access)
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

// Encode appends q.
func (q *Quarantine) Encode(w *codec.Writer) {
	w.PutInt(int64(q.Since))
	codec.PutList(w, q.Positions, txn.Position.Encode)
	q.Writes.Encode(w)
	q.BulkWrites.Encode(w)
}

// DecodeQuarantine consumes a Quarantine.
func DecodeQuarantine(r *codec.Reader) *Quarantine {
	return &Quarantine{Since: txn.Time(r.GetInt()), Positions: codec.GetList(r, txn.DecodePosition), Writes: txn.DecodeFootprint(r), BulkWrites: txn.DecodeFootprint(r)}
}
