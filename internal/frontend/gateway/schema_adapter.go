package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/admission"
	"github.com/domicile-db/domicile/internal/frontend/functionlog"
	"github.com/domicile-db/domicile/internal/frontend/schemachange"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// memoryRetryDelay is the pause after a step for which other sessions left no memory.
const memoryRetryDelay = 200 * time.Millisecond

func (g *Gateway) newSchemaCoordinator() *schemachange.Coordinator {
	return &schemachange.Coordinator{
		Gateway: schemaGateway{g}, Topology: g.Topology, Self: g.Self, Region: g.region,
		StepTimeout: internalTimeout, CancelGrace: cancelGrace, UnavailableAfter: unavailableAfter,
	}
}

// schemaGateway implements schemachange.Gateway.
type schemaGateway struct{ *Gateway }

func (g schemaGateway) IsCaughtUp() bool { return g.Executor.IsCaughtUp() }

func (g schemaGateway) CheckReachable(home txn.Home) error { return g.checkReachable(home) }

func (g schemaGateway) NewUnavailableError(home txn.Home) error { return g.newUnavailableError(home) }

func (g schemaGateway) IsInView(region txn.Home) bool {
	return g.Executor.GetViewMembers().Contains(region)
}

func (g schemaGateway) LoadHomeCatalog() (txn.Era, *catalog.Catalog, error) {
	number := g.Executor.GetHomeEra()
	if cached := g.newestEra.Load(); cached != nil && cached.number == number {
		return number, cached.catalog, nil
	}
	_, c, err := g.LoadEra(number)
	return number, c, err
}

func (g schemaGateway) ReadExpiryClock() txn.Time {
	earlier, _ := g.readTimeBounds()
	return earlier
}

func (g schemaGateway) GuessRow(key txn.Key) (row.Row, error) { return g.guessRow(key) }

func (g schemaGateway) ScanOwnRows(ctx context.Context, span txn.Span, visit func(key txn.Key, stored row.Row, valueBytes int) error) error {
	s, pace := newSession(g.Gateway, &Settings{}), admission.ScanPace{}
	return g.scanOwnPages(ctx, shard.ReadRequest{Span: span, WithPersonal: true}, func(rows []shard.KeyVersion) (err error) {
		for i := 0; i < len(rows) && err == nil; i++ {
			err = visit(rows[i].Key, rows[i].Row, len(rows[i].Personal))
		}
		if err != nil {
			return err
		}
		return s.yieldToRequests(&pace)
	})
}

func (g schemaGateway) OmitPendingKeys(keys []txn.Key) []txn.Key {
	src := &source{session: newSession(g.Gateway, &Settings{})}
	return slices.DeleteFunc(keys, func(key txn.Key) bool {
		page, err := src.readPage(g.Self, &shard.ReadRequest{Span: txn.Span{Start: key}, Mode: shard.ReadGuessing, Limit: 1})
		return err != nil || page.Provenance.HasPendingWrite
	})
}

func (g schemaGateway) SubtractQuarantined(spans []txn.Span) []txn.Span {
	var written []txn.Span
	if quarantine := g.Executor.GetQuarantine(); quarantine != nil {
		for _, part := range quarantine.Parts {
			written = append(written, part.ListWrittenSpans()...)
		}
	}
	return txn.SubtractSpans(spans, shard.MergeSpans(written))
}

func (g schemaGateway) QueryInternal(token txn.Position, timeout time.Duration, calls ...sql.InternalCall) ([]value.Value, txn.Position, error) {
	s := newSession(g.Gateway, &Settings{StatementTimeout: timeout})
	s.JoinMemoryBudget()
	values, token, err := s.queryInternal(token, calls...)
	if s.ReleaseMemory(err) {
		err = cmp.Or(s.sleep(memoryRetryDelay), schemachange.ErrMemoryInUse)
	}
	return values, token, err
}

// schemaSession implements schemachange.Session.
type schemaSession struct{ *session }

func (s schemaSession) ObservePosition(position txn.Position) { s.observe(position) }

func (s schemaSession) CheckDeadline() error { return s.checkDeadline() }

func (s schemaSession) CheckInDoubtTimeout() error { return s.checkInDoubtTimeout(txn.Global) }

func (s schemaSession) CheckLockTimeout(start time.Time) error {
	return s.functions.checkLockTimeout(start)
}

func (s schemaSession) PausePolling() error { return s.functions.pause(pollInterval) }

func (s schemaSession) AwaitHomes(homes txn.HomeSet) error { return s.awaitHomes(homes) }

func (s schemaSession) LoadNewestCatalog() (txn.Era, *catalog.Catalog, error) {
	era, err := s.loadEra(max(s.gateway.getNewestEra(), s.token.Era))
	if err != nil {
		return 0, nil, err
	}
	return era.number, era.catalog, nil
}

// FindStageEnd skips the eras that the node has dropped, so after a long outage its result may be that of later DDL.
func (s schemaSession) FindStageEnd(id int64, stagedEra txn.Era) (txn.Position, bool) {
	for number := stagedEra + 1; number <= s.gateway.getNewestEra(); number++ {
		if era, err := s.gateway.loadDeliveredEra(number); err == nil && (era.catalog.Stage == nil || era.catalog.Stage.ID != id) {
			return era.global.GetModifiedAt(catalog.RelationID), true
		}
	}
	return txn.Position{}, false
}

func (s schemaSession) AwaitPosition(position txn.Position) error {
	return s.awaitOwnFrontier(position)
}

func (s schemaSession) QueryDetached(timeout, grace time.Duration, call sql.InternalCall) ([]value.Value, txn.Position, error) {
	type queryResult struct {
		values []value.Value
		token  txn.Position
		err    error
	}
	var results mailbox[queryResult]
	results.initialize(&s.requestContext, stageContention)
	go func(token txn.Position) {
		values, token, err := schemaGateway{s.gateway}.QueryInternal(token, timeout, call)
		results.put(queryResult{values, token, err})
	}(s.token)
	var deadline time.Time
	for !results.isFull() {
		if deadline.IsZero() && s.isCanceled.Load() {
			deadline = s.gateway.Now().Add(grace)
		}
		if !s.parkUntil(deadline) {
			return nil, s.token, cmp.Or(s.checkDeadline(), newShutdownError())
		}
	}
	return results.result.values, results.result.token, results.result.err
}

func (s schemaSession) WriteInternal(call sql.InternalCall) error {
	t, err := s.newInternalTransaction(call)
	if err == nil {
		_, err = s.writer.write(t)
	}
	return err
}

// schemaTransaction implements schemachange.Transaction.
type schemaTransaction struct {
	schemaSession
	open *interactiveTransaction
}

func (t schemaTransaction) GetBaseCatalog() *catalog.Catalog { return t.open.source.era.catalog }

func (t schemaTransaction) GetCatalog() *catalog.Catalog { return t.open.getCatalog(t.open.source.era) }

func (t schemaTransaction) GetRecorder() *workspace.Recorder { return t.open.recorder }

func (t schemaTransaction) ListCalls() []*sql.Call { return t.open.bound }

func (t schemaTransaction) HasIdempotencyKey() bool { return t.open.idempotencyKey != "" }

func (t schemaTransaction) GetStartTime() txn.Time { return t.open.sql.GetStartTime() }

func (t schemaTransaction) CountSavepoints() int { return t.open.sql.CountSavepoints() }

func (t schemaTransaction) RunInternalCall(internal sql.InternalCall) error {
	// The call does the pending work of DDL that ran before the transaction became READ ONLY.
	if original := t.settings; original.IsReadOnly {
		writable := *original
		writable.IsReadOnly, t.settings = false, &writable
		defer func() { t.settings = original }()
	}
	call, err := parseInternalCall(internal)
	if err == nil {
		_, err = t.runRecoverableCall(t.open, call)
	}
	return err
}

func (t schemaTransaction) ReuseDraws(callIndex int) {
	if calls := slices.Clone(t.open.calls[callIndex].functionCalls); len(calls) > 0 {
		for i := range calls {
			// Unlike a new attempt, ROLLBACK TO does not rewind the draws after a setval.
			calls[i].IsReusable = calls[i].IsReusable || calls[i].Kind == functionlog.Draw && calls[i].Failure == nil
		}
		t.effects.AddSpareResults(calls)
	}
}

func (t schemaTransaction) NoteDraw(definition *catalog.Sequence, drawn int64, order catalog.StatementOrder) {
	if sequences := t.getEffects().sequences; !sequences.IsFillDiscarded(order) {
		sequences.NoteDraw(definition, drawn, order)
	}
}

// HasBufferedReset is false in an interactive transaction, which publishes its calls before the commit.
func (t schemaTransaction) HasBufferedReset(definition catalog.Sequence) bool {
	return !t.open.isInteractive && t.effects != nil && t.effects.sequences.HasReset(&definition)
}

func (t schemaTransaction) WriteGlobalRecord() ([]*sql.Result, error) {
	return t.writer.writeOnce(&t.open.transaction)
}

func (t schemaTransaction) WriteHomedRecord(leading []sql.InternalCall, trailing sql.InternalCall) ([]*sql.Result, error) {
	added, err := t.newInternalTransaction(append(slices.Clip(leading), trailing)...)
	if err != nil {
		return nil, err
	}
	record, leadingCount := &t.open.transaction, len(leading)
	record.calls = slices.Concat(added.calls[:leadingCount], record.calls, added.calls[leadingCount:])
	record.bound = slices.Concat(added.bound[:leadingCount], record.bound, added.bound[leadingCount:])
	record.isGlobal, record.isStaged = false, true
	results, err := t.writer.writeOnce(record)
	if ticket := findTicket(err); ticket != nil {
		ticket.IsStaged = true
		err = ticket.NewError(sqlerr.Convert(err).Message)
	}
	return append([]*sql.Result{}, results[min(leadingCount, len(results)):]...), err
}

// runCall runs a client's call that is DDL or follows it.
func (t schemaTransaction) runCall(call Call) (*sql.Result, error) {
	if err := t.GetCatalog().CheckUnstaged(); err != nil {
		return nil, err
	}
	if t.open.schema == nil {
		t.open.schema = t.gateway.schemaChanges.BeginChange(t)
	}
	run := func() (*sql.Result, error) {
		earlierCallCount := len(t.listFunctionCalls())
		result, err := t.runRecoverableCall(t.open, call)
		if catalog.FindUnfilledTable(err) != "" {
			t.rewindFunctions(earlierCallCount) // the call runs again
		}
		return result, err
	}
	if call.Statement.Parsed.Kind == parser.DDL {
		t.deadline = time.Time{}
		return t.open.schema.RunDefinition(call.Statement.Parsed, run)
	}
	prepared := call.Statement.Prepared
	if !t.open.schema.HasExamined(prepared) {
		var err error
		if prepared, err = t.prepare(t.GetCatalog(), call.Statement); err == nil {
			err = t.open.schema.ExamineStatement(prepared)
		}
		if err != nil {
			return nil, err
		}
	}
	return t.open.schema.RunStatement(prepared, run)
}
