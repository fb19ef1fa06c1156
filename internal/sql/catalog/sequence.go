package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Sequence defines a sequence. Its counters are rows of the regions, not part of the catalog.
type Sequence struct {
	ID     txn.RelationID
	Schema string
	Name   string
	// Kind is Int2, Int4 or Int8.
	Kind                       value.Kind
	Start, Increment, Min, Max int64
	// First is the first value since the sequence was created or restarted.
	First int64
	// Home is the region that draws First. The other regions draw from later ranges.
	Home txn.Home
	// HomeOwnsEarlierValues gives Home all values before First, which only setval reaches. It is false if program version 1 or 2
	// last restarted the sequence, whose counters index ranges that continue before First.
	HomeOwnsEarlierValues bool `json:",omitempty"`
	// RangeLength is the number of consecutive values that one region owns.
	RangeLength int64
	// CounterID names the counters. It changes with every restart. Unlike ID, it is not reused after
	// a rollback, which does not undo draws.
	CounterID int64
	// RestartVersion is just above the versions of the catalogs before the statement that chose CounterID, or 0 before cluster version 5.
	RestartVersion Version `json:",omitempty"`
	// OwnerTable and OwnerField name the column with which the sequence is dropped. OwnerTable is 0
	// if there is none.
	OwnerTable txn.RelationID
	OwnerField int
}

// FindSequence returns the named sequence, or nil.
func (c *Catalog) FindSequence(schema, name string) *Sequence {
	return c.sequences[qualifyName(schema, name)]
}

// ResolveSequence is FindSequence, with PostgreSQL's error for a name that is not of a sequence.
func (c *Catalog) ResolveSequence(schema, name string) (*Sequence, error) {
	if sequence := c.FindSequence(schema, name); sequence != nil {
		return sequence, nil
	}
	if c.HasRelation(schema, name) {
		return nil, sqlerr.New(sqlerr.WrongObjectType, `"%s" is not a sequence`, name)
	}
	return nil, sqlerr.New(sqlerr.UndefinedTable, `relation "%s" does not exist`, name)
}

// FindOwnedSequence returns the sequence that belongs to a column of t, or nil.
func (c *Catalog) FindOwnedSequence(t *Table, ordinal int) *Sequence {
	for _, sequence := range c.ListSequences() {
		if sequence.OwnerTable == t.ID && sequence.OwnerField == t.Columns[ordinal].Field {
			return sequence
		}
	}
	return nil
}

// ListSequences returns all sequences, in creation order.
func (c *Catalog) ListSequences() []*Sequence {
	return slices.SortedFunc(maps.Values(c.sequences), func(a, b *Sequence) int { return cmp.Compare(a.ID, b.ID) })
}

// HasRelation reports whether a table, an index, a sequence or a view has the given name.
func (c *Catalog) HasRelation(schema, name string) bool {
	return c.FindRelationOwner(schema, name) != nil || c.FindSequence(schema, name) != nil || c.FindObject(ViewObject, schema, name) != nil
}

// PutSequence adds or replaces a sequence.
func (ch *Change) PutSequence(sequence *Sequence) {
	ch.sequences[qualifyName(sequence.Schema, sequence.Name)] = sequence
}

// DropSequence removes a sequence.
func (ch *Change) DropSequence(sequence *Sequence) {
	ch.sequences[qualifyName(sequence.Schema, sequence.Name)] = nil
}

func newSequenceKey(name qualifiedName) txn.Key {
	return newKey(sequenceElement).AppendString(name.schema).AppendString(name.name)
}
