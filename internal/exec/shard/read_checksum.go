package shard

import (
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

// startChecksum prepares page for a request with mode ReadChecksum. It fails if the era of the request has been dropped.
func (e *homeEngine) startChecksum(page *pageBuilder) bool {
	digest, isKnown := e.Eras.GetDigest(page.request.Barrier.Era)
	page.request.Position = txn.MinPosition(page.request.Position, e.frontier.GetLastPosition())
	page.result.Provenance = workspace.Provenance{Frontier: e.frontier, Checksum: workspace.PageChecksum{Server: e.Self, Sum: digest}}
	return isKnown
}

// addToChecksum takes a stored row of a page with mode ReadGuessing or ReadChecksum. c is the pending versions above it.
func (p *pageBuilder) addToChecksum(found *KeyVersion, c *chain) {
	checksum := &p.result.Provenance.Checksum
	if found.Row != nil {
		checksum.Sum += workspace.HashRow(found.Key, found.Row)
	}
	if c != nil && len(c.versions) > 0 {
		checksum.Through = c.versions[0].position.GetPredecessor()
	}
}

// finishChecksum follows the last row of a served page with mode ReadGuessing.
func (p *pageBuilder) finishChecksum() {
	result, checksum := &p.result, &p.result.Provenance.Checksum
	checksum.Span, checksum.KeyCount, checksum.Since = p.request.Span, p.keyCount, result.Position.GetSeal()
	if result.Resume != nil && p.request.IsReverse {
		checksum.Span.Start = result.Resume.GetSuccessor()
	} else if result.Resume != nil {
		checksum.Span.End = result.Resume
	}
	if !result.Provenance.HasPendingWrite {
		// Writes are installed before the frontier passes them.
		checksum.Through = txn.MaxPosition(result.Provenance.Frontier.GetLastPosition(), result.Position)
	}
}

// encodeChecksum omits the key of a point read, which the reader has.
func encodeChecksum(w *codec.Writer, checksum *workspace.PageChecksum) {
	if w.PutUint(uint64(checksum.Server)); checksum.Server == 0 {
		return
	}
	w.PutFixed64(checksum.Sum)
	checksum.Since.Encode(w)
	checksum.Through.Encode(w)
	if w.PutBytes(checksum.Span.End); checksum.Span.End != nil {
		w.PutBytes(checksum.Span.Start)
		w.PutUint(uint64(checksum.KeyCount))
	}
}

func decodeChecksum(r *codec.Reader) (checksum workspace.PageChecksum) {
	if checksum.Server = txn.NodeID(r.GetUint()); checksum.Server == 0 {
		return checksum
	}
	checksum.Sum, checksum.Since, checksum.Through, checksum.KeyCount = r.GetFixed64(), txn.DecodeSeal(r), txn.DecodePosition(r), 1
	if checksum.Span.End = r.GetBytes(); checksum.Span.End != nil {
		checksum.Span.Start, checksum.KeyCount = r.GetBytes(), int(r.GetUint())
	}
	return checksum
}
