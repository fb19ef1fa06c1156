package maintenance

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// noteUnpurgedTables reports whether confirmed covers the rewrite of every table whose dropped values an erasure may miss.
// It stores the names of the others for ListUnpurgedTables.
func (w *Worker) noteUnpurgedTables(confirmed purge.Point) (arePurged bool) {
	_, c, err := w.Gateway.LoadEra(max(w.Executor.GetHomeEra(), confirmed.Through.Era))
	if err != nil {
		return false
	}
	var names []string
	for _, t := range c.ListTables() {
		if t.MayHaveRowsIn(w.Region) && c.MayMissDroppedValues(t) && !w.isRewritePurged(t, confirmed) {
			names = append(names, "table:"+catalog.FormatName(t.Schema, t.Name))
		}
	}
	w.unpurgedTables.Store(&names)
	return names == nil
}

// ListUnpurgedTables returns the elements of pending_nodes for the tables whose rewrite every erasure of the home waits for.
func (w *Worker) ListUnpurgedTables() []string {
	if names := w.unpurgedTables.Load(); names != nil {
		return *names
	}
	return nil
}

// isRewritePurged reports whether the home's pass over the dropped columns of t has ended, and confirmed covers that.
func (w *Worker) isRewritePurged(t *catalog.Table, confirmed purge.Point) bool {
	key := sql.BuildClearingProgressKey(w.Region, t.ID)
	page, err := w.Gateway.GuessFirstRow(txn.Span{Start: key})
	if err != nil || len(page.Rows) == 0 || sql.DecodeProgress(page.Rows[0].Row, int64(t.DroppedPersonalCount)).State != sql.StageDone {
		return false
	}
	end := page.Rows[0].Position
	return confirmed.Through.Covers(end) && !slices.ContainsFunc(confirmed.Pending, func(pending txn.Position) bool { return !end.Less(pending) })
}
