package salvage

import (
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/log/commit"
	"github.com/domicile-db/domicile/internal/sql"
)

// globalState is what the checkpoints and the global log say of the Global home.
type globalState struct {
	engine *sql.Engine
	eras   map[txn.Era]*globallog.Snapshot
	// newestStart opens the newest of eras.
	newestStart txn.Seal
	// views has those of each history, since a later one may have dropped some.
	views []*commit.Views
	// origins has those of the data directories.
	origins []clusterversion.Origin
}

// evaluateProgram is a globallog.Evaluator.
func (g *globalState) evaluateProgram(global *globallog.Snapshot, store kv.Store, program []byte, _ bool) ([]byte, bool, error) {
	loaded, err := g.engine.LoadCatalog(workspace.NewBuffer(global))
	if err != nil {
		return nil, false, err
	}
	return g.engine.Replay(loaded, store, program, false)
}

// replayGlobalLog extends each of histories up to the next gap in the global log.
func (r *replayer) replayGlobalLog(nodes []storedNode, histories []*globallog.History) error {
	r.engine, r.eras = sql.NewEngine(r.topology.GetRegionNames()), map[txn.Era]*globallog.Snapshot{}
	for _, node := range nodes {
		// An unreadable origin must not prevent the export.
		if origin, err := clusterversion.ReadOrigin(node.dataDirectory, true); err == nil {
			r.origins = append(r.origins, origin)
		}
	}
	r.engine.SeesVersion4Roles = slices.Contains(r.origins, clusterversion.OriginVersion4)
	log := r.logs[txn.GlobalStream]
	for _, h := range histories {
		for _, batch := range log.batches {
			if batch.Seal.Era != h.GetNewestEra()+1 {
				continue
			}
			if _, err := h.Append(&batch.Batch, r.evaluateProgram, 0); err != nil {
				return err
			}
		}
		for _, start := range h.ListStarts(0) {
			r.eras[start.Era], r.newestStart = h.GetSnapshot(start.Era), txn.MaxSeal(r.newestStart, start)
		}
		r.views = append(r.views, h.GetViews())
	}
	if r.newestStart.Era == 0 {
		return errors.New("no file holds the schema; add the data directory of another node, of any region")
	}
	for _, batch := range log.batches {
		for _, entry := range batch.Entries {
			if header, err := txn.DecodeHeader(entry.Record); err == nil && batch.Seal.Era > r.newestStart.Era && !commit.IsProposal(&header) {
				r.listRecord(&header, batch.Seal.Time, "not applied: an earlier batch of the global log is lost")
			}
		}
	}
	if slices.ContainsFunc(r.topology.ListStreams(), func(stream txn.Stream) bool { return r.logs[stream].end.Seal.Era > r.newestStart.Era }) {
		r.report.addProblem("The global log has lost batches after %s. The export lacks their schema changes, with the rows of the tables that they "+
			"created or truncated, and their writes to global tables.", formatTime(r.newestStart.Time))
	}
	return nil
}
