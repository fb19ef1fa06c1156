package gateway

import (
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// errChangedEffects ends the dry run of an interactive transaction in which a statement would now have other effects on
// locks, settings or sequences than those that it has had. To the client they are results.
var errChangedEffects = errors.New("a statement's calls of session functions have changed")

// callVerification answers the function calls in the dry run at the commit of an interactive transaction. Their effects
// have happened, so it repeats none. Only draws may differ.
type callVerification struct {
	isActive bool
	// expected is the remaining calls that the running statement made for the client.
	expected []functionCall
	// hasDiverged is set from the first call that is not the expected one.
	hasDiverged bool
	// isRedrawn has the keys of the draws that needed a new value. Later draws need one too, so that values increase.
	isRedrawn map[string]bool
}

func hasEffect(call functionCall) bool {
	return call.kind == effectFunction || call.kind == irreversibleFunction
}

// startVerification begins a dry run of t, which has settled calls.
func (f *functionRunner) startVerification(t *transaction) {
	f.verification = callVerification{isActive: true}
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
		f.verification = callVerification{}
		f.rewindFunctions(0)
		restoreSequences()
	}
}

// takeExpected returns the original of call, or nil if that must get a new result.
func (v *callVerification) takeExpected(call *functionCall) *functionCall {
	v.hasDiverged = v.hasDiverged || len(v.expected) == 0 || v.expected[0].key != call.key
	if v.hasDiverged && call.kind == drawQueryFunction || v.isRedrawn[call.key] {
		return nil
	}
	index := slices.IndexFunc(v.expected, func(other functionCall) bool { return other.key == call.key || hasEffect(other) })
	if index < 0 || v.expected[index].key != call.key {
		return nil
	}
	original := &v.expected[index]
	v.expected = v.expected[index+1:]
	return original
}

// finishStatement fails if the statement has omitted a call with an effect.
func (v *callVerification) finishStatement() error {
	if v.hasDiverged = v.hasDiverged || len(v.expected) > 0; slices.ContainsFunc(v.expected, hasEffect) {
		return errChangedEffects
	}
	return nil
}

// verifyFunction is dispatchFunction while f.verification is active.
func (f *functionRunner) verifyFunction(call *eval.GatewayCall, logged *functionCall) (value.Value, error) {
	v, sequences, definition := &f.verification, f.effects.sequences, call.Sequence
	if original := v.takeExpected(logged); original != nil {
		if call.Function == "setval" && original.failure == nil && countsAsDrawn(call) {
			logged.apply = func() { sequences.SetCurrentValue(definition, original.result.GetInt()) }
		}
		return original.result, original.failure
	}
	switch logged.kind {
	case drawFunction:
		if v.isRedrawn == nil {
			v.isRedrawn = map[string]bool{}
		}
		v.isRedrawn[logged.key] = true
	case settingQueryFunction, effectFunction, irreversibleFunction:
		return value.Null, errChangedEffects
	}
	return f.dispatchFunction(call, logged)
}
