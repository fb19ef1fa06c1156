// Package gateway runs clients' transactions: it reads snapshots, derives footprints by
// reconnaissance, submits records to the logs and retries them.
package gateway

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/memory"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/functionlog"
	"github.com/domicile-db/domicile/internal/frontend/statementstats"
	"github.com/domicile-db/domicile/internal/net/eventloop"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// ReadMode is the setting domicile.read_mode.
type ReadMode uint8

// The read modes, strongest first. The zero value is the default.
const (
	ReadFresh ReadMode = iota
	ReadSession
	ReadStale
)

// Settings is the session state that the protocol layer owns and the gateway reads on each call.
type Settings struct {
	ReadMode ReadMode
	// StatementTimeout bounds each call of a Session. 0 disables it.
	StatementTimeout time.Duration
	// InDoubtTimeout applies if StatementTimeout is 0. It bounds the wait for an outcome that a cut hides. 0 disables it.
	InDoubtTimeout time.Duration
	// LockTimeout bounds each wait for an advisory lock or a schema change. 0 disables it.
	LockTimeout time.Duration
	TimeZone    *time.Location
	Role        string
	// IsReadOnly makes statements that write or lock rows fail with 25006.
	IsReadOnly bool
	// IsDump is eval.Context.IsDump. It applies only in an interactive transaction.
	IsDump bool
	// IdempotencyKey is the key of the next write transaction, or "".
	IdempotencyKey string
	// ArrivalMark, unless it is 0, is a readclient.Client.TakeMark from after the next call had arrived and
	// the previous one had ended. For Describe only the former matters. That call resets it.
	ArrivalMark uint64
	// Access and Statistics are nil in a session without a client.
	Access     SettingAccess
	Statistics StatisticsAccess
	// Task, if it is set when the session is opened, is the task that makes all its calls but Cancel. Once the node
	// has stopped, only Cancel is sure to end such a call.
	Task *eventloop.Task
}

// Statement is a parsed statement of kind Query, DDL or Explain, for use by one session.
type Statement struct {
	Parsed *parser.Statement
	// ParameterOIDs holds the types that the client declared; 0 means inferred.
	ParameterOIDs []uint32
	// PersonalIndexes lists the elements of ParameterOIDs that were declared personal.
	PersonalIndexes []int
	// Prepared is nil until the Session first describes or executes the statement. The Session
	// replaces it when the catalog changes. After Describe, the parameters keep their types, and an
	// execution fails with 0A000 if the result types would change, unless AllowsNewColumns is set.
	Prepared         *sql.Prepared
	AllowsNewColumns bool
	// RequiredColumns, if it is set, replaces that rule: the result may also have columns with other names.
	RequiredColumns []sql.Column
	// DescribesWrite marks a query whose columns become the targets of a write. Describe then uses all DDL that the
	// region has acknowledged, in every read mode.
	DescribesWrite bool
	// ColumnQuery is the described query from which the statement has its target columns, or nil. The statement fails
	// with ErrChangedColumns in a catalog in which those are no longer the query's first columns.
	ColumnQuery *Statement
	// DecodeArguments returns the values in Call.EncodedArguments.
	DecodeArguments func(encoded string) []value.Value

	isDescribed bool
	// directSkipCount is the number of executions that BeginRead still refuses after an owner has declined one.
	directSkipCount int
}

// Call is a statement with plain values for its parameters.
type Call struct {
	Statement *Statement
	Arguments []value.Value
	// EncodedArguments, unless it is "", replaces Arguments. It is smaller, and is decoded whenever the call is bound.
	EncodedArguments string
	Portal           eval.Portal
	// Settings, if it is set, has the Role, the TimeZone and the StatementTimeout of this call, and its Access and LockTimeout
	// unless Access is nil. All or none of the calls of an Execute have it. Role and TimeZone may differ from the
	// session's only in a whole transaction that writes.
	Settings *Settings
	// Timer, if it is set, measures the runs of this call.
	Timer *statementstats.RunTimer

	areLockKeysChecked bool
	// inheritedAccess is, for an internal call, the Settings.Access of the client's call that caused it.
	inheritedAccess SettingAccess
	// hasTimedOut is set if a timeout in Settings has ended a dry run.
	hasTimedOut bool
	// original, if it is set, is the binding that a rebased transaction repeats.
	original *sql.Call
	// functionCalls is set once the call has run on the snapshot of an interactive or staged transaction.
	functionCalls []functionlog.Call
}

// Session runs the transactions of one connection. Only Cancel may be called concurrently. Every
// error is a *sqlerr.Error. Results hold plain values, never references.
type Session interface {
	// Describe sets statement.Prepared for the current catalog.
	Describe(statement *Statement) error
	// Execute runs calls in order. Outside Begin they are one atomic transaction; inside, they join
	// the open one, which the caller must roll back after an error, whole or to a savepoint.
	// On an error it returns the
	// results of the calls before the failing one; an error of the transaction as a whole has none, or all if it follows them.
	Execute(calls []Call) ([]*sql.Result, error)
	// BeginRead starts read outside Begin, or returns false and changes nothing. It never parks, and does not retain read.
	// A nil Statement.Prepared is set as by Describe if the read is served. Until the read has ended, only PollRead, Cancel and
	// Close may be called.
	BeginRead(read *DirectRead) bool
	// PollRead returns the status of that read, and appends its DataRow messages to output if it is served. It never parks,
	// but may read from storage.
	PollRead(output []byte) (_ []byte, rowCount int, status ReadStatus)
	// Begin opens an interactive transaction. Its snapshot is taken by its first Execute.
	Begin()
	// Commit ends the interactive transaction, whether or not it succeeds.
	Commit() error
	// Rollback discards the interactive transaction, if there is one. After a failed call, the release of its advisory locks may
	// outlast that call's timeout. A second Rollback then waits for it.
	Rollback()
	// TakeIdempotencyKeyUse reports whether a write has used Settings.IdempotencyKey since the last call.
	// The caller then clears the key when the transaction ends, whatever its outcome.
	TakeIdempotencyKeyUse() bool
	// CheckIdempotencyKey returns the error of a request that starts with firstWrite, if Settings.IdempotencyKey is claimed.
	CheckIdempotencyKey(firstWrite *parser.Statement) error
	// IsReadOnlyRoutine reports whether the routine of that name is known not to write. schema is "" if the name is not qualified.
	IsReadOnlyRoutine(schema, name string) bool
	// SaveIdempotencyKeyUse is called at a savepoint of the open transaction, and its result at each rollback to
	// that savepoint. The writes between them then claim no key.
	SaveIdempotencyKeyUse() (restore func())
	// CheckErasures fails with 40001 if a personal value with one of origins, which are from a result of
	// the open transaction, has been erased since. Rows that were held back must pass it to be sent.
	CheckErasures(origins []sql.PersonalOrigin) error
	// SetHeldMemory says that the caller keeps byteCount bytes of arguments and rows, and no other result of an
	// earlier call. It fails with 53200 if that is an increase for which the node has no memory.
	SetHeldMemory(byteCount int) error

	// GetToken returns the session token.
	GetToken() txn.Position
	// AdvanceToken raises the session token to at least token. It refuses one from the future.
	AdvanceToken(token txn.Position) error
	// Cancel interrupts the call in progress, if there is one.
	Cancel()
	// Discard releases the advisory locks and forgets the values of currval.
	Discard()
	// DiscardSequences forgets the values of currval and lastval.
	DiscardSequences()
	// Close releases the session.
	Close()
}

// SessionOpener creates sessions. It is the gateway as the protocol layer sees it.
type SessionOpener interface {
	// OpenSession returns a session that reads *settings at the start of each call.
	OpenSession(settings *Settings) Session
	// NewSharedAccount returns an account in the sessions' budget, for what their connections share.
	NewSharedAccount() *memory.SharedAccount
}
