package shard

import (
	"errors"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// evaluation is the result of a program.
type evaluation struct {
	// status is 0 if the bounded add to the key at ambiguousIndex needs the exact row.
	status         Status
	ambiguousIndex int
	results        []byte
	writes         writeSet
}

// execute runs t, whose inputs are complete, and keeps the writes to this node's buckets.
func (e *scheduler) execute(t *transaction) error {
	if t.isTooLarge() {
		return e.owner.applyEvaluation(t, evaluation{status: StatusTooLarge})
	}
	global, isResponder := e.Eras.GetSource(t.position.Era), e.isResponder(t)
	class := e.classifyCost(t)
	if class == noSlot {
		if !t.isValidated && e.tryGroupEvaluation(t, global, isResponder) {
			return nil
		}
		result, err := e.evaluate(t, &e.replay, global, isResponder)
		if err != nil {
			return err
		}
		return e.owner.applyEvaluation(t, result)
	}
	if e.acquireSlot(t, class) {
		var result evaluation
		e.startJob(t, func(copied *transaction) (err error) {
			result, err = e.evaluate(copied, &workspace.Replay{}, global, isResponder)
			result.writes.values.BuildTable()
			return err
		}, func(copied *transaction) error { return e.applyJobEvaluation(t, result, copied.exchange) })
	}
	return nil
}

// applyJobEvaluation acts on a result that a Job has computed from the inputs in used.
func (e *scheduler) applyJobEvaluation(t *transaction, result evaluation, used *exchange) error {
	if result.status == 0 && t.exchange != nil && !t.exchange.hasSameInputs(used) {
		// The exact row may have arrived during the job.
		return e.owner.gatherAndExecute(t)
	}
	return e.owner.applyEvaluation(t, result)
}

// evaluate runs the program of t on replay. A Job may call it.
func (e *scheduler) evaluate(t *transaction, replay *workspace.Replay, global workspace.Source, encodeResults bool) (evaluation, error) {
	t.inputs.SpanRows = t.spanRows
	if t.exchange != nil && !t.isValidated && !t.assembleInputs() {
		return evaluation{status: StatusTooLarge}, nil
	}
	if e.isStreamed(t) {
		t.inputs.Streamed = &readAheadRows{streamedRows: e.openStream(t), footprint: &t.record.Footprint}
	}
	replay.Reset(&t.record, &t.inputs, global)
	results, isCommit, err := e.evaluateRecord(t, replay, global, encodeResults)
	switch {
	case errors.Is(err, workspace.ErrAmbiguousAdd):
		return evaluation{ambiguousIndex: replay.AmbiguousIndex}, nil
	case errors.Is(err, kv.ErrStaleGuess):
		return evaluation{status: StatusStaleGuess, results: results}, nil
	case err != nil:
		return evaluation{}, fmt.Errorf("execute transaction at %v: %w", t.position, err)
	case !isCommit:
		return evaluation{status: StatusFailed, results: results}, nil
	}
	writes, err := e.buildWriteSet(t, replay)
	return evaluation{status: StatusCommitted, results: results, writes: writes}, err
}

func (e *homeEngine) applyEvaluation(t *transaction, result evaluation) error {
	switch {
	case result.status == 0:
		e.demandExactRow(t, result.ambiguousIndex)
	case e.needsSlices(&result.writes):
		// The effects may be in the memory of e.replay.
		e.replay = workspace.Replay{}
		e.installInSlices(t, result)
	default:
		return e.installAtOnce(t, &result)
	}
	return nil
}

// complete finishes t, whose writes are installed, and reports that to the Engine.
func (e *homeEngine) complete(t *transaction, result *evaluation) {
	if result.writes.blindSpanIndexes != nil {
		e.startSweep(t, result.writes.blindSpanIndexes)
	}
	if t.part != nil {
		e.report(t.part.isAwaited, t.part.receiveFinished)
	} else if !t.isDetached() {
		executed := e.buildExecution(t, result.status, result.results)
		e.output.executions, e.output.isUrgent = append(e.output.executions, executed), e.output.isUrgent || executed.isResponder
	}
	e.finish(t)
}

// demandExactRow makes t gather the key with index again, without an interval.
func (e *homeEngine) demandExactRow(t *transaction, index int) {
	e.statistics.AmbiguousAddCount++
	t.keys[index].needsExact, t.nextKey = true, index
	e.resume(t)
}

// collectValues returns the personal values that t's readers have retained. The gateway takes any other from
// its reconnaissance, also one that this zone has lost.
func (t *transaction) collectValues() personal.Values {
	values := slices.Concat(t.values...)
	if t.exchange != nil {
		for _, received := range t.exchange.received {
			values = append(values, received.values...)
		}
	}
	return values.RemoveLost()
}
