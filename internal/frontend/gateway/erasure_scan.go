package gateway

import (
	"context"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/erasureguard"
	"github.com/domicile-db/domicile/internal/sql"
)

// An erasure that was sequenced behind a transaction in doubt cannot run until the heal. It has no acknowledgement, so
// scans of the pending erasures pass over it. Otherwise it would block the purge of all others.

// skipQuarantinedErasure adds the transaction that has blocked page to request.SkippedPositions, if it is such an erasure.
// A scan of the queued calls of setval passes over its quarantined writers too.
func (src *source) skipQuarantinedErasure(request *shard.ReadRequest, page *shard.ReadResult) (isSkipped bool) {
	if page.Status != shard.ReadBlocked || src.snapshot == nil || request.Mode != shard.ReadWaiting || request.Span.End == nil ||
		!erasureguard.IsPendingErasure(request.Span.Start) && !sql.IsCounterRow(request.Span.Start) || !src.session.gateway.isBlockedByCut(page.Position) {
		return false
	}
	request.SkippedPositions = append(slices.Clip(request.SkippedPositions), page.Position)
	src.snapshot.skippedErasures = append(src.snapshot.skippedErasures, page.Position)
	return true
}

// ReadPendingErasures returns the rows of span, a part of the pending erasures of the gateway's home, at position or later.
// skipped has the positions of the quarantined transactions that may still add rows.
func (g *Gateway) ReadPendingErasures(span txn.Span, position txn.Position) (rows []shard.KeyVersion, skipped []txn.Position, err error) {
	return g.startInternalSession().reader.readExecutedRows(span, position)
}

func (r *snapshotReader) readExecutedRows(span txn.Span, position txn.Position) (rows []shard.KeyVersion, skipped []txn.Position, err error) {
	p := &snapshot{floor: position}
	err = r.scanAtFloor(context.Background(), span, p, func(page []shard.KeyVersion) { rows = append(rows, page...) })
	return rows, p.skippedErasures, err
}
