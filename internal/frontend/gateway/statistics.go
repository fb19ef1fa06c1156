package gateway

import (
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/statementstats"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// StatisticsAccess is the protocol layer's statistics of a client's session. A session calls it from within Execute and Commit.
type StatisticsAccess interface {
	// RecordAttempt is called with the outcome of each record that the session submits for the client.
	RecordAttempt(attempt statementstats.Attempt)
	// RunServerFunction runs pgcatalog.StatisticsFunction, ProcessIDFunction, or a function on slots. It may block for seconds.
	RunServerFunction(call *eval.GatewayCall, writer EffectWriter) (value.Value, error)
}

// GetCachedCatalog returns the catalog that the gateway has used last, or nil. It never waits.
func (g *Gateway) GetCachedCatalog() *catalog.Catalog {
	if era := g.newestEra.Load(); era != nil {
		return era.catalog
	}
	return nil
}

// recordAttempt counts the retries and the contended tables of a client's statement.
func (w *writeCoordinator) recordAttempt(attempt *writeAttempt, outcome *shard.Outcome) {
	if w.settings.Statistics == nil {
		return
	}
	isStale := outcome.Status == shard.StatusStaleGuess
	w.settings.Statistics.RecordAttempt(statementstats.Attempt{
		Footprint: &attempt.request.Record.Footprint, NeedsRetry: isStale || outcome.Status == shard.StatusNotSequenced,
		HasConflict: isStale || attempt.request.Speculation != nil && !outcome.IsResolved,
	})
}

func (f *functionRunner) runServerFunction(call *eval.GatewayCall) (value.Value, error) {
	if f.settings.Statistics == nil {
		return value.Null, sqlerr.NewUnsupported("%s outside a client's session", call.Function)
	}
	result, err := f.settings.Statistics.RunServerFunction(call, EffectWriter{f.session})
	if err == nil && call.Function == pgcatalog.StatisticsFunction {
		err = f.checkDeadline() // the session may have signaled itself
	}
	return result, err
}
