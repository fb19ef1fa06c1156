package eval

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// Snapshot is a kv.Store that remembers what each write replaced, so that a statement can read the
// state at its start while it, or a routine that it calls, writes. Most statements finish reading
// before they write, and use none.
type Snapshot struct {
	kv.Store
	// relations lists the tables and indexes that the statement reads. Writes to others pass through,
	// so a bounded add on them does not become a read.
	relations []txn.RelationID
	flags     kv.Flags
	// originals maps each written key to its row at the start, which is nil if it was absent.
	originals btree.Map[string, row.Row]
}

// NewSnapshot returns a Snapshot for reads of tables with flags.
func NewSnapshot(tables []*catalog.Table, flags kv.Flags) *Snapshot {
	s := &Snapshot{flags: flags}
	for _, definition := range tables {
		s.relations = append(s.relations, definition.ID)
		for _, index := range definition.Indexes {
			s.relations = append(s.relations, index.ID)
		}
	}
	return s
}

// UseSnapshot passes the writes of c through s, and makes s the StatementSnapshot. The caller restores that and the Store.
func (c *Context) UseSnapshot(s *Snapshot) {
	s.Store = c.Store
	c.Store, c.StatementSnapshot = s, snapshotReader{s}
}

func (s *Snapshot) saveOriginal(key txn.Key) error {
	if !slices.Contains(s.relations, key.GetRelation()) {
		return nil
	}
	if _, isSaved := s.originals.Get(string(key)); isSaved {
		return nil
	}
	original, err := s.Get(key, s.flags|kv.ForWrite)
	if err == nil {
		s.originals.Set(string(key), original)
	}
	return err
}

// Put implements kv.Store.
func (s *Snapshot) Put(key txn.Key, value row.Row) error {
	if err := s.saveOriginal(key); err != nil {
		return err
	}
	return s.Store.Put(key, value)
}

// Add implements kv.Store.
func (s *Snapshot) Add(key txn.Key, deltas []row.Delta, decide func(low, high row.Row) (kv.Decision, error)) error {
	if err := s.saveOriginal(key); err != nil {
		return err
	}
	return s.Store.Add(key, deltas, decide)
}

// TryEraseBlindly implements kv.BlindEraser. No row needs saving, since a transaction never reads a span that it erases blindly.
func (s *Snapshot) TryEraseBlindly(span txn.Span) bool {
	eraser, isEraser := s.Store.(kv.BlindEraser)
	return isEraser && eraser.TryEraseBlindly(span)
}

// snapshotReader is a kv.Store whose reads return the rows at the start of a Snapshot.
type snapshotReader struct{ *Snapshot }

// Get implements kv.Store.
func (r snapshotReader) Get(key txn.Key, flags kv.Flags) (row.Row, error) {
	if original, isWritten := r.originals.Get(string(key)); isWritten {
		return original, nil
	}
	return r.Store.Get(key, flags)
}

// Scan implements kv.Store. It merges the originals of the written keys into the rows of the Store.
func (r snapshotReader) Scan(span txn.Span, flags kv.Flags, visit func(txn.Key, row.Row) (bool, error)) error {
	written := r.originals.Iter()
	var isValid bool
	direction, advance := -1, written.Prev
	switch {
	case flags&kv.Reverse == 0:
		isValid, direction, advance = written.Seek(string(span.Start)), 1, written.Next
	case written.Seek(string(span.End)):
		isValid = written.Prev()
	default:
		isValid = written.Last()
	}
	continues := true
	// visitWritten visits the originals up to and including limit, or all of them if limit is nil.
	visitWritten := func(limit txn.Key) (err error) {
		for ; continues && err == nil && isValid; isValid = advance() {
			key := txn.Key(written.Key())
			if !span.Contains(key) || limit != nil && direction*bytes.Compare(key, limit) > 0 {
				break
			}
			if original := written.Value(); original != nil || flags&kv.WithDeletions != 0 {
				continues, err = visit(key, original)
			}
		}
		return err
	}
	err := r.Store.Scan(span, flags, func(key txn.Key, current row.Row) (bool, error) {
		err := visitWritten(key)
		if _, isWritten := r.originals.Get(string(key)); continues && err == nil && !isWritten {
			continues, err = visit(key, current)
		}
		return continues, err
	})
	if err != nil {
		return err
	}
	return visitWritten(nil)
}
