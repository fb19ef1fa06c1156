package shard

import (
	"fmt"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
	"github.com/domicile-db/domicile/internal/storage"
)

// A resolved record declares exactly the keys that it writes. Unless the installQueue takes it, it has the steps of any single-home record:
// it waits behind lower placeholders, keeps the versions that it supersedes, and takes personal values from them. But it
// exchanges no inputs, runs no program and reports no outcome.

// planResolved reports whether this node has a part in t, which is resolved. The owner of the bucket that answers for
// its status has one even if it writes nothing.
func (e *homeEngine) planResolved(t *transaction) bool {
	assignments := codec.NewReader(t.record.Program)
	for i := range t.keys {
		if t.record.Footprint.Keys[i].Mode != txn.Write {
			continue
		}
		t.keys[i].assignmentOffset = uint32(len(t.record.Program) - len(assignments.GetRemaining()))
		assignment := txn.DecodeAssignment(&assignments)
		t.keys[i].hasLoggedInput = e.describesSuperseded(&assignment)
	}
	return e.ownsAnyBucket(t.position.Era, t.record.Buckets)
}

// describesSuperseded reports whether assignment gives the whole version that it supersedes. At home, only storage has the
// personal values of a row with references. A Job may call it.
func (e *homeEngine) describesSuperseded(assignment *txn.Assignment) bool {
	if assignment.Undo == nil || e.home != e.region {
		return assignment.WasAbsent || assignment.Undo != nil
	}
	if row.Row(assignment.Row).HasReference() {
		return false // the superseded row most likely has one too
	}
	_, previous, err := assignment.Undo.AppendRestored(make([]byte, 0, len(assignment.Row)+len(assignment.Undo)), assignment.Row)
	return err == nil && !row.Row(previous).HasReference()
}

// evaluateRecord sets the effects of replay, which has been reset for t.
func (e *nodeState) evaluateRecord(t *transaction, replay *workspace.Replay, global workspace.Source, encodeResults bool) (results []byte, isCommit bool, err error) {
	if t.record.IsResolved {
		return nil, true, replay.LoadWriteSet()
	}
	if t.isValidated {
		return nil, true, replay.LoadVerdicts(t.verdicts.Writes)
	}
	return e.Evaluate(global, replay, t.record.Program, encodeResults)
}

// getAssignments returns the bytes to which keyState.assignmentOffset refers.
func (t *transaction) getAssignments() []byte {
	if t.record.IsResolved {
		return t.record.Program
	}
	return t.verdicts.Writes
}

// loadInput is load for a declared key that no lower transaction covers with a pending span.
func (s *versionStore) loadInput(key txn.Key, state *keyState, assignments []byte) (*versionlog.Entry, error) {
	if !state.hasLoggedInput {
		return s.load(key, state.hash)
	}
	r := codec.NewReader(assignments[state.assignmentOffset:])
	assignment := txn.DecodeAssignment(&r)
	return s.loadSuperseded(key, state.hash, &assignment)
}

// loadSuperseded is load, but prefers the WasAbsent or Undo of assignment to storage.
func (s *versionStore) loadSuperseded(key txn.Key, hash versionlog.Hash, assignment *txn.Assignment) (*versionlog.Entry, error) {
	if !assignment.WasAbsent && assignment.Undo == nil {
		return s.load(key, hash)
	}
	if newest := s.log.Find(key, hash); newest != nil {
		return newest, nil
	}
	if assignment.WasAbsent {
		return s.fill(key, hash, &storage.Version{}), nil
	}
	position, previous, err := assignment.Undo.AppendRestored(s.rowBuffer, assignment.Row)
	if err != nil {
		return nil, fmt.Errorf("superseded row in a write set: %w", err)
	}
	if cap(previous) <= maxBufferBytes {
		s.rowBuffer = previous[:0]
	}
	return s.fill(key, hash, &storage.Version{Position: position, Row: previous}), nil
}
