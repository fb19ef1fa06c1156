package shard

import (
	"errors"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/kv"
	"github.com/domicile-db/domicile/internal/personal"
	"github.com/domicile-db/domicile/internal/row"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/txn"
	"github.com/domicile-db/domicile/internal/workspace"
)

// execute runs t, whose inputs are complete, and keeps the writes to this node's buckets.
func (e *Engine) execute(t *transaction, now txn.Time) error {
	isResponder := e.isResponder(t)
	outcome := Outcome{ID: t.record.ID, Position: t.position, Status: StatusTooLarge}
	if len(t.inputs.SpanRows) <= MaxSpanRowCount {
		e.replay.Reset(&t.record, &t.inputs, e.Eras.GetSource(t.position.Era))
		results, isCommit, err := e.Evaluate(t.position.Era, &e.replay, t.record.Program, isResponder)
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
			if err := e.applyWrites(t, now); err != nil {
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
func (e *Engine) applyWrites(t *transaction, now txn.Time) (err error) {
	// A transaction stores its own new values, or copies within one subject, whose rows share a bucket.
	values := personal.NewIndex(append(t.values, t.section))
	for i, effect := range e.replay.GetEffects() {
		c := t.keys[i].chain
		if c == nil || (!effect.IsWritten && effect.Deltas == nil) {
			continue
		}
		t.keys[i].chain = nil
		v := &c.versions[c.findVersion(t.position)]
		if effect.IsWritten {
			v.Version, v.unresolved = e.buildVersion(t.position, c.key, effect.Row, &values), nil
		} else {
			*v.unresolved = unresolvedVersion{deltas: effect.Deltas}
		}
		e.homes[c.key.Home()].digest.addWrite(t.position, c.key, effect.Row, effect.Deltas)
		e.rows.resolveChain(c)
	}
	e.replay.VisitWrites(func(write workspace.Write) {
		if err != nil || e.getOwner(write.Key) != e.Self {
			return
		}
		var c *chain
		if c, err = e.rows.loadChain(write.Key, now); err == nil {
			c.insert(version{Version: e.buildVersion(t.position, c.key, write.Row, &values)})
			e.homes[c.key.Home()].digest.addWrite(t.position, c.key, write.Row, nil)
			e.rows.resolveChain(c)
		}
	})
	for _, span := range e.replay.ErasedSpans {
		e.rows.visitChains(span, func(c *chain) {
			for i := 0; i < c.resolvedCount-1 && c.versions[i].Position.Less(t.position); i++ {
				c.versions[i].Personal = nil
			}
		})
	}
	return err
}

// buildVersion attaches to a written row the values that it refers to, if this is its home.
func (e *Engine) buildVersion(position txn.Position, key txn.Key, value row.Row, values *personal.Index) storage.Version {
	built := storage.Version{Position: position, Row: value}
	if !e.Topology.MayHoldPersonal(e.Self, key.Home()) {
		return built
	}
	for reference := range value.References() {
		if data, isFound := values.Find(reference); isFound {
			built.Personal = built.Personal.Append(reference, data)
		} else {
			e.statistics.MissingValueCount++
		}
	}
	return built
}

// collectValues returns the personal values of all of t's inputs.
func (t *transaction) collectValues() personal.Values {
	values := slices.Concat(t.values...)
	if t.exchange != nil {
		for _, received := range t.exchange.received {
			values = append(values, received.values...)
		}
	}
	return values
}
