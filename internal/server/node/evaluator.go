package node

import (
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// newSQLEvaluator returns the evaluator of SQL programs for one executor.
func newSQLEvaluator(engine *sql.Engine) globallog.Evaluator {
	// Consecutive transactions nearly always share an era.
	type eraCatalog struct {
		global  *globallog.Snapshot
		catalog *catalog.Catalog
	}
	var newest atomic.Pointer[eraCatalog]
	return func(global *globallog.Snapshot, store kv.Store, program []byte, encodeResults bool) ([]byte, bool, error) {
		cached := newest.Load()
		if cached == nil || cached.global != global {
			loaded, err := engine.LoadCatalog(workspace.NewBuffer(global))
			if err != nil {
				return nil, false, err
			}
			cached = &eraCatalog{global, loaded}
			newest.Store(cached)
		}
		return engine.Replay(cached.catalog, store, program, encodeResults)
	}
}

// newRelationLister returns executor.Config.ListRelations for a SQL catalog. Its calls must not overlap.
func newRelationLister(engine *sql.Engine) func(*globallog.Snapshot) (*executor.Relations, error) {
	var listed *catalog.Catalog
	var relations *executor.Relations
	return func(global *globallog.Snapshot) (*executor.Relations, error) {
		loaded, err := engine.LoadCatalog(workspace.NewBuffer(global))
		if err != nil {
			return nil, err
		} else if loaded != listed {
			listed, relations = loaded, &executor.Relations{Dropped: loaded.ListDropped(), Shared: loaded.ListRelationsWithoutReferences()}
		}
		return relations, nil
	}
}
