package node

import (
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// newSQLEvaluator returns the evaluator of SQL programs for one executor.
func newSQLEvaluator(engine *sql.Engine) globallog.Evaluator {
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

// newDroppedRelationLister returns executor.Config.ListDroppedRelations for a SQL catalog.
func newDroppedRelationLister(engine *sql.Engine) func(*globallog.Snapshot) ([]txn.RelationID, error) {
	return func(global *globallog.Snapshot) ([]txn.RelationID, error) {
		loaded, err := engine.LoadCatalog(workspace.NewBuffer(global))
		if err != nil {
			return nil, err
		}
		return loaded.ListDropped(), nil
	}
}
