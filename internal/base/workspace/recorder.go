package workspace

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/memory"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/smallmap"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// PersonalSource is a Source that can also return the values of the rows that it read.
type PersonalSource interface {
	Source
	Resolve(reference txn.Reference) ([]byte, bool)
}

// Resolver is a Buffer that resolves personal values. It is the kv.Store of a read-only statement.
type Resolver struct {
	Buffer
	// Memory, if set, is charged for the running statement, and for the writes and accesses of a Recorder.
	Memory         *memory.Account
	statementBytes int
	personalSource PersonalSource
	defined        smallmap.Map[txn.Reference, []byte]
}

// NewResolver returns a Resolver with no writes and no values of its own.
func NewResolver(source PersonalSource) *Resolver {
	return &Resolver{Buffer: Buffer{source: source}, personalSource: source}
}

// Resolve implements kv.Store.
func (r *Resolver) Resolve(reference txn.Reference) ([]byte, bool) {
	if value, isDefined := r.defined.Get(reference); isDefined {
		return value, true
	}
	return r.personalSource.Resolve(reference)
}

// ValueChecker is implemented by a PersonalSource that may return rows whose values are gone.
type ValueChecker interface {
	CheckValue(reference txn.Reference, origin txn.Key) error
}

// CheckValue implements kv.Store.
func (r *Resolver) CheckValue(reference txn.Reference, origin txn.Key) error {
	if checker, isChecker := r.personalSource.(ValueChecker); isChecker {
		return checker.CheckValue(reference, origin)
	}
	return nil
}

// ReportMemory implements kv.Store.
func (r *Resolver) ReportMemory(byteCount int) error {
	err := r.Memory.Grow(byteCount - r.statementBytes)
	if err == nil {
		r.statementBytes = byteCount
	}
	return err
}

// IsPrefetching implements kv.Prefetcher.
func (r *Resolver) IsPrefetching() bool {
	prefetcher, isPrefetcher := r.personalSource.(kv.Prefetcher)
	return isPrefetcher && prefetcher.IsPrefetching()
}

// AnnounceLookups implements kv.Prefetcher. IsPrefetching must be true.
func (r *Resolver) AnnounceLookups(lookups kv.Lookups) {
	r.personalSource.(kv.Prefetcher).AnnounceLookups(lookups)
}

// Define implements kv.Store.
func (r *Resolver) Define(reference txn.Reference, value []byte) {
	r.defined.Put(reference, value)
}

// Recorder is the kv.Store of reconnaissance. It records the footprint of what runs on it, and which
// of the transaction's own personal values were stored.
type Recorder struct {
	Resolver
	home           txn.Home
	referenceOwner txn.ID
	accesses       Accesses
	trace          trace
	stored         smallmap.Map[txn.Reference, int] // the number of rows that hold each
	// chargedAccessCount is the number of keys and spans in accesses that Memory has been charged for.
	chargedAccessCount int
	longScans          []longScan
	held               HeldValues
	// unchargedValueBytes is the size of the values that have been defined since the last ReportMemory.
	unchargedValueBytes int
	// orderedChangeBytes is the size of the rows of txn.OrderedChangeRelation that have been written.
	orderedChangeBytes int
	// blind is nil until AllowBlindErasures.
	blind *blindErasures
}

// NewRecorder returns the store of a transaction at a gateway of home, whose new references have
// referenceOwner as their owner.
func NewRecorder(source PersonalSource, home txn.Home, referenceOwner txn.ID) *Recorder {
	return &Recorder{Resolver: *NewResolver(source), home: home, referenceOwner: referenceOwner}
}

// GetAccesses returns what has been touched so far.
func (r *Recorder) GetAccesses() *Accesses { return &r.accesses }

// accessOverheadBytes approximates the memory of one key or span in the accesses, the footprint and the buffer.
const accessOverheadBytes = 192

// chargeMemory charges for rowBytes, and for the access to key that has just been declared if it is new.
func (r *Recorder) chargeMemory(key txn.Key, rowBytes int) error {
	accessCount := r.accesses.CountKeys() + len(r.accesses.spans)
	newCount := accessCount - r.chargedAccessCount
	r.chargedAccessCount = accessCount
	return r.Memory.Grow(rowBytes + newCount*(accessOverheadBytes+2*len(key)))
}

// Get implements kv.Store.
func (r *Recorder) Get(key txn.Key, flags kv.Flags) (row.Row, error) {
	switch {
	case flags&kv.ForWrite != 0 && flags&kv.ExpectAbsent != 0:
		r.accesses.mergeKey(txn.KeyAccess{Key: key, Mode: txn.Write}, roleInsert, nil)
	case flags&kv.ForWrite != 0:
		r.accesses.declareKey(key, txn.Write)
	case flags&kv.Untracked == 0:
		r.accesses.declareKey(key, txn.Read)
	case r.blind != nil:
		r.blind.untracked.declareKey(key, txn.Read)
	}
	if err := r.chargeMemory(key, 0); err != nil {
		return nil, err
	}
	return r.getTraced(key, flags)
}

// trackScan calls scan, and returns the part of span that it visited.
func trackScan(scan ScanFunc, span txn.Span, flags kv.Flags, visit Visitor) (txn.Span, error) {
	visited := span
	err := scan(span, flags, func(key txn.Key, value row.Row) (bool, error) {
		proceed, err := visit(key, value)
		switch {
		case proceed && err == nil:
		case flags&kv.Reverse != 0:
			visited.Start = key
		default:
			visited.End = key.GetSuccessor()
		}
		return proceed, err
	})
	return visited, err
}

// Scan implements kv.Store.
func (r *Recorder) Scan(span txn.Span, flags kv.Flags, visit Visitor) error {
	if span.Start.GetHome() == txn.Global {
		r.trace.globalReads |= span.Start.GetRelationBit()
	}
	hasPassedRow := false
	visited, err := trackScan(r.scanAndCount, span, flags, func(key txn.Key, value row.Row) (bool, error) {
		proceed, err := visit(key, value)
		hasPassedRow = hasPassedRow || proceed
		return proceed, err
	})
	if flags&kv.Untracked == 0 {
		r.accesses.declareSpan(visited, txn.Read)
		if flags&kv.Reverse != 0 && !hasPassedRow && len(r.accesses.lastRowScans) < maxTailCount {
			r.accesses.lastRowScans = append(r.accesses.lastRowScans, visited)
		}
	} else if r.blind != nil {
		r.blind.untracked.declareSpan(visited, txn.Read)
	}
	return cmp.Or(err, r.chargeMemory(span.Start, 0))
}

// Put implements kv.Store. It is the gateway's residency check: a value can enter a personal
// section only by being stored in a row of the gateway's own home.
func (r *Recorder) Put(key txn.Key, value row.Row) error {
	previous, _ := r.findWrite(key)
	for reference := range value.IterateReferences() {
		if reference.Owner != r.referenceOwner {
			continue
		}
		if key.GetHome() != r.home {
			return sqlerr.New(sqlerr.InsufficientPrivilege, "cannot write a personal value to a row of another home").
				WithHint("Send personal values to a gateway in the home region of the row.")
		}
		if !previous.Row.RefersTo(reference) {
			holderCount, _ := r.stored.Get(reference)
			r.stored.Put(reference, holderCount+1)
		}
	}
	role := roleInsert
	if value == nil {
		role = roleDelete
	}
	r.accesses.mergeKey(txn.KeyAccess{Key: key, Mode: txn.Write}, role, nil)
	if err := cmp.Or(r.chargeMemory(key, len(value)), r.countHeldValues(key, previous.Row, value)); err != nil {
		return err
	}
	if key.IsOrderedChange() {
		if r.orderedChangeBytes += len(value); r.orderedChangeBytes > maxObservedBytes {
			// Only a write set would use the row, and none is this large. The replay needs the memory that has been charged.
			value, r.trace = row.Row{}, trace{}
		}
	}
	return r.Buffer.Put(key, value)
}

// Add implements kv.Store. The bounds are declared even if the guard fails on the guessed row.
func (r *Recorder) Add(key txn.Key, deltas []row.Delta, decide func(low, high row.Row) (kv.Decision, error)) error {
	r.accesses.declareAdd(key, deltas)
	r.trace = trace{}
	if err := r.chargeMemory(key, 0); err != nil {
		return err
	}
	previous, _ := r.findWrite(key)
	if err := r.Buffer.Add(key, deltas, decide); err != nil {
		return err
	}
	next, _ := r.findWrite(key)
	return r.countHeldValues(key, previous.Row, next.Row)
}

// Define implements kv.Store.
func (r *Recorder) Define(reference txn.Reference, value []byte) {
	if _, isDefined := r.defined.Get(reference); !isDefined {
		r.unchargedValueBytes += len(value)
	}
	r.Resolver.Define(reference, value)
}

// ReportMemory implements kv.Store. It also charges the values that have been defined, which outlast their statement.
func (r *Recorder) ReportMemory(byteCount int) error {
	if err := r.Resolver.ReportMemory(byteCount); err != nil {
		return err
	}
	err := r.Memory.Grow(r.unchargedValueBytes)
	if err == nil {
		r.unchargedValueBytes = 0
	}
	return err
}

// Erase implements kv.Store.
func (r *Recorder) Erase(span txn.Span) error {
	r.accesses.declareSpan(span, txn.Write)
	return nil
}

// Probe implements kv.Store.
func (r *Recorder) Probe(run func() error) error {
	takenHomes := r.accesses.takenHomes
	r.trace = trace{}
	defer func() { r.accesses.takenHomes = takenHomes }()
	return r.Buffer.Probe(run)
}

// IterateStoredValues yields the transaction's own values that it stored, in slot order. Only these enter a
// log: a value that was merely compared or returned stays at the gateway.
func (r *Recorder) IterateStoredValues(yield func(txn.Reference, []byte) bool) {
	const typicalValueCount = 8 // a constant capacity keeps references off the heap
	references := r.stored.AppendKeys(make([]txn.Reference, 0, typicalValueCount))
	slices.SortFunc(references, func(a, b txn.Reference) int { return cmp.Compare(a.Slot, b.Slot) })
	for _, reference := range references {
		if value, isDefined := r.defined.Get(reference); isDefined && !yield(reference, value) {
			return
		}
	}
}
