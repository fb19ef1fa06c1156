package gateway

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// read runs calls that do not write on one snapshot, without the log.
func (s *session) read(calls []Call) ([]*sql.Result, error) {
	defer s.snapshotTime.Store(0)
	return s.chooseSnapshotAndRead(&snapshot{}, calls)
}

// errMayWrite reports that a routine was replaced after its call was classified. The whole transaction must start again.
var errMayWrite = errors.New("a call may write")

// chooseSnapshotAndRead runs calls, restarting until p is valid for all that they read.
func (s *session) chooseSnapshotAndRead(p *snapshot, calls []Call) ([]*sql.Result, error) {
	if s.settings.ReadMode == ReadStale {
		p.mode = shard.ReadWithoutWaiting
	}
	for earlierCallCount := len(s.listFunctionCalls()); ; {
		era, err := s.loadSnapshotEra(p)
		if err != nil {
			return nil, err
		}
		// A lagging home may hold the snapshot below the definitions by which the calls were described and classified.
		isLowered := p.ceiling != (txn.Position{})
		if err = s.preparePlans(era, p, calls); isLowered && err != nil && IsChangedPlanError(err) {
			// The new columns beside the old rows may be a state that never existed, so the next snapshot waits.
			*p = snapshot{}
			continue
		} else if s.tryLowerBelowStage(p, era, err) {
			continue
		} else if err != nil {
			s.observe(era.getCatalogPosition())
			return nil, err
		}
		p.refusesWrites = !s.settings.IsReadOnly && slices.ContainsFunc(p.plans, mayWrite)
		if p.refusesWrites && !isLowered {
			s.minimumEra = max(s.minimumEra, era.number)
			return nil, errMayWrite
		} else if p.refusesWrites && s.interactive != nil {
			*p = snapshot{}
			continue
		}
		if err := s.awaitReadIndex(p); err != nil {
			return nil, err
		}
		results, newest, err := []*sql.Result(nil), txn.Position{}, errNotForwarded
		if !p.refusesWrites {
			results, newest, err = s.forwardReads(era, p, calls)
		}
		if errors.Is(err, errNotForwarded) {
			results, newest, err = s.readOnSnapshot(era, p, calls)
		}
		switch {
		case errors.Is(err, errRestart), s.tryLowerBelowStage(p, era, err):
		case errors.Is(err, eval.ErrWriteReached):
			*p = snapshot{}
		case sqlerr.HasCode(err, sqlerr.SerializationFailure):
			// An erasure above the snapshot has removed a value. A newer snapshot has NULL there. In mode
			// stale a lagging home could hold every snapshot below the erasure, so this one waits.
			*p = snapshot{}
		default:
			s.observe(newest)
			s.observeDefinitions(era, p)
			return results, err
		}
		s.rewindFunctions(earlierCallCount)
		if err := s.checkDeadline(); err != nil {
			return nil, err
		}
	}
}

// tryLowerBelowStage moves p below the staged change of era if failure is due to its locks, and a lagging home has held p
// there although the change has ended. Its rows may have committed in era, so p cannot ignore the locks.
func (s *session) tryLowerBelowStage(p *snapshot, era *eraState, failure error) bool {
	g, stage := s.gateway, era.catalog.Stage
	if stage == nil || p.ceiling == (txn.Position{}) || !catalog.IsLockedError(failure) {
		return false
	}
	// A current home soon passes the end of the change, whose start may be long ago.
	isAnyHomeLagging := slices.ContainsFunc(slices.Collect(g.Topology.GetHomes().All()), func(home txn.Home) bool {
		return g.getFrontier(home).Era <= era.number && !g.IsHomeCurrent(home)
	})
	if _, hasEnded := (schemaSession{s}).FindStageEnd(stage.ID, era.number); !hasEnded || !isAnyHomeLagging {
		return false
	}
	p.ceiling.Era = era.getCatalogPosition().Era - 1
	return true
}

// preparePlans starts an execution of calls in era on p.
func (s *session) preparePlans(era *eraState, p *snapshot, calls []Call) error {
	p.covered, p.plans = 0, p.inlinePlans[:0]
	for _, call := range calls {
		prepared, err := s.prepare(era.catalog, call.Statement)
		if err != nil {
			return err
		}
		p.plans = append(p.plans, prepared)
	}
	return nil
}

// observeDefinitions raises the token to the DDL that an execution in era has used on p.
func (s *session) observeDefinitions(era *eraState, p *snapshot) {
	if p.covered == 0 {
		return // it has used no definition
	}
	position := era.getCatalogPosition()
	if position.Era > p.position.Era {
		// The plans are the same at p. A token above it would make the next read wait for the home that holds p back.
		position = p.position
	}
	s.observe(position)
}

// awaitReadIndex does the waits that nearly every fresh read has before it begins to execute. The execution then runs
// without parking, so its frames and objects stay in the processor's cache.
func (s *session) awaitReadIndex(p *snapshot) error {
	g, src := s.gateway, source{session: s, snapshot: p}
	if s.settings.ReadMode != ReadFresh || p.sealed != 0 || src.IsPrefetching() || !slices.ContainsFunc(p.plans, (*sql.Prepared).HasDependencies) {
		return nil
	}
	return src.loadSeals(txn.NewHomeSet(g.region))
}

// loadSnapshotEra returns the era that the next execution on p runs in.
func (s *session) loadSnapshotEra(p *snapshot) (*eraState, error) {
	if p.ceiling != (txn.Position{}) {
		return s.loadEra(p.ceiling.Era)
	}
	era, err := s.loadCurrentEra()
	if err == nil && era.number < p.floor.Era {
		return s.loadEra(p.floor.Era)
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
func (s *session) readOnSnapshot(era *eraState, p *snapshot, calls []Call) (results []*sql.Result, newest txn.Position, err error) {
	x := readExecutions.Get().(*readExecution)
	src := &x.source
	src.session, src.era, src.snapshot, s.source = s, era, p, src
	results, err = s.runReads(x, calls)
	if p.covered == 0 && !sqlerr.HasCode(err, sqlerr.HomeUnavailable) && slices.ContainsFunc(p.plans, (*sql.Prepared).HasDependencies) {
		// No row was read, but the definitions that were used must be current too.
		err = cmp.Or(src.coverHome(txn.Global), err)
	}
	newest, *x = src.newest, readExecution{}
	readExecutions.Put(x)
	return results, newest, err
}

func (s *session) runReads(x *readExecution, calls []Call) ([]*sql.Result, error) {
	src, t, store := &x.source, &x.transaction, &x.store
	*t, *store = *s.gateway.Engine.NewTransaction(s.newEnvironment()), *workspace.NewResolver(src)
	s.restartExecution(store)
	results := make([]*sql.Result, 0, len(calls))
	mode := sql.ReadOnly
	if s.settings.IsReadOnly {
		mode = sql.ReadOnlyTransaction
	} else if src.snapshot.refusesWrites {
		mode = sql.ReadUntilWrite
	}
	for i, call := range calls {
		bound, err := s.bindArguments(t, src.era.catalog, src.snapshot.plans[i], call, calls)
		if err != nil {
			return results, err
		}
		src.running = runningCalls{transaction: t, catalog: src.era.catalog, calls: calls[i:]}
		restoreSettings := s.applyCallSettings(&calls[i])
		result, err := t.Run(src.era.catalog, store, bound, mode)
		restoreSettings()
		if err == nil {
			err = t.Reveal(result, store.Resolve)
		}
		if err == nil {
			err = s.chargeResult(store, result)
		}
		if err != nil {
			return results, err
		}
		results = append(results, result)
	}
	return results, nil
}
