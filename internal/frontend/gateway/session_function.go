package gateway

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/advisorylock"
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

// newFunctionCall returns the log entry of call, without its result.
func newFunctionCall(call *eval.GatewayCall) functionCall {
	key := codec.Writer(call.Function)
	for _, input := range call.ListInputs()[1:] {
		input.Encode(&key)
	}
	logged := functionCall{key: string(key), kind: effectFunction}
	switch call.Function {
	case "nextval":
		logged.kind = drawFunction
	case "currval", "lastval":
		logged.kind = drawQueryFunction
	case "current_setting", eval.TimeZoneFunction:
		logged.kind = settingQueryFunction
	case "pg_sleep", pgcatalog.StatisticsFunction, pgcatalog.ProcessIDFunction, pgcatalog.ListSlotsFunction, eval.MeasurementFunction:
		logged.kind = unrepeatedFunction
	}
	if isIrreversible(call) {
		logged.kind = irreversibleFunction
	}
	return logged
}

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
	verification callVerification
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
	effects, logged := f.getEffects(), newFunctionCall(call)
	if effects.restoreSequences == nil {
		effects.restoreSequences = effects.sequences.SaveValues()
	}
	if t := f.interactive; t != nil && t.restoreSequences == nil {
		t.restoreSequences = effects.restoreSequences
	}
	isOnSequence := logged.kind == drawFunction || logged.kind == drawQueryFunction
	if len(effects.calls) > 0 {
		logged.otherCallCount = effects.calls[len(effects.calls)-1].otherCallCount
	}
	if !isOnSequence {
		logged.otherCallCount++
	}
	switch {
	case logged.otherCallCount > maxOtherCallCount:
		logged.failure = sqlerr.New(sqlerr.ProgramLimitExceeded, "a statement calls %s and similar functions more than %d times", call.Function, maxOtherCallCount)
	case f.verification.isActive:
		logged.result, logged.failure = f.verifyFunction(call, &logged)
	case f.runsDeferredCall:
		logged.result, logged.failure = f.dispatchTimedFunction(call, &logged)
	default:
		logged.result, logged.failure = f.dispatchFunction(call, &logged)
	}
	if logged.failure != nil {
		// A repeated irreversible call could succeed on the effect of a later one, which is not repeated.
		_, isOutcome := errors.AsType[*sqlerr.Error](logged.failure)
		effects.hasFailed, logged.isReusable, logged.apply = true, logged.isReusable && logged.kind == irreversibleFunction && isOutcome, nil
	} else if logged.kind == drawFunction && (!call.IsFill || !effects.sequences.IsFillDiscarded(call.Order)) {
		definition, drawn, order, countDraw := call.Sequence, logged.result.GetInt(), call.Order, logged.apply
		logged.apply = func() {
			if effects.sequences.NoteDraw(definition, drawn, order); countDraw != nil {
				countDraw()
			}
		}
	}
	if logged.apply != nil {
		logged.apply()
	}
	if !isOnSequence || call.MayBeReplayed || len(effects.calls) < maxLoggedDrawCount {
		effects.calls = append(effects.calls, logged)
	} else if logged.kind == drawFunction {
		effects.sequences.KeepDraws(call.Sequence)
	}
	return logged.result, logged.failure
}

// dispatchTimedFunction is dispatchFunction. It adds the call to f.functionTime if no fault has delayed it, since a retry
// would then take as long.
func (f *functionRunner) dispatchTimedFunction(call *eval.GatewayCall, logged *functionCall) (value.Value, error) {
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

// dispatchFunction returns the result of call, and sets logged.isReusable and logged.apply.
func (f *functionRunner) dispatchFunction(call *eval.GatewayCall, logged *functionCall) (result value.Value, err error) {
	effects := f.effects
	if call.Function == "nextval" || call.Function == "setval" {
		if err := f.awaitPendingResets(call.Sequence.CounterID); err != nil {
			return value.Null, err
		} else if err := f.authorizeEffect(call.Function == "setval"); err != nil {
			return value.Null, err
		}
	}
	if published := effects.findPublishedCall(logged.key); published != nil {
		logged.apply = published.apply
		return published.result, nil
	}
	logged.isReusable = logged.kind == unrepeatedFunction || logged.kind == irreversibleFunction ||
		logged.kind == drawFunction && !effects.sequences.HasReset(call.Sequence)
	if logged.isReusable {
		if spare, exists := effects.takeSpareResult(logged.key); exists {
			return spare.result, spare.failure
		}
	}
	if logged.kind == irreversibleFunction {
		if err := f.admitIrreversibleCall(call, logged.key); err != nil {
			logged.isReusable = false
			return value.Null, err
		}
	}
	switch call.Function {
	case "nextval":
		result, logged.apply, err = effects.sequences.DrawValue(call.Sequence)
		return result, err
	case "setval":
		base, drawKey := call.Arguments[0].GetInt(), newFunctionCall(&eval.GatewayCall{Function: "nextval", Sequence: call.Sequence}).key
		logged.apply, err = effects.sequences.PrepareReset(call.Sequence, base, countsAsDrawn(call), len(effects.calls) > 0 && effects.calls[len(effects.calls)-1].key == drawKey)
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
	if result, logged.apply, err = effects.locks.RunFunction(call.Function, call.Arguments); effects.locks.TakeAcquiredFlag() {
		// The session reads what the previous holder wrote.
		err = cmp.Or(err, f.checkCallIsQueued(functionSession{f.session}.ReadRow), f.advanceSnapshot(f.token, false))
	}
	return result, err
}

// pause waits for duration without a slot, unless the call in progress is canceled or times out.
func (f *functionRunner) pause(duration time.Duration) error {
	f.releaseSlot()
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
	if home != s.gateway.region {
		s.releaseSlot()
	}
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
