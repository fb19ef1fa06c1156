package salvage

import (
	"context"
	"maps"
	"path/filepath"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// A staged schema change may copy rows or columns in the homes' logs, and then drop the originals in the global log. If the files
// lack the copies, the newest schema shows neither. So the rows are then exported under the earlier schema too.

// writeExports writes one export, and a second in a subdirectory if the files may lack the copies of a schema change.
func (r *replayer) writeExports(ctx context.Context) error {
	newestEra := r.newestStart.Era
	stagedEra, isBeyondLog, err := r.findIncompleteChange()
	if err != nil {
		return err
	} else if stagedEra == 0 {
		return r.writeExport(ctx, newestEra)
	}
	mainEra, otherEra, order, subdirectory := newestEra, stagedEra, "after", "earlier-schema"
	if isBeyondLog {
		mainEra, otherEra, order, subdirectory = stagedEra, newestEra, "before", "later-schema"
	}
	other := *r
	other.job = new(*r.job)
	other.OutputDirectory, other.report.problems = filepath.Join(r.OutputDirectory, subdirectory), slices.Clone(r.report.problems)
	other.report.addProblem("A schema change has dropped rows or columns whose copies the files may lack. The parent directory has the export with the other schema.")
	if err := other.writeExport(ctx, otherEra); err != nil {
		return err
	}
	if err := other.writeFile(reportFileName, other.report.format()); err != nil {
		return err
	}
	r.report.addProblem("A schema change has dropped rows or columns whose copies the files may lack. This export has the schema and the global tables "+
		"from %s that change, and %s/ is a second one. Each may have rows that the other lacks: compare their reports.", order, subdirectory)
	return r.writeExport(ctx, mainEra)
}

// loadSchema returns the catalog of era without a staged change, and that change or nil.
func (g *globalState) loadSchema(era txn.Era) (*catalog.Catalog, *catalog.Stage, error) {
	loaded, err := g.engine.LoadCatalog(workspace.NewBuffer(g.eras[era]))
	if err != nil || loaded.Stage == nil {
		return loaded, nil, err
	}
	return loaded.Stage.Base, loaded.Stage, nil
}

// findIncompleteChange returns the first era with a staged change that has dropped values, and whose work some rows may lack, or 0.
// isBeyondLog is set if a home's log ends before its publication. Otherwise an outdated checkpoint has missed it.
func (r *replayer) findIncompleteChange() (stagedEra txn.Era, isBeyondLog bool, _ error) {
	newest, _, err := r.loadSchema(r.newestStart.Era)
	if err != nil {
		return 0, false, err
	}
	for _, era := range slices.Sorted(maps.Keys(r.eras)) {
		base, stage, err := r.loadSchema(era)
		if err != nil {
			return 0, false, err
		}
		for _, t := range base.ListTables() {
			if stage == nil || hasAllColumns(stage.Next, t) || hasAllColumns(newest, t) {
				continue
			}
			for stream, log := range r.logs {
				if stream != txn.GlobalStream && t.MayHaveRowsIn(stream.Home) && (log.end.Seal.Era <= era || r.hasMissedEra(stream, era)) {
					stagedEra, isBeyondLog = era, isBeyondLog || log.end.Seal.Era <= era
				}
			}
		}
		if stagedEra != 0 {
			break
		}
	}
	return stagedEra, isBeyondLog, nil
}

// hasMissedEra reports whether a checkpoint lacks batches of stream that may be of era.
func (r *replayer) hasMissedEra(stream txn.Stream, era txn.Era) bool {
	return slices.ContainsFunc(r.sources, func(s *source) bool {
		return s.directory != "" && slices.ContainsFunc(r.gaps[sourceStream{s, stream}], func(g gap) bool { return g.after.Era <= era && era <= g.through.Era })
	})
}

// hasAllColumns reports whether later still has the rows and the stored fields of t.
func hasAllColumns(later *catalog.Catalog, t *catalog.Table) bool {
	return !slices.ContainsFunc(t.Columns, func(column catalog.Column) bool { return !hasField(later, t, column.Field) })
}

func hasField(later *catalog.Catalog, t *catalog.Table, field int) bool {
	kept := later.GetTable(t.ID)
	return kept != nil && slices.ContainsFunc(kept.Columns, func(column catalog.Column) bool { return column.Field == field })
}

// isBehindHome reports whether the log of home continues in a later era than that of e. Its later writes and erasures
// then miss the tables and columns that have been dropped.
func (e *exporter) isBehindHome(home txn.Home) bool {
	return slices.ContainsFunc(e.topology.ListStreams(), func(stream txn.Stream) bool { return stream.Home == home && e.logs[stream].end.Seal.Era > e.era })
}
