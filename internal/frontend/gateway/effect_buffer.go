package gateway

import (
	"github.com/domicile-db/domicile/internal/frontend/advisorylock"
	"github.com/domicile-db/domicile/internal/frontend/functionlog"
	"github.com/domicile-db/domicile/internal/frontend/sequence"
)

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

// functionLog is the part of an effectBuffer that lasts for one call of a client.
type functionLog struct {
	functionlog.Log
	// restoreSequences and restoreSettings return to the state before Calls. Each is nil until it is needed.
	restoreSequences, restoreSettings func()
	resetLocation                     resetLocation
	announcement                      resetAnnouncement
}

func (s *session) listFunctionCalls() []functionlog.Call {
	if s.effects == nil {
		return nil
	}
	return s.effects.Calls
}

// rewindFunctions undoes all but the first keptCount calls of the current attempt.
func (s *session) rewindFunctions(keptCount int) {
	if keptCount < len(s.listFunctionCalls()) {
		s.effects.rewindCalls(keptCount)
	}
}

func (e *effectBuffer) rewindCalls(keptCount int) {
	e.AddSpareResults(e.Calls[keptCount:])
	e.Calls, e.HasFailed = e.Calls[:keptCount], false
	e.restoreSequences()
	e.locks.RewindCounts()
	if e.restoreSettings != nil {
		e.restoreSettings()
	}
	for _, call := range e.Calls {
		if call.Apply != nil {
			call.Apply()
		}
	}
}
