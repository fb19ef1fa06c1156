// Package erasureguard keeps a transaction consistent with erasures: it confines what a record may erase to what the backups
// know, and lets an interactive transaction notice that a subject whose values it has read was erased.
package erasureguard

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/erasure"
)

// TentativeErasures is the erasures of one attempt of a deferred call. It cancels those of the earlier attempts.
type TentativeErasures struct {
	Transaction txn.ID
	// AttemptNumber counts from 1. It is 0 for the erasures of a client, which are only checked and not stored.
	AttemptNumber int
	Home          txn.Home
	// Rows holds the pending erasures that the attempt may commit until CommitDeadline.
	Rows           []row.Row
	CommitDeadline txn.Time
}

// HasErased reports whether the run in recorder has erased a subject.
func HasErased(recorder *workspace.Recorder) bool {
	return CollectPendingWrites(recorder).Rows != nil
}

// OmitUnusedHomes removes from footprint the homes that only an untaken branch or an earlier guess needs, if the dry
// run in recorder has erased.
func OmitUnusedHomes(footprint *txn.Footprint, recorder *workspace.Recorder) {
	if homes := recorder.GetAccesses().CollectTakenHomes(); footprint.CollectHomes()&^homes != 0 && HasErased(recorder) {
		footprint.Keys = slices.DeleteFunc(footprint.Keys, func(access txn.KeyAccess) bool { return !homes.Contains(access.Key.GetHome()) })
		footprint.Spans = slices.DeleteFunc(footprint.Spans, func(access txn.SpanAccess) bool { return !homes.Contains(access.Start.GetHome()) })
	}
}

// RestrictErasures makes keys the only pending erasures in footprint. A replay that erases another subject is then retried.
func RestrictErasures(footprint *txn.Footprint, keys []txn.KeyAccess) {
	footprint.Spans = slices.DeleteFunc(footprint.Spans, func(access txn.SpanAccess) bool { return IsPendingErasure(access.Start) })
	footprint.Keys = append(slices.DeleteFunc(footprint.Keys, func(access txn.KeyAccess) bool { return IsPendingErasure(access.Key) }), keys...)
	slices.SortFunc(footprint.Keys, func(a, b txn.KeyAccess) int { return bytes.Compare(a.Key, b.Key) })
}

// IsPendingErasure reports whether key is that of a pending erasure.
func IsPendingErasure(key txn.Key) bool {
	return erasure.NewPendingSpan(key.GetHome()).Contains(key)
}

// PendingWrites is what a dry run has written to the pending erasures.
type PendingWrites struct {
	Keys []txn.KeyAccess
	// Rows has the erasures of subjects, which are in Home.
	Rows []row.Row
	Home txn.Home
	// HasDeletion is set by a write without a row.
	HasDeletion bool
}

// CollectPendingWrites returns those of the run in recorder.
func CollectPendingWrites(recorder *workspace.Recorder) (writes PendingWrites) {
	recorder.VisitWrites(func(write workspace.Write) {
		if !IsPendingErasure(write.Key) {
			return
		}
		if writes.Keys = append(writes.Keys, txn.KeyAccess{Key: write.Key, Mode: txn.Write}); write.Row == nil {
			writes.HasDeletion = true
		} else {
			writes.Home, writes.Rows = write.Key.GetHome(), append(writes.Rows, write.Row)
		}
	})
	return writes
}

// FindErasedSpan returns the pending erasures that a transaction with footprint may have written.
func FindErasedSpan(footprint *txn.Footprint) (_ txn.Span, isFound bool) {
	for _, access := range footprint.Keys {
		if key := access.Key; IsPendingErasure(key) {
			// The rows of one transaction share their partition value.
			return txn.NewPrefixSpan(key.PartitionPrefix()), true
		}
	}
	for _, access := range footprint.Spans {
		if pending := erasure.NewPendingSpan(access.Start.GetHome()); pending.Overlaps(access.Span) {
			return pending, true
		}
	}
	return txn.Span{}, false
}
