package gateway

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
)

// ReadPlacement returns the newest data of the region's placement row that this zone has executed, or nil.
func (g *Gateway) ReadPlacement() ([]byte, error) {
	if err := g.CheckCaughtUp(); err != nil {
		return nil, err
	}
	key, s := sql.BuildPlacementKey(g.region), newSession(g, &Settings{StatementTimeout: time.Second})
	s.startCall()
	request := shard.ReadRequest{Span: txn.Span{Start: key}, Mode: shard.ReadGuessing, Limit: 1}
	page, err := (&source{session: s}).readPage(g.getOwner(&request), &request)
	if err != nil || len(page.Rows) == 0 {
		return nil, err
	}
	_, data := sql.DecodePlacement(page.Rows[0].Row)
	return data, nil
}

// SwapPlacement runs sql.NewPlacementSwap in the gateway's region.
func (g *Gateway) SwapPlacement(expectedVersion uint32, data []byte) ([]byte, error) {
	values, _, err := g.queryInternal(txn.Position{}, internalTimeout, sql.NewPlacementSwap(g.region, expectedVersion, data))
	if err != nil {
		return nil, err
	}
	return values[0].GetBytes(), nil
}
