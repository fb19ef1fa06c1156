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
	expected := replay.buildWriteSet(func(_ int, value row.Row) txn.Assignment { return txn.Assignment{Row: value} })
	if len(expected.Keys) != len(writes.Keys) || replay.writes != nil || replay.ErasedSpans != nil {
		return nil, fmt.Errorf("the write set has %d keys, and the replay writes %d declared keys", len(writes.Keys), len(expected.Keys))
	}
	actualRows, expectedRows := codec.NewReader(writes.Assignments), codec.NewReader(expected.Assignments)
	for i, access := range writes.Keys {
		isEqual := bytes.Equal(access.Key, expected.Keys[i].Key) && access.Mode == expected.Keys[i].Mode && slices.Equal(access.Bounds, expected.Keys[i].Bounds)
		if isEqual && access.Mode == txn.Write {
			index, _ := record.Footprint.FindKey(access.Key)
			isEqual = isAssignmentOf(txn.DecodeAssignment(&actualRows), inputs.Keys[index].Row, txn.DecodeAssignment(&expectedRows).Row)
		}
		if !isEqual {
			return nil, fmt.Errorf("the write set differs from the replay at key %x", access.Key)
		}
	}
	return results, nil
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
