package gateway

import (
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// maxPrefetchCount bounds the rows that one round trip fetches ahead of an index scan.
const maxPrefetchCount = 64

// A reconnaissance that has scanned maxPageRowCount rows prefetches for whole pages, if the rows that it fetched had
// smallRowBytes on average. It then retains no row above maxBulkPrefetchRowBytes.
const smallRowBytes, maxBulkPrefetchRowBytes = 1 << 10, 8 << 10

func (src *source) selectPrefetchCount() int {
	if src.guesses == nil {
		return maxPrefetchCount
	}
	size := src.guesses.readSize
	if size.SpanRowCount < maxPageRowCount || size.KeyBytes > size.SpanRowCount*smallRowBytes {
		return maxPrefetchCount
	}
	return maxPageRowCount
}

// sendSpeculativeReads sets the pages of reads in one round trip. It waits for no pending version, and
// retries nothing: the caller uses only the pages that were served. After an error, callbacks may still write to reads.
func (r *snapshotReader) sendSpeculativeReads(reads []readclient.SpeculativeRead) error {
	if len(reads) == 0 {
		return nil
	}
	if err := r.checkDeadline(); err != nil {
		return err
	}
	var remainingCount atomic.Int64
	remainingCount.Store(int64(len(reads)))
	now, needsFlush, onLastPage := r.gateway.ReadClock(), false, r.readResults.putZero
	for i := range reads {
		read := &reads[i]
		if read.Request.Mode == shard.ReadWaiting {
			read.Request.Mode = shard.ReadWithoutWaiting
		}
		queueRead := r.gateway.Reads.QueueRead
		if read.IsDirect {
			queueRead = r.gateway.Reads.QueueDirectRead
		} else if read.Request.Mode == shard.ReadGuessing && isSwitchedOn(switchDeferFetches) {
			queueRead = r.gateway.Reads.QueueDeferrableRead
		}
		needsFlush = queueRead(now, read.Owner, &read.Request, func(page shard.ReadResult) {
			if read.MaxRowBytes > 0 && len(page.Rows) > 0 && len(page.Rows[0].Row)+len(page.Rows[0].Personal) > read.MaxRowBytes {
				page = shard.ReadResult{Status: shard.ReadFailed}
			}
			read.Page = page
			if remainingCount.Add(-1) == 0 {
				onLastPage()
			}
		}) || needsFlush
	}
	if needsFlush {
		r.scheduleReadFlush()
	}
	_, err := r.readResults.receive()
	return err
}

// sendSpeculativeReads is that of the session, and counts toward the cost of a preview.
func (src *source) sendSpeculativeReads(reads []readclient.SpeculativeRead) error {
	if src.preview != nil && len(reads) > 0 {
		if err := src.preview.addCost(roundTripCost + len(reads)); err != nil {
			return err
		}
	}
	return src.session.reader.sendSpeculativeReads(reads)
}

// prefetchFirstPages fills the cursors of the other nodes together.
func (src *source) prefetchFirstPages(cursors []scanCursor) error {
	var reads []readclient.SpeculativeRead
	var targets []*scanCursor
	for i := range cursors {
		if cursor := &cursors[i]; cursor.owner != src.session.gateway.Self {
			reads, targets = append(reads, readclient.SpeculativeRead{Owner: cursor.owner, Request: cursor.request}), append(targets, cursor)
		}
	}
	if err := src.sendSpeculativeReads(reads); err != nil {
		return err
	}
	for i := range reads {
		if page := &reads[i].Page; page.Status == shard.ReadServed {
			src.newest = txn.MaxPosition(src.newest, page.Position)
			targets[i].acceptPage(page, src.guesses)
		}
	}
	return nil
}

// IsPrefetching implements kv.Prefetcher.
func (src *source) IsPrefetching() bool {
	return src.session.gateway.isZoneSharded() || src.session.gateway.Executor.IsReadingDisk()
}

// AnnounceLookups implements kv.Prefetcher.
func (src *source) AnnounceLookups(lookups kv.Lookups) { src.nextLookups = lookups }

// prefetchRows fetches those rows of entries that other nodes own, for Get to find.
func (src *source) prefetchRows(lookups kv.Lookups, entries []shard.KeyVersion) error {
	g := src.session.gateway
	reads, maxRowBytes := make([]readclient.SpeculativeRead, 0, len(entries)), 0
	if len(entries) > maxPrefetchCount {
		maxRowBytes = maxBulkPrefetchRowBytes
	}
	for i := range entries {
		key := lookups.BuildKey(entries[i].Key, entries[i].Row)
		if key == nil {
			continue
		}
		request, err := src.newRequest(txn.Span{Start: key}, lookups.Flags)
		if err != nil {
			return err
		}
		if owner := g.getOwner(&request); !g.isReadInline(owner) {
			reads = append(reads, readclient.SpeculativeRead{Owner: owner, Request: request, MaxRowBytes: maxRowBytes})
		}
	}
	if err := src.sendSpeculativeReads(reads); err != nil {
		return err
	}
	if src.prefetched == nil {
		src.prefetched = make(map[string]*readclient.SpeculativeRead, len(reads))
	}
	for i := range reads {
		if reads[i].Page.Status == shard.ReadServed {
			src.prefetched[string(reads[i].Request.Span.Start)] = &reads[i]
		}
	}
	return nil
}

// readPoint is readPage for one key, which may have been prefetched.
func (src *source) readPoint(request *shard.ReadRequest) (shard.ReadResult, error) {
	key := request.Span.Start
	if read := src.prefetched[string(key)]; read != nil && read.Request.WithPersonal == request.WithPersonal && read.Request.Barrier == request.Barrier {
		delete(src.prefetched, string(key))
		src.newest = txn.MaxPosition(src.newest, read.Page.Position)
		return read.Page, nil
	}
	return src.readPage(src.session.gateway.getOwner(request), request)
}
