package gateway

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/advisorylock"
)

// requestContext bounds a session's call in progress. Its methods wait until a condition holds, or the call is canceled or
// times out. They see no token, transaction or rows.
type requestContext struct {
	taskWaiter
	settings *Settings
	callState
	isCanceled atomic.Bool
	// declinedReadTime is the duration of a DirectRead that the next call repeats. It counts against that call's timeout.
	declinedReadTime time.Duration
	// callerDeadline limits the deadline of each call of a nested session, unless it is zero.
	callerDeadline time.Time
	// leasedLocks is effectBuffer.locks, or nil. The expiry of their lease ends the call.
	leasedLocks *advisorylock.Locks
	// checkInterrupt is pollInterrupt, bound once.
	checkInterrupt func() error
}

// callState is the part of a requestContext that startCall replaces.
type callState struct {
	// deadline is zero if the call has no timeout.
	deadline time.Time
	// arrivalMark is Settings.ArrivalMark until the call has used it.
	arrivalMark uint64
	// minimumEra is the oldest era whose definitions the call may use. Once isEraConfirmed is set, it
	// covers all that the region had acknowledged when the call began.
	minimumEra     txn.Era
	isEraConfirmed bool
	// isEraProvisional is set from tryAdoptProvisionalEra, for provisionalEra, until finishEraConfirmation.
	isEraProvisional bool
	provisionalEra   txn.Era
	// hasFailed is set once a client's Execute or Describe has returned an error.
	hasFailed bool
	// precedesRepetitions means that the call has started during Config.IsRepeatingErasures.
	precedesRepetitions bool
	// timeout is the one that deadline follows from, or 0. hasChangedTimeout is set by a set_config of statement_timeout.
	timeout           time.Duration
	hasChangedTimeout bool
	// failureRetryCount counts the calls of takeFailureRetry, and pollCount those of pollInterrupt.
	failureRetryCount, pollCount int
}

// startCall starts the timeout of one call from the protocol layer.
func (c *requestContext) startCall() {
	c.callState, c.settings.ArrivalMark = callState{arrivalMark: c.settings.ArrivalMark, timeout: c.settings.StatementTimeout}, 0
	c.precedesRepetitions = c.gateway.isRepeatingErasures()
	c.isCanceled.Store(false)
	if c.settings.StatementTimeout > 0 {
		c.deadline = c.gateway.Now().Add(c.settings.StatementTimeout - c.declinedReadTime)
	}
	if !c.callerDeadline.IsZero() && c.callerDeadline.Before(c.deadline) {
		c.deadline = c.callerDeadline
	}
	c.declinedReadTime = 0
}

// limitTimeout returns timeout, which is 0 for none, or the time left to the call in progress if that is shorter.
func (c *requestContext) limitTimeout(timeout time.Duration) time.Duration {
	if c.deadline.IsZero() {
		return timeout
	}
	remaining := max(c.getRemainingTime(), time.Millisecond)
	return min(cmp.Or(timeout, remaining), remaining)
}

// getWaitDeadline returns the end of a wait that starts now and lasts for duration, or c.deadline if that is earlier.
func (c *requestContext) getWaitDeadline(duration time.Duration) time.Time {
	if end := c.gateway.Now().Add(duration); c.deadline.IsZero() || end.Before(c.deadline) {
		return end
	}
	return c.deadline
}

// getInDoubtTimeout returns how long a call without a deadline waits for an outcome that a cut hides, or 0 for no limit.
func (c *requestContext) getInDoubtTimeout() time.Duration {
	return cmp.Or(c.settings.StatementTimeout, c.settings.InDoubtTimeout)
}

// getRemainingTime returns the time until c.deadline, which must be set.
func (c *requestContext) getRemainingTime() time.Duration { return c.deadline.Sub(c.gateway.Now()) }

// checkDeadline returns 57014 if the call in progress was canceled or has timed out.
func (c *requestContext) checkDeadline() error {
	if c.isCanceled.Load() {
		return sqlerr.New(sqlerr.QueryCanceled, "canceling statement due to user request")
	}
	if !c.deadline.IsZero() && c.getRemainingTime() <= 0 {
		return newTimeoutError()
	}
	if c.leasedLocks != nil {
		return c.leasedLocks.CheckLease()
	}
	return nil
}

func newTimeoutError() error {
	return sqlerr.New(sqlerr.QueryCanceled, "canceling statement due to statement timeout")
}

// pollInterrupt implements sql.Environment.Interrupt.
func (c *requestContext) pollInterrupt() error {
	c.pollCount++
	return c.checkDeadline()
}
