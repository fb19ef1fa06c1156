package shard

import "github.com/domicile-db/domicile/internal/base/txn"

// The clients of a region wait for its own home. So that home has a reserved part of each limit that all homes
// share, and the logs of the others pause before they reach it (journal/own-home-first.md).

// reserveDivisor sets the part of Limits.UnsavedBytes and of a full outbox that other homes leave.
const reserveDivisor = 4

// HasExhaustedShare reports whether the caller should append no batch of home, which is not the region's own, until a checkpoint
// here or on a peer has made room. maxRowCount bounds the rows that small transactions of those homes may change.
func (e *Engine) HasExhaustedShare(home txn.Home, maxRowCount int) bool {
	if home == e.region {
		return false
	}
	// IsCheckpointUrgent holds from maxBytes on.
	unsaved, maxBytes := e.measureUnsavedOf(e.localHomes.Without(e.region)), e.UnsavedBytes-e.UnsavedBytes/reserveDivisor
	return unsaved.total.byteCount >= maxBytes && unsaved.total.byteCount-unsaved.sliced.byteCount >= maxBytes/2 ||
		unsaved.total.rowCount-unsaved.sliced.rowCount >= maxRowCount ||
		e.outbox.measureBytes() > (fullOutboxFactor-fullOutboxFactor/reserveDivisor)*e.OutboxBytes
}
