// Package kvtest provides an in-memory kv.Store for tests of the SQL engine.
package kvtest

import (
	"bytes"
	"errors"
	"iter"
	"maps"
	"slices"

	"github.com/tidwall/btree"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// NoGateway is the Home of a Store that replays: it resolves no reference.
const NoGateway txn.Home = 0xFF

// Store is a whole database as one gateway sees it. Writes apply at once; to roll back, keep a
// Clone. It is as strict as kv.Store permits: it resolves only the references that were defined or
// read WithPersonal since Begin, and refuses writes during a Scan. It is not safe for concurrent use.
type Store struct {
	// Home is the gateway's home.
	Home txn.Home
	// Accesses lists the tracked reads and the writes since Begin, if IsRecording is set.
	Accesses    []Access
	IsRecording bool

	rows   *btree.Map[string, entry]
	values *btree.Map[string, personalValue]
	// available holds the references that Resolve accepts. An element is true if it came from Define.
	available map[txn.Reference]bool
	// erased holds the references that rows in erased spans had.
	erased    map[txn.Reference]bool
	scanDepth int
}

// Access is one tracked operation. Span.End is nil for a single key.
type Access struct {
	Span txn.Span
	Mode txn.Mode
}

type entry struct {
	key txn.Key
	row row.Row
}

type personalValue struct {
	home txn.Home
	data []byte
}

var _ kv.Store = (*Store)(nil)

var errWriteDuringScan = errors.New("kvtest: write during Scan")

// NewStore returns an empty Store at a gateway of home.
func NewStore(home txn.Home) *Store {
	return &Store{
		Home: home, rows: new(btree.Map[string, entry]), values: new(btree.Map[string, personalValue]),
		available: map[txn.Reference]bool{}, erased: map[txn.Reference]bool{},
	}
}

// Clone returns an independent copy of s. Rows are shared until either side writes.
func (s *Store) Clone() *Store {
	clone := *s
	clone.rows, clone.values = s.rows.Copy(), s.values.Copy()
	clone.available, clone.erased = maps.Clone(s.available), maps.Clone(s.erased)
	clone.Accesses, clone.scanDepth = slices.Clone(s.Accesses), 0
	return &clone
}

// Restore rolls s back to snapshot, an earlier Clone.
func (s *Store) Restore(snapshot *Store) { *s = *snapshot.Clone() }

// Begin ends the current transaction, which drops the values that it erased, and starts another at
// a gateway of home.
func (s *Store) Begin(home txn.Home) {
	if len(s.erased) > 0 {
		for _, stored := range s.All() {
			for reference := range stored.IterateReferences() {
				delete(s.erased, reference)
			}
		}
		for reference := range s.erased {
			s.values.Delete(encodeReference(reference))
		}
	}
	s.Home, s.Accesses = home, nil
	s.available, s.erased = map[txn.Reference]bool{}, map[txn.Reference]bool{}
}

// CopyValues adds the personal values of source to s, as a record's personal section does.
func (s *Store) CopyValues(source *Store) {
	for reference, isDefined := range source.available {
		if stored, exists := source.values.Get(encodeReference(reference)); isDefined && exists {
			s.values.Set(encodeReference(reference), stored)
		}
	}
}

// HasValue reports whether any home stores the value of reference.
func (s *Store) HasValue(reference txn.Reference) bool {
	_, exists := s.values.Get(encodeReference(reference))
	return exists
}

// All returns an iterator over every row in key order, untracked.
func (s *Store) All() iter.Seq2[txn.Key, row.Row] {
	return func(yield func(txn.Key, row.Row) bool) {
		s.rows.Scan(func(_ string, stored entry) bool { return yield(stored.key, stored.row) })
	}
}

// HasEqualRows reports whether s and other hold the same rows.
func (s *Store) HasEqualRows(other *Store) bool {
	return slices.EqualFunc(s.rows.Values(), other.rows.Values(), func(a, b entry) bool {
		return bytes.Equal(a.key, b.key) && bytes.Equal(a.row, b.row)
	})
}

func encodeReference(reference txn.Reference) string {
	return string(row.Row(nil).AppendReference(reference))
}

func (s *Store) recordAccess(span txn.Span, mode txn.Mode, flags kv.Flags) {
	if s.IsRecording && flags&kv.Untracked == 0 {
		s.Accesses = append(s.Accesses, Access{span, mode})
	}
}

func (s *Store) exposeReferences(stored row.Row, flags kv.Flags) {
	if flags&kv.WithPersonal == 0 {
		return
	}
	for reference := range stored.IterateReferences() {
		if _, exists := s.available[reference]; !exists {
			s.available[reference] = false
		}
	}
}

// Get implements kv.Store.
func (s *Store) Get(key txn.Key, flags kv.Flags) (row.Row, error) {
	mode := txn.Read
	if flags&kv.ForWrite != 0 {
		mode = txn.Write
	}
	s.recordAccess(txn.Span{Start: key}, mode, flags)
	stored, _ := s.rows.Get(string(key))
	s.exposeReferences(stored.row, flags)
	return stored.row, nil
}

// Scan implements kv.Store.
func (s *Store) Scan(span txn.Span, flags kv.Flags, visit func(txn.Key, row.Row) (bool, error)) error {
	s.recordAccess(span, txn.Read, flags)
	s.scanDepth++
	defer func() { s.scanDepth-- }()
	var err error
	step := func(_ string, stored entry) bool {
		if !span.Contains(stored.key) {
			// A descent starts at span.End, which is itself outside the span.
			return flags&kv.Reverse != 0 && bytes.Equal(stored.key, span.End)
		}
		s.exposeReferences(stored.row, flags)
		var continues bool
		continues, err = visit(stored.key, stored.row)
		return continues && err == nil
	}
	if flags&kv.Reverse != 0 {
		s.rows.Descend(string(span.End), step)
	} else {
		s.rows.Ascend(string(span.Start), step)
	}
	return err
}

// Put implements kv.Store.
func (s *Store) Put(key txn.Key, value row.Row) error {
	if s.scanDepth > 0 {
		return errWriteDuringScan
	}
	if key.GetHome() != s.Home {
		for reference := range value.IterateReferences() {
			if s.available[reference] {
				return sqlerr.New(sqlerr.InsufficientPrivilege, "a personal value can be written only at a gateway of its row's home")
			}
		}
	}
	s.recordAccess(txn.Span{Start: key}, txn.Write, 0)
	if value == nil {
		s.rows.Delete(string(key))
	} else {
		s.rows.Set(string(key), entry{key, value})
	}
	return nil
}

// Add implements kv.Store. No version is ever pending, so decide receives the exact row.
func (s *Store) Add(key txn.Key, deltas []row.Delta, decide func(low, high row.Row) (kv.Decision, error)) error {
	if s.scanDepth > 0 {
		return errWriteDuringScan
	}
	s.recordAccess(txn.Span{Start: key}, txn.Add, 0)
	stored, exists := s.rows.Get(string(key))
	decision, err := decide(stored.row, stored.row)
	switch {
	case err != nil:
		return err
	case decision == kv.Ambiguous:
		return errors.New("kvtest: decide returned Ambiguous for an exact row")
	case decision == kv.Skip || !exists:
		return nil
	}
	sum, fits := stored.row.ApplyDeltas(deltas)
	if !fits {
		return errors.New("kvtest: decide returned Apply for an add that overflows")
	}
	s.rows.Set(string(key), entry{key, sum})
	return nil
}

// Erase implements kv.Store. The next Begin drops the values that span's rows have now, unless a
// row still refers to them.
func (s *Store) Erase(span txn.Span) error {
	s.recordAccess(span, txn.Write, 0)
	return s.Scan(span, kv.Untracked, func(_ txn.Key, stored row.Row) (bool, error) {
		for reference := range stored.IterateReferences() {
			s.erased[reference] = true
		}
		return true, nil
	})
}

// Resolve implements kv.Store.
func (s *Store) Resolve(reference txn.Reference) ([]byte, bool) {
	if _, isAvailable := s.available[reference]; !isAvailable {
		return nil, false
	}
	stored, exists := s.values.Get(encodeReference(reference))
	if !exists || stored.home != s.Home {
		return nil, false
	}
	return stored.data, true
}

// CheckValue implements kv.Store. No other transaction runs concurrently.
func (*Store) CheckValue(txn.Reference, txn.Key) error { return nil }

// Define implements kv.Store.
func (s *Store) Define(reference txn.Reference, value []byte) {
	s.available[reference] = true
	s.values.Set(encodeReference(reference), personalValue{s.Home, value})
}

// Probe implements kv.Store.
func (s *Store) Probe(run func() error) error {
	rows, erased := s.rows.Copy(), maps.Clone(s.erased)
	defer func() { s.rows, s.erased = rows, erased }()
	return run()
}

// ReportMemory implements kv.Store.
func (*Store) ReportMemory(int) error { return nil }
