package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/erasureguard"
	"github.com/domicile-db/domicile/internal/frontend/schemachange"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// interactiveTransaction runs on a snapshot. At commit its calls are sequenced as
// one record, which commits if each call gives the result that the client saw.
type interactiveTransaction struct {
	transaction
	// source and recorder are nil until the first call.
	source    *source
	recorder  *workspace.Recorder
	startedAt time.Time
	// importedPosition is that of SET TRANSACTION SNAPSHOT, or zero.
	importedPosition txn.Position
	// keyCheckPosition is the snapshot at the last check of idempotencyKey.
	keyCheckPosition txn.Position
	// readMode is the one that chose the snapshot.
	readMode ReadMode
	writes   bool
	// hasUsedDefinitions is set by a client's call whose plan depends on the catalog.
	hasUsedDefinitions bool
	// hasCatalogError is set by an error that the catalog may have caused and that ROLLBACK TO may undo.
	hasCatalogError bool
	// writesGlobalRows excludes DDL.
	writesGlobalRows bool
	// globalSavepointCount counts the savepoints that precede the first of those writes and still exist.
	globalSavepointCount int
	// hasUndoneGlobalWrites is set once ROLLBACK TO has undone all of them.
	hasUndoneGlobalWrites bool
	// schema is nil until the first DDL.
	schema *schemachange.Change
	// writeRefusal is why an earlier call could run only outside the log, if one could.
	writeRefusal error
	// restoreAttempt returns t.sql to its state before the running call. It is set while t has a savepoint.
	restoreAttempt func()
	// pipeline holds the calls of the request in progress.
	pipeline []Call
}

// Begin implements Session.
func (s *session) Begin() {
	s.interactive = &interactiveTransaction{transaction: s.newTransaction()}
	s.interactive.isInteractive, s.interactive.hasSettledCalls = true, true
}

// Rollback implements Session.
func (s *session) Rollback() {
	s.interactive = nil
	s.storeMemory.ShrinkTo(0)
	s.snapshotTime.Store(0)
}

func (s *session) commitInteractive() error {
	t := s.interactive
	s.Rollback()
	if t == nil || !t.writes {
		return nil
	}
	if t.schema != nil && t.isGlobal {
		s.deadline = time.Time{}
		return s.commitWithRebase(t)
	}
	// The dry run builds its own store.
	t.source, t.recorder = nil, nil
	if t.hasUndoneGlobalWrites && !t.isGlobal {
		call, err := parseInternalCall(sql.NewGlobalOverlay())
		if err != nil {
			return err
		}
		t.calls, t.bound = slices.Insert(t.calls, 0, call), slices.Insert(t.bound, 0, nil)
	}
	_, err := s.writer.writeOnce(&t.transaction)
	return err
}

// newCurrentSource returns a source without an era, at the position that the read mode requires apart from the token.
func (s *session) newCurrentSource() (*source, error) {
	g := s.gateway
	p := &snapshot{covered: g.Topology.GetHomes().With(txn.Global), isFixed: true}
	src := &source{session: s, snapshot: p, samples: &erasureguard.Samples{}}
	homes := txn.NewHomeSet(g.region)
	if s.settings.ReadMode == ReadFresh {
		homes = g.Topology.GetHomes()
	}
	if err := src.loadSeals(homes); err != nil {
		return nil, err
	}
	p.position = p.findHighestPosition(g.ReadClock(), g.region, homes)
	return src, nil
}

// openSnapshot fixes t's snapshot. The client sees results before all homes are known, so in mode
// fresh it is at or above the read index of every home that is not ahead of the clock. In mode stale only calls, the first
// request, is sure not to wait for another region.
func (s *session) openSnapshot(t *interactiveTransaction, calls []Call) error {
	src, err := s.newCurrentSource()
	if err != nil {
		return err
	}
	g, p := s.gateway, src.snapshot
	if t.importedPosition != (txn.Position{}) {
		p.position = t.importedPosition
	} else if s.settings.ReadMode != ReadStale {
		p.position = txn.MaxPosition(p.position, s.token)
	} else {
		// A trial run finds the position at which the first calls wait for nothing. The real run reports errors.
		var trial snapshot
		token, earlierCallCount := s.token, len(s.listFunctionCalls())
		_, err := s.reader.chooseSnapshotAndRead(&trial, calls)
		s.token = token // the client sees nothing of the trial
		s.rewindFunctions(earlierCallCount)
		if err == nil && trial.covered != 0 {
			p.position = trial.position
		} else if err := s.checkDeadline(); err != nil {
			return err
		}
	}
	if src.era, err = s.loadEra(p.position.Era); err != nil {
		return err
	}
	if t.importedPosition != (txn.Position{}) {
		if err := s.authorizeImport(src.era); err != nil {
			return err
		}
	}
	s.snapshotTime.Store(int64(max(p.position.Time, 1)))
	t.startedAt, t.readMode = g.Now(), s.settings.ReadMode
	if t.sql.HasSavepoint() {
		// The savepoints refer to t.recorder, which reads t.source.
		t.source.snapshot, t.source.era = p, src.era
		return nil
	}
	t.source = src
	s.replaceRecorder(t)
	return nil
}

func (s *session) executeInteractive(calls []Call) ([]*sql.Result, error) {
	t := s.interactive
	t.sql.SetRole(s.settings.Role)
	t.sql.SetTimeZone(s.settings.TimeZone)
	t.sql.SetDump(s.settings.IsDump)
	if t.source == nil {
		if err := s.openSnapshot(t, calls); err != nil {
			return nil, err
		}
	} else if s.settings.ReadMode < t.readMode && t.isSnapshotUnused() && !t.hasCatalogError {
		// If t keeps its snapshot, runInteractiveCall refuses the reads.
		if _, err := s.tryMoveSnapshot(t); err != nil {
			return nil, err
		}
	} else {
		t.source.expireValues()
	}
	hasExpired := func() bool { return s.gateway.measureSince(t.startedAt) > shard.MaxSnapshotAge }
	if len(calls) > 0 && calls[0].EncodedArguments != "" && hasExpired() && !s.tryRenewSnapshot(t) {
		return nil, cmp.Or(s.checkDeadline(), newSnapshotTooOldError())
	} else if hasExpired() {
		return nil, newSnapshotTooOldError()
	}
	t.pipeline = calls
	defer func() {
		t.pipeline = nil
		s.observe(t.source.newest)
		s.reader.observeDefinitions(t.source.era, t.source.snapshot)
		t.source.finishCalls()
	}()
	results := make([]*sql.Result, 0, len(calls))
	for i, call := range calls {
		t.source.running = runningCalls{transaction: t.sql, catalog: t.getCatalog(t.source.era), calls: calls[i:]}
		restoreSettings := s.applyCallSettings(&calls[i])
		result, err := s.runRestartableCall(t, call)
		restoreSettings()
		if err = cmp.Or(s.recheckInteractiveKey(t), err); err == nil {
			// A value that an earlier statement computed is in no row that this one has read.
			result.PersonalOrigins = result.ListPersonalOrigins(s.gateway.region)
			if result.MayDisclose {
				err = t.source.checkErasures([]sql.PersonalOrigin{{}})
			} else {
				err = t.source.checkErasures(result.PersonalOrigins)
			}
		}
		if err == nil {
			err = t.sql.Reveal(result, t.recorder.Resolve)
		}
		if err == nil {
			err = s.chargeResult(&t.recorder.Resolver, result)
		}
		if err != nil {
			_ = t.recorder.ReportMemory(0)
			return results, err
		}
		results = append(results, result)
	}
	return results, nil
}

func (s *session) runInteractiveCall(t *interactiveTransaction, call Call) (*sql.Result, error) {
	c := t.getCatalog(t.source.era)
	prepared, err := s.prepareInTransaction(&t.transaction, t.source.era, call.Statement)
	if err != nil {
		return nil, err
	}
	writes, earlierCallCount := mayWrite(prepared), len(s.listFunctionCalls())
	usesDefinitions := prepared.HasDependencies() && !prepared.Statement.IsInternal
	s.source, t.hasUsedDefinitions = t.source, t.hasUsedDefinitions || usesDefinitions
	if s.settings.ReadMode < t.readMode && !writes && usesDefinitions {
		return nil, sqlerr.New(sqlerr.ActiveSQLTransaction, "the snapshot of this transaction was taken in a weaker domicile.read_mode").
			WithHint("Set the mode before any query of the transaction.")
	}
	if s.settings.IsReadOnly && (writes || prepared.LocksRows || s.settings.IsDump && !prepared.Statement.IsInternal) {
		return s.runWithoutWrites(t, c, prepared, call)
	}
	if writes {
		if err := s.checkInteractiveKey(&t.transaction, call); err != nil {
			return nil, err
		}
	}
	if call.original == nil {
		if err := s.argumentMemory.Grow(measureCall(call)); err != nil {
			return nil, err
		}
	}
	bound, err := s.bindArguments(t.sql, c, prepared, call, t.pipeline)
	if err != nil {
		return nil, err
	}
	t.writes, t.isGlobal = t.writes || writes, t.isGlobal || prepared.WritesGlobal
	if !t.writesGlobalRows {
		t.globalSavepointCount = t.sql.CountSavepoints()
	}
	t.writesGlobalRows = t.writesGlobalRows || prepared.WritesGlobal && prepared.Statement.Kind != parser.DDL
	t.source.recordOrigins = writes

	var result *sql.Result
	if t.writes || t.writeRefusal == nil {
		if prepared.LocksRows && t.isInteractive && s.isClient {
			result, err = s.runLockingCall(t, bound)
		} else {
			result, err = t.sql.Run(c, t.recorder, bound, sql.Reconnaissance)
		}
		// A record has budgets and cannot sort on personal values, but a read-only transaction can.
		if sqlerr.HasCode(err, sqlerr.FeatureNotSupported) || sqlerr.HasCode(err, sqlerr.ProgramLimitExceeded) {
			t.writeRefusal = err
		}
	}
	if t.writesGlobalRows && t.schema == nil && prepared.Statement.IsInternal {
		// ROLLBACK TO has only undone the homed writes of a refused call.
		t.recorder.GetAccesses().KeepHomes(0)
		t.noteSavepointChange(err == nil && prepared.IsSavepointRollback())
	}
	if prepared.Statement.IsInternal {
		defer func() { s.rowLocks.noteSavepointChange(t.sql.CountSavepoints(), prepared.IsSavepointRollback()) }()
	}
	switch {
	case t.writeRefusal != nil && t.writes:
		return nil, t.writeRefusal
	case t.writeRefusal != nil:
		s.rewindFunctions(earlierCallCount)
		return t.sql.Run(c, t.recorder, bound, sql.ReadOnly)
	case t.writesGlobalRows && t.recorder.GetAccesses().CollectHomes() != 0:
		return nil, globallog.NewHomedAccessError()
	case err != nil && (!t.sql.HasSavepoint() || !t.sql.ExpectFailure(bound, err)):
		return nil, err
	case err == nil && t.isInteractive:
		t.sql.ExpectResult(bound, result)
	}
	if t.isInteractive {
		call.Arguments, call.EncodedArguments, call.Settings, call.original = nil, "", nil, nil // it is never bound again
	} else if prepared.Statement.IsInternal {
		call.inheritedAccess = s.settings.Access
	}
	call.functionCalls = slices.Clone(s.listFunctionCalls()[earlierCallCount:])
	t.calls, t.bound = append(t.calls, call), append(t.bound, bound)
	return result, err
}

// noteSavepointChange follows SAVEPOINT, RELEASE and ROLLBACK TO in t, which has written global rows.
func (t *interactiveTransaction) noteSavepointChange(isRollback bool) {
	if count := t.sql.CountSavepoints(); count <= t.globalSavepointCount {
		if t.globalSavepointCount = count; isRollback && t.schema == nil {
			t.isGlobal, t.writesGlobalRows, t.hasUndoneGlobalWrites = false, false, true
		}
	}
}

// runWithoutWrites runs a call that may write or lock rows, or is part of a dump, while t is READ ONLY. A replay would not refuse its
// writes, so t cannot be sequenced afterwards.
func (s *session) runWithoutWrites(t *interactiveTransaction, c *catalog.Catalog, prepared *sql.Prepared, call Call) (*sql.Result, error) {
	bound, err := s.bindArguments(t.sql, c, prepared, call, t.pipeline)
	if err != nil {
		return nil, err
	}
	result, err := t.sql.Run(c, t.recorder, bound, sql.ReadOnlyTransaction)
	if !sqlerr.HasCode(err, sqlerr.ReadOnlySQLTransaction) {
		t.writeRefusal = sqlerr.NewUnsupported("a write in a transaction that also calls, while it is READ ONLY, a routine that may write or lock rows")
		if t.writes {
			return nil, t.writeRefusal
		}
	}
	return result, err
}
