package gateway

import (
	"maps"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/frontend/advisorylock"
	"github.com/domicile-db/domicile/internal/frontend/sequence"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// functionKind says how the calls of a function of eval.GatewayCall behave across attempts.
type functionKind uint8

const (
	// drawFunction is nextval. A later attempt takes the values that a discarded one has reserved.
	drawFunction functionKind = iota
	// drawQueryFunction is currval or lastval.
	drawQueryFunction
	// settingQueryFunction is current_setting.
	settingQueryFunction
	// unrepeatedFunction changes nothing in the session, and a later attempt takes its result.
	unrepeatedFunction
	// effectFunction changes a sequence's position, a setting or a lock.
	effectFunction
	// irreversibleFunction has its effect at once, and a later attempt takes its result.
	irreversibleFunction
)

// functionCall is one call of such a function.
type functionCall struct {
	// key encodes the function and its arguments.
	key     string
	kind    functionKind
	result  value.Value
	failure error
	// otherCallCount counts the calls up to this one that are subject to maxOtherCallCount.
	otherCallCount int32
	// isReusable means that an equal call of a later attempt should return result and failure.
	isReusable bool
	// apply makes the call's change to the session's memory. It is nil if there is none.
	apply func()
	// undoSetting is set for a successful set_config, and returns to the settings before it.
	undoSetting func()
}

// effectBuffer holds the side effects of the functions of eval.GatewayCall for one session. Attempts start again for many
// reasons, and a replay may make only the first calls of its dry run. So a call changes only this buffer, which can be rewound,
// and functionRunner.finalizeEffects publishes the changes of the calls that count. Only the reservation of sequence values and the
// acquisition of a lock precede that, since they must exclude other sessions.
type effectBuffer struct {
	functionLog
	sequences *sequence.State
	locks     *advisorylock.Locks
	// pendingWrites is nil until a call ends before its writes. pendingResets has by CounterID its last value that
	// includes a setval of that sequence.
	pendingWrites *advisorylock.PendingWrites
	pendingResets map[int64]*advisorylock.PendingWrites
}

// functionLog holds the calls of the current attempt within one call of a client.
type functionLog struct {
	calls []functionCall
	// spareResults holds by key the results of discarded reusable calls, the earliest last.
	spareResults map[string][]spareResult
	// irreversibleKeys has the keys of the calls of an irreversibleFunction in all attempts.
	irreversibleKeys []string
	// publishedCalls is calls as of the last TryPublishResets. Every later attempt starts with those.
	publishedCalls []functionCall
	// restoreSequences and restoreSettings return to the state before calls. Each is nil until it is needed.
	restoreSequences, restoreSettings func()
	// hasFailed means that a function has failed since the last rewind.
	hasFailed     bool
	resetLocation resetLocation
	announcement  resetAnnouncement
}

// spareResult has a failure only for an irreversibleFunction.
type spareResult struct {
	result  value.Value
	failure error
}

// changesSequence reports whether key, a functionCall.key, is of nextval or setval.
func changesSequence(key string) bool {
	return strings.HasPrefix(key, "nextval") || strings.HasPrefix(key, "setval")
}

// findPublishedCall returns the original of the attempt's next call, which has key, if that has already changed a sequence.
func (l *functionLog) findPublishedCall(key string) *functionCall {
	if index := len(l.calls); index < len(l.publishedCalls) && changesSequence(key) {
		if call := &l.publishedCalls[index]; call.key == key && call.failure == nil {
			return call
		}
	}
	return nil
}

// discardDraws keeps later attempts from taking the values that have been drawn so far, except through findPublishedCall.
func (l *functionLog) discardDraws() {
	maps.DeleteFunc(l.spareResults, func(key string, _ []spareResult) bool { return changesSequence(key) })
	for index := range l.calls {
		if call := &l.calls[index]; call.kind == drawFunction {
			call.isReusable = false
		}
	}
}

func (l *functionLog) addSpareResults(calls []functionCall) {
	if l.spareResults == nil {
		l.spareResults = map[string][]spareResult{}
	}
	for _, call := range slices.Backward(calls) {
		if call.isReusable {
			l.spareResults[call.key] = append(l.spareResults[call.key], spareResult{call.result, call.failure})
		}
	}
}

func (l *functionLog) takeSpareResult(key string) (spare spareResult, exists bool) {
	results := l.spareResults[key]
	if len(results) == 0 {
		return spare, false
	}
	l.spareResults[key] = results[:len(results)-1]
	return results[len(results)-1], true
}

func (s *session) listFunctionCalls() []functionCall {
	if s.effects == nil {
		return nil
	}
	return s.effects.calls
}

// rewindFunctions undoes all but the first keptCount calls of the current attempt.
func (s *session) rewindFunctions(keptCount int) {
	if keptCount < len(s.listFunctionCalls()) {
		s.effects.rewindCalls(keptCount)
	}
}

func (e *effectBuffer) rewindCalls(keptCount int) {
	e.addSpareResults(e.calls[keptCount:])
	e.calls, e.hasFailed = e.calls[:keptCount], false
	e.restoreSequences()
	e.locks.RewindCounts()
	if e.restoreSettings != nil {
		e.restoreSettings()
	}
	for _, call := range e.calls {
		if call.apply != nil {
			call.apply()
		}
	}
}
