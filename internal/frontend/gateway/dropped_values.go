package gateway

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
)

// areDroppedColumnsPurged reports whether the home has rewritten every table that has lost a personal column,
// and confirmed covers that. An erasure cannot reach such a table once its foreign key is dropped too.
func (g *Gateway) areDroppedColumnsPurged(confirmed purge.Point) bool {
	s := g.startInternalSession()
	era, err := s.loadEra(max(g.Executor.GetHomeEra(), confirmed.Through.Era))
	if err != nil {
		return false
	}
	for _, t := range era.catalog.ListTables() {
		if t.DroppedPersonalCount == 0 || !t.MayHaveRowsIn(g.region) {
			continue
		}
		key := sql.BuildClearingProgressKey(g.region, t.ID)
		request := shard.ReadRequest{Span: txn.Span{Start: key}, Mode: shard.ReadGuessing, Limit: 1}
		page, err := (&source{session: s}).readPage(g.getOwner(&request), &request)
		if err != nil || len(page.Rows) == 0 || sql.DecodeProgress(page.Rows[0].Row, int64(t.DroppedPersonalCount)).State != sql.StageDone {
			return false
		}
		end := page.Rows[0].Position
		if !confirmed.Through.Covers(end) || slices.ContainsFunc(confirmed.Pending, func(pending txn.Position) bool { return !end.Less(pending) }) {
			return false
		}
	}
	return true
}
