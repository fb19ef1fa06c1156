package gateway

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// eraState is the catalog and the global tables in one era.
type eraState struct {
	number  txn.Era
	global  *globallog.Snapshot
	catalog *catalog.Catalog
}

// getCatalogPosition returns the position of the last change of e.catalog.
func (e *eraState) getCatalogPosition() txn.Position {
	return e.global.GetModifiedAt(catalog.RelationID)
}

func newSnapshotTooOldError() error {
	return sqlerr.New(sqlerr.SnapshotTooOld, "snapshot too old")
}

// loadEra returns the state of an era, waiting for the global log to deliver it.
func (c *requestContext) loadEra(number txn.Era) (*eraState, error) {
	if err := c.awaitEra(number); err != nil {
		return nil, err
	}
	return c.gateway.loadDeliveredEra(number)
}

func (g *Gateway) loadDeliveredEra(number txn.Era) (*eraState, error) {
	cached := g.newestEra.Load()
	if cached != nil && cached.number == number {
		return cached, nil
	}
	era := &eraState{number: number, global: g.Executor.GetGlobalSnapshot(number)}
	if era.global == nil {
		return nil, newSnapshotTooOldError()
	}
	var err error
	if era.catalog, err = g.Engine.LoadCatalog(workspace.NewBuffer(era.global)); err != nil {
		return nil, err
	}
	if number == g.Executor.GetHomeEra() {
		g.newestEra.Store(era)
	}
	return era, nil
}

// loadCurrentEra returns the era in which this session's next transaction is expected to run.
func (s *session) loadCurrentEra() (*eraState, error) { return s.loadEra(s.getCurrentEraNumber()) }

func (s *session) getCurrentEraNumber() txn.Era {
	number := max(s.gateway.Executor.GetHomeEra(), s.minimumEra)
	if s.settings.ReadMode != ReadStale {
		number = max(number, s.token.Era)
	}
	return number
}

// prepareCurrent compiles statement for the current era. It confirms that era for a statement whose arguments may be
// logged, and for others according to policy.
func (s *session) prepareCurrent(statement *Statement, policy eraPolicy) (*sql.Prepared, error) {
	era, err := s.loadCurrentEra()
	if err != nil {
		return nil, err
	}
	prepared, failure := s.prepare(era.catalog, statement)
	needsConfirmation := s.settings.ReadMode == ReadFresh
	if failure == nil {
		needsConfirmation = mayWrite(prepared) || prepared.TakesAdvisoryLock || policy == confirmForAll && prepared.HasDependencies()
		if policy == overlapDryRun && s.tryAdoptProvisionalEra(prepared, era.number) {
			return prepared, nil
		}
	}
	if needsConfirmation {
		if err := s.confirmEra(); err != nil {
			return nil, err
		} else if s.minimumEra > era.number {
			return s.prepareCurrent(statement, policy)
		}
	}
	if failure != nil {
		s.observe(era.getCatalogPosition())
	}
	return prepared, failure
}

// prepare returns the plan of statement for a committed catalog, and keeps it in statement.
func (s *session) prepare(c *catalog.Catalog, statement *Statement) (*sql.Prepared, error) {
	prepared, err := s.compile(c, statement)
	if err == nil {
		statement.Prepared = prepared
	}
	return prepared, err
}

// compile returns the plan of statement for c. The client relies on the types that it was told, so
// they must not change.
func (s *session) compile(c *catalog.Catalog, statement *Statement) (*sql.Prepared, error) {
	previous := statement.Prepared
	if previous != nil && previous.IsCurrent(c) {
		return previous, nil
	}
	if statement.ColumnQuery != nil {
		if err := s.checkColumnOrder(c, statement.ColumnQuery); err != nil {
			return nil, err
		}
	}
	prepared, err := s.gateway.Engine.Prepare(c, statement.Parsed, statement.ParameterOIDs, statement.PersonalIndexes...)
	if err != nil || !statement.isDescribed {
		return prepared, err
	}
	if statement.ColumnQuery != nil && FindDeclassifiedParameter(previous, prepared) >= 0 {
		return nil, ErrChangedColumns
	}
	prepared, isKept := s.gateway.Engine.KeepParameterTypes(prepared, previous, statement.PersonalIndexes)
	if !isKept {
		return nil, newChangedPlanError()
	}
	columns, expected := prepared.Columns, previous.Columns
	if statement.RequiredColumns != nil {
		columns, expected = RemoveAddedColumns(statement, columns, slices.Clone(columns)), statement.RequiredColumns
	}
	if !statement.AllowsNewColumns && !slices.EqualFunc(columns, expected, sql.Column.IsCompatible) {
		return nil, newChangedPlanError()
	}
	return prepared, nil
}

// RemoveAddedColumns deletes from fields, which is parallel to columns, those whose names are not in statement.RequiredColumns.
func RemoveAddedColumns[T any](statement *Statement, columns []sql.Column, fields []T) []T {
	kept, required := fields[:0], statement.RequiredColumns
	for index, column := range columns {
		hasSameName := func(other sql.Column) bool { return other.Name == column.Name }
		if len(kept) < len(required) && hasSameName(required[len(kept)]) || slices.ContainsFunc(required, hasSameName) {
			kept = append(kept, fields[index])
		}
	}
	return kept
}

// ErrChangedColumns is the error of a statement whose ColumnQuery is outdated. Outside Begin nothing has been applied, and
// the caller can execute the calls again with new statements.
var ErrChangedColumns error = sqlerr.New(sqlerr.SerializationFailure, "a concurrent schema change has changed the columns of COPY")

// checkColumnOrder returns ErrChangedColumns unless each described column of query has the same name, type, source and index in c.
func (s *session) checkColumnOrder(c *catalog.Catalog, query *Statement) error {
	current, err := s.gateway.Engine.Prepare(c, query.Parsed, nil)
	if err != nil {
		return err
	}
	expected := query.Prepared.Columns
	if !current.StartsWithColumnsOf(query.Prepared) || !slices.EqualFunc(current.Columns[:len(expected)], expected, sql.Column.IsCompatible) {
		return ErrChangedColumns
	}
	return nil
}

// FindDeclassifiedParameter returns the index of a parameter that is personal in previous and shared in current, or -1.
func FindDeclassifiedParameter(previous, current *sql.Prepared) int {
	for index := range min(len(previous.ParameterTypes), len(current.ParameterTypes)) {
		if previous.ParameterTypes[index].IsPersonal && !current.ParameterTypes[index].IsPersonal {
			return index
		}
	}
	return -1
}

// newChangedPlanError has the message and the routine on which drivers prepare a statement again.
func newChangedPlanError() error {
	failure := sqlerr.New(sqlerr.FeatureNotSupported, "cached plan must not change result type")
	failure.Routine = changedPlanRoutine
	return failure
}

const changedPlanRoutine = "RevalidateCachedQuery"

// IsChangedPlanError reports whether err says that the result type of a prepared statement has changed.
func IsChangedPlanError(err error) bool { return sqlerr.Convert(err).Routine == changedPlanRoutine }

// getCatalog returns the catalog that the next call of t sees: that of era, with t's own DDL.
func (t *transaction) getCatalog(era *eraState) *catalog.Catalog {
	if own := t.sql.GetCatalog(); own != nil && (t.isGlobal || t.isStaged) {
		return own
	}
	return era.catalog
}

// prepareInTransaction returns the plan of statement as the next call of t.
func (s *session) prepareInTransaction(t *transaction, era *eraState, statement *Statement) (*sql.Prepared, error) {
	return s.prepare(t.getCatalog(era), statement)
}
