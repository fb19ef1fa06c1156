package gateway

import (
	"github.com/domicile-db/domicile/internal/frontend/functionlog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// startVerification begins a dry run of t, which has settled calls.
func (f *functionRunner) startVerification(t *transaction) {
	f.verification = functionlog.Verification{IsActive: true}
	if effects := f.effects; effects != nil && t.restoreSequences != nil {
		effects.restoreSequences = t.restoreSequences
		effects.restoreSequences()
	}
}

// startRepetition prepares a run of t, which has settled calls, on a new snapshot. finish undoes the function calls of that run.
func (f *functionRunner) startRepetition(t *transaction) (finish func()) {
	t.sql.RestartOnSnapshot()
	restoreSequences := f.getEffects().sequences.SaveValues()
	f.startVerification(t)
	return func() {
		f.verification = functionlog.Verification{}
		f.rewindFunctions(0)
		restoreSequences()
	}
}

// verifyFunction is dispatchFunction while f.verification is active.
func (f *functionRunner) verifyFunction(call *eval.GatewayCall, logged *functionlog.Call) (value.Value, error) {
	v, sequences, definition := &f.verification, f.effects.sequences, call.Sequence
	if original := v.TakeExpected(logged); original != nil {
		if call.Function == "setval" && original.Failure == nil && countsAsDrawn(call) {
			logged.Apply = func() { sequences.SetCurrentValue(definition, original.Result.GetInt()) }
		}
		return original.Result, original.Failure
	}
	switch logged.Kind {
	case functionlog.Draw:
		v.NoteRedraw(logged.Key)
	case functionlog.SettingQuery, functionlog.Effect, functionlog.Irreversible:
		return value.Null, functionlog.ErrChangedEffects
	}
	return f.dispatchFunction(call, logged)
}
