// Package changelog is the stream of committed row versions, which change feeds and continuous backups read.
//
// While a home has a consumer, each node of its region appends the writes to its buckets to local files. Those are synced
// before each checkpoint, and truncated to that checkpoint after a restart, whose replay then appends the rest again. Execution
// is deterministic, so every zone has the same changes, and a Reader may take any range of buckets and positions from any node
// that covers it. The segments hold no personal value: those are in memory, and in the file of value_file.go.
package changelog

import (
	"bytes"
	"math"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// Change is one committed write. A transaction has at most one for each key.
type Change struct {
	Position txn.Position
	Key      txn.Key
	// Row is nil for a deletion, and Previous for an insertion.
	Row, Previous row.Row
	// Personal has the values that Row refers to, if Request.HasValues is set and the node still has them in memory.
	Personal personal.Values
}

// GetCursor returns the lowest Cursor that covers c.
func (c *Change) GetCursor() Cursor { return Cursor{Position: c.Position, Key: c.Key} }

func compareChanges(a, b Change) int { return a.GetCursor().Compare(b.GetCursor()) }

// encode appends c without Personal.
func (c *Change) encode(w *codec.Writer) {
	w.PutUint(uint64(c.Position.Era))
	w.PutFixed64(uint64(c.Position.Time))
	w.PutFixed64(c.Position.TieBreak)
	w.PutBytes(c.Key)
	w.PutBytes(c.Row)
	w.PutBytes(c.Previous)
}

func decodeChange(r *codec.Reader) Change {
	position := txn.Position{Era: txn.Era(r.GetUint()), Time: txn.Time(r.GetFixed64()), TieBreak: r.GetFixed64()}
	return Change{Position: position, Key: txn.DecodeKey(r), Row: r.GetBytes(), Previous: r.GetBytes()}
}

// Cursor is a point in the order of a home's changes, which is by position and then by key. It covers the changes at or below it.
type Cursor struct {
	Position txn.Position
	// Key is nil above all keys of Position.
	Key txn.Key
}

// NewSealCursor returns the Cursor that covers the same positions as seal.
func NewSealCursor(seal txn.Seal) Cursor { return Cursor{Position: seal.GetLastPosition()} }

// GetEraEnd returns the seal that covers all of era, and nothing later.
func GetEraEnd(era txn.Era) txn.Seal { return txn.Seal{Era: era, Time: txn.NoDeadline} }

// Compare orders cursors.
func (c Cursor) Compare(other Cursor) int {
	switch {
	case c.Position != other.Position:
		return c.Position.Compare(other.Position)
	case c.Key == nil || other.Key == nil:
		return bytes.Compare(other.Key, c.Key)
	}
	return bytes.Compare(c.Key, other.Key)
}

// Less reports whether c is below other.
func (c Cursor) Less(other Cursor) bool { return c.Compare(other) < 0 }

// GetCompleteSeal returns the highest seal whose changes c covers entirely.
func (c Cursor) GetCompleteSeal() txn.Seal {
	seal := c.Position.GetSeal()
	if c.Key != nil || c.Position.TieBreak != math.MaxUint64 {
		seal.Time--
	}
	return seal
}

// Clone returns c with a copy of its key, which otherwise keeps its whole Page in memory.
func (c Cursor) Clone() Cursor { return Cursor{Position: c.Position, Key: bytes.Clone(c.Key)} }

// Encode appends c.
func (c Cursor) Encode(w *codec.Writer) {
	c.Position.Encode(w)
	w.PutBytes(c.Key)
}

// DecodeCursor consumes a Cursor.
func DecodeCursor(r *codec.Reader) Cursor {
	return Cursor{Position: txn.DecodePosition(r), Key: r.GetBytes()}.Clone()
}

func selectLower(a, b Cursor) Cursor {
	if b.Less(a) {
		return b
	}
	return a
}
