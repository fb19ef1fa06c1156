package gateway

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The effect of an functionlog.Irreversible can be neither buffered nor undone. So it runs only in an execution on a snapshot, or in
// one that every attempt repeats up to that call.

// admitIrreversibleCall fails unless call, whose functionlog.Call.key is key, may have its effect.
func (f *functionRunner) admitIrreversibleCall(call *eval.GatewayCall, key string) error {
	if p := f.source.snapshot; p != nil && p.refusesWrites {
		return eval.ErrWriteReached // a later write would discard this execution
	}
	// A record that has read the slots would find them changed by its own call.
	if call.MayBeReplayed && (f.source.hasReadSlots || !functionSession{f.session}.IsAttemptCertain()) {
		return sqlerr.NewUnsupported("%s after a read or a write in a transaction that may write", call.Function).
			WithHint("Call it in a transaction of its own, since no rollback undoes it.")
	}
	f.effects.IrreversibleKeys = append(f.effects.IrreversibleKeys, key)
	return f.authorizeEffect(true)
}

// checkDiscardedEffects returns err, or 40001 if the execution that counts lacks an irreversible call of a discarded one. That
// execution must not have committed.
func (s *session) checkDiscardedEffects(results []*sql.Result, err error) ([]*sql.Result, error) {
	if err == nil && s.effects != nil && s.effects.HasDiscardedEffect() {
		return nil, sqlerr.New(sqlerr.SerializationFailure, "a concurrent update has changed the rows on which a function has already acted")
	}
	return results, err
}

// EffectWriter sequences the writes of a command that is not part of any transaction. It observes the timeout and the
// cancellation of its session's call in progress.
type EffectWriter struct{ session *session }

// NewEffectWriter returns an EffectWriter without a client, whose writes each have the timeout of internal transactions.
func (g *Gateway) NewEffectWriter() EffectWriter { return EffectWriter{newSession(g, &Settings{})} }

// WritePreparation returns the value of call, a query in home whose write has no visible effect. It never fails with 40003.
func (w EffectWriter) WritePreparation(home txn.Home, call sql.InternalCall) (value.Value, error) {
	result, err := w.WriteEffect(home, call)
	return result, w.session.hideUnknownOutcome(home, err)
}

// WriteEffect returns the value of call, a query in home. The status of its 40003 is never 'committed', because the
// client's transaction ends with that error.
func (w EffectWriter) WriteEffect(home txn.Home, call sql.InternalCall) (value.Value, error) {
	values, err := w.session.writeSideEffects(home, call)
	if ticket := findTicket(err); ticket != nil {
		ticket.IsSideEffect = true
		return value.Null, ticket.NewError("the statement has failed, but its change of a replication slot may still take effect")
	} else if err != nil {
		return value.Null, err
	}
	return values[0], nil
}

// CheckDeadline fails once the call in progress has ended.
func (w EffectWriter) CheckDeadline() error { return w.session.checkDeadline() }

// Pause waits for duration, or fails once the call in progress has ended.
func (w EffectWriter) Pause(duration time.Duration) error { return w.session.functions.pause(duration) }
