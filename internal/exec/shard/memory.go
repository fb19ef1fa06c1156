package shard

import (
	"cmp"
	"math"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A sequenced transaction cannot be refused, so an Engine bounds its memory by postponing transactions behind their
// placeholders, and by collecting the versions of old snapshots. Neither changes the outcome of a record.

// DefaultCacheBytes is the default of Limits.CacheBytes.
const DefaultCacheBytes = 256 << 20

// Limits is the memory of an Engine. A field that is 0 has its default.
type Limits struct {
	// CacheBytes is the memory for rows and their versions.
	CacheBytes int
	// UnsavedBytes is the growth of the row cache since the last checkpoint at which execution waits for the next.
	UnsavedBytes int
	// HistoryBytes bounds the versions that are kept for snapshots.
	HistoryBytes int
	// OutboxBytes is the size above which inputs are no longer retained for a node that is down, which
	// then needs a snapshot. Large inputs also wait while those of earlier transactions exceed it.
	OutboxBytes int
	// LargeInputBytes is the size above which the inputs of a transaction are streamed, and exchanged in chunks.
	LargeInputBytes int
}

func (l Limits) applyDefaults() Limits {
	return Limits{
		CacheBytes: cmp.Or(l.CacheBytes, DefaultCacheBytes), OutboxBytes: cmp.Or(l.OutboxBytes, 64<<20), LargeInputBytes: cmp.Or(l.LargeInputBytes, 1<<20),
		UnsavedBytes: cmp.Or(l.UnsavedBytes, max(l.CacheBytes/3, 32<<20)), HistoryBytes: cmp.Or(l.HistoryBytes, max(l.CacheBytes/2, 128<<20)),
	}
}

const (
	// historyMarkCount is the number of steps in which Limits.HistoryBytes is released.
	historyMarkCount = 16
	// minUrgentInputBytes is the size from which the received inputs of a transaction count toward an early checkpoint.
	minUrgentInputBytes = 16 << 10
)

// memoryState is the part of an Engine that enforces its Limits.
type memoryState struct {
	// postponed is the transactions that the next Tick schedules again.
	postponed []*transaction
	// largeInputHolders is the pending transactions that admitLargeInputs has accepted.
	largeInputHolders []*transaction
	// unsavedInputBytes is what other nodes retain in their outboxes until this node's next checkpoint.
	unsavedInputBytes int
	// sliced is the part of the unsaved changes that slices made.
	sliced       unsavedSize
	historyMarks []historyMark
	// minHorizons holds, by home, the time through which no snapshot is protected.
	minHorizons []txn.Time
}

// historyMark is the frontier of each home at a value of versionlog.Log.GetHistoryBytes.
type historyMark struct {
	historyBytes int
	frontiers    []txn.Time
}

// IsCheckpointUrgent reports whether a checkpoint should start now, to free memory here or on other nodes.
func (e *Engine) IsCheckpointUrgent() bool {
	return e.rows.log.GetUnsavedBytes() >= e.UnsavedBytes*3/4 || e.unsavedInputBytes >= e.OutboxBytes/4
}

// IsCheckpointOverdue reports whether nothing executes before the next TakeSnapshot. The caller should append no batches.
func (e *Engine) IsCheckpointOverdue() bool {
	// One large transaction may exceed the limits alone. Only the next large one then waits, in beginInstallation.
	unsaved := e.measureUnsaved()
	return unsaved.byteCount >= e.UnsavedBytes && unsaved.byteCount-e.sliced.byteCount >= e.UnsavedBytes/2
}

// CountUnslicedChanges returns the number of rows that small transactions have changed since the last TakeSnapshot.
func (e *Engine) CountUnslicedChanges() int { return e.rows.log.GetDirtyCount() - e.sliced.rowCount }

// unsavedSize measures changes of the version log since the last TakeSnapshot.
type unsavedSize struct{ byteCount, rowCount int }

func (e *Engine) measureUnsaved() unsavedSize {
	return unsavedSize{e.rows.log.GetUnsavedBytes(), e.rows.log.GetDirtyCount()}
}

func (e *Engine) countSlicedGrowth(before unsavedSize) {
	after := e.measureUnsaved()
	e.sliced.byteCount += after.byteCount - before.byteCount
	e.sliced.rowCount += after.rowCount - before.rowCount
}

// YieldCache shrinks the row cache by sessionBytes, which the node's gateway holds, and by the exchanged inputs.
func (e *Engine) YieldCache(sessionBytes int) {
	const minCacheFraction = 4
	inputBytes := e.measureLargeInputs(txn.Position{Era: math.MaxUint32})
	e.rows.latch.beginWrite()
	defer e.rows.latch.endWrite()
	e.rows.log.SetCapacity(max(e.CacheBytes-sessionBytes-inputBytes, e.CacheBytes/minCacheFraction))
}

func (e *Engine) postpone(t *transaction) {
	if !t.isPostponed {
		t.isPostponed, t.hasWaited, e.postponed = true, true, append(e.postponed, t)
	}
}

func (e *Engine) resumePostponed() {
	if e.IsCheckpointOverdue() {
		return
	}
	slices.SortFunc(e.postponed, func(a, b *transaction) int { return a.position.Compare(b.position) })
	for _, t := range e.postponed {
		if t.isPostponed {
			t.isPostponed = false
			e.schedule(t)
		}
	}
	e.postponed = nil
}

// measureLargeInputs returns the memory that the large inputs of the transactions below position take or have been promised.
func (e *Engine) measureLargeInputs(position txn.Position) int {
	byteCount := e.outbox.measureLargeBytes(position)
	for _, holder := range e.largeInputHolders {
		if holder.position.Less(position) {
			byteCount += holder.localSize.KeyBytes + len(holder.exchange.own.payload) + measureInputs(holder.exchange.received)
			for i := range holder.exchange.downloads {
				byteCount += holder.exchange.downloads[i].length
			}
		}
	}
	return byteCount
}

// admitLargeInputs reports whether t, which has an exchange, may take memory for large inputs now. Otherwise it
// postpones t. Only the memory of lower positions counts, so these waits form no cycle across nodes.
func (e *Engine) admitLargeInputs(t *transaction) bool {
	if e.measureLargeInputs(t.position) > e.OutboxBytes {
		e.postpone(t)
		return false
	}
	if !slices.Contains(e.largeInputHolders, t) {
		e.largeInputHolders = append(e.largeInputHolders, t)
	}
	return true
}

// releaseLargeInputs is called when t, which has an exchange, finishes.
func (e *Engine) releaseLargeInputs(t *transaction) {
	e.largeInputHolders = slices.DeleteFunc(e.largeInputHolders, func(holder *transaction) bool { return holder == t })
	if byteCount := measureInputs(t.exchange.received); byteCount >= minUrgentInputBytes {
		e.unsavedInputBytes += byteCount
	}
}

// limitHistory raises minHorizons so that the versions that the snapshots above them need fit in HistoryBytes.
func (e *Engine) limitHistory() {
	historyBytes := e.rows.log.GetHistoryBytes()
	if count := len(e.historyMarks); count == 0 || historyBytes-e.historyMarks[count-1].historyBytes > e.HistoryBytes/historyMarkCount {
		mark := historyMark{historyBytes: historyBytes}
		for home := range e.homes {
			mark.frontiers = append(mark.frontiers, e.homes[home].frontier.Time)
		}
		e.historyMarks = append(e.historyMarks, mark)
	}
	for historyBytes-e.historyMarks[0].historyBytes > e.HistoryBytes {
		e.historyMarks = e.historyMarks[1:]
		e.minHorizons = e.historyMarks[0].frontiers
	}
}
