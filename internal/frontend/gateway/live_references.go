package gateway

import (
	"context"
	"errors"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// scanAtFloor calls visit with each page of span at p.floor, which rises if its versions are gone, unless p is fixed.
// Each page is a call of s, with its own timeout.
func (s *session) scanAtFloor(ctx context.Context, span txn.Span, p *snapshot, visit func([]shard.KeyVersion)) error {
	g, src := s.gateway, &source{session: s, snapshot: p}
	for _, owner := range g.Topology.ListSpanOwners(g.Self, span) {
		request := shard.ReadRequest{Span: span, Limit: localPageRowCount}
		for request.Span.Start != nil && ctx.Err() == nil {
			s.startCall()
			request.Position = p.floor
			page, err := src.readPage(owner, &request)
			if errors.Is(err, errRestart) && request.Position.Less(p.floor) {
				continue
			} else if err != nil {
				return err
			}
			visit(page.Rows)
			request.Span.Start = page.Resume
		}
	}
	return ctx.Err()
}

// VisitReferences calls visit with every reference that a row of the gateway's home has at seal.
func (g *Gateway) VisitReferences(ctx context.Context, seal txn.Seal, visit func(txn.Reference)) error {
	defer g.HoldSnapshot(seal.Time)()
	_, c, err := g.LoadEra(seal.Era)
	if err != nil {
		return err
	} else if c.RestoreID != "" {
		return errors.New("a restore is in progress, so the catalog does not list the relations with rows")
	}
	for _, relation := range c.ListRelationsWithReferences() {
		span := txn.NewPrefixSpan(txn.NewKey(g.region, relation))
		err := g.startInternalSession().scanAtFloor(ctx, span, &snapshot{floor: seal.GetLastPosition(), isFixed: true}, func(rows []shard.KeyVersion) {
			for _, found := range rows {
				for reference := range found.Row.IterateReferences() {
					visit(reference)
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}
