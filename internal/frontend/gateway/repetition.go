package gateway

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/frontend/erasureguard"
	"github.com/domicile-db/domicile/internal/frontend/functionlog"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// functionRepeater answers the function calls of statements that run again with their first results, and without their effects.
// It holds the calls that are still expected.
type functionRepeater []functionlog.Call

func newFunctionRepeater(calls []Call) *functionRepeater {
	var expected functionRepeater
	for _, call := range calls {
		expected = append(expected, call.functionCalls...)
	}
	return &expected
}

func (r *functionRepeater) repeatFunction(call *eval.GatewayCall) (value.Value, error) {
	if len(*r) == 0 || (*r)[0].Key != functionlog.NewCall(call).Key {
		return value.Null, functionlog.ErrChangedEffects
	}
	original := (*r)[0]
	*r = (*r)[1:]
	return original.Result, original.Failure
}

// canRepeatCalls reports whether t.calls is complete, and their results are all that depends on the snapshot of t.
func (t *interactiveTransaction) canRepeatCalls() bool {
	return t.schema == nil && !t.isGlobal && t.hasRepeatableCalls()
}

// hasRepeatableCalls is canRepeatCalls without regard to DDL and to writes of global rows.
func (t *interactiveTransaction) hasRepeatableCalls() bool {
	return !t.hasUndoneGlobalWrites && t.writeRefusal == nil && !t.source.isOutdated &&
		!slices.ContainsFunc(t.bound, func(bound *sql.Call) bool { return bound.Prepared.Erases || bound.HasUnsentRows() })
}

// repeatCalls runs the calls of t on t.recorder, which is empty. It returns 40001 unless they have the results that the client has
// seen, or the error that keeps one from running. Their draws may differ, as at the commit, which verifies the original ones again.
func (s *session) repeatCalls(t *interactiveTransaction) error {
	src, effects := t.source, s.getEffects()
	defer src.finishCalls()
	// The log has the function calls of the running request, which are not settled.
	runningLog, restoreSequences := effects.functionLog, effects.sequences.SaveValues()
	defer func() {
		effects.functionLog, s.functions.verification = runningLog, functionlog.Verification{}
		restoreSequences()
	}()
	effects.functionLog, s.source = functionLog{}, src
	t.sql.RestartOnSnapshot()
	s.functions.startVerification(&t.transaction)
	for i, bound := range t.bound {
		src.running = runningCalls{transaction: t.sql, catalog: t.getCatalog(src.era), calls: t.calls[i:], bound: t.bound[i:]}
		src.recordOrigins, s.functions.verification.Expected = mayWrite(bound.Prepared), t.calls[i].functionCalls
		isReproduced, err := t.sql.ReproducesResult(t.getCatalog(src.era), t.recorder, bound)
		if err != nil {
			return err
		} else if effects.Calls = nil; !isReproduced || s.functions.verification.FinishStatement() != nil {
			return newConflictError()
		}
	}
	return nil
}

// repeatCallsAt is repeatCalls on a snapshot at position. It undoes the writes of the running
// call. If it fails, t keeps its snapshot and those writes.
func (s *session) repeatCallsAt(t *interactiveTransaction, position txn.Position) error {
	era, err := s.loadEra(position.Era)
	if err != nil {
		return err
	}
	src, recorder, restoreAttempt, storeBytes := t.source, t.recorder, t.sql.SaveAttempt(), s.storeMemory.GetUsedBytes()
	before := *src
	src.finishCalls()
	src.snapshot, src.era = &snapshot{position: position, covered: before.snapshot.covered, isFixed: true}, era
	// A value may have been overwritten. The repeated calls take new samples.
	src.samples = &erasureguard.Samples{}
	s.replaceRecorder(t)
	err = s.repeatCalls(t)
	if src.running, src.recordOrigins = before.running, before.recordOrigins; err == nil {
		t.restoreAttempt = t.sql.SaveAttempt()
		s.advanceSnapshotTime(t, position)
		return nil
	}
	restoreAttempt()
	src.snapshot, src.era, src.newest, src.samples, t.recorder = before.snapshot, before.era, before.newest, before.samples, recorder
	_ = s.storeMemory.Resize(storeBytes)
	return err
}

// advanceSnapshotTime follows a move of the snapshot of t to position. A global position has the time 0, which gives no age.
func (s *session) advanceSnapshotTime(t *interactiveTransaction, position txn.Position) {
	if previous := txn.Time(s.snapshotTime.Load()); position.Time > previous {
		t.startedAt = t.startedAt.Add(min(position.Time.Sub(previous), s.gateway.measureSince(t.startedAt)))
		s.snapshotTime.Store(int64(position.Time))
	}
}

// replaceRecorder discards the writes of t.
func (s *session) replaceRecorder(t *interactiveTransaction) {
	t.recorder = workspace.NewRecorder(t.source, s.gateway.region, t.referenceOwner)
	s.storeMemory.ShrinkTo(0)
	t.recorder.Memory = &s.storeMemory
}
