package shard

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
)

// After minAscendingCount point reads in ascending order, the next reads a page of readAheadKeyCount keys. That continues as
// long as each page answers minAscendingCount reads.
const minAscendingCount, readAheadKeyCount = 16, 256

// readAheadRows is a streamedRows for one program. A bulk write looks up each row that it has scanned, in key order.
type readAheadRows struct {
	streamedRows
	footprint *txn.Footprint
	// page holds all rows in pageSpan.
	page     []storage.KeyVersion
	pageSpan txn.Span
	// ascendingCount counts the consecutive reads of ascending keys, up to previousKey, since page was read.
	previousKey    txn.Key
	ascendingCount int
}

// Get implements workspace.Source for a key in a span of the footprint.
func (r *readAheadRows) Get(key txn.Key, flags kv.Flags) (row.Row, error) {
	if bytes.Compare(key, r.previousKey) < 0 {
		r.ascendingCount = 0
	}
	r.previousKey, r.ascendingCount = key, r.ascendingCount+1
	if r.pageSpan.End == nil || !r.pageSpan.Contains(key) {
		if r.ascendingCount <= minAscendingCount {
			return r.streamedRows.Get(key, flags)
		}
		if err := r.loadPage(key); err != nil {
			return nil, err
		}
	}
	index, isFound := slices.BinarySearchFunc(r.page, key, func(found storage.KeyVersion, key txn.Key) int { return bytes.Compare(found.Key, key) })
	if !isFound {
		return nil, nil
	}
	return r.page[index].Row, nil
}

// loadPage stays within the span of firstKey, since only those versions are pinned.
func (r *readAheadRows) loadPage(firstKey txn.Key) error {
	index, _ := r.footprint.FindSpan(firstKey)
	span := txn.Span{Start: firstKey, End: r.footprint.Spans[index].End}
	page, err := r.readPage(ReadRequest{Span: span, Limit: readAheadKeyCount})
	switch {
	case err != nil:
		return err
	case page.Status == ReadBlocked:
		return errPendingInput
	case page.Resume != nil:
		span.End = page.Resume
	}
	r.page, r.pageSpan, r.ascendingCount = page.Rows, span, 0
	return nil
}
