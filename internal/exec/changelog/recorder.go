package changelog

import (
	"bytes"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

const (
	// A Recorder ends a Batch after batchInterval, or at maxBatchBytes.
	batchInterval = 40 * time.Millisecond
	maxBatchBytes = 256 << 10
)

// Selection is what the nodes of a region record in one era. They record txn.Global whenever Homes is not empty.
type Selection struct {
	Homes txn.HomeSet
	// HasValues keeps the personal values of recent changes in memory.
	HasValues bool
}

// Sink connects the Recorders of one executor to a Store. With the zero value, nothing is recorded.
type Sink struct {
	// Select is Config.Select.
	Select func(global workspace.Source) Selection
	// Output does not block.
	Output func(*Batch)
}

// ownership says that a node records buckets above the seal after, up to the next ownership.
type ownership struct {
	after   txn.Seal
	buckets placement.BucketSet
}

// locatedValues is the personal values of the change at offset in the payload of a block.
type locatedValues struct {
	offset int
	data   []byte
}

// Batch is the output of a Recorder since the previous one.
type Batch struct {
	home txn.Home
	// The Row of a change in adds is a list of deltas.
	changes, adds codec.Writer
	values        []locatedValues
	runs          []addRun
	// ownerships is in order, and never empty unless isStop is set.
	ownerships []ownership
	// All changes at or below through, and none above frontier, are in this Batch or an earlier one.
	through, frontier txn.Seal
	// earlierFrontier is the frontier before this Batch, which is the floor of a log that starts with it.
	earlierFrontier txn.Seal
	// isCheckpoint means that a checkpoint has exactly the changes up to the end of this Batch.
	isCheckpoint, isStop bool
}

// Recorder collects the changes of one home on one node. It is a state machine. The methods that record do nothing if it is nil.
type Recorder struct {
	// HasValues is that of the Selection.
	HasValues bool
	output    func(*Batch)
	next      Batch
	flushedAt txn.Time
}

// NewRecorder returns a Recorder that gets every change of buckets above frontier.
func NewRecorder(home txn.Home, frontier txn.Seal, buckets placement.BucketSet, output func(*Batch)) *Recorder {
	return &Recorder{output: output, next: Batch{home: home, frontier: frontier, earlierFrontier: frontier, ownerships: []ownership{{frontier, buckets}}}}
}

// SetBuckets says that r gets the changes of buckets in era and later ones. It precedes those changes.
func (r *Recorder) SetBuckets(era txn.Era, buckets placement.BucketSet) {
	if r.next.ownerships[len(r.next.ownerships)-1].buckets != buckets {
		r.next.ownerships = append(r.next.ownerships, ownership{GetEraEnd(era - 1), buckets})
	}
}

// RecordChange copies change.
func (r *Recorder) RecordChange(change *Change) {
	if r == nil || change.Row == nil && change.Previous == nil {
		return
	}
	if r.HasValues && len(change.Personal) > 0 {
		r.next.values = append(r.next.values, locatedValues{len(r.next.changes), bytes.Clone(change.Personal)})
	}
	r.appendEntry(&r.next.changes, change)
}

func (r *Recorder) appendEntry(w *codec.Writer, change *Change) {
	r.next.frontier = txn.MaxSeal(r.next.frontier, change.Position.GetSeal())
	if change.encode(w); len(*w) >= maxBatchBytes {
		r.Flush()
	}
}

// RecordPendingAdd copies a bounded add whose row is not known yet. RecordChange or RecordAddRun must follow.
func (r *Recorder) RecordPendingAdd(position txn.Position, key txn.Key, deltas []row.Delta) {
	if r != nil {
		r.appendEntry(&r.next.adds, &Change{Position: position, Key: key, Row: encodeDeltas(deltas)})
	}
}

// RecordAddRun says that the pending adds of last.Key above the position after, up to last.Position, result in last.Row.
func (r *Recorder) RecordAddRun(after txn.Position, last *Change) {
	if r != nil {
		r.next.runs = append(r.next.runs, addRun{key: bytes.Clone(last.Key), after: after, through: last.Position, row: bytes.Clone(last.Row)})
	}
}

// TryStartFlush reports whether the caller should now call Advance and Flush.
func (r *Recorder) TryStartFlush(now txn.Time) bool {
	if r == nil || !now.HasElapsed(r.flushedAt, batchInterval) {
		return false
	}
	r.flushedAt = now
	return true
}

// Advance says that all changes at or below through have been recorded.
func (r *Recorder) Advance(through txn.Seal) {
	r.next.through, r.next.frontier = through, txn.MaxSeal(r.next.frontier, through)
}

// Flush outputs the current Batch.
func (r *Recorder) Flush() {
	batch := r.next
	count := len(batch.ownerships)
	r.next = Batch{
		home: batch.home, through: batch.through, frontier: batch.frontier, earlierFrontier: batch.frontier,
		ownerships: batch.ownerships[count-1 : count : count], changes: make([]byte, 0, min(len(batch.changes), maxBatchBytes)*5/4),
	}
	r.output(&batch)
}

// MarkCheckpoint says that a checkpoint has exactly the changes that have been recorded.
func (r *Recorder) MarkCheckpoint() {
	if r != nil {
		r.next.isCheckpoint = true
		r.Flush()
	}
}

// NewStopBatch returns the Batch that discards all changes of home.
func NewStopBatch(home txn.Home) *Batch { return &Batch{home: home, isStop: true} }
