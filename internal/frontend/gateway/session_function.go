package gateway

import (
	"cmp"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/advisorylock"
	"github.com/domicile-db/domicile/internal/frontend/sequence"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// functionState is what a session keeps for the functions of eval.GatewayCall. Most sessions have none.
type functionState struct {
	// results holds the results within the client's current call. Its attempts start again for many
	// reasons, and must not repeat an effect.
	results map[string]value.Value
	// hasFailed means that a function has failed during the client's current call.
	hasFailed bool
	sequences *sequence.State
	locks     *advisorylock.Locks
}

func (f *functionState) startCall() error {
	f.results, f.hasFailed = nil, false
	return f.locks.CheckLease()
}

// runFunction implements sql.Environment.RunAtGateway.
func (s *session) runFunction(call *eval.GatewayCall) (value.Value, error) {
	if s.functions == nil {
		s.functions = &functionState{
			sequences: sequence.NewState(s.gateway.sequences, functionSession{s}),
			locks:     advisorylock.New(functionSession{s}, s.gateway.Topology.GetWorld()),
		}
	}
	f, key := s.functions, codec.Writer(call.Function)
	for _, input := range call.ListInputs() {
		input.Encode(&key)
	}
	if result, isKnown := f.results[string(key)]; isKnown {
		return result, nil
	}
	if len(f.results) >= 2*maxRememberedDrawCount {
		f.hasFailed = true
		return value.Null, sqlerr.New(sqlerr.ProgramLimitExceeded, "a statement calls %s and similar functions more than %d times", call.Function, maxRememberedDrawCount)
	}
	result, err := s.dispatchFunction(call)
	if err != nil {
		f.hasFailed = true
		return value.Null, err
	}
	if f.results == nil {
		f.results = map[string]value.Value{}
	}
	// A read has no row budget. Past this bound, one that starts again skips values of a sequence.
	if call.Function != "nextval" && call.Function != "currval" && call.Function != "lastval" || len(f.results) < maxRememberedDrawCount {
		f.results[string(key)] = result
	}
	return result, nil
}

const maxRememberedDrawCount = 1 << 16

func (s *session) dispatchFunction(call *eval.GatewayCall) (value.Value, error) {
	switch f := s.functions; call.Function {
	case "nextval":
		return f.sequences.DrawValue(call.Sequence)
	case "setval":
		return f.sequences.SetValue(call.Sequence, call.Arguments[0].GetInt(), len(call.Arguments) == 1 || call.Arguments[1].GetBool())
	case "currval":
		return f.sequences.GetCurrentValue(call.Sequence)
	case "lastval":
		return f.sequences.GetLastValue(call.Catalog)
	case "current_setting", "set_config":
		return s.runSettingFunction(call)
	case sql.BackupFunction:
		return s.runBackupCommand(call.Arguments[0])
	case "pg_sleep":
		const maxSeconds = 1e9
		if seconds := call.Arguments[0].GetFloat(); seconds > 0 {
			return value.NewVoid(), s.pause(time.Duration(min(seconds, maxSeconds) * float64(time.Second)))
		}
		return value.NewVoid(), nil
	default:
		if !s.isClient {
			return value.Null, sqlerr.NewUnsupported("%s outside a client's session", call.Function)
		}
		return f.locks.RunFunction(call.Function, call.Arguments)
	}
}

// pause waits for duration without a slot, unless the call in progress is canceled or times out.
func (s *session) pause(duration time.Duration) error {
	s.releaseSlot()
	return cmp.Or(s.sleep(duration), s.checkDeadline())
}

// checkLockTimeout returns 55P03 if a wait for a lock that began at start has exceeded lock_timeout.
func (s *session) checkLockTimeout(start time.Time) error {
	if timeout := s.settings.LockTimeout; timeout > 0 && s.gateway.measureSince(start) >= timeout {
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
	t, err := s.newInternalTransaction(calls...)
	if err != nil {
		return nil, token, err
	}
	results, err := s.write(t)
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
	if home != s.gateway.region {
		s.releaseSlot()
	}
	values, token, err := s.gateway.queryInternal(s.token, s.limitTimeout(internalTimeout), call)
	if s.observe(token); sqlerr.HasCode(err, sqlerr.StatementCompletionUnknown) {
		// The ID in that error is not of the client's transaction, which has certainly not committed.
		err = cmp.Or(s.checkDeadline(), s.gateway.newUnavailableError(home))
	}
	return values, err
}

// guessRow returns the newest version of a row that this zone has executed.
func (g *Gateway) guessRow(key txn.Key) (row.Row, error) {
	s := newSession(g, &Settings{StatementTimeout: internalTimeout})
	s.startCall()
	return (&source{session: s}).Get(key, 0)
}
