package shard

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
)

// A sequenced transaction cannot be refused, so an Engine bounds its memory by postponing transactions behind their
// placeholders, and by collecting the versions of old snapshots. Neither changes the outcome of a record.

// DefaultCacheBytes is the default of Limits.CacheBytes.
const DefaultCacheBytes = 256 << 20

// DefaultPendingCount is the default of Limits.PendingCount.
const DefaultPendingCount = 1024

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
	// PendingBytes is the memory of one home's unfinished transactions, on either side of its frontier, above which its log is paused.
	PendingBytes int
	// PendingCount is the number of one home's unfinished transactions older than lateAge above which its log is paused. The default
	// takes about 100 ms to execute if all are distributed.
	PendingCount int
}

func (l Limits) applyDefaults() Limits {
	// One home may take all writes, and its version log has a limited address space.
	homeBytes := min(l.CacheBytes, versionlog.MaxCapacityBytes)
	return Limits{
		CacheBytes: cmp.Or(l.CacheBytes, DefaultCacheBytes), OutboxBytes: cmp.Or(l.OutboxBytes, 64<<20), LargeInputBytes: cmp.Or(l.LargeInputBytes, 1<<20),
		UnsavedBytes: cmp.Or(l.UnsavedBytes, max(homeBytes/3, 32<<20)), HistoryBytes: cmp.Or(l.HistoryBytes, max(homeBytes/2, 128<<20)),
		PendingBytes: cmp.Or(l.PendingBytes, max(l.CacheBytes/16, 64<<20)), PendingCount: cmp.Or(l.PendingCount, DefaultPendingCount),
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
	// cacheCapacityBytes is what YieldCache has left of Limits.CacheBytes.
	cacheCapacityBytes int
	// unsavedInputBytes is what other nodes retain in their outboxes until this node's next checkpoint.
	unsavedInputBytes int
	historyMarks      []historyMark
	// minHorizons holds, by home, the time through which no snapshot is protected.
	minHorizons []txn.Time
}

// historyMark is the frontier of each home at a sum of versionlog.Log.GetHistoryBytes.
type historyMark struct {
	historyBytes int
	frontiers    []txn.Time
}

func (l Limits) getUrgentUnsavedBytes() int { return l.UnsavedBytes * 3 / 4 }

// IsCheckpointUrgent reports whether a checkpoint should start now, to free memory here or on other nodes.
func (e *Engine) IsCheckpointUrgent() bool {
	return e.measureNodeUnsaved().total.byteCount >= e.getUrgentUnsavedBytes() || e.unsavedInputBytes >= e.OutboxBytes/4
}

// IsCheckpointOverdue reports whether nothing executes before the next TakeSnapshot. The caller should append no batches.
func (e *scheduler) IsCheckpointOverdue() bool {
	// One large transaction may exceed the limits alone. Only the next large one then waits, in beginInstallation.
	unsaved := e.owner.measureNodeUnsaved()
	return unsaved.total.byteCount >= e.UnsavedBytes && unsaved.total.byteCount-unsaved.sliced.byteCount >= e.UnsavedBytes/2
}

// CountUnslicedChanges returns the number of rows that small transactions have changed since the last TakeSnapshot.
func (e *Engine) CountUnslicedChanges() int {
	unsaved := e.measureNodeUnsaved()
	return unsaved.total.rowCount - unsaved.sliced.rowCount
}

// unsavedSize measures changes of the version log since the last TakeSnapshot.
type unsavedSize struct{ byteCount, rowCount int }

func (s unsavedSize) add(other unsavedSize) unsavedSize {
	return unsavedSize{s.byteCount + other.byteCount, s.rowCount + other.rowCount}
}

// unsavedChanges is the changes of some homes, and the part of them that slices made.
type unsavedChanges struct{ total, sliced unsavedSize }

func (c unsavedChanges) add(other unsavedChanges) unsavedChanges {
	return unsavedChanges{c.total.add(other.total), c.sliced.add(other.sliced)}
}

func (e *Engine) measureUnsavedOf(homes txn.HomeSet) (sum unsavedChanges) {
	for home := range homes.All() {
		sum = sum.add(e.links[home].summary.unsaved)
	}
	return sum
}

func (e *Engine) measureNodeUnsaved() unsavedChanges { return e.measureUnsavedOf(e.localHomes) }

func (e *homeEngine) measureNodeUnsaved() unsavedChanges {
	return e.otherUnsaved.add(e.measureOwnUnsaved())
}

func (e *homeEngine) measureOwnUnsaved() unsavedChanges {
	return unsavedChanges{e.measureUnsaved(), e.sliced}
}

func (e *homeEngine) measureUnsaved() unsavedSize {
	return unsavedSize{e.rows.log.GetUnsavedBytes(), e.rows.log.GetDirtyCount()}
}

func (e *homeEngine) countSlicedGrowth(before unsavedSize) {
	after := e.measureUnsaved()
	e.sliced.byteCount += after.byteCount - before.byteCount
	e.sliced.rowCount += after.rowCount - before.rowCount
}

func (e *scheduler) postpone(t *transaction) {
	if t.pause != pausedForMemory {
		t.setPause(pausedForMemory)
		t.hasWaited, e.postponed = true, append(e.postponed, t)
	}
}

func (e *scheduler) resumePostponed() {
	if e.IsCheckpointOverdue() {
		return
	}
	slices.SortFunc(e.postponed, func(a, b *transaction) int { return a.position.Compare(b.position) })
	for _, t := range e.postponed {
		if t.pause == pausedForMemory {
			e.resume(t)
		}
	}
	e.postponed = nil
}

// countUnsavedInputs is called when t, which has an exchange, finishes.
func (e *Engine) countUnsavedInputs(t *transaction) {
	if byteCount := measureInputs(t.exchange.received); byteCount >= minUrgentInputBytes {
		e.unsavedInputBytes += byteCount
	}
}

// limitHistory raises minHorizons so that the versions that the snapshots above them need fit in HistoryBytes.
func (e *Engine) limitHistory() {
	historyBytes := 0
	for home := range e.links {
		historyBytes += e.links[home].summary.historyBytes
	}
	if count := len(e.historyMarks); count == 0 || historyBytes-e.historyMarks[count-1].historyBytes > e.HistoryBytes/historyMarkCount {
		mark := historyMark{historyBytes: historyBytes}
		for home := range e.homes {
			mark.frontiers = append(mark.frontiers, e.GetFrontier(txn.Home(home)).Time)
		}
		e.historyMarks = append(e.historyMarks, mark)
	}
	for historyBytes-e.historyMarks[0].historyBytes > e.HistoryBytes {
		e.historyMarks = e.historyMarks[1:]
		e.minHorizons = e.historyMarks[0].frontiers
	}
}
