// Package workspace implements kv.Store, the view that one transaction has of the data. A Buffer
// holds the transaction's writes over a Source. A Recorder adds what a gateway needs: the footprint
// and the personal values. A Replay confines an execution to its declared footprint.
package workspace

import (
	"bytes"

	"github.com/tidwall/btree"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Visitor receives the rows of a scan, and returns false to stop it.
type Visitor = func(txn.Key, row.Row) (bool, error)

// ScanFunc is the Scan method of a Source.
type ScanFunc = func(txn.Span, kv.Flags, Visitor) error

// Source is the committed data below a transaction's own writes.
type Source interface {
	Get(key txn.Key, flags kv.Flags) (row.Row, error)
	Scan(span txn.Span, flags kv.Flags, visit Visitor) error
}

// Write is the last value that a transaction put at Key. Row is nil for a deletion.
type Write struct {
	Key txn.Key
	Row row.Row
}

func isWriteLess(a, b Write) bool { return bytes.Compare(a.Key, b.Key) < 0 }

// Buffer is a kv.Store that keeps writes in memory. It holds no personal values.
type Buffer struct {
	source Source
	writes *btree.BTreeG[Write] // nil until the first write
	// hint is the path of the last access to writes. The next is usually to the same key or a neighbor.
	hint btree.PathHint
}

// NewBuffer returns a Buffer with no writes.
func NewBuffer(source Source) *Buffer { return &Buffer{source: source} }

func (b *Buffer) findWrite(key txn.Key) (Write, bool) {
	if b.writes == nil {
		return Write{}, false
	}
	return b.writes.GetHint(Write{Key: key}, &b.hint)
}

// Get implements kv.Store.
func (b *Buffer) Get(key txn.Key, flags kv.Flags) (row.Row, error) {
	if write, isWritten := b.findWrite(key); isWritten {
		return write.Row, nil
	}
	return b.source.Get(key, flags)
}

// Scan implements kv.Store by merging the buffered writes into a scan of the source.
func (b *Buffer) Scan(span txn.Span, flags kv.Flags, visit Visitor) error {
	if span.IsEmpty() {
		return nil
	}
	return scanWithTree(b.source.Scan, b.writes, span, flags, visit)
}

// Put implements kv.Store.
func (b *Buffer) Put(key txn.Key, value row.Row) error {
	if b.writes == nil {
		b.writes = btree.NewBTreeGOptions(isWriteLess, btree.Options{NoLocks: true})
	}
	b.writes.SetHint(Write{Key: key, Row: value}, &b.hint)
	return nil
}

// Add implements kv.Store on the exact row.
func (b *Buffer) Add(key txn.Key, deltas []row.Delta, decide func(low, high row.Row) (kv.Decision, error)) error {
	return addExactly(b, key, deltas, decide)
}

var errAddOverflow = sqlerr.New(sqlerr.NumericValueOutOfRange, "bigint out of range")

// addExactly performs a bounded add as a read and a write.
func addExactly(store kv.Store, key txn.Key, deltas []row.Delta, decide func(low, high row.Row) (kv.Decision, error)) error {
	current, err := store.Get(key, 0)
	if err != nil {
		return err
	}
	if decision, err := decide(current, current); err != nil || decision != kv.Apply {
		return err
	}
	updated, fits := current.ApplyDeltas(deltas)
	if !fits {
		return errAddOverflow
	}
	return store.Put(key, updated)
}

// Erase implements kv.Store. A Buffer has no earlier versions to drop.
func (*Buffer) Erase(txn.Span) error { return nil }

// Resolve implements kv.Store. A Buffer resolves nothing.
func (*Buffer) Resolve(txn.Reference) ([]byte, bool) { return nil, false }

// CheckValue implements kv.Store.
func (*Buffer) CheckValue(txn.Reference, txn.Key) error { return nil }

// Define implements kv.Store. A Buffer discards the value.
func (*Buffer) Define(txn.Reference, []byte) {}

// ReportMemory implements kv.Store. A Buffer has no limit.
func (*Buffer) ReportMemory(int) error { return nil }

// Probe implements kv.Store.
func (b *Buffer) Probe(run func() error) error {
	saved := b.writes
	if saved != nil {
		b.writes = saved.Copy()
	}
	defer func() { b.writes = saved }()
	return run()
}

// HasWrites reports whether b holds a write.
func (b *Buffer) HasWrites() bool { return b.writes != nil }

// VisitWrites calls visit for each buffered write in key order.
func (b *Buffer) VisitWrites(visit func(Write)) {
	if b.writes != nil {
		b.writes.Scan(func(write Write) bool {
			visit(write)
			return true
		})
	}
}
