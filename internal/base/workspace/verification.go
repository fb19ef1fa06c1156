package workspace

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// VerifyWriteSetsVariable names the environment variable that, if it is 1, makes a gateway replay each of its resolved
// records, and stop the node if the write set differs. It is off by default because it doubles the reads of a write.
// Turn it on in fault tests. See journal/resolver.md.
const VerifyWriteSetsVariable = "DOMICILE_VERIFY_WRITE_SETS"

// LoadInputs reads the exact rows of footprint from source.
func LoadInputs(source Source, footprint *txn.Footprint) (*Inputs, error) {
	inputs := &Inputs{Keys: make([]KeyInput, len(footprint.Keys))}
	for _, access := range footprint.Spans {
		if access.IsBlind {
			continue
		}
		err := source.Scan(access.Span, 0, func(key txn.Key, value row.Row) (bool, error) {
			inputs.SpanRows = append(inputs.SpanRows, Write{Key: key, Row: value})
			return true, nil
		})
		if err != nil {
			return nil, err
		}
	}
	for i, access := range footprint.Keys {
		var err error
		if _, isInSpan := footprint.FindSpan(access.Key); isInSpan {
			inputs.Keys[i].Row = inputs.getSpanRow(access.Key)
		} else {
			inputs.Keys[i].Row, err = source.Get(access.Key, 0)
		}
		if err != nil {
			return nil, err
		}
	}
	return inputs, nil
}

// VerifyWriteSet replays record on inputs, the exact rows at its position, and returns its results. It fails unless
// the record commits with the effects in writes.
func VerifyWriteSet(record *txn.Record, inputs *Inputs, global Source, evaluate Evaluator, writes *txn.WriteSet) ([]byte, error) {
	var replay Replay
	replay.Reset(record, inputs, global)
	results, isCommit, err := evaluate(&replay)
	if err != nil || !isCommit {
		return nil, errors.Join(errors.New("the record has a write set, but its replay does not commit"), err)
	}
	writtenCount := 0
	replay.VisitWrites(func(Write) { writtenCount++ })
	for _, effect := range replay.GetEffects() {
		if effect.IsWritten || len(effect.Deltas) > 0 {
			writtenCount++
		}
	}
	if writtenCount != len(writes.Keys) || replay.ErasedSpans != nil {
		return nil, fmt.Errorf("the write set has %d keys, and the replay writes %d", len(writes.Keys), writtenCount)
	}
	assignments := codec.NewReader(writes.Assignments)
	for i, access := range writes.Keys {
		previous, effect := replay.findEffect(access.Key)
		if access.Mode == txn.Write && len(effect.Deltas) > 0 { // a coldAdd
			effect.Row, effect.IsWritten = previous.ApplyDeltas(effect.Deltas)
		}
		isEqual := access.Mode == txn.Add && isAddOf(access.Bounds, previous, effect) ||
			access.Mode == txn.Write && effect.IsWritten && isAssignmentOf(txn.DecodeAssignment(&assignments), previous, effect.Row)
		if !isEqual || i > 0 && bytes.Compare(writes.Keys[i-1].Key, access.Key) >= 0 {
			return nil, fmt.Errorf("the write set differs from the replay at key %x", access.Key)
		}
	}
	return results, nil
}

// findEffect returns the input at key and what the execution did to it, whether a key or a span declares it.
func (r *Replay) findEffect(key txn.Key) (previous row.Row, _ Effect) {
	index, isDeclared := r.declared.record.Footprint.FindKey(key)
	if isDeclared {
		return r.declared.inputs.Keys[index].Row, r.declared.effects[index]
	}
	write, isWritten := r.findWrite(key)
	return r.declared.inputs.getSpanRow(key), Effect{IsWritten: isWritten, Row: write.Row}
}

// isAddOf reports whether the bounds of a write set describe effect. An add to a key inside a span is replayed as an assignment.
func isAddOf(bounds []txn.AddBound, previous row.Row, effect Effect) bool {
	if !effect.IsWritten {
		return len(bounds) > 0 && slices.EqualFunc(bounds, effect.Deltas, func(bound txn.AddBound, delta row.Delta) bool { return bound == newAddBound(delta) })
	}
	next, fits := previous.ApplyDeltas(appendDeltas(nil, bounds))
	return fits && bytes.Equal(next, effect.Row)
}

// isAssignmentOf reports whether assignment describes the replacement of previous by next.
func isAssignmentOf(assignment txn.Assignment, previous, next row.Row) bool {
	if assignment.Undo != nil {
		_, restored, err := assignment.Undo.Restore(assignment.Row)
		if err != nil || !bytes.Equal(restored, previous) {
			return false
		}
	}
	return bytes.Equal(assignment.Row, next) && (previous == nil || !assignment.WasAbsent)
}
