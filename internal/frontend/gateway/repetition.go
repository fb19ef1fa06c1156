package gateway

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// functionRepeater answers the function calls of statements that run again with their first results, and without their effects.
// It holds the calls that are still expected.
type functionRepeater []functionCall

func newFunctionRepeater(calls []Call) *functionRepeater {
	var expected functionRepeater
	for _, call := range calls {
		expected = append(expected, call.functionCalls...)
	}
	return &expected
}

func (r *functionRepeater) repeatFunction(call *eval.GatewayCall) (value.Value, error) {
	if len(*r) == 0 || (*r)[0].key != newFunctionCall(call).key {
		return value.Null, errChangedEffects
	}
	original := (*r)[0]
	*r = (*r)[1:]
	return original.result, original.failure
}

// canRepeatCalls reports whether t.calls is complete, and their results are all that depends on the snapshot of t.
func (t *interactiveTransaction) canRepeatCalls() bool {
	return t.schema == nil && !t.isGlobal && !t.hasUndoneGlobalWrites && t.writeRefusal == nil && !t.source.isOutdated &&
		!slices.ContainsFunc(t.calls, func(call Call) bool { return call.Portal.IsPartial() }) &&
		!slices.ContainsFunc(t.bound, func(bound *sql.Call) bool { return bound.Prepared.Erases })
}

// tryRepeatCalls runs the calls of t on t.recorder, which is empty. It reports whether they have the results that the client has seen.
func (s *session) tryRepeatCalls(t *interactiveTransaction) bool {
	src, repeater := t.source, newFunctionRepeater(t.calls)
	defer src.finishCalls()
	defer t.sql.ReplaceGateway(repeater.repeatFunction)()
	t.sql.RestartOnSnapshot()
	for i, bound := range t.bound {
		src.running = runningCalls{transaction: t.sql, catalog: src.era.catalog, calls: t.calls[i:], bound: t.bound[i:]}
		if src.recordOrigins = mayWrite(bound.Prepared); !t.sql.ReproducesResult(src.era.catalog, t.recorder, bound) {
			return false
		}
	}
	return len(*repeater) == 0
}

// tryRepeatCallsAt is tryRepeatCalls on a snapshot at position, which has the catalog of t. It undoes the writes of the running
// call. If it fails, t keeps its snapshot and those writes.
func (s *session) tryRepeatCallsAt(t *interactiveTransaction, position txn.Position) bool {
	era, err := s.loadEra(position.Era)
	if err != nil {
		return false
	}
	src, recorder, restoreAttempt, storeBytes := t.source, t.recorder, t.sql.SaveAttempt(), s.storeMemory.GetUsedBytes()
	before := *src
	src.finishCalls()
	src.snapshot, src.era = &snapshot{position: position, covered: before.snapshot.covered, isFixed: true}, era
	// A value may have been overwritten. The repeated calls take new samples.
	src.samples = &valueSamples{}
	s.replaceRecorder(t)
	isRepeated := s.tryRepeatCalls(t)
	if src.running, src.recordOrigins = before.running, before.recordOrigins; isRepeated {
		t.startedAt, t.restoreAttempt = t.startedAt.Add(position.Time.Sub(before.snapshot.position.Time)), t.sql.SaveAttempt()
		s.snapshotTime.Store(int64(max(position.Time, 1)))
		return true
	}
	restoreAttempt()
	src.snapshot, src.era, src.newest, src.samples, t.recorder = before.snapshot, before.era, before.newest, before.samples, recorder
	_ = s.storeMemory.Resize(storeBytes)
	return false
}

// replaceRecorder discards the writes of t.
func (s *session) replaceRecorder(t *interactiveTransaction) {
	t.recorder = workspace.NewRecorder(t.source, s.gateway.region, t.referenceOwner)
	s.storeMemory.ShrinkTo(0)
	t.recorder.Memory = &s.storeMemory
}
