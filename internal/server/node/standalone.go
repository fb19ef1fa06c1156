package node

import (
	"context"
	"time"

	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/storage"
)

// The stage benchmarks run an executor or a log server without the rest of a node, but with a node's settings.

// DefaultCheckpointInterval applies unless the cluster file sets another.
const DefaultCheckpointInterval = defaultCheckpointIntervalMS * time.Millisecond

// TuneRuntime gives the process the heap and the collector of a node with memoryBytes, until ctx ends.
func TuneRuntime(ctx context.Context, memoryBytes int64) {
	budget := memoryBudget(memoryBytes)
	adviseHugePages(min(budget.getShare(heapPercent), maxHugePageBytes))
	go func() { _ = budget.paceCollector(ctx) }()
}

// ConfigureExecutor sets the evaluator and the caches of a node with memoryBytes. It needs config.Topology.
func ConfigureExecutor(memoryBytes int64, config *executor.Config, options *storage.Options) {
	budget, engine := memoryBudget(memoryBytes), sql.NewEngine(config.Topology.GetRegionNames())
	config.Evaluate, config.EstimateStepCount, config.ListRelations = newSQLEvaluator(engine), sql.EstimateStepCount, newRelationLister(engine)
	config.CacheBytes, options.CacheBytes = int(budget.getShare(rowCachePercent)), budget.getShare(storageCachePercent)
}
