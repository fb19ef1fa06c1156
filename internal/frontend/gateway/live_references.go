package gateway

import (
	"cmp"
	"context"
	"errors"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// scanAtFloor calls visit with each page of span at p.floor, which rises if its versions are gone, unless p is fixed or the owners have changed.
// Each page is a call of s, with its own timeout.
func (r *snapshotReader) scanAtFloor(ctx context.Context, span txn.Span, p *snapshot, visit func([]shard.KeyVersion)) error {
	g := r.gateway
	if !p.isFixed {
		p.floor = txn.MaxPosition(p.floor, txn.Position{Era: g.getZoneMap(g.getFrontier(span.Start.GetHome()).Era).FirstEra})
	}
	if err := r.awaitEra(p.floor.Era); err != nil {
		return err
	}
	for _, owner := range g.getZoneMap(p.floor.Era).ListSpanOwners(span) {
		if err := r.scanOwnerAtFloor(ctx, owner, span, p, visit); err != nil {
			return err
		}
	}
	return nil
}

func (r *snapshotReader) scanOwnerAtFloor(ctx context.Context, owner txn.NodeID, span txn.Span, p *snapshot, visit func([]shard.KeyVersion)) error {
	src, request := &source{session: r.session, snapshot: p}, shard.ReadRequest{Span: span, Limit: localPageRowCount}
	for request.Span.Start != nil && ctx.Err() == nil {
		r.startCall()
		request.Position = p.floor
		page, err := src.readPage(owner, &request)
		if errors.Is(err, errRestart) && request.Position.Less(p.floor) {
			if err := r.awaitEra(p.floor.Era); err != nil || r.gateway.getZoneMap(p.floor.Era).FirstEra > request.Position.Era {
				return cmp.Or(err, newSnapshotTooOldError())
			}
			continue
		} else if err != nil {
			return err
		}
		visit(page.Rows)
		request.Span.Start = page.Resume
	}
	return ctx.Err()
}

// VisitReferences calls visit with every reference that owner's rows of the gateway's home have at seal, which the caller
// holds with HoldSnapshot.
func (g *Gateway) VisitReferences(ctx context.Context, owner txn.NodeID, seal txn.Seal, visit func(txn.Reference)) error {
	_, c, err := g.LoadEra(seal.Era)
	if err != nil {
		return err
	} else if c.RestoreID != "" {
		return errors.New("a restore is in progress, so the catalog does not list the relations with rows")
	}
	for _, relation := range c.ListRelationsWithReferences() {
		span := txn.NewPrefixSpan(txn.NewKey(g.region, relation))
		err := g.startInternalSession().reader.scanOwnerAtFloor(ctx, owner, span, &snapshot{floor: seal.GetLastPosition(), isFixed: true}, func(rows []shard.KeyVersion) {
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
