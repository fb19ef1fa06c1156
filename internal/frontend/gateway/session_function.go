package gateway

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/advisorylock"
	"github.com/domicile-db/domicile/internal/frontend/functionlog"
	"github.com/domicile-db/domicile/internal/frontend/sequence"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// maxLoggedDrawCount bounds the calls on sequences that a read logs, since it has no row budget. Past it, one that
// starts again skips values.
const maxLoggedDrawCount = 1 << 16

// maxOtherCallCount bounds the calls of all other functions in one call of a client.
const maxOtherCallCount = 1 << 17

// maxSideEffectDuration exceeds the latency of a write to any healthy log.
const maxSideEffectDuration = 2 * time.Second

// getEffects returns s.effects, which it creates on first use.
func (s *session) getEffects() *effectBuffer {
	if s.effects == nil {
		s.effects = &effectBuffer{
			sequences:     sequence.NewState(s.gateway.sequences, functionSession{s}),
			pendingResets: map[int64]*advisorylock.PendingWrites{},
			locks:         advisorylock.New(functionSession{s}, s.gateway.Topology.GetWorld(), s.deferredCallID),
		}
		s.leasedLocks = s.effects.locks
	}
	return s.effects
}

// functionRunner runs a session's calls of the functions of eval.GatewayCall against its effectBuffer, and publishes that.
type functionRunner struct {
	*session
	verification functionlog.Verification
	// functionTime is the time that the session has spent in pause, and in the calls that dispatchTimedFunction counts.
	functionTime time.Duration
	// requestedSleepTime is the sum of the arguments of pg_sleep in a deferred call.
	requestedSleepTime time.Duration
	// onFunctionCall is runFunction, bound once.
	onFunctionCall func(*eval.GatewayCall) (value.Value, error)
	// onSettingQuery is getSetting, bound once.
	onSettingQuery func(name string) string
}

func (f *functionRunner) initialize(s *session) {
	f.session, f.onFunctionCall, f.onSettingQuery = s, f.runFunction, f.getSetting
}

// runFunction implements sql.Environment.RunAtGateway.
func (f *functionRunner) runFunction(call *eval.GatewayCall) (value.Value, error) {
	effects, logged := f.getEffects(), functionlog.NewCall(call)
	if effects.restoreSequences == nil {
		effects.restoreSequences = effects.sequences.SaveValues()
	}
	if t := f.interactive; t != nil && t.restoreSequences == nil {
		t.restoreSequences = effects.restoreSequences
	}
	isOnSequence := logged.Kind == functionlog.Draw || logged.Kind == functionlog.DrawQuery
	if len(effects.Calls) > 0 {
		logged.OtherCallCount = effects.Calls[len(effects.Calls)-1].OtherCallCount
	}
	if !isOnSequence {
		logged.OtherCallCount++
	}
	switch {
	case logged.OtherCallCount > maxOtherCallCount:
		logged.Failure = sqlerr.New(sqlerr.ProgramLimitExceeded, "a statement calls %s and similar functions more than %d times", call.Function, maxOtherCallCount)
	case f.verification.IsActive:
		logged.Result, logged.Failure = f.verifyFunction(call, &logged)
	case f.runsDeferredCall:
		logged.Result, logged.Failure = f.dispatchTimedFunction(call, &logged)
	default:
		logged.Result, logged.Failure = f.dispatchFunction(call, &logged)
	}
	if logged.Failure != nil {
		// A repeated irreversible call could succeed on the effect of a later one, which is not repeated.
		_, isOutcome := errors.AsType[*sqlerr.Error](logged.Failure)
		effects.HasFailed, logged.IsReusable, logged.Apply = true, logged.IsReusable && logged.Kind == functionlog.Irreversible && isOutcome, nil
	} else if logged.Kind == functionlog.Draw && (!call.IsFill || !effects.sequences.IsFillDiscarded(call.Order)) {
		definition, drawn, order, countDraw := call.Sequence, logged.Result.GetInt(), call.Order, logged.Apply
		logged.Apply = func() {
			if effects.sequences.NoteDraw(definition, drawn, order); countDraw != nil {
				countDraw()
			}
		}
	}
	if logged.Apply != nil {
		logged.Apply()
	}
	if !isOnSequence || call.MayBeReplayed || len(effects.Calls) < maxLoggedDrawCount {
		effects.Calls = append(effects.Calls, logged)
	} else if logged.Kind == functionlog.Draw {
		effects.sequences.KeepDraws(call.Sequence)
	}
	return logged.Result, logged.Failure
}

// dispatchTimedFunction is dispatchFunction. It adds the call to f.functionTime if no fault has delayed it, since a retry
// would then take as long.
func (f *functionRunner) dispatchTimedFunction(call *eval.GatewayCall, logged *functionlog.Call) (value.Value, error) {
	startedAt, earlierTime := f.gateway.Now(), f.functionTime
	result, err := f.dispatchFunction(call, logged)
	if duration := f.gateway.measureSince(startedAt); (err == nil || errors.Is(err, errRestart)) && duration < maxSideEffectDuration {
		f.functionTime = earlierTime + duration
	}
	return result, err
}

// countsAsDrawn returns the argument is_called of a call of setval.
func countsAsDrawn(call *eval.GatewayCall) bool {
	return len(call.Arguments) == 1 || call.Arguments[1].GetBool()
}

// dispatchFunction returns the result of call, and sets logged.IsReusable and logged.Apply.
func (f *functionRunner) dispatchFunction(call *eval.GatewayCall, logged *functionlog.Call) (result value.Value, err error) {
	effects := f.effects
	if call.Function == "nextval" || call.Function == "setval" {
		if err := f.awaitPendingResets(call.Sequence.CounterID); err != nil {
			return value.Null, err
		} else if err := f.authorizeEffect(call.Function == "setval"); err != nil {
			return value.Null, err
		}
	}
	if published := effects.FindPublishedCall(logged.Key); published != nil {
		logged.Apply = published.Apply
		return published.Result, nil
	}
	logged.IsReusable = logged.Kind == functionlog.Unrepeated || logged.Kind == functionlog.Irreversible ||
		logged.Kind == functionlog.Draw && !effects.sequences.HasReset(call.Sequence)
	if logged.IsReusable {
		if spare, exists := effects.TakeSpareResult(logged.Key); exists {
			return spare.Result, spare.Failure
		}
	}
	if logged.Kind == functionlog.Irreversible {
		if err := f.admitIrreversibleCall(call, logged.Key); err != nil {
			logged.IsReusable = false
			return value.Null, err
		}
	}
	switch call.Function {
	case "nextval":
		result, logged.Apply, err = effects.sequences.DrawValue(call.Sequence)
		return result, err
	case "setval":
		base, drawKey := call.Arguments[0].GetInt(), functionlog.NewCall(&eval.GatewayCall{Function: "nextval", Sequence: call.Sequence}).Key
		logged.Apply, err = effects.sequences.PrepareReset(call.Sequence, base, countsAsDrawn(call), len(effects.Calls) > 0 && effects.Calls[len(effects.Calls)-1].Key == drawKey)
		return value.NewInt(base), err
	case "currval":
		return effects.sequences.GetCurrentValue(call.Sequence)
	case "lastval":
		return effects.sequences.GetLastValue(call.Catalog)
	case "current_setting", "set_config":
		return f.runSettingFunction(call, logged)
	case eval.TimeZoneFunction:
		return value.NewText(f.settings.TimeZone.String()), nil
	case eval.SettingRollbackFunction:
		f.rollBackSettings(int(call.Arguments[0].GetInt()), logged)
		return value.NewVoid(), nil
	case eval.MeasurementFunction:
		return call.Measurement, nil
	case pgcatalog.SizeFunction:
		return f.measureRelations(call.Arguments)
	case sql.BackupFunction:
		return f.runBackupCommand(call.Arguments[0])
	}
	if rows := f.source.guesses; rows != nil && rows.bounds.assumedAbsenceCount > 0 {
		return value.Null, errAssumedAbsence
	}
	switch call.Function {
	case pgcatalog.StatisticsFunction, pgcatalog.ProcessIDFunction, pgcatalog.CreateSlotFunction, pgcatalog.DropSlotFunction, pgcatalog.ListSlotsFunction:
		return f.runServerFunction(call)
	}
	if call.Function == "pg_sleep" {
		const maxSeconds = 1e9
		if seconds := call.Arguments[0].GetFloat(); seconds > 0 {
			duration := time.Duration(min(seconds, maxSeconds) * float64(time.Second))
			f.requestedSleepTime += duration
			if err = effects.locks.ReleaseBeforeWait(); err == nil {
				err = f.pause(duration)
			}
		}
		return value.NewVoid(), err
	}
	if !f.isClient && !f.runsDeferredCall {
		return value.Null, sqlerr.NewUnsupported("%s outside a client's session", call.Function)
	}
	if !strings.Contains(call.Function, "_unlock") {
		err := cmp.Or(f.authorizeEffect(false), f.checkCallIsQueued(functionSession{f.session}.GuessRow))
		if err == nil && !effects.locks.IsHeld(call.Function, call.Arguments) {
			err = f.acquireSelectedRowLocks()
		}
		if err != nil {
			return value.Null, err
		}
	}
	if result, logged.Apply, err = effects.locks.RunFunction(call.Function, call.Arguments); effects.locks.TakeAcquiredFlag() {
		// The session reads what the previous holder wrote.
		err = cmp.Or(err, f.checkCallIsQueued(functionSession{f.session}.ReadRow), f.advanceSnapshot(f.token, false))
	}
	return result, err
}

// pause waits for duration, unless the call in progress is canceled or times out.
func (f *functionRunner) pause(duration time.Duration) error {
	startedAt := f.gateway.Now()
	err := f.sleep(duration)
	f.functionTime += f.gateway.measureSince(startedAt)
	return cmp.Or(err, f.checkDeadline())
}

// checkLockTimeout returns 55P03 if a wait for a lock that began at start has exceeded lock_timeout.
func (f *functionRunner) checkLockTimeout(start time.Time) error {
	timeout := f.settings.LockTimeout
	if f.runsDeferredCall && f.effects != nil && f.effects.locks.HasHolds() {
		timeout = deferredHolderTimeout
	}
	if timeout > 0 && f.gateway.measureSince(start) >= timeout {
		return sqlerr.New(sqlerr.LockNotAvailable, "canceling statement due to lock timeout")
	}
	return nil
}

// queryInternal sequences calls in a session of its own, after token. It returns the one value of each
// query among them, and the new token.
func (g *Gateway) queryInternal(token txn.Position, timeout time.Duration, calls ...sql.InternalCall) ([]value.Value, txn.Position, error) {
	return newSession(g, &Settings{StatementTimeout: timeout}).queryInternal(token, calls...)
}

func (s *session) queryInternal(token txn.Position, calls ...sql.InternalCall) ([]value.Value, txn.Position, error) {
	s.token = token
	s.startCall()
	return s.writeInternalCalls(calls...)
}

// writeInternalCalls is queryInternal within the call in progress.
func (s *session) writeInternalCalls(calls ...sql.InternalCall) ([]value.Value, txn.Position, error) {
	t, err := s.newInternalTransaction(calls...)
	if err != nil {
		return nil, s.token, err
	}
	results, err := s.writer.write(t)
	var values []value.Value
	for _, result := range results {
		if len(result.Rows) > 0 {
			values = append(values, result.Rows[0][0])
		}
	}
	return values, s.token, err
}

// runSideEffect sequences call outside the session's transaction, whose outcome it does not affect.
func (s *session) runSideEffect(home txn.Home, call sql.InternalCall) ([]value.Value, error) {
	values, err := s.writeSideEffects(home, call)
	return values, s.hideUnknownOutcome(home, err)
}

// hideUnknownOutcome replaces the 40003 of a side effect in home. Its ID would pass for that of the client's transaction,
// which has certainly not committed.
func (c *requestContext) hideUnknownOutcome(home txn.Home, err error) error {
	if sqlerr.HasCode(err, sqlerr.StatementCompletionUnknown) {
		return cmp.Or(c.checkDeadline(), c.gateway.newUnavailableError(home))
	}
	return err
}

func (s *session) writeSideEffects(home txn.Home, calls ...sql.InternalCall) ([]value.Value, error) {
	writer := newSession(s.gateway, &Settings{StatementTimeout: s.limitTimeout(internalTimeout)})
	writer.token = txn.MaxPosition(s.token, txn.Position{Era: s.minimumEra})
	if home == txn.Global {
		writer.inheritedLockTickets = s.listLockTickets()
	}
	writer.startCall()
	s.sideEffectSession.Store(writer)
	defer s.sideEffectSession.Store(nil)
	if err := s.checkDeadline(); err != nil {
		return nil, err
	}
	start := s.gateway.Now()
	values, token, err := writer.writeInternalCalls(calls...)
	if s.gateway.measureSince(start) > maxSideEffectDuration {
		s.stalledHomes = s.stalledHomes.With(home)
	}
	s.observe(token)
	return values, err
}

// guessRow returns the newest version of a row that this zone has executed.
func (g *Gateway) guessRow(key txn.Key) (row.Row, error) {
	return newSession(g, &Settings{StatementTimeout: internalTimeout}).guessRow(key)
}

// guessRow is Gateway.guessRow as one call of s.
func (s *session) guessRow(key txn.Key) (row.Row, error) {
	s.startCall()
	return (&source{session: s}).Get(key, 0)
}
