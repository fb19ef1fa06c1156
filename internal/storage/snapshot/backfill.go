package snapshot

import (
	"bytes"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// After a recovery, or with the data of an earlier release, a row may lack a personal value that another zone has. While its
// role is Source, a node scans for such rows and copies their values from its replicas. It scans a row again until its
// checkpoint has the values, or all replicas have answered one request that they lack them too.

const (
	// maxBackfillRowCount bounds the rows of one request.
	maxBackfillRowCount = 256
	// backfillInterval is the timeout of a request, and the time between two passes.
	backfillInterval = time.Second
)

// backfillState covers every checkpointed row of the home that may lack a value which a replica has.
type backfillState struct {
	// spans is the rest of the current pass, and nextSpans is the next pass.
	spans, nextSpans []txn.Span
	advancedAt       txn.Time
	request          *backfillRequest
}

// backfillRequest asks all replicas for the values that rows lack.
type backfillRequest struct {
	id chunkID
	// rows is all incomplete rows of the first span below scannedEnd.
	rows       []storage.KeyVersion
	scannedEnd txn.Key
	// replies holds each replica's values for a prefix of rows.
	replies map[txn.NodeID][]personal.Values
}

// HasAllValues reports whether the stored checkpoint has every personal value that its rows refer to, apart from those that
// all replicas lack. It has no meaning while the role is Receiver.
func (e *Endpoint) HasAllValues() bool { return len(e.backfill.spans)+len(e.backfill.nextSpans) == 0 }

// resetBackfill is called for a checkpoint that WriteCheckpoint has not seen.
func (e *Endpoint) resetBackfill() {
	e.backfill = backfillState{}
	if store, isSalvageable := e.config.Store.(SalvageableStore); isSalvageable && !store.HasAllValues() {
		e.backfill.spans = []txn.Span{e.getHomeSpan()}
	}
}

func (e *Endpoint) isRowIncomplete(stored *storage.KeyVersion) bool {
	return stored.Key.GetHome() == e.home && len(stored.Personal.ListMissing(stored.Row)) > 0 && !stored.Personal.HasDiscarded()
}

// queueIncompleteRows adds to the next pass a span that covers those of rows which lack a value.
func (e *Endpoint) queueIncompleteRows(rows []storage.KeyVersion) {
	var keys [][]byte
	for i := range rows {
		if e.isRowIncomplete(&rows[i]) {
			keys = append(keys, rows[i].Key)
		}
	}
	if len(keys) > 0 {
		first, last := slices.MinFunc(keys, bytes.Compare), slices.MaxFunc(keys, bytes.Compare)
		e.backfill.nextSpans = append(e.backfill.nextSpans, txn.Span{Start: bytes.Clone(first), End: append(bytes.Clone(last), 0)})
	}
}

// mergeSpans returns the union of spans, in key order. It reorders spans.
func mergeSpans(spans []txn.Span) (merged []txn.Span) {
	slices.SortFunc(spans, func(a, b txn.Span) int { return bytes.Compare(a.Start, b.Start) })
	for _, span := range spans {
		if last := len(merged) - 1; last < 0 || !merged[last].Overlaps(span) {
			merged = append(merged, span)
		} else if bytes.Compare(merged[last].End, span.End) < 0 {
			merged[last].End = span.End
		}
	}
	return merged
}

// TickBackfill scans at most one chunk of rows for missing personal values. It is called only while the role is Source.
func (e *Endpoint) TickBackfill(now txn.Time) error {
	b := &e.backfill
	if (b.request != nil || len(b.spans) == 0) && !now.HasElapsed(b.advancedAt, backfillInterval) {
		return nil
	}
	if b.request != nil {
		return e.finishBackfillRequest(now)
	}
	if len(b.spans) == 0 {
		b.spans, b.nextSpans = mergeSpans(b.nextSpans), nil
	}
	return e.scanForMissingValues(now)
}

func (e *Endpoint) scanForMissingValues(now txn.Time) error {
	b := &e.backfill
	if b.advancedAt = now; len(b.spans) == 0 {
		return nil
	}
	r, byteCount := &backfillRequest{scannedEnd: b.spans[0].End, replies: map[txn.NodeID][]personal.Values{}}, 0
	var keys []txn.Key
	err := e.config.Store.Scan(b.spans[0], false, true, func(stored storage.KeyVersion) bool {
		if byteCount >= e.config.ChunkBytes || len(keys) == maxBackfillRowCount {
			r.scannedEnd = stored.Key
			return false
		}
		if byteCount += measureRow(&stored); e.isRowIncomplete(&stored) {
			r.rows, keys = append(r.rows, stored), append(keys, stored.Key)
		}
		return true
	})
	if err != nil {
		return err
	}
	if len(keys) == 0 {
		b.advanceTo(r.scannedEnd)
		return nil
	}
	b.request, r.id = r, chunkID{transfer: e.config.Random.Uint64()}
	for _, replica := range e.replicas {
		e.config.Send(newRepairRequest(replica, r.id, keys))
	}
	return nil
}

func (b *backfillState) advanceTo(key txn.Key) {
	if b.spans[0].Start = key; b.spans[0].IsEmpty() {
		b.spans = b.spans[1:]
	}
}

func (e *Endpoint) receiveBackfillReply(now txn.Time, m message.Message) error {
	r, public, private := e.backfill.request, codec.NewReader(m.Public), codec.NewReader(m.Personal)
	if r == nil || decodeChunkID(&public) != r.id || !slices.Contains(e.replicas, m.From) {
		return nil
	}
	var reply []personal.Values
	isSufficient := true
	for i := 0; i < len(r.rows) && len(private.GetRemaining()) > 0; i++ {
		reply = append(reply, private.GetBytes())
		isSufficient = isSufficient && len(reply[i].ListMissing(r.rows[i].Row)) == 0
	}
	if len(reply) == 0 || private.Finish() != nil {
		return nil //nolint:nilerr // A malformed reply counts as a lost one.
	}
	if r.replies[m.From] = reply; !isSufficient && len(r.replies) < len(e.replicas) {
		return nil
	}
	return e.finishBackfillRequest(now)
}

// finishBackfillRequest applies the replies, and continues the pass at the first row that one of them had no room for.
func (e *Endpoint) finishBackfillRequest(now txn.Time) error {
	b, r := &e.backfill, e.backfill.request
	for _, reply := range r.replies {
		if len(reply) < len(r.rows) {
			r.scannedEnd, r.rows = r.rows[len(reply)].Key, r.rows[:len(reply)]
		}
	}
	var unsettled, supplied []storage.KeyVersion
	for i, requested := range r.rows {
		values, isLostEverywhere := r.collectValues(i, len(e.replicas))
		if isLostEverywhere {
			continue
		}
		// A checkpoint since the scan may have deleted the row of a dropped table, which the executor still caches.
		current, err := e.config.Store.Get(requested.Key)
		if err != nil {
			return err
		}
		if unsettled = append(unsettled, requested); len(values) > 0 && current.Row != nil {
			supplied = append(supplied, storage.KeyVersion{Key: requested.Key, Version: storage.Version{Personal: values}})
		}
	}
	if lostCount := len(r.rows) - len(unsettled); lostCount > 0 {
		e.config.Logger.Warn("found rows with personal values that no zone has", "row_count", lostCount)
	}
	b.request = nil
	e.queueIncompleteRows(unsettled)
	if b.advanceTo(r.scannedEnd); len(supplied) > 0 {
		e.config.Logger.Info("copied missing personal values from the other zones", "row_count", len(supplied))
		if err := e.config.SupplyValues(supplied); err != nil {
			return err
		}
	}
	return e.scanForMissingValues(now)
}

// collectValues returns the replies' values for the missing references of r.rows[rowIndex]. isLostEverywhere is set if
// replicaCount replies have txn.LostValue for each of them.
func (r *backfillRequest) collectValues(rowIndex, replicaCount int) (values personal.Values, isLostEverywhere bool) {
	stored, isLostEverywhere := &r.rows[rowIndex], len(r.replies) == replicaCount
	for _, reference := range stored.Personal.ListMissing(stored.Row) {
		for _, reply := range r.replies {
			value, _ := reply[rowIndex].Find(reference)
			if isLostEverywhere = isLostEverywhere && string(value) == txn.LostValue; !personal.IsLost(value) {
				values = values.Append(reference, value)
				break
			}
		}
	}
	return values, isLostEverywhere
}
