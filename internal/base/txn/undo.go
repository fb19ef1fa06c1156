package txn

import (
	"math"

	"github.com/domicile-db/domicile/internal/base/codec"
)

// maxUndoRowBytes bounds the bytes of the old row in an Undo. Sending more to every region costs more than reading them.
const maxUndoRowBytes = 48

// Undo encodes a version of a row relative to the row that supersedes it: its position, the lengths of their common
// prefix and suffix, and the bytes between those.
type Undo []byte

// NewUndo returns the Undo that restores previous, which was written at position, from next. It returns nil if they differ too much.
func NewUndo(position Position, previous, next []byte) Undo {
	prefixLength, suffixLength, commonLength := 0, 0, min(len(previous), len(next))
	for prefixLength < commonLength && previous[prefixLength] == next[prefixLength] {
		prefixLength++
	}
	for prefixLength+suffixLength < commonLength && previous[len(previous)-1-suffixLength] == next[len(next)-1-suffixLength] {
		suffixLength++
	}
	changed := previous[prefixLength : len(previous)-suffixLength]
	if len(changed) > maxUndoRowBytes {
		return nil
	}
	w := make(codec.Writer, 0, 32+len(changed))
	position.GetSeal().Encode(&w)
	// Each of these parts of a tie-break is usually below 128.
	w.PutUint(position.TieBreak >> 48)
	w.PutUint(position.TieBreak & (math.MaxUint64 >> 16))
	w.PutUint(uint64(prefixLength))
	w.PutUint(uint64(suffixLength))
	return append(Undo(w), changed...)
}

// Restore returns the arguments of NewUndo.
func (u Undo) Restore(next []byte) (position Position, previous []byte, err error) {
	return u.AppendRestored(nil, next)
}

// AppendRestored is Restore, but appends previous to buffer.
func (u Undo) AppendRestored(buffer, next []byte) (position Position, previous []byte, err error) {
	r := codec.NewReader(u)
	position = DecodeSeal(&r).GetLastPosition()
	position.TieBreak = r.GetUint()<<48 | r.GetUint()
	prefixLength, suffixLength, length := r.GetUint(), r.GetUint(), uint64(len(next))
	if r.Err() != nil || prefixLength > length || suffixLength > length {
		return Position{}, nil, codec.ErrCorrupt
	}
	return position, append(append(append(buffer, next[:prefixLength]...), r.GetRemaining()...), next[length-suffixLength:]...), nil
}
