package sql

import (
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A cursor or a portal with a row limit computes its whole result, but a replay must reproduce only the rows that the client has fetched.

// partialDigestMarker replaces the digest of such a call in a program. The number of rows and their digest follow it.
const partialDigestMarker uint64 = math.MaxUint64

// partialResult is shared by a Call and its Result.
type partialResult struct {
	// prefixDigests[i] covers the notices and the first i rows. It is nil once the client has seen the end.
	prefixDigests   []uint64
	fetchedRowCount int
	// isSuspended is false until MarkFetched, so a commit that precedes the sending of rows verifies them all.
	isSuspended bool
	// isClosed means that the client can fetch no further row.
	isClosed bool
}

// newPartialResult returns nil if the client gets all of result at once.
func newPartialResult(call *Call, result *Result) *partialResult {
	if portal := call.Portal; call.Prepared.compiled.command != "SELECT" || !portal.IsCursor && (portal.RowLimit == 0 || int(portal.RowLimit) > len(result.Rows)) {
		return nil
	}
	p := &partialResult{prefixDigests: append(make([]uint64, 0, len(result.Rows)+1), computeNoticeDigest(result.Notices))}
	for i, row := range result.Rows {
		p.prefixDigests = append(p.prefixDigests, extendDigest(p.prefixDigests[i], row))
	}
	return p
}

func computeNoticeDigest(notices []*sqlerr.Error) uint64 { return computeDigest("", nil, notices) }

func extendDigest(digest uint64, row []value.Value) uint64 {
	var w codec.Writer
	w.PutFixed64(digest)
	encodeRow(&w, row)
	return xxhash.Sum64(w)
}

// MarkFetched records that the client has fetched or skipped the first rowCount rows of r. Unless isSuspended, it also
// knows that no other row follows. After the first call, every fetch must be reported.
func (r *Result) MarkFetched(rowCount int, isSuspended bool) {
	if p := r.partial; p != nil && p.prefixDigests != nil {
		if p.fetchedRowCount, p.isSuspended = rowCount, isSuspended; !isSuspended {
			p.prefixDigests = nil
		}
	}
}

// MarkClosed records that the portal of r no longer exists.
func (r *Result) MarkClosed() {
	if r.partial != nil {
		r.partial.isClosed = true
	}
}

// HasUnsentRows reports whether the client may still fetch rows of the result that ExpectResult has received with call.
func (call *Call) HasUnsentRows() bool {
	if p := call.partial; p != nil {
		return !p.isClosed && max(p.fetchedRowCount, int(call.Portal.RowLimit)) < len(p.prefixDigests)-1
	}
	return call.holdsLockedRows
}

// hasFetchedRowsOf reports whether result starts with all rows that the client has fetched from a closed portal.
func (e *expectation) hasFetchedRowsOf(result *Result) bool {
	p := e.partial
	if p == nil || !p.isClosed || !p.isSuspended || e.isDigestOutdated || len(result.Rows) < p.fetchedRowCount {
		return false
	}
	digest := computeNoticeDigest(result.Notices)
	for _, row := range result.Rows[:p.fetchedRowCount] {
		digest = extendDigest(digest, row)
	}
	return digest == p.prefixDigests[p.fetchedRowCount]
}

func (e *expectation) encodeDigest(w *codec.Writer) {
	// The prefixes of an outdated digest may hash a value that has become personal.
	if p := e.partial; p != nil && p.isSuspended && !e.isDigestOutdated {
		w.PutFixed64(partialDigestMarker)
		w.PutUint(uint64(p.fetchedRowCount))
		w.PutFixed64(p.prefixDigests[p.fetchedRowCount])
	} else {
		w.PutFixed64(e.digest)
	}
}

// expectedDigest is the decoded result of encodeDigest.
type expectedDigest struct {
	digest        uint64
	isPartial     bool
	rowCount      uint64
	modifications modificationDigest
}

func (x *execution) decodeDigest(r *codec.Reader) expectedDigest {
	digest := r.GetFixed64()
	var modifications modificationDigest
	if digest == modificationMarker && !x.IsBeforeVersion3 {
		modifications, digest = decodeModificationDigest(r), r.GetFixed64()
	}
	if digest != partialDigestMarker || x.IsBeforeVersion3 {
		return expectedDigest{digest: digest, modifications: modifications}
	}
	return expectedDigest{isPartial: true, rowCount: r.GetUint(), digest: r.GetFixed64(), modifications: modifications}
}

// matchesDigest reports whether the statement that has just succeeded gave the expected result.
func (x *execution) matchesDigest(expected expectedDigest, tagCount int64) bool {
	if x.Modifications.HashKeys(0, expected.modifications.relations) != expected.modifications.digest {
		return false
	}
	if !expected.isPartial {
		return expected.digest == computeDigest(x.statement.formatTag(tagCount, &x.definition), x.encodedRows, x.Notices)
	}
	if uint64(x.rowCount) < expected.rowCount {
		return false
	}
	r, row, digest := codec.NewReader(x.encodedRows), make([]value.Value, len(x.statement.columns)), computeNoticeDigest(x.Notices)
	for range expected.rowCount {
		for i := range row {
			row[i] = value.Decode(&r)
		}
		digest = extendDigest(digest, row)
	}
	return digest == expected.digest
}
