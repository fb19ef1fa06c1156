package sql

import (
	"reflect"
	"slices"

	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// CanReadRowsOf reports whether the dependencies of p differ in c, an earlier catalog, at most by added columns of homed
// tables, and whether c has no staged change that may write their rows.
func (p *Prepared) CanReadRowsOf(c *catalog.Catalog) bool {
	d := &p.compiled.dependencies
	withoutTables := dependencies{routines: d.routines, missingRoutines: d.missingRoutines}
	if d.isWholeCatalog || !withoutTables.areCurrent(c) {
		return false
	}
	return !slices.ContainsFunc(d.tables, func(table *catalog.Table) bool {
		earlier := c.GetTable(table.ID)
		return earlier == nil || earlier.Version != table.Version && (!hasOnlyAddedColumns(earlier, table) || isRewrittenByStage(c.Stage, table))
	})
}

func hasOnlyAddedColumns(earlier, later *catalog.Table) bool {
	isChanged := func(column catalog.Column) bool {
		return !slices.ContainsFunc(later.Columns, func(other catalog.Column) bool {
			return other.Field == column.Field && reflect.DeepEqual(column, other)
		})
	}
	return later.Kind != catalog.Global && earlier.Schema == later.Schema && earlier.Name == later.Name &&
		reflect.DeepEqual(earlier.Indexes, later.Indexes) && !slices.ContainsFunc(earlier.Columns, isChanged)
}

func isRewrittenByStage(stage *catalog.Stage, table *catalog.Table) bool {
	if stage == nil {
		return false
	}
	next := stage.Next.GetTable(table.ID)
	return next == nil || next.HasPendingWork() || slices.Contains(stage.LockedTables, table.ID)
}
