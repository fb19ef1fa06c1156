// Package globallog executes the global log. Each of its batches opens an era, and within an era the
// catalog and the global tables are constant. Every node holds them in memory and runs global
// transactions serially, so those need no footprint.
package globallog

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/log/commit"
)

// Evaluator runs a record's program on store, whose Global home is global. It must be a pure
// function of program and of what it reads. It returns an error only if store did, or
// kv.ErrStaleGuess; a SQL error is a result.
type Evaluator func(global *Snapshot, store kv.Store, program []byte, encodeResults bool) (results []byte, commit bool, err error)

// era is the state of the Global home while start.Era lasts.
type era struct {
	start    txn.Seal
	snapshot *Snapshot
	// changes leads from the previous era to this one.
	changes []change
}

// History is the eras that a node may still need. It is a state machine.
type History struct {
	// eras is consecutive and never empty. Elements are never overwritten, so copies can share them.
	eras    []era
	builder snapshotBuilder
	views   *commit.Views
	maps    *placement.BucketMaps
	// droppedBytes is the memory of the dropped eras that the array under eras may still refer to.
	droppedBytes int
	// execution is set from StartExecution to Append. Only it changes builder and views meanwhile.
	execution *Execution
}

// NewHistory returns the history of an empty database, which is era 0.
func NewHistory(topology *placement.Topology) *History {
	h := &History{views: commit.NewViews(topology), maps: placement.NewBucketMaps(topology)}
	h.eras = []era{{snapshot: h.builder.apply(nil)}}
	return h
}

// CopyReadOnly returns a History that later changes of h do not affect. Only its Get, List and Measure methods may be called.
func (h *History) CopyReadOnly() *History {
	return &History{eras: h.eras, views: h.views, maps: h.maps}
}

// GetNewestEra returns the highest era that has been opened, though its start may lie in the future.
func (h *History) GetNewestEra() txn.Era { return h.eras[len(h.eras)-1].start.Era }

// GetOldestEra returns the lowest era that has not been dropped.
func (h *History) GetOldestEra() txn.Era { return h.eras[0].start.Era }

// GetViews returns the views and fences as of the newest era.
func (h *History) GetViews() *commit.Views { return h.views }

// GetSnapshot returns the Global home in an era, or nil if the era is unknown or has been dropped.
func (h *History) GetSnapshot(number txn.Era) *Snapshot {
	if first := h.eras[0].start.Era; number >= first && number <= h.GetNewestEra() {
		return h.eras[number-first].snapshot
	}
	return nil
}

// GetStart returns the start of an era for which GetSnapshot is not nil.
func (h *History) GetStart(number txn.Era) txn.Seal { return h.eras[number-h.GetOldestEra()].start }

// ListStarts returns the era that is scheduled for time and every later one, with their start times.
func (h *History) ListStarts(time txn.Time) []txn.Seal {
	var starts []txn.Seal
	for _, e := range slices.Backward(h.eras) {
		if starts = append(starts, e.start); e.start.Time <= time {
			break
		}
	}
	slices.Reverse(starts)
	return starts
}

// Result is the outcome of a global transaction.
type Result struct {
	Record   *txn.Record
	Position txn.Position
	// IsStale is set after kv.ErrStaleGuess. Otherwise Results holds the results or the SQL error.
	IsCommitted, IsStale bool
	Results              []byte
}

// Execution is the work of one Append, which may precede that call.
type Execution struct {
	// Run does the work. It may be concurrent with any method of the History but Append.
	Run func()
	// fork starts with the newest era, and receives the next.
	fork    History
	results []Result
	err     error
}

// StartExecution returns the Execution for the next call of Append, which must have these arguments and follow its Run.
func (h *History) StartExecution(batch *txn.Batch, evaluate Evaluator, origin txn.NodeID) *Execution {
	e := &Execution{fork: History{eras: []era{h.eras[len(h.eras)-1]}, builder: h.builder, views: h.views, maps: h.maps}}
	e.Run = func() { e.results, e.err = e.fork.executeBatch(batch, evaluate, origin) }
	h.execution = e
	return e
}

// RecordStore is the store that an Evaluator gets for a global record.
type RecordStore struct{ *workspace.Buffer }

// HasHomedWrites implements kv.GlobalStore.
func (s RecordStore) HasHomedWrites() (isFound bool) {
	s.VisitWrites(func(write workspace.Write) { isFound = isFound || write.Key.GetHome() != txn.Global })
	return isFound
}

// Append executes the next batch of the global log, and returns the result of each record. Only those
// that origin submitted have Results. The records of an era precede everything else in it.
func (h *History) Append(batch *txn.Batch, evaluate Evaluator, origin txn.NodeID) ([]Result, error) {
	e := h.execution
	if e == nil {
		return h.executeBatch(batch, evaluate, origin)
	}
	h.execution, h.eras, h.builder, h.views, h.maps = nil, append(h.eras, e.fork.eras[1:]...), e.fork.builder, e.fork.views, e.fork.maps
	return e.results, e.err
}

func (h *History) executeBatch(batch *txn.Batch, evaluate Evaluator, origin txn.NodeID) ([]Result, error) {
	if expected := h.GetNewestEra() + 1; batch.Seal.Era != expected {
		return nil, fmt.Errorf("global batch %d opens era %d, expected %d", batch.Sequence, batch.Seal.Era, expected)
	}
	opened := era{start: batch.Seal, snapshot: h.eras[len(h.eras)-1].snapshot}
	var results []Result
	for _, entry := range batch.Entries {
		record, err := txn.DecodeRecord(entry.Record)
		if err != nil {
			return nil, fmt.Errorf("record %d of global batch %d: %w", entry.Index, batch.Sequence, err)
		}
		if commit.IsProposal(&record.Header) {
			// A malformed proposal is void on every node alike.
			if proposal, err := commit.DecodeProposal(&record); err == nil {
				h.views = h.views.Apply(batch.Seal.Era, proposal)
			}
			h.applyMapStep(batch.Seal.Era, &record)
			continue
		}
		result := Result{Record: &record, Position: txn.Position{Era: batch.Seal.Era, TieBreak: uint64(entry.Index) + 1}}
		store := RecordStore{workspace.NewBuffer(opened.snapshot)}
		result.Results, result.IsCommitted, err = evaluate(opened.snapshot, store, record.Program, record.ID.Origin == origin)
		if result.IsStale = errors.Is(err, kv.ErrStaleGuess); err != nil && !result.IsStale {
			return nil, fmt.Errorf("execute global transaction at %v: %w", result.Position, err)
		}
		if result.IsCommitted {
			first := len(opened.changes)
			store.VisitWrites(func(write workspace.Write) {
				opened.changes = append(opened.changes, change{Write: write, position: result.Position})
			})
			opened.snapshot = h.builder.apply(opened.changes[first:])
		}
		results = append(results, result)
	}
	h.eras = append(h.eras, opened)
	return results, nil
}

// DropEras forgets the eras that are below oldestNeeded and that ended before the time endedBefore,
// and the views that only they needed.
func (h *History) DropEras(oldestNeeded txn.Era, endedBefore txn.Time) {
	for h.canDropOldestEra(oldestNeeded, endedBefore) {
		h.dropOldestEra()
	}
	if h.eras[0].start.Time < endedBefore && h.execution == nil {
		h.views = h.views.DropBefore(h.eras[0].start.Era)
	}
}

// DropExcessEras is DropEras for as long as MeasureSupersededBytes exceeds maxBytes. It keeps all views.
func (h *History) DropExcessEras(oldestNeeded txn.Era, endedBefore txn.Time, maxBytes int) {
	for h.MeasureSupersededBytes() > maxBytes && h.canDropOldestEra(oldestNeeded, endedBefore) {
		h.dropOldestEra()
	}
}

func (h *History) canDropOldestEra(oldestNeeded txn.Era, endedBefore txn.Time) bool {
	return len(h.eras) > 1 && h.eras[0].start.Era < oldestNeeded && h.eras[1].start.Time < endedBefore
}

func (h *History) dropOldestEra() {
	const maxDroppedBytes = 4 << 20
	h.droppedBytes += h.eras[1].snapshot.supersededBytes - h.eras[0].snapshot.supersededBytes
	if h.eras = h.eras[1:]; h.droppedBytes > maxDroppedBytes {
		h.eras, h.droppedBytes = slices.Clone(h.eras), 0
	}
}

// MeasureSupersededBytes estimates the memory that the eras before the newest take.
func (h *History) MeasureSupersededBytes() int {
	return h.eras[len(h.eras)-1].snapshot.supersededBytes - h.eras[0].snapshot.supersededBytes
}

// Capture returns a function that appends the current history, and may run on another goroutine.
func (h *History) Capture() func(*codec.Writer) {
	eras, views, bucketMaps := h.eras, h.views, h.maps
	return func(w *codec.Writer) {
		views.Encode(w)
		// The oldest era is stored as the changes that lead to it from nothing.
		oldest := era{start: eras[0].start}
		modifiedAt := eras[0].snapshot.modifiedAt
		for _, relation := range slices.Sorted(maps.Keys(modifiedAt)) {
			// This deletion of an absent row dates a relation that has become empty.
			marker := workspace.Write{Key: txn.NewKey(txn.Global, relation)}
			oldest.changes = append(oldest.changes, change{Write: marker, position: modifiedAt[relation]})
		}
		eras[0].snapshot.rows.Scan(func(key string, value row.Row) bool {
			write := workspace.Write{Key: txn.Key(key), Row: value}
			oldest.changes = append(oldest.changes, change{Write: write, position: modifiedAt[write.Key.GetRelation()]})
			return true
		})
		oldest.changes = appendBucketMaps(oldest.changes, bucketMaps)
		codec.PutList(w, append([]era{oldest}, eras[1:]...), func(e era, w *codec.Writer) {
			e.start.Encode(w)
			codec.PutList(w, e.changes, func(c change, w *codec.Writer) {
				w.PutBytes(c.Key)
				w.PutBytes(c.Row)
				c.position.Encode(w)
			})
		})
	}
}

// DecodeHistory consumes what Capture's function appended.
func DecodeHistory(r *codec.Reader, topology *placement.Topology) *History {
	h := &History{views: commit.DecodeViews(r), maps: placement.NewBucketMaps(topology)}
	isOldest := true
	h.eras = codec.GetList(r, func(r *codec.Reader) era {
		e := era{start: txn.DecodeSeal(r), changes: codec.GetList(r, func(r *codec.Reader) change {
			write := workspace.Write{Key: slices.Clone(txn.DecodeKey(r)), Row: slices.Clone(r.GetBytes())}
			return change{Write: write, position: txn.DecodePosition(r)}
		})}
		e.changes = h.removeBucketMaps(e.changes, r, topology)
		if isOldest { // its changes lack the keys that were deleted
			h.builder.changes.RecordUnknownChanges(e.start.Era)
		}
		e.snapshot, isOldest = h.builder.apply(e.changes), false
		return e
	})
	if h.eras == nil {
		r.Fail()
		return NewHistory(topology)
	}
	return h
}
