// Package eval holds the run-time state of SQL execution: the Context that compiled expressions run
// in, its budgets, and the Oracle that stands in for computations over personal values.
package eval

import (
	"errors"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Mode says where and why a Context runs.
type Mode uint8

const (
	// ReadOnly runs at a gateway and is never sequenced. It has no memo and no step or row budget.
	ReadOnly Mode = iota
	// Reconnaissance runs at a gateway and records personal computations in the memo.
	Reconnaissance
	// Replay runs on a replica and takes the outcomes of personal computations from the memo.
	Replay
)

// maxNoticeCount bounds Context.Notices. Later notices are dropped.
const maxNoticeCount = 1000

// Expr is a compiled expression. It is immutable and goroutine-safe; all state is in the Context.
type Expr func(*Context) (value.Value, error)

// Frame is the storage that an Expr reads its operands from.
type Frame struct {
	// Slots holds the parameters of a statement, or the variables of a routine.
	Slots []value.Value
	// Row holds the current row of every relation of a statement.
	Row []value.Value
	// Statement is the state of the running plan, such as its cached subquery results.
	Statement any
}

// Context is the state of one execution of a transaction. One goroutine uses it at a time. The zero
// value of every field except Store and Catalog is usable.
type Context struct {
	Frame
	builtin.Environment
	Budget

	Store kv.Store
	Mode  Mode
	// Catalog is the catalog that the running statement sees. domicile.resolve needs it, because its
	// argument names a table at run time.
	Catalog *catalog.Catalog
	// Home is the home of the gateway that received the transaction.
	Home txn.Home
	// RegionNames is indexed by home.
	RegionNames []string
	// Oracle is needed only if the transaction computes on personal values.
	Oracle *Oracle
	// Interrupt, if set, is polled during long executions, and its error ends them. A replay has none.
	Interrupt func() error
	Notices   []*sqlerr.Error
	// FetchTransactionStatus implements domicile.transaction_status. A replay has none.
	FetchTransactionStatus func(id string) (string, error)
	// RunAtGateway implements CallGateway. A replay has none.
	RunAtGateway func(*GatewayCall) (value.Value, error)
	// ReadCommittedRow returns the row that a dry run has read at a key, without its own writes, and the position of its writer. It
	// returns nil in any other execution. A replay has none.
	ReadCommittedRow func(txn.Key) (row.Row, txn.Position, error)
	// StatementSnapshot reads the rows as they were when the running statement started, or the statement that
	// called the running STABLE routine. It is nil if Store gives the same rows.
	StatementSnapshot kv.Store
	// RefusesWrites makes a statement that writes or locks rows fail with 25006 when it is reached. It implies
	// mode ReadOnly.
	RefusesWrites bool
	// AbortsOnWrite replaces that 25006 by ErrWriteReached.
	AbortsOnWrite bool
	Portal        Portal
	RowLocks      RowLocks
	// IsPastRowLimit is set once a SELECT has produced Portal.RowLimit rows.
	IsPastRowLimit bool
	// Modifications is nil unless a locking query is open.
	Modifications *ModificationLog
	// CachedSettings is nil unless the running operator must produce the same rows when it runs again.
	CachedSettings SettingCache
	// LockedRows collects the rows that a statement whose Portal IsPartial has locked since its last result row.
	LockedRows []LockedRow
	// Savepoints is the Store once the transaction has set a savepoint, and else nil.
	Savepoints *UndoLog
	// DetachedPartitions holds the partitions that the transaction may have taken from their data subject.
	DetachedPartitions PartitionSet
	// ResolvedTexts, unless it is nil, collects the xxhash of each personal string that Resolve returns.
	ResolvedTexts map[uint64]bool
	// Erasures is nil until the transaction calls domicile.erase.
	Erasures *ErasureLog
	Copy     Copy
	// IsDump marks the transaction of pg_dump. The system catalogs then show homes and personal types, and no result has a reference.
	IsDump bool
	// ReadLastValue returns the state of a sequence for pg_dump. It is set with IsDump.
	ReadLastValue func(*Context, *catalog.Sequence) (lastValue int64, isCalled bool, err error)
	// RefuseQueuedCalls returns 55000 if any home has a queued deferred call. It is set with IsDump.
	RefuseQueuedCalls func(*Context) error
	// TriggerDepth counts the trigger functions and foreign key actions that are running.
	TriggerDepth int
	// ProposalCopies has, for each bit of value.Reference.Proposals in use, the rows that have received such a value.
	ProposalCopies [][]value.Reference
	// ListPendingNodes implements domicile.erasures.pending_nodes. Only mode ReadOnly may call it.
	ListPendingNodes func(startedAt txn.Time) []string
	// ListBucketOwners implements domicile.bucket_map. Only mode ReadOnly may call it.
	ListBucketOwners func() []BucketOwner
	// FindUnrecordedErasures returns the keys of the pending erasures that a backup may lack. It is set with ListPendingNodes.
	FindUnrecordedErasures func() (map[string]bool, error)
	// NewRowObserver is nil unless the program has version 3.
	NewRowObserver func(*Context) RowObserver
	// IsDeferredCall means that the transaction has taken a deferred call from its queue.
	IsDeferredCall bool
	// IsStaged means that the DDL of the transaction takes effect through a staged change.
	IsStaged bool
	// ReadsSnapshot means that a reconnaissance runs on one snapshot, and not on guessed rows.
	ReadsSnapshot bool
	// IgnoresGuards makes every CHECK hold, and every further condition on a row that is read by its key. Only a trial sets it.
	IgnoresGuards bool
	// CompletedTable is the table whose pending work is running, or 0.
	CompletedTable txn.RelationID
	// PendingEnvironment is that of the expression which this work is evaluating, or nil.
	PendingEnvironment *catalog.PendingEnvironment
	// FillDraws holds the last draws of such expressions.
	FillDraws FillDraws
	// CompileRowExpression compiles a stored expression of t to the type result, for EvaluateOnRow. timeZone is that of its literals.
	CompileRowExpression func(c *Context, t *catalog.Table, text, timeZone string, result value.Type) (Expr, error)
	// CompileKeptViolationTest is the function of package plan, on which package table cannot depend.
	CompileKeptViolationTest func(c *catalog.Catalog, t *catalog.Table) (KeptViolationTest, error)
	// Profile is set while EXPLAIN ANALYZE runs.
	Profile *Profile
	// Host is state of the caller that its own Exprs need, such as the depth of routine calls.
	Host any
	// Arena holds the keys and references that the execution builds.
	Arena value.Arena

	stack []value.Value
	// outgrownStacks holds the earlier arrays of stack, in which running statements may still have values.
	outgrownStacks [][]value.Value
	probeDepth     int
	// depth is the sum that MaxDepth bounds.
	depth int
}

// Reset returns c to its zero value, but retains its memory for reuse.
func (c *Context) Reset() {
	if len(c.stack) > 0 {
		// After a panic, deferred calls of PopValues may have left values beyond the length.
		clear(c.stack[:cap(c.stack)])
	}
	*c = Context{stack: c.stack[:0], Arena: c.Arena}
}

// PushValues returns count NULL values of scratch space. PopValues must release them, in last-in
// first-out order.
func (c *Context) PushValues(count int) []value.Value {
	start := len(c.stack)
	if start+count > cap(c.stack) {
		// Earlier callers keep their slices of the old array, so its contents need no copy.
		c.outgrownStacks = append(c.outgrownStacks, c.stack)
		c.stack = make([]value.Value, start, 2*(start+count)+32)
	}
	c.stack = c.stack[:start+count]
	return c.stack[start : start+count : start+count]
}

// PopValues releases the result of the last PushValues.
func (c *Context) PopValues(values []value.Value) {
	clear(values)
	c.stack = c.stack[:len(c.stack)-len(values)]
}

// ErrWriteReached ends an execution with Context.AbortsOnWrite. No EXCEPTION handler catches it.
var ErrWriteReached = errors.New("the execution has reached a write")

// CheckWritable returns ErrWriteReached if AbortsOnWrite is set, 25006 if RefusesWrites is, and 0A000 if IsPastRowLimit is.
func (c *Context) CheckWritable() error {
	if c.AbortsOnWrite {
		return ErrWriteReached
	}
	if c.RefusesWrites {
		return sqlerr.New(sqlerr.ReadOnlySQLTransaction, "cannot write or lock rows in a read-only transaction")
	}
	if c.IsPastRowLimit {
		return newUnfetchedRowError("writing or locking")
	}
	return nil
}

// CheckInterrupt polls Interrupt, if it is set.
func (c *Context) CheckInterrupt() error {
	if c.Interrupt == nil {
		return nil
	}
	return c.Interrupt()
}

// AddNotice queues a notice for the client.
func (c *Context) AddNotice(notice *sqlerr.Error) {
	if len(c.Notices) < maxNoticeCount {
		c.Notices = append(c.Notices, notice)
	}
}

// Probe runs code that the transaction does not execute, through kv.Store.Probe. It leaves no trace
// in the random state, the budgets, the notices or the encoded memo. The caller restores its slots.
func (c *Context) Probe(run func() error) error {
	random, budget, noticeCount := c.Random, c.Budget, len(c.Notices)
	defer c.Modifications.truncateEntries(c.Modifications.CountEntries())
	c.probeDepth++
	err := c.Store.Probe(run)
	c.probeDepth--
	c.Random, c.Budget, c.Notices = random, budget, c.Notices[:noticeCount]
	return err
}

// GetWorld returns the home named txn.WorldName.
func (c *Context) GetWorld() txn.Home { return txn.Home(len(c.RegionNames)) }

// LookupHome returns the home that a value of type region names.
func (c *Context) LookupHome(name string) (txn.Home, bool) { return LookupHome(c.RegionNames, name) }

// LookupHome is Context.LookupHome for a cluster with regionNames.
func LookupHome(regionNames []string, name string) (txn.Home, bool) {
	if name == txn.WorldName {
		return txn.Home(len(regionNames)), true
	}
	index := slices.Index(regionNames, name)
	return txn.Home(index), index >= 0
}

// GetHomeName returns the name of home.
func (c *Context) GetHomeName(home txn.Home) string {
	if int(home) < len(c.RegionNames) {
		return c.RegionNames[home]
	}
	if home == c.GetWorld() {
		return txn.WorldName
	}
	return "global"
}

// ListHomesByName returns the regions and home world, in the order of their names.
func (c *Context) ListHomesByName() []txn.Home {
	homes := make([]txn.Home, c.GetWorld()+1)
	for i := range homes {
		homes[i] = txn.Home(i)
	}
	slices.SortFunc(homes, func(a, b txn.Home) int { return strings.Compare(c.GetHomeName(a), c.GetHomeName(b)) })
	return homes
}

// KeptViolationTest reports whether the update of old to values may pass, although values violate the CHECK constraint at index.
type KeptViolationTest func(index int, values, old []value.Value) bool

// EvaluateOnRow evaluates a result of CompileRowExpression on the columns of a row.
func (c *Context) EvaluateOnRow(expression Expr, values []value.Value) (value.Value, error) {
	frame := c.Frame
	defer func() { c.Frame = frame }()
	c.Slots = values
	return expression(c)
}
