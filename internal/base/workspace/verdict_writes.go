package workspace

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// txn.Verdict.Writes is a sequence of effects, so the Writes of several homes can be concatenated. Each effect is the index of a
// key in the record's footprint, and then its row or its deltas, according to the key's mode. From cluster version 6, the number of keys
// may be added to the index. A txn.Assignment that describes the superseded version then replaces the row, or precedes the deltas.

// VerdictWrite is one effect of a verdict.
type VerdictWrite struct {
	KeyIndex int
	// If Assignment describes the superseded version, it is encoded at AssignmentOffset. An add has it only for that.
	Assignment       txn.Assignment
	AssignmentOffset int
	// deltas is the encoded list of a key with mode Add.
	deltas []byte
}

// VerdictReader decodes the Writes of the verdicts of one record.
type VerdictReader struct {
	reader codec.Reader
	keys   []txn.KeyAccess
	length int
}

// NewVerdictReader returns a reader of writes, whose record declares keys.
func NewVerdictReader(writes []byte, keys []txn.KeyAccess) VerdictReader {
	return VerdictReader{codec.NewReader(writes), keys, len(writes)}
}

// ReadWrite sets write to the next effect. It returns false after the last, or if that is malformed.
func (v *VerdictReader) ReadWrite(write *VerdictWrite) bool {
	r, keyCount := &v.reader, uint64(len(v.keys))
	if len(r.GetRemaining()) == 0 {
		return false
	}
	index := r.GetUint()
	hasAssignment := index >= keyCount
	if hasAssignment {
		index -= keyCount
	}
	*write = VerdictWrite{KeyIndex: int(index)}
	switch {
	case index >= keyCount || v.keys[index].Mode == txn.Read:
		r.Fail()
		return false
	case hasAssignment:
		write.AssignmentOffset = v.length - len(r.GetRemaining())
		write.Assignment = txn.DecodeAssignment(r)
	case v.keys[index].Mode == txn.Write:
		write.Assignment.Row = r.GetBytes()
	default:
	}
	if v.keys[index].Mode == txn.Add {
		write.deltas = r.GetRemaining()
		for range r.GetCount() {
			row.DecodeDelta(r)
		}
	}
	return r.Err() == nil
}

// Finish returns an error if an effect was malformed.
func (v *VerdictReader) Finish() error { return v.reader.Finish() }

// appendVerdictWrite appends the effect on the key with index among keyCount. It is an add if deltas is not nil.
func appendVerdictWrite(writes *codec.Writer, index, keyCount int, assignment txn.Assignment, deltas []row.Delta) {
	if assignment.WasAbsent || assignment.Undo != nil {
		writes.PutUint(uint64(keyCount + index))
		assignment.Encode(writes)
	} else if writes.PutUint(uint64(index)); deltas == nil {
		writes.PutBytes(assignment.Row)
	}
	if deltas != nil {
		codec.PutList(writes, deltas, row.Delta.Encode)
	}
}

// LoadVerdicts replaces the execution of a cross-border record: it makes writes, the Writes of all its verdicts, the effects.
func (r *Replay) LoadVerdicts(writes []byte) error {
	reader := NewVerdictReader(writes, r.declared.record.Footprint.Keys)
	for write := (VerdictWrite{}); reader.ReadWrite(&write); {
		if write.deltas == nil {
			r.declared.effects[write.KeyIndex] = Effect{IsWritten: true, Row: write.Assignment.Row}
			continue
		}
		deltas, start := codec.NewReader(write.deltas), len(r.deltas)
		for range deltas.GetCount() {
			r.deltas = append(r.deltas, row.DecodeDelta(&deltas))
		}
		r.declared.effects[write.KeyIndex].Deltas = slices.Clip(r.deltas[start:])
	}
	return reader.Finish()
}
