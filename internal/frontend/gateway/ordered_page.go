package gateway

import (
	"bytes"
	"context"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// ReadOrderedPage returns the first rows of span at seal in key order, which may include deleted ones, and the key at which the next page starts, or
// nil. span is in the gateway's home, and the caller holds seal with HoldSnapshot.
func (g *Gateway) ReadOrderedPage(ctx context.Context, span txn.Span, seal txn.Seal) (rows []shard.KeyVersion, resume txn.Key, _ error) {
	s := g.startInternalSession()
	src := &source{session: s, snapshot: &snapshot{floor: seal.GetLastPosition(), isFixed: true}}
	if err := s.awaitEra(seal.Era); err != nil {
		return nil, nil, err
	}
	for _, owner := range g.getZoneMap(seal.Era).ListSpanOwners(span) {
		s.reader.startCall()
		page, err := src.readPage(owner, &shard.ReadRequest{Span: span, Limit: localPageRowCount, Position: seal.GetLastPosition()})
		if err != nil {
			return nil, nil, err
		}
		if rows = append(rows, page.Rows...); page.Resume != nil {
			resume, span.End = page.Resume, page.Resume
		}
	}
	rows = slices.DeleteFunc(rows, func(found shard.KeyVersion) bool { return !span.Contains(found.Key) })
	slices.SortFunc(rows, func(a, b shard.KeyVersion) int { return bytes.Compare(a.Key, b.Key) })
	return rows, resume, ctx.Err()
}
