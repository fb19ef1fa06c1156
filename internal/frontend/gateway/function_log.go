package gateway

import (
	"slices"

	"github.com/domicile-db/domicile/internal/exec/txnstatus"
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
	// resetID is the last setval of the attempt before a draw from the same sequence.
	resetID sequence.ResetID
	// isReusable means that an equal call of a later attempt should return result.
	isReusable bool
	// apply makes the call's change to the session's memory. It is nil if there is none.
	apply func()
}

// spareKey identifies the calls that may take each other's results.
type spareKey struct {
	callKey string
	resetID sequence.ResetID
}

func (c *functionCall) getSpareKey() spareKey { return spareKey{c.key, c.resetID} }

// functionLog holds the calls of the current attempt within one call of a client. Attempts start again for many
// reasons, and a replay may make only the first calls of its dry run. So a call changes only the session's memory, which
// can be rewound, and session.settleFunctions publishes the changes of the calls that count. For setval, see
// sequence_reset.go.
type functionLog struct {
	calls []functionCall
	// spareResults holds by key the results of discarded reusable calls, the earliest last.
	spareResults map[spareKey][]value.Value
	// restoreSequences and restoreSettings return to the state before calls. Each is nil until it is needed.
	restoreSequences, restoreSettings func()
	// hasFailed means that a function has failed since the last rewind.
	hasFailed bool
	// resetTicket, unless it is nil, names a write of setval whose outcome is unknown.
	resetTicket *txnstatus.Ticket
}

func (l *functionLog) addSpareResults(calls []functionCall) {
	if l.spareResults == nil {
		l.spareResults = map[spareKey][]value.Value{}
	}
	for _, call := range slices.Backward(calls) {
		if call.isReusable {
			key := call.getSpareKey()
			l.spareResults[key] = append(l.spareResults[key], call.result)
		}
	}
}

func (l *functionLog) takeSpareResult(key spareKey) (result value.Value, exists bool) {
	results := l.spareResults[key]
	if len(results) == 0 {
		return value.Null, false
	}
	l.spareResults[key] = results[:len(results)-1]
	return results[len(results)-1], true
}

func (s *session) listFunctionCalls() []functionCall {
	if s.functions == nil {
		return nil
	}
	return s.functions.calls
}

// rewindFunctions undoes all but the first keptCount calls of the current attempt.
func (s *session) rewindFunctions(keptCount int) {
	f := s.functions
	if keptCount >= len(s.listFunctionCalls()) {
		return
	}
	f.addSpareResults(f.calls[keptCount:])
	f.calls, f.hasFailed = f.calls[:keptCount], false
	f.restoreSequences()
	f.locks.RewindCounts()
	if f.restoreSettings != nil {
		f.restoreSettings()
	}
	for _, call := range f.calls {
		if call.apply != nil {
			call.apply()
		}
	}
}
