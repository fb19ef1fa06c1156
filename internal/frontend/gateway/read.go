package gateway

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/net/eventloop"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// snapshotReader runs a session's read-only transactions, and sends all its requests for rows and read indexes.
type snapshotReader struct {
	*session
	// confirmedSeal is the last read index of the region's own home.
	confirmedSeal txn.Seal
	// readFlush is nil until the first scheduleReadFlush.
	readFlush *eventloop.Task

	readIndexes mailbox[readclient.ReadIndex]
	readResults mailbox[shard.ReadResult]
}

func (r *snapshotReader) initialize(s *session) {
	r.session = s
	r.readIndexes.initialize(&s.requestContext, stageReadIndex)
	r.readResults.initialize(&s.requestContext, stageRowRead)
}

// read runs calls that do not write on one snapshot, without the log.
func (r *snapshotReader) read(calls []Call) ([]*sql.Result, error) {
	defer r.snapshotTime.Store(0)
	return r.checkDiscardedEffects(r.chooseSnapshotAndRead(&snapshot{}, calls))
}

// errMayWrite reports that a routine was replaced after its call was classified. The whole transaction must start again.
var errMayWrite = errors.New("a call may write")

// chooseSnapshotAndRead runs calls, restarting until p is valid for all that they read.
func (r *snapshotReader) chooseSnapshotAndRead(p *snapshot, calls []Call) ([]*sql.Result, error) {
	if r.settings.ReadMode == ReadStale {
		p.mode = shard.ReadWithoutWaiting
	}
	for earlierCallCount := len(r.listFunctionCalls()); ; {
		era, err := r.loadSnapshotEra(p)
		if err != nil {
			return nil, err
		}
		// A lagging home may hold the snapshot below the definitions by which the calls were described and classified.
		isLowered := p.ceiling != (txn.Position{})
		if err = r.preparePlans(era, p, calls); isLowered && err != nil && IsChangedPlanError(err) {
			// The new columns beside the old rows may be a state that never existed, so the next snapshot waits.
			*p = snapshot{}
			continue
		} else if r.tryLowerBelowStage(p, era, err) {
			continue
		} else if err != nil {
			r.observe(era.getCatalogPosition())
			return nil, err
		}
		p.refusesWrites = !r.settings.IsReadOnly && slices.ContainsFunc(p.plans, mayWrite)
		if p.refusesWrites && !isLowered {
			r.minimumEra = max(r.minimumEra, era.number)
			return nil, errMayWrite
		} else if p.refusesWrites && r.interactive != nil {
			*p = snapshot{}
			continue
		}
		if err := r.awaitReadIndex(p); err != nil {
			return nil, err
		}
		results, newest, err := r.readOnSnapshot(era, p, calls)
		switch {
		case errors.Is(err, errRestart), r.tryLowerBelowStage(p, era, err):
		case errors.Is(err, eval.ErrWriteReached):
			*p = snapshot{}
		case sqlerr.HasCode(err, sqlerr.SerializationFailure):
			// An erasure above the snapshot has removed a value. A newer snapshot has NULL there. In mode
			// stale a lagging home could hold every snapshot below the erasure, so this one waits.
			*p = snapshot{}
		default:
			r.observe(newest)
			r.observeDefinitions(era, p)
			return results, err
		}
		r.rewindFunctions(earlierCallCount)
		if err := r.checkDeadline(); err != nil {
			return nil, err
		}
	}
}

// tryLowerBelowStage moves p below the staged change of era if failure is due to its locks, and a lagging home has held p
// there although the change has ended. Its rows may have committed in era, so p cannot ignore the locks.
func (r *snapshotReader) tryLowerBelowStage(p *snapshot, era *eraState, failure error) bool {
	g, stage := r.gateway, era.catalog.Stage
	if stage == nil || p.ceiling == (txn.Position{}) || !catalog.IsLockedError(failure) {
		return false
	}
	// A current home soon passes the end of the change, whose start may be long ago.
	isAnyHomeLagging := slices.ContainsFunc(slices.Collect(g.Topology.GetHomes().All()), func(home txn.Home) bool {
		return g.getFrontier(home).Era <= era.number && !g.IsHomeCurrent(home)
	})
	if _, hasEnded := (schemaSession{r.session}).FindStageEnd(stage.ID, era.number); !hasEnded || !isAnyHomeLagging {
		return false
	}
	p.ceiling.Era = era.getCatalogPosition().Era - 1
	return true
}

// preparePlans starts an execution of calls in era on p.
func (r *snapshotReader) preparePlans(era *eraState, p *snapshot, calls []Call) error {
	p.covered, p.plans = 0, p.inlinePlans[:0]
	for _, call := range calls {
		prepared, err := r.prepare(era.catalog, call.Statement)
		if err != nil {
			return err
		}
		p.plans = append(p.plans, prepared)
	}
	return nil
}

// observeDefinitions raises the token to the DDL that an execution in era has used on p.
func (r *snapshotReader) observeDefinitions(era *eraState, p *snapshot) {
	if p.covered != 0 { // otherwise it has used no definition
		r.observe(era.getDefinitionsPosition(p.position))
	}
}

// getDefinitionsPosition returns the token for the DDL that an execution in e has used at snapshot.
func (e *eraState) getDefinitionsPosition(snapshot txn.Position) txn.Position {
	if position := e.getCatalogPosition(); position.Era <= snapshot.Era {
		return position
	}
	// The plans are the same at snapshot. A token above it would make the next read wait for the home that holds it back.
	return snapshot
}

// awaitReadIndex does the waits that nearly every fresh read has before it begins to execute. The execution then runs
// without parking, so its frames and objects stay in the processor's cache.
func (r *snapshotReader) awaitReadIndex(p *snapshot) error {
	g, src := r.gateway, source{session: r.session, snapshot: p}
	if r.settings.ReadMode != ReadFresh || p.sealed != 0 || src.IsPrefetching() || !slices.ContainsFunc(p.plans, (*sql.Prepared).HasDependencies) {
		return nil
	}
	return src.loadSeals(txn.NewHomeSet(g.region))
}

// loadSnapshotEra returns the era that the next execution on p runs in.
func (r *snapshotReader) loadSnapshotEra(p *snapshot) (*eraState, error) {
	if p.ceiling != (txn.Position{}) {
		return r.loadEra(p.ceiling.Era)
	}
	era, err := r.loadCurrentEra()
	if err == nil && era.number < p.floor.Era {
		return r.loadEra(p.floor.Era)
	}
	return era, err
}

// readExecution is the memory of one execution of read-only calls. No result or callback refers to it, so each read of
// a batch can use the memory that the previous one left in the processor's cache.
type readExecution struct {
	source      source
	transaction sql.Transaction
	store       workspace.Resolver
}

var readExecutions = sync.Pool{New: func() any { return &readExecution{} }}

// readOnSnapshot executes calls once. newest is the newest version that they examined.
func (r *snapshotReader) readOnSnapshot(era *eraState, p *snapshot, calls []Call) (results []*sql.Result, newest txn.Position, err error) {
	x := readExecutions.Get().(*readExecution)
	src := &x.source
	src.session, src.era, src.snapshot, r.source = r.session, era, p, src
	results, err = r.runReads(x, calls)
	if p.covered == 0 && !sqlerr.HasCode(err, sqlerr.HomeUnavailable) && slices.ContainsFunc(p.plans, (*sql.Prepared).HasDependencies) {
		// No row was read, but the definitions that were used must be current too.
		err = cmp.Or(src.coverHome(txn.Global), err)
	}
	newest, *x = src.newest, readExecution{}
	readExecutions.Put(x)
	return results, newest, err
}

func (r *snapshotReader) runReads(x *readExecution, calls []Call) ([]*sql.Result, error) {
	src, t, store := &x.source, &x.transaction, &x.store
	*t, *store = *r.gateway.Engine.NewTransaction(r.newEnvironment()), *workspace.NewResolver(src)
	r.restartExecution(store)
	results := make([]*sql.Result, 0, len(calls))
	mode := sql.ReadOnly
	if r.settings.IsReadOnly {
		mode = sql.ReadOnlyTransaction
	} else if src.snapshot.refusesWrites {
		mode = sql.ReadUntilWrite
	}
	for i, call := range calls {
		bound, err := r.bindArguments(t, src.era.catalog, src.snapshot.plans[i], call, calls)
		if err != nil {
			return results, err
		}
		src.running = runningCalls{transaction: t, catalog: src.era.catalog, calls: calls[i:]}
		restoreSettings := r.applyCallSettings(&calls[i])
		result, err := t.Run(src.era.catalog, store, bound, mode)
		restoreSettings()
		if err == nil {
			err = t.Reveal(result, store.Resolve)
		}
		if err == nil {
			err = r.chargeResult(store, result)
		}
		if err != nil {
			return results, err
		}
		results = append(results, result)
	}
	return results, nil
}
