package sql

import (
	"math/rand/v2"
	"time"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Environment is the input of a transaction besides its statements and rows.
type Environment struct {
	Now     txn.Time
	Seed    uint64
	UUIDKey builtin.UUIDKey
	// TimeZone comes from value.LoadTimeZone, or is nil for UTC.
	TimeZone *time.Location
	// Role is an encoded principal.Principal.
	Role string
	// Home is the gateway's home.
	Home txn.Home
	// ReferenceOwner is the Owner of the references that the transaction creates.
	ReferenceOwner txn.ID
	// Interrupt, if set, is polled during Run, which its error ends. Once it has returned an error it
	// must keep doing so.
	Interrupt func() error
	// FetchTransactionStatus implements domicile.transaction_status.
	FetchTransactionStatus func(id string) (string, error)
	// RunAtGateway implements the functions that belong to a session, such as nextval.
	RunAtGateway func(*eval.GatewayCall) (value.Value, error)
	// ReadCommittedRow implements eval.Context.ReadCommittedRow.
	ReadCommittedRow func(txn.Key) (row.Row, txn.Position, error)
	// GetSetting, if set, serves the checks that a replay does not repeat. Each call of RunAtGateway has a counterpart in the replay.
	GetSetting func(name string) string
}

// RunMode says why a gateway runs a call.
type RunMode uint8

const (
	// ReadOnly is for a call that is never sequenced. It has no row budget, and refuses writes.
	ReadOnly RunMode = iota
	// Reconnaissance is a dry run: it applies the budgets of replay and records personal computations.
	Reconnaissance
	// ReconnaissanceAllBranches also runs, inside Store.Probe, the statements that routines skip.
	ReconnaissanceAllBranches
	// ReconnaissanceWithoutGuards adds eval.Context.IgnoresGuards to that. Only its accesses are meaningful.
	ReconnaissanceWithoutGuards
	// ReadOnlyTransaction is ReadOnly for a transaction that is READ ONLY. It refuses a write or a locking
	// clause only when it is reached.
	ReadOnlyTransaction
	// ReadUntilWrite is ReadOnlyTransaction with eval.ErrWriteReached instead of 25006.
	ReadUntilWrite
)

// Transaction is a gateway's state of one transaction, across its statements and its attempts. It is
// not safe for concurrent use.
type Transaction struct {
	engine      *Engine
	environment Environment
	oracle      eval.Oracle
	attempt     attempt
	// personalValues holds the plain personal arguments of all calls, and the values that Reveal has shown
	// to the client if isInteractive is set.
	personalValues []value.Value
	// resolvedTexts is the eval.Context.ResolvedTexts of the statements that return a personal document.
	resolvedTexts map[uint64]bool
	isInteractive bool
	isDump        bool
	// hasRestarted is false while the calls run on a snapshot. Restart precedes each dry run on guessed rows.
	hasRestarted   bool
	idempotencyKey string
	// modifications is nil, and lockedRelations empty, before the first lockingCursor. A Fork does not share them.
	modifications   *eval.ModificationLog
	lockedRelations []txn.RelationID
}

// attempt is what one dry run carries from each call to the next, as a replay does.
type attempt struct {
	// Both catalogs are nil until the first call has run.
	catalog, committedCatalog *catalog.Catalog
	random                    rand.PCG
	budget                    eval.Budget
	resultBytes               int
	hasWrites, isDeferredCall bool
	store                     kv.Store
	savepoints                *eval.UndoLog
	detachedPartitions        eval.PartitionSet
	erasures                  *eval.ErasureLog
	copy                      eval.Copy
}

// Call is a statement with its arguments, in which every personal value is a reference.
type Call struct {
	Prepared *Prepared
	Portal   eval.Portal
	RowLocks eval.RowLocks
	// StatementTime is the gateway's clock when it bound the call, if Prepared.ReadsStatementTime.
	StatementTime txn.Time

	transaction *Transaction
	arguments   []value.Value
	role        string
	zone        *time.Location
	// personalArguments has the plain value of each personal parameter, as the client wrote it.
	personalArguments []value.Value
	// hashInputs is nil unless arguments are those of a hashedForm. It then has those of the original statement.
	hashInputs []value.Value
	// uncheckedRoutine is the routine that the call has defined, if its literals may not have been checked.
	uncheckedRoutine *catalog.Routine
	expectation
	// modifications is part of the expectation if the call follows a lockingCursor, and else has no relations.
	modifications modificationDigest
}

// NewTransaction starts a transaction.
func (e *Engine) NewTransaction(environment Environment) *Transaction {
	return &Transaction{engine: e, environment: environment, oracle: *eval.NewOracle(environment.ReferenceOwner, e.regionNames...)}
}

// SetRole replaces Environment.Role for the calls that are bound afterwards.
func (t *Transaction) SetRole(role string) { t.environment.Role = role }

// SetTimeZone replaces Environment.TimeZone for the calls that are bound afterwards.
func (t *Transaction) SetTimeZone(zone *time.Location) { t.environment.TimeZone = zone }

// SetDump sets eval.Context.IsDump for the later calls that run in mode ReadOnlyTransaction.
func (t *Transaction) SetDump(isDump bool) { t.isDump = isDump }

// Bind returns the call of p with arguments, which are plain values of the GetArgumentType of p.ParameterTypes. Personal
// arguments and literals become references.
func (t *Transaction) Bind(p *Prepared, arguments []value.Value) (*Call, error) {
	if len(arguments) != len(p.ParameterTypes) {
		return nil, sqlerr.New(sqlerr.UndefinedParameter, "statement has %d parameters, but %d values were supplied", len(p.ParameterTypes), len(arguments))
	}
	types, clientCount := p.source.parameterTypes, p.Statement.ParameterCount
	call := &Call{Prepared: p, transaction: t, role: t.environment.Role, zone: t.environment.TimeZone, arguments: make([]value.Value, len(types))}
	copy(call.arguments, arguments[:clientCount])
	for i := range p.Statement.Literals {
		var err error
		call.arguments[clientCount+i], err = p.parseLiteral(i, t.environment.TimeZone)
		if err != nil {
			return nil, err
		}
	}
	if err := t.bindArguments(call, call.arguments); err != nil {
		return nil, err
	}
	return call, nil
}

// parseLiteral returns the plain value of p.Statement.Literals[index].
func (p *Prepared) parseLiteral(index int, zone *time.Location) (value.Value, error) {
	slot, text := p.Statement.ParameterCount+index, p.Statement.Literals[index].Text
	literalType := p.source.parameterTypes[slot]
	parsed, err := value.ParseText(literalType, text, zone)
	// A malformed literal is an error even if its conversion is never evaluated.
	for kinds := p.source.literalKinds[slot]; len(kinds) > 0 && err == nil; kinds = kinds[1:] {
		_, err = value.ParseText(value.NewType(kinds[0]), text, zone)
	}
	if err != nil && literalType.IsPersonal {
		err = eval.RedactError(err)
	}
	return parsed, err
}

// bindArguments gives call its arguments, and replaces the personal ones among them by references.
func (t *Transaction) bindArguments(call *Call, arguments []value.Value) error {
	source, publicTypes := call.Prepared.source, call.Prepared.compiled.parameterTypes
	firstIndex := len(t.personalValues)
	for i, sourceType := range source.parameterTypes {
		if !sourceType.IsPersonal {
			continue
		}
		if t.personalValues == nil {
			t.personalValues = make([]value.Value, 0, len(arguments)-i)
		}
		t.personalValues = append(t.personalValues, arguments[i])
		plain, err := plan.CastValue(arguments[i], sourceType.Kind, publicTypes[i].Kind)
		if err != nil {
			return eval.RedactError(err)
		}
		arguments[i] = t.oracle.Bind(plain)
	}
	if call.hashInputs = nil; source.hashedForm != nil {
		var err error
		if arguments, err = t.replaceHashInputs(call, source.hashedForm, arguments); err != nil {
			return err
		}
	}
	if len(publicTypes) > len(arguments) {
		arguments = append(arguments, t.oracle.Bind(source.listOperationKinds()))
	}
	call.arguments, call.personalArguments = arguments, t.personalValues[firstIndex:]
	return nil
}

// acquireExecution returns an execution that continues the current attempt with call.
func (t *Transaction) acquireExecution(c *catalog.Catalog, store kv.Store, call *Call, mode eval.Mode) *execution {
	x, environment := t.engine.acquireExecution(c, store, mode), &t.environment
	x.Now, x.TimeZone, x.Role, x.Home = environment.Now, call.zone, call.role, environment.Home
	x.Interrupt, x.Oracle, x.Slots = environment.Interrupt, &t.oracle, call.arguments
	x.FetchTransactionStatus, x.RunAtGateway = environment.FetchTransactionStatus, environment.RunAtGateway
	x.ReadCommittedRow, x.UUIDKey = environment.ReadCommittedRow, environment.UUIDKey
	if x.Savepoints = t.attempt.savepoints; x.Savepoints != nil {
		x.Savepoints.Store, x.Store = store, x.Savepoints
	}
	x.Random, x.Budget, x.resultBytes, x.hasWrites = t.attempt.random, t.attempt.budget, t.attempt.resultBytes, t.attempt.hasWrites
	x.DetachedPartitions, x.Erasures, x.Copy, x.Portal = t.attempt.detachedPartitions, t.attempt.erasures, t.attempt.copy, call.Portal
	if x.StatementTime = 0; call.Prepared.ReadsStatementTime() {
		x.StatementTime = call.StatementTime
	}
	x.IsDeferredCall, x.Modifications, x.RowLocks = t.attempt.isDeferredCall, t.modifications, call.RowLocks
	if t.attempt.catalog == nil {
		x.SetSeed(environment.Seed)
	} else if c != nil && c.Version == t.attempt.catalog.Version {
		x.committedCatalog = t.attempt.committedCatalog
	}
	return x
}

// Run executes call on store, on which it first defines the transaction's personal values. The Result
// holds references until Reveal. Run returns kv.ErrStaleGuess if call.Prepared is not current in c.
func (t *Transaction) Run(c *catalog.Catalog, store kv.Store, call *Call, mode RunMode) (*Result, error) {
	s := call.Prepared.compiled
	if !s.dependencies.areCurrent(c) {
		return nil, kv.ErrStaleGuess
	}
	evalMode := eval.Reconnaissance
	refusesWrites := mode == ReadOnlyTransaction || mode == ReadUntilWrite
	if mode == ReadOnly || refusesWrites {
		evalMode = eval.ReadOnly
		if mode == ReadOnly && s.effects.HasWrites() || s.isDefinition() {
			return nil, sqlerr.New(sqlerr.ReadOnlySQLTransaction, "cannot write in a read-only transaction")
		}
	}
	x := t.acquireExecution(c, store, call, evalMode)
	defer t.engine.releaseExecution(x)
	x.IgnoresGuards = mode == ReconnaissanceWithoutGuards
	x.interpreter.ProbesBranches = mode == ReconnaissanceAllBranches || x.IgnoresGuards
	x.RefusesWrites, x.AbortsOnWrite, x.ReadsSnapshot = refusesWrites, mode == ReadUntilWrite, !t.hasRestarted
	x.IsDump, x.ReadLastValue, x.RefuseQueuedCalls = t.isDump && mode == ReadOnlyTransaction, readLastValue, refuseQueuedCalls
	x.ResolvedTexts = t.selectResolvedTexts(call.Prepared)
	t.oracle.DefineBound(store)
	modificationCount := x.Modifications.CountEntries()
	tagCount, err := x.runStatement(s, collectRows)
	t.attempt = attempt{
		catalog: x.Catalog, committedCatalog: x.committedCatalog, store: store, detachedPartitions: x.DetachedPartitions, copy: x.Copy,
		isDeferredCall: x.IsDeferredCall, erasures: x.Erasures,
		random: x.Random, budget: x.Budget, resultBytes: x.resultBytes, hasWrites: x.hasWrites, savepoints: x.Savepoints,
	}
	var result *Result
	if err == nil {
		result = call.Prepared.newResult(tagCount, &x.definition, x.takeRows(), x.Notices)
		t.trackLockedRows(x, call, result, modificationCount)
		t.recordUncheckedRoutine(x, call, c)
		if t.oracle.HasCopies() {
			result.oracle = &t.oracle
		}
	}
	if call.isDigestOutdated {
		t.renewDigest(call, result, err)
	}
	return result, err
}

// GetCatalog returns the catalog after the last Run, uncommitted DDL included, or nil if no call has run
// since NewTransaction or Restart. The next statement must be prepared and run against it.
func (t *Transaction) GetCatalog() *catalog.Catalog { return t.attempt.catalog }

// Restart prepares a new dry run of all calls. It resets the random state, the budgets and the set of
// memo entries in use. The outcome of each personal computation stays fixed.
func (t *Transaction) Restart() {
	t.attempt, t.hasRestarted = attempt{}, true
	t.modifications, t.lockedRelations = nil, nil
	t.oracle.Restart()
}

// Reveal replaces each reference in result: by its plain value if its home is the gateway's, and else
// by the text 'ref:<home>:<opaque>'. resolve must also know the values that Run defined on its Store.
// If it fails, the value was erased, and Reveal returns 40001.
func (t *Transaction) Reveal(result *Result, resolve func(txn.Reference) ([]byte, bool)) error {
	for _, row := range result.Rows {
		for i, v := range row {
			if !v.IsReference() {
				continue
			}
			reference := v.GetReference()
			if reference.Key != nil && reference.Key.GetHome() != t.environment.Home {
				// The column is text, or execution would have refused the row.
				row[i] = value.NewText(eval.FormatReference(t.engine.regionNames, reference))
				continue
			}
			data, isFound := resolve(reference.Reference)
			if !isFound {
				return t.explainMissingValue(reference)
			}
			plain, err := decodeResultValue(data, result.Columns[i])
			if err != nil {
				return err
			}
			row[i] = plain
			if t.isInteractive {
				t.personalValues = t.appendPersonalMembers(append(t.personalValues, plain), plain)
			}
		}
	}
	return nil
}

// explainMissingValue returns the error for a reference that the store of the last Run does not resolve.
func (t *Transaction) explainMissingValue(reference value.Reference) error {
	if t.attempt.store != nil {
		if err := t.attempt.store.CheckValue(reference.Reference, reference.Key); err != nil {
			return err
		}
	}
	return eval.NewErasedError()
}
