package shard

import (
	"errors"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// execute runs t, whose inputs are complete, and keeps the writes to this node's buckets. If isTooLarge is set,
// it only reports that.
func (e *Engine) execute(t *transaction, isTooLarge bool) error {
	isResponder := e.isResponder(t)
	outcome := Outcome{ID: t.record.ID, Position: t.position, Status: StatusTooLarge}
	if !isTooLarge {
		if e.isStreamed(t) {
			t.inputs.Streamed = e.openStream(t)
		}
		e.replay.Reset(&t.record, &t.inputs, e.Eras.GetSource(t.position.Era))
		results, isCommit, err := e.evaluateRecord(t, &e.replay, isResponder)
		outcome.Results = results
		switch {
		case errors.Is(err, workspace.ErrAmbiguousAdd):
			e.demandExactRow(t, e.replay.AmbiguousIndex)
			return nil
		case errors.Is(err, kv.ErrStaleGuess):
			outcome.Status = StatusStaleGuess
			e.statistics.StaleGuessCount++
		case err != nil:
			return fmt.Errorf("execute transaction at %v: %w", t.position, err)
		case isCommit:
			outcome.Status = StatusCommitted
			e.statistics.CommittedCount++
			if err := e.applyWrites(t); err != nil {
				return err
			}
		default:
			outcome.Status = StatusFailed
			e.statistics.FailedCount++
		}
	}
	if e.OnExecuted != nil {
		e.OnExecuted(&t.record, t.position, outcome.Status == StatusCommitted)
	}
	if isResponder {
		if t.record.ReturnsPersonal {
			outcome.Values = t.collectValues()
		}
		e.reportOutcome(outcome)
	}
	e.finish(t)
	return nil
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

// applyWrites turns the effects of the execution in e.replay into versions.
func (e *Engine) applyWrites(t *transaction) (err error) {
	// A transaction stores its own new values, or copies within one subject, whose rows share a bucket.
	inputValueCount := len(t.values)
	if len(t.section) > 0 {
		t.values = append(t.values, t.section)
	}
	if t.hasOmittedValues {
		loaded, err := e.loadWrittenValues(t)
		if err != nil {
			return err
		}
		t.values = append(t.values, loaded)
	}
	values := personal.NewIndex(t.values)
	effects := e.replay.GetEffects()
	for i := range effects {
		effect, state, key := &effects[i], &t.keys[i], t.record.Footprint.Keys[i].Key
		if state.owner != e.Self || (!effect.IsWritten && effect.Deltas == nil) {
			continue
		}
		if err := e.applyEffect(t, key, state, effect, &values); err != nil {
			return err
		}
	}
	e.replay.VisitWrites(func(write workspace.Write) {
		if err == nil && e.getOwner(write.Key) == e.Self {
			err = e.writeRow(t, write.Key, e.rows.log.ComputeHash(write.Key), write.Row, &values)
		}
	})
	for _, span := range e.replay.ErasedSpans {
		if e.Topology.MayHoldPersonal(e.Self, span.Start.GetHome()) {
			e.rows.erasePersonal(span, t.position)
		}
	}
	t.values = t.values[:inputValueCount]
	return err
}

// applyEffect replaces t's placeholder at key, if it has one, by effect.
func (e *Engine) applyEffect(t *transaction, key txn.Key, state *keyState, effect *workspace.Effect, values *personal.Index) (err error) {
	e.rows.latch.beginWrite()
	defer e.rows.latch.endWrite()
	c := state.chain
	if c != nil {
		c.remove(t.position)
		state.chain = nil
	}
	if effect.IsWritten {
		err = e.writeRow(t, key, state.hash, effect.Row, values)
	} else {
		e.homes[key.GetHome()].digest.addWrite(t.position, key, nil, effect.Deltas)
		err = e.rows.add(key, state.hash, t.position, effect.Deltas)
	}
	if err != nil {
		return err
	}
	if c != nil {
		e.rows.resolveChain(c)
	}
	return nil
}

// writeRow stores a row that t wrote, with the values that it refers to if this is its home.
func (e *Engine) writeRow(t *transaction, key txn.Key, hash versionlog.Hash, value row.Row, values *personal.Index) error {
	// The version that it supersedes must be in memory, because the next checkpoint overwrites it.
	if _, err := e.rows.load(key, hash); err != nil {
		return err
	}
	version := storage.Version{Position: t.position, Row: value, Personal: e.valueBuffer}
	if e.Topology.MayHoldPersonal(e.Self, key.GetHome()) {
		for reference := range value.IterateReferences() {
			if data, isFound := values.Find(reference); isFound {
				version.Personal = version.Personal.Append(reference, data)
			} else {
				e.statistics.MissingValueCount++
			}
		}
	}
	e.homes[key.GetHome()].digest.addWrite(t.position, key, value, nil)
	if e.rows.write(key, hash, &version); cap(version.Personal) <= maxBufferBytes {
		clear(version.Personal)
		e.valueBuffer = version.Personal[:0]
	}
	return nil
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
