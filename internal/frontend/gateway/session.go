package gateway

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/erasureguard"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// maxTokenLead is how far a session token may lie ahead of this node's clock.
const maxTokenLead = time.Second

// session implements Session. It holds what outlasts a call: the token, the open transaction and the side effects of
// functions. reader, writer and functions do the work, and are fields so that all of it is one allocation.
type session struct {
	requestContext
	token txn.Position
	// importedToken is the highest token that the client has set, or the position of a deferred call's entry.
	// foreignToken is the highest that another region has assigned.
	importedToken, foreignToken txn.Position
	// interactive is the open transaction, if there is one.
	interactive *interactiveTransaction
	rowLocks    heldRowLocks
	sessionMemory
	// snapshotTime is the time of the open snapshot, or 0.
	snapshotTime          atomic.Int64
	hasUsedIdempotencyKey bool
	// effects is nil until the first call of a function of eval.GatewayCall.
	effects *effectBuffer
	// source is that of the running execution, for its functions.
	source *source
	// sideEffectSession is set during runSideEffect.
	sideEffectSession atomic.Pointer[session]
	// isClient is false in the gateway's own sessions.
	isClient bool
	// runsDeferredCall marks the one kind of the gateway's own sessions that may take advisory locks.
	runsDeferredCall bool
	// deferredCallID is the same in all attempts on that call.
	deferredCallID int64
	// deferredCallKey is the key of its entry in the queue.
	deferredCallKey txn.Key
	// mayReclassify is set if confirmReclassification must check the call in progress.
	mayReclassify bool
	// inheritedLockTickets is set in a session that writes the side effects of another.
	inheritedLockTickets []int64
	// stalledHomes has the homes in which a side effect has exceeded maxSideEffectDuration.
	stalledHomes txn.HomeSet
	// onTransactionStatus is fetchTransactionStatus, bound once.
	onTransactionStatus func(id string) (string, error)
	// onCommittedRowRead is readCommittedRow, bound once.
	onCommittedRowRead func(txn.Key) (row.Row, txn.Position, error)

	reader    snapshotReader
	writer    writeCoordinator
	functions functionRunner
}

func newSession(g *Gateway, settings *Settings) *session {
	s := &session{}
	s.taskWaiter = taskWaiter{gateway: g, task: settings.Task, wakeup: make(chan struct{}, 1)}
	s.settings, s.checkInterrupt, s.onTransactionStatus = settings, s.pollInterrupt, s.fetchTransactionStatus
	s.onCommittedRowRead = s.readCommittedRow
	s.reader.initialize(s)
	s.writer.initialize(s)
	s.functions.initialize(s)
	return s
}

// newNestedSession returns a session of the gateway's own, which s drives on its task during the call in progress.
func (s *session) newNestedSession(timeout time.Duration) *session {
	return newSession(s.gateway, &Settings{StatementTimeout: s.limitTimeout(timeout), Task: s.task})
}

// startNestedCall returns a nested session with a call in progress. Its later calls, such as the pages of a scan, end by s.deadline too.
func (s *session) startNestedCall(timeout time.Duration) *session {
	nested := s.newNestedSession(timeout)
	nested.callerDeadline = s.deadline
	nested.startCall()
	return nested
}

// Cancel implements Session.
func (s *session) Cancel() {
	s.isCanceled.Store(true)
	if writer := s.sideEffectSession.Load(); writer != nil {
		writer.Cancel()
	}
	s.wake()
}

// Close implements Session.
func (s *session) Close() {
	s.Rollback()
	_ = s.SetHeldMemory(0)
	s.gateway.removeSession(s)
}

// GetToken implements Session.
func (s *session) GetToken() txn.Position { return s.token }

func (s *session) observe(position txn.Position) { s.token = txn.MaxPosition(s.token, position) }

// AdvanceToken implements Session.
func (s *session) AdvanceToken(token txn.Position) error {
	s.startCall()
	t, previous := s.interactive, s.token
	defer func() {
		if !s.token.Less(token) {
			s.importedToken = txn.MaxPosition(s.importedToken, token)
		}
		if previous.Less(token) && s.token == token && !s.gateway.hasAssignedPosition(token) {
			s.foreignToken = token
		}
	}()
	if t == nil || t.source == nil || !s.token.Less(token) {
		return s.raiseToken(token)
	} else if t.source.hasReadRows {
		return NewLateTokenError()
	}
	err := s.raiseToken(token)
	if s.source = t.source; err == nil {
		err = s.advanceSnapshot(token, false)
	}
	if errors.Is(err, errRestart) {
		t.source.isOutdated = true
		return newConflictError()
	}
	return err
}

// NewLateTokenError returns the error for a session token that the open transaction's snapshot may not cover.
func NewLateTokenError() error {
	return sqlerr.New(sqlerr.ActiveSQLTransaction, "domicile.session_token must be set before any query of the transaction")
}

func (s *session) raiseToken(token txn.Position) error {
	if lead := token.Time.Sub(s.gateway.ReadClock()); token.Time > s.gateway.ReadClock().Add(maxTokenLead) {
		return sqlerr.New(sqlerr.InvalidParameterValue, "session token is %v ahead of this node's clock; the limit is %v",
			lead.Round(time.Millisecond), maxTokenLead)
	}
	if err := s.awaitEra(token.Era); err != nil {
		return err
	}
	s.observe(token)
	return nil
}

func (s *session) describeStatement(statement *Statement) error {
	if err := s.gateway.CheckCaughtUp(); err != nil {
		return err
	}
	var err error
	if s.interactive != nil && s.interactive.recorder != nil {
		_, err = s.prepareInTransaction(&s.interactive.transaction, s.interactive.source.era, statement)
	} else if s.settings.ReadMode == ReadFresh || statement.DescribesWrite {
		_, err = s.prepareCurrent(statement, confirmForAll)
	} else {
		_, err = s.prepareCurrent(statement, confirmForWrites)
	}
	if err == nil && statement.Parsed.IsCopyRow {
		err = s.authorizeCopy(statement.Prepared)
	}
	statement.isDescribed = statement.isDescribed || err == nil
	return err
}

// authorizeCopy returns 42501 unless the role may run insert, the statement for the rows of a COPY FROM that may have none.
func (s *session) authorizeCopy(insert *sql.Prepared) error {
	if t := s.interactive; t != nil && t.recorder != nil {
		return insert.AuthorizeRole(t.getCatalog(t.source.era), s.settings.Role)
	}
	era, err := s.loadWriteEra(false)
	if err != nil || !insert.IsCurrent(era.catalog) { // it has the grants of an earlier era, and each row is checked anyway
		return err
	}
	if err = insert.AuthorizeRole(era.catalog, s.settings.Role); err != nil {
		s.observe(era.getCatalogPosition())
	}
	return err
}

// Execute implements Session.
func (s *session) Execute(calls []Call) ([]*sql.Result, error) {
	s.startCall()
	return s.executeCalls(calls)
}

// executeCalls is Execute within the timeout of the call in progress.
func (s *session) executeCalls(calls []Call) ([]*sql.Result, error) {
	if err := s.gateway.CheckCaughtUp(); err != nil {
		return nil, err
	}
	s.gateway.Admission.BeginCall()
	defer s.gateway.Admission.EndCall()
	if s.interactive != nil {
		if s.interactive.source == nil {
			if err := s.admitWrite(); err != nil {
				return nil, err
			}
		}
		return s.checkDiscardedEffects(s.executeInteractive(calls))
	}
	for {
		if results, err := s.executeWhole(calls); !errors.Is(err, errMayWrite) && !errors.Is(err, errChangedCatalog) {
			return results, err
		}
		if err := s.checkDeadline(); err != nil {
			return nil, err
		}
	}
}

// executeWhole runs calls as one transaction, or returns errMayWrite or errChangedCatalog.
func (s *session) executeWhole(calls []Call) ([]*sql.Result, error) {
	s.rewindFunctions(0)
	writes, isGlobal, policy := false, false, confirmForWrites
	if len(calls) == 1 {
		policy = overlapDryRun
	} else if s.tryAdoptEraOfPipeline(calls) {
		return s.writeWhole(calls, false)
	}
	for i, call := range calls {
		if call.Statement.Parsed.Kind == parser.DDL {
			// The calls after it may depend on it, so they are prepared in turn.
			s.deadline = time.Time{}
			writes, isGlobal = true, true
			break
		}
		prepared, err := s.prepareCurrent(call.Statement, policy)
		if err != nil {
			return s.runUntilCompileError(calls, i, writes, err)
		}
		writes, isGlobal = writes || mayWrite(prepared), isGlobal || prepared.WritesGlobal
	}
	if !writes {
		return s.reader.read(calls)
	}
	if s.settings.IsReadOnly {
		return s.refuseWrites(calls)
	} else if err := s.admitWrite(); err != nil {
		return nil, err
	}
	return s.writeWhole(calls, isGlobal)
}

// writeWhole is executeWhole for calls that may write.
func (s *session) writeWhole(calls []Call, isGlobal bool) ([]*sql.Result, error) {
	t := s.newTransaction()
	t.calls, t.bound, t.isGlobal = calls, make([]*sql.Call, len(calls)), isGlobal
	wasKeyUsed := s.hasUsedIdempotencyKey
	results, err := s.writer.writeOnce(&t)
	if errors.Is(err, errChangedCatalog) {
		// In the new catalog the calls may only read.
		s.hasUsedIdempotencyKey = wasKeyUsed
	} else if err != nil && len(results) == 0 {
		return s.addEarlierResults(&t, calls, err)
	}
	return results, err
}

func mayWrite(prepared *sql.Prepared) bool { return prepared.WritesHomed || prepared.WritesGlobal }

func newReadOnlyError() error {
	return sqlerr.New(sqlerr.ReadOnlySQLTransaction, "cannot execute a statement that may write in a read-only transaction")
}

// transaction is the state that all attempts of a transaction share.
type transaction struct {
	sql            *sql.Transaction
	referenceOwner txn.ID
	idempotencyKey string
	// idempotencyRole is Settings.Role at the first write with that key.
	idempotencyRole string
	// firstWrite has that call of an interactive transaction once there is one, even if it has failed.
	firstWrite []Call
	calls      []Call
	// bound is parallel to calls. An element is nil until its call first runs.
	bound []*sql.Call
	// isInteractive is set if the client has seen the results of the calls.
	isGlobal, isInteractive bool
	// isStaged marks a homed record that repeats the DDL of a staged change.
	isStaged bool
	// hasKeptWrite is set in an interactive transaction by a write that no ROLLBACK TO has undone.
	hasKeptWrite bool
	// isDeferred marks the run of a deferred call.
	isDeferred bool
	// globalClaim is set in a global transaction with an idempotency key. isKeyReserved is set before its first submission.
	globalClaim   *sql.IdempotencyClaim
	isKeyReserved bool
	// skipsUntakenBranches keeps the dry runs from declaring those.
	skipsUntakenBranches bool
	// isInternal marks a transaction that no client has sent.
	isInternal bool
	// readsInsertedKeys keeps the dry runs from assuming that such keys are absent.
	readsInsertedKeys bool
	// hasSettledCalls means that the function calls have had their effects before the dry run, which only verifies them.
	hasSettledCalls bool
	// reachedCallCount is how many function calls of the last dry run are known to count.
	reachedCallCount int
	// restoreSequences returns currval to the start of an interactive transaction. It is nil until its first function call.
	restoreSequences func()
	// tentativeErasures is what the backups have last received for a deferred call.
	tentativeErasures *erasureguard.TentativeErasures
	// isCommitRecorded is set once an attempt has committed and the backups have its erasures.
	isCommitRecorded bool
	// blindPolicy is nil until trySwitchToBlindErasures.
	blindPolicy *workspace.BlindPolicy
	// restoredValues is the personal section of a restore, whose references belong to earlier transactions.
	restoredValues shard.PersonalValues
}

func (g *Gateway) newReferenceOwner() txn.ID {
	return txn.ID{Origin: g.Self, Serial: g.nextReferenceSerial.Add(1)}
}

func (s *session) newTransaction() transaction {
	environment := s.newEnvironment()
	return transaction{referenceOwner: environment.ReferenceOwner, sql: s.gateway.Engine.NewTransaction(environment)}
}

func (s *session) newEnvironment() sql.Environment {
	g := s.gateway
	return sql.Environment{
		Now: g.ReadClock(), Seed: g.Uint64(), UUIDKey: g.DrawUUIDKey(), TimeZone: s.settings.TimeZone, Role: s.settings.Role,
		Home: g.region, ReferenceOwner: g.newReferenceOwner(), Interrupt: s.checkInterrupt, FetchTransactionStatus: s.onTransactionStatus,
		RunAtGateway: s.functions.onFunctionCall, ReadCommittedRow: s.onCommittedRowRead, GetSetting: s.functions.onSettingQuery,
	}
}
