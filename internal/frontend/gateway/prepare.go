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

func newSnapshotTooOldError() error {
	return sqlerr.New(sqlerr.SnapshotTooOld, "snapshot too old")
}

// loadEra returns the state of an era, waiting for the global log to deliver it.
func (s *session) loadEra(number txn.Era) (*eraState, error) {
	if err := s.awaitEra(number); err != nil {
		return nil, err
	}
	return s.gateway.loadDeliveredEra(number)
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
func (s *session) loadCurrentEra() (*eraState, error) {
	number := s.gateway.Executor.GetHomeEra()
	if s.settings.ReadMode != ReadStale {
		number = max(number, s.token.Era)
	}
	return s.loadEra(number)
}

// prepareCurrent compiles statement for the current era.
func (s *session) prepareCurrent(statement *Statement) (*sql.Prepared, error) {
	era, err := s.loadCurrentEra()
	if err != nil {
		return nil, err
	}
	prepared, err := s.prepare(era.catalog, statement)
	if err == nil || s.settings.ReadMode != ReadFresh {
		return prepared, err
	}
	// Another gateway of this region may just have acknowledged the DDL that the statement needs.
	index, indexErr := s.fetchReadIndex(txn.NewHomeSet(s.gateway.region))
	if indexErr != nil || index[s.gateway.region].Era <= era.number {
		return nil, err
	}
	s.observe(txn.Position{Era: index[s.gateway.region].Era})
	return s.prepareCurrent(statement)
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
	prepared, err := s.gateway.Engine.Prepare(c, statement.Parsed, statement.ParameterOIDs)
	if err != nil || previous == nil {
		return prepared, err
	}
	if oids := listParameterOIDs(previous); !slices.Equal(listParameterOIDs(prepared), oids) {
		// As in PostgreSQL, the parameters keep their types when a column is widened.
		if prepared, err = s.gateway.Engine.Prepare(c, statement.Parsed, oids); err != nil {
			return nil, newChangedPlanError()
		}
	}
	if !slices.Equal(prepared.Columns, previous.Columns) {
		return nil, newChangedPlanError()
	}
	return prepared, nil
}

// newChangedPlanError has the message on which drivers prepare a statement again.
func newChangedPlanError() error {
	return sqlerr.New(sqlerr.FeatureNotSupported, "cached plan must not change result type")
}

func listParameterOIDs(prepared *sql.Prepared) []uint32 {
	oids := make([]uint32, len(prepared.ParameterTypes))
	for i, parameterType := range prepared.ParameterTypes {
		oids[i] = parameterType.OID()
	}
	return oids
}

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
