package functionlog

import (
	"errors"
	"slices"
)

// ErrChangedEffects ends the dry run of an interactive transaction in which a statement would now have other effects on
// locks, settings or sequences than those that it has had. To the client they are results.
var ErrChangedEffects = errors.New("a statement's calls of session functions have changed")

// Verification answers the function calls in the dry run at the commit of an interactive transaction. Their effects
// have happened, so it repeats none. Only draws may differ.
type Verification struct {
	IsActive bool
	// Expected is the remaining calls that the running statement made for the client.
	Expected []Call
	// HasDiverged is set from the first call that is not the expected one.
	HasDiverged bool
	// isRedrawn has the keys of the draws that needed a new value. Later draws need one too, so that values increase.
	isRedrawn map[string]bool
}

// HasEffect reports whether call changes more than the draws of a sequence.
func HasEffect(call Call) bool {
	return call.Kind == Effect || call.Kind == Irreversible
}

// TakeExpected returns the original of call, or nil if that must get a new result.
func (v *Verification) TakeExpected(call *Call) *Call {
	v.HasDiverged = v.HasDiverged || len(v.Expected) == 0 || v.Expected[0].Key != call.Key
	if v.HasDiverged && call.Kind == DrawQuery || v.isRedrawn[call.Key] {
		return nil
	}
	index := slices.IndexFunc(v.Expected, func(other Call) bool { return other.Key == call.Key || HasEffect(other) })
	if index < 0 || v.Expected[index].Key != call.Key {
		return nil
	}
	original := &v.Expected[index]
	v.Expected = v.Expected[index+1:]
	return original
}

// FinishStatement fails if the statement has omitted a call with an effect.
func (v *Verification) FinishStatement() error {
	if v.HasDiverged = v.HasDiverged || len(v.Expected) > 0; slices.ContainsFunc(v.Expected, HasEffect) {
		return ErrChangedEffects
	}
	return nil
}

// NoteRedraw follows a draw with key that has needed a new value.
func (v *Verification) NoteRedraw(key string) {
	if v.isRedrawn == nil {
		v.isRedrawn = map[string]bool{}
	}
	v.isRedrawn[key] = true
}
