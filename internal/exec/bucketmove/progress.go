package bucketmove

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Progress is what a checkpoint has of a move.
type Progress struct {
	// stateVersion is the version of its map, and finishedVersion the result of getFinishedVersion.
	stateVersion, finishedVersion uint64
	// awaitedSpans holds, by source, the spans of the region's home in which it lacks rows.
	awaitedSpans map[int][]txn.Span
}

// CaptureProgress describes a checkpoint of the current state.
func (m *Mover) CaptureProgress() Progress {
	progress := Progress{stateVersion: m.state.Version, finishedVersion: m.getFinishedVersion(), awaitedSpans: map[int][]txn.Span{}}
	for _, i := range m.homes[m.location.Region].imports {
		progress.awaitedSpans[i.sourceIndex] = i.awaited.Spans
	}
	return progress
}

// getFinishedVersion returns the newest version of the map for which this node has nothing left to write.
func (m *Mover) getFinishedVersion() uint64 {
	for i := range m.homes {
		if m.homes[i].isSwitching || m.homes[i].deletion != nil {
			return m.durable.finishedVersion
		}
	}
	return m.state.Version
}

// FinishCheckpoint records that the checkpoint with progress is durable.
func (m *Mover) FinishCheckpoint(progress Progress) { m.durable = progress }

// GetDurableVersion returns the newest version of the map for which the durable checkpoint has nothing left to write.
func (m *Mover) GetDurableVersion() uint64 { return m.durable.finishedVersion }

// IsCheckpointAwaited reports whether the next step waits for this node's next checkpoint.
func (m *Mover) IsCheckpointAwaited() bool { return m.durable.finishedVersion < m.getFinishedVersion() }

// GetCompletedVersion returns the current version of the map if this node is ready for the next step, or else 0.
func (m *Mover) GetCompletedVersion() uint64 {
	isCompleted := m.durable.finishedVersion == m.state.Version
	for i := 0; i < len(m.homes) && m.state.Phase == placement.Copying; i++ {
		h := &m.homes[i]
		isCompleted = isCompleted && m.Shards.GetFrontier(h.home).Era >= m.state.CopyEra && !m.Shards.IsImporting(h.home) &&
			!slices.ContainsFunc(h.imports, func(i *bucketImport) bool { return !i.session.isFollowing })
	}
	// A snapshot below the switch needs the rows that the next step deletes.
	if !isCompleted || m.state.Phase == placement.Switched && slices.Min(m.Shards.ListOldestReadEras()) < m.state.SwitchEra {
		return 0
	}
	return m.state.Version
}

// FindPurgeLimit returns the seal through which this node's foreign and awaited rows reflect the region's erasures, or nil if it has none.
func (m *Mover) FindPurgeLimit() *txn.Seal { return m.findPurgeLimit(&m.homes[m.location.Region]) }

func (m *Mover) findPurgeLimit(h *homeMove) *txn.Seal {
	var limits []txn.Seal
	for _, i := range h.imports {
		limits = append(limits, i.erasedThrough)
	}
	if h.deletion != nil {
		limits = append(limits, h.purgeLimit)
	}
	if isDeleted := m.early.isFinished && m.early.retainsNoValue(); m.state.Phase == placement.Switched && m.isSource() && !isDeleted {
		limits = append(limits, m.findErasedThrough())
	}
	if limits == nil {
		return nil
	}
	limit := slices.MinFunc(limits, txn.Seal.Compare)
	return &limit
}

func (m *Mover) isSource() bool {
	for bucket, owner := range m.state.Origin {
		if int(owner) == m.location.Index && m.state.Target[bucket] != owner {
			return true
		}
	}
	return false
}

// Encode appends the state for a checkpoint. It appends nothing if the node has no work.
func (m *Mover) Encode(w *codec.Writer) {
	hasWork := m.early.isStarted || slices.ContainsFunc(m.homes, func(h homeMove) bool { return h.isSwitching || h.deletion != nil || len(h.imports) > 0 })
	for i := 0; i < len(m.homes) && hasWork; i++ {
		h := &m.homes[i]
		w.PutBool(h.isSwitching)
		h.foreignBuckets.Encode(w)
		h.purgeLimit.Encode(w)
		codec.PutList(w, h.imports, func(i *bucketImport, w *codec.Writer) {
			w.PutUint(uint64(i.sourceIndex))
			i.awaited.Buckets.Encode(w)
			codec.PutList(w, i.awaited.Spans, txn.Span.Encode)
			w.PutBool(i.hasWrittenRows)
			i.erasedThrough.Encode(w)
		})
	}
	if m.early.isStarted {
		codec.PutList(w, m.early.retainedSpans, txn.Span.Encode)
	}
}

// Restore consumes all of r, which is what Encode appended at state.
func (m *Mover) Restore(r *codec.Reader, state *placement.MapState) {
	m.state = state
	for i := 0; i < len(m.homes) && len(r.GetRemaining()) > 0; i++ {
		h := &m.homes[i]
		h.isSwitching, h.foreignBuckets, h.purgeLimit = r.GetBool(), placement.DecodeBucketSet(r), txn.DecodeSeal(r)
		h.imports = codec.GetList(r, func(r *codec.Reader) *bucketImport {
			i := &bucketImport{sourceIndex: int(r.GetUint()), sourceZone: m.location.Zone}
			buckets := placement.DecodeBucketSet(r)
			i.awaited.Buckets, i.awaited.Spans, i.hasWrittenRows, i.erasedThrough = &buckets, decodeSpans(r, h.home), r.GetBool(), txn.DecodeSeal(r)
			return i
		})
		h.startDeletion()
	}
	if m.early.isStarted = len(r.GetRemaining()) > 0; m.early.isStarted {
		m.early.retainedSpans = decodeSpans(r, m.location.Region)
	}
	for i := range m.homes {
		m.updateShards(&m.homes[i])
	}
	m.durable = m.CaptureProgress()
}

// ListAwaitedBuckets returns the buckets of home that this node owns or is about to own, and of which it lacks rows.
func (m *Mover) ListAwaitedBuckets(home txn.Home) (buckets placement.BucketSet) {
	for _, i := range m.homes[home].imports {
		buckets.AddAll(i.awaited.Buckets)
	}
	return buckets
}
