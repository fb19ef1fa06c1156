package gateway

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// noteUnpurgedTables reports whether confirmed covers the rewrite of every table whose dropped values an erasure may miss.
// It stores the names of the others for ListUnpurgedTables.
func (g *Gateway) noteUnpurgedTables(confirmed purge.Point) (arePurged bool) {
	s := g.startInternalSession()
	era, err := s.loadEra(max(g.Executor.GetHomeEra(), confirmed.Through.Era))
	if err != nil {
		return false
	}
	var names []string
	for _, t := range era.catalog.ListTables() {
		if t.MayHaveRowsIn(g.region) && era.catalog.MayMissDroppedValues(t) && !s.isRewritePurged(t, confirmed) {
			names = append(names, "table:"+catalog.FormatName(t.Schema, t.Name))
		}
	}
	g.unpurgedTables.Store(&names)
	return names == nil
}

// ListUnpurgedTables returns the elements of pending_nodes for the tables whose rewrite every erasure of the home waits for.
func (g *Gateway) ListUnpurgedTables() []string {
	if names := g.unpurgedTables.Load(); names != nil {
		return *names
	}
	return nil
}

// isRewritePurged reports whether the home's pass over the dropped columns of t has ended, and confirmed covers that.
func (s *session) isRewritePurged(t *catalog.Table, confirmed purge.Point) bool {
	key := sql.BuildClearingProgressKey(s.gateway.region, t.ID)
	request := shard.ReadRequest{Span: txn.Span{Start: key}, Mode: shard.ReadGuessing, Limit: 1}
	page, err := (&source{session: s}).readPage(s.gateway.getOwner(&request), &request)
	if err != nil || len(page.Rows) == 0 || sql.DecodeProgress(page.Rows[0].Row, int64(t.DroppedPersonalCount)).State != sql.StageDone {
		return false
	}
	end := page.Rows[0].Position
	return confirmed.Through.Covers(end) && !slices.ContainsFunc(confirmed.Pending, func(pending txn.Position) bool { return !end.Less(pending) })
}
