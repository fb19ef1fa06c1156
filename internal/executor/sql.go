package executor

import (
	"github.com/domicile-db/domicile/internal/globallog"
	"github.com/domicile-db/domicile/internal/kv"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/txn"
	"github.com/domicile-db/domicile/internal/workspace"
)

// NewSQLEvaluator returns the evaluator of SQL programs for one Executor.
func NewSQLEvaluator(engine *sql.Engine) globallog.Evaluator {
	// Consecutive transactions nearly always share an era.
	var cachedFor *globallog.Snapshot
	var cached *catalog.Catalog
	return func(global *globallog.Snapshot, store kv.Store, program []byte, encodeResults bool) ([]byte, bool, error) {
		if global != cachedFor {
			loaded, err := engine.LoadCatalog(workspace.NewBuffer(global))
			if err != nil {
				return nil, false, err
			}
			cachedFor, cached = global, loaded
		}
		return engine.Replay(cached, store, program, encodeResults)
	}
}

// NewDroppedRelationLister returns Config.ListDroppedRelations for a SQL catalog.
func NewDroppedRelationLister(engine *sql.Engine) func(*globallog.Snapshot) ([]txn.RelationID, error) {
	return func(global *globallog.Snapshot) ([]txn.RelationID, error) {
		loaded, err := engine.LoadCatalog(workspace.NewBuffer(global))
		if err != nil {
			return nil, err
		}
		return loaded.ListDropped(), nil
	}
}
