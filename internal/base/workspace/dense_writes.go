package workspace

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A record that lists every key of a bulk write takes long to pass through the logs, which delays all their other records.
// So a transaction that writes every row of a long scan declares their range instead. That makes only the absent keys
// between its rows wait for it, and an insert there conflicts with its scan anyway (journal/home-isolation.md).

// minDenseRowCount keys take about 2 MiB of a record.
const minDenseRowCount = 1 << 17

// longScan is the range from the first to the last of at least minDenseRowCount rows that one scan has visited.
type longScan struct {
	span     txn.Span
	rowCount int
}

// scanAndCount is Buffer.Scan, and adds a long one to r.longScans.
func (r *Recorder) scanAndCount(span txn.Span, flags kv.Flags, visit Visitor) error {
	var visited struct {
		firstKey, lastKey txn.Key
		rowCount          int
	}
	err := r.Buffer.Scan(span, flags, func(key txn.Key, value row.Row) (bool, error) {
		if value == nil {
			return visit(key, nil)
		}
		if visited.rowCount == 0 {
			visited.firstKey = key
		}
		visited.lastKey, visited.rowCount = key, visited.rowCount+1
		return visit(key, value)
	})
	if visited.rowCount >= minDenseRowCount {
		if flags&kv.Reverse != 0 {
			visited.firstKey, visited.lastKey = visited.lastKey, visited.firstKey
		}
		r.longScans = append(r.longScans, longScan{txn.Span{Start: visited.firstKey, End: visited.lastKey.GetSuccessor()}, visited.rowCount})
	}
	return err
}

// CoverDenseWrites replaces the keys of footprint by a written span wherever they are as many as the rows of a long
// scan. It reports whether it has changed footprint.
func (r *Recorder) CoverDenseWrites(footprint *txn.Footprint) (isChanged bool) {
	for _, scan := range r.longScans {
		// Only keys with mode Write lie in a span.
		firstIndex, _ := footprint.FindKey(scan.span.Start)
		endIndex, _ := footprint.FindKey(scan.span.End)
		spanIndex, isDeclared := footprint.FindSpan(scan.span.Start)
		if endIndex-firstIndex < scan.rowCount || !isDeclared || bytes.Compare(footprint.Spans[spanIndex].End, scan.span.End) < 0 {
			continue
		}
		before, after := footprint.Spans[spanIndex], footprint.Spans[spanIndex]
		before.End, after.Start = scan.span.Start, scan.span.End
		parts := slices.DeleteFunc([]txn.SpanAccess{before, {Span: scan.span, Mode: txn.Write}, after}, txn.SpanAccess.IsEmpty)
		footprint.Spans = slices.Concat(footprint.Spans[:spanIndex], parts, footprint.Spans[spanIndex+1:])
		footprint.Keys, isChanged = slices.Delete(footprint.Keys, firstIndex, endIndex), true
	}
	return isChanged
}

// CoverUnscannedWrites does the same in the relations that a bulk write has not scanned, such as its table's indexes. In each,
// the span reaches from the first key of footprint up to the first row that is not declared as written, and must have
// minDenseRowCount rows. Shards read those rows, so with inputSize, the size of the other inputs, they stay within limit.
// A relation for which scan fails keeps its keys.
func CoverUnscannedWrites(footprint *txn.Footprint, scan ScanFunc, inputSize txn.InputSize, limit txn.InputLimit) {
	// The relations are visited from the last, so that removing their keys moves few others.
	for endIndex := len(footprint.Keys); endIndex >= minDenseRowCount; {
		firstIndex, _ := footprint.FindKey(footprint.Keys[endIndex-1].Key[:txn.KeyPrefixLength])
		keys := footprint.Keys[firstIndex:endIndex]
		endIndex = firstIndex
		span := txn.Span{Start: keys[0].Key, End: keys[len(keys)-1].Key.GetSuccessor()}
		spanIndex, _ := footprint.FindSpan(span.Start)
		if len(keys) < minDenseRowCount || spanIndex < len(footprint.Spans) && footprint.Spans[spanIndex].Overlaps(span) {
			continue
		}
		coveredSize := inputSize
		err := scan(span, 0, func(key txn.Key, value row.Row) (bool, error) {
			for len(keys) > 1 && bytes.Compare(keys[0].Key, key) < 0 {
				keys = keys[1:]
			}
			nextSize := coveredSize
			nextSize.AddSpanRow(key, len(value))
			if keys[0].Mode != txn.Write || !bytes.Equal(keys[0].Key, key) || limit.IsExceededBy(nextSize) {
				span.End = key
				return false, nil
			}
			coveredSize = nextSize
			return true, nil
		})
		if err != nil || coveredSize.SpanRowCount-inputSize.SpanRowCount < minDenseRowCount {
			continue
		}
		coveredEndIndex, _ := footprint.FindKey(span.End)
		footprint.Keys, inputSize = slices.Delete(footprint.Keys, firstIndex, coveredEndIndex), coveredSize
		footprint.Spans = slices.Insert(footprint.Spans, spanIndex, txn.SpanAccess{Span: span, Mode: txn.Write})
	}
}
