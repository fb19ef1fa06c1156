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
func (e *Engine) execute(t *transaction) error {
	if t.isTooLarge() {
		e.complete(t, StatusTooLarge, nil)
		return nil
	}
	global, isResponder := e.Eras.GetSource(t.position.Era), e.isResponder(t)
	class := e.classifyCost(t)
	if class == noSlot {
		result, err := e.evaluate(t, &e.replay, global, isResponder)
		if err != nil {
			return err
		}
		return e.applyEvaluation(t, &result)
	}
	if e.acquireSlot(t, class) {
		var result evaluation
		e.startJob(t, func(copied *transaction) (err error) {
			result, err = e.evaluate(copied, &workspace.Replay{}, global, isResponder)
			result.writes.values.BuildTable()
			return err
		}, func(copied *transaction) error {
			if result.status == 0 && t.exchange != nil && !t.exchange.hasSameInputs(copied.exchange) {
				// The exact row may have arrived during the job.
				return e.gatherAndExecute(t)
			}
			return e.applyEvaluation(t, &result)
		})
	}
	return nil
}

// evaluate runs the program of t on replay. A Job may call it.
func (e *Engine) evaluate(t *transaction, replay *workspace.Replay, global workspace.Source, encodeResults bool) (evaluation, error) {
	t.inputs.SpanRows = t.spanRows
	if t.exchange != nil && !t.assembleInputs() {
		return evaluation{status: StatusTooLarge}, nil
	}
	if e.isStreamed(t) {
		t.inputs.Streamed = e.openStream(t)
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

func (e *Engine) applyEvaluation(t *transaction, result *evaluation) error {
	writes := &result.writes
	switch {
	case result.status == 0:
		e.demandExactRow(t, result.ambiguousIndex)
	case writes.findSliceEnd(e.SliceKeyCount) < writes.getLength():
		// The effects may be in the memory of e.replay.
		e.replay = workspace.Replay{}
		e.installInSlices(t, *result)
	default:
		if err := e.applyWrites(t, writes, writes.getLength()); err != nil {
			return err
		}
		e.complete(t, result.status, result.results)
	}
	return nil
}

// complete reports the outcome of t, whose writes are installed, and finishes it.
func (e *Engine) complete(t *transaction, status Status, results []byte) {
	switch status {
	case StatusCommitted:
		e.statistics.CommittedCount++
	case StatusFailed:
		e.statistics.FailedCount++
	case StatusStaleGuess:
		e.statistics.StaleGuessCount++
	default:
	}
	if e.OnExecuted != nil {
		e.OnExecuted(&t.record, t.position, status == StatusCommitted)
	}
	if e.isResponder(t) {
		outcome := Outcome{ID: t.record.ID, Position: t.position, Status: status, Results: results}
		if t.record.ReturnsPersonal {
			outcome.Values = t.collectValues()
		}
		e.reportOutcome(outcome)
	}
	e.finish(t)
}

// demandExactRow makes t wait for the exact row of a key. The key's owner also executes t, on the
// same interval, so it reaches this point too and sends its inputs again. That holds for an owner in
// any zone, because the adds that were not ambiguous are decided alike on every interval.
func (e *Engine) demandExactRow(t *transaction, index int) {
	e.statistics.AmbiguousAddCount++
	if t.keys[index].owner != e.Self {
		t.exchange.forgetInputs(t.keys[index].owner)
		return
	}
	t.keys[index].needsExact, t.nextKey = true, index
	if t.exchange != nil {
		t.exchange.sent = nil
	}
	e.schedule(t)
}

// collectValues returns the personal values that t's readers have retained. The gateway takes any other from
// its reconnaissance.
func (t *transaction) collectValues() personal.Values {
	values := slices.Concat(t.values...)
	if t.exchange != nil {
		for _, received := range t.exchange.received {
			values = append(values, received.values...)
		}
	}
	return values
}
