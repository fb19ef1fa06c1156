package workload

import (
	"context"
	_ "embed" // Provides go:embed.
	"sync/atomic"
)

//go:embed auction.sql
var auctionSQL string

const (
	lotsPerUnit, biddersPerLot = 100, 10
	openingBidderCents         = 1_000_000_000
	maxBidIncrement            = 100
	// saleFraction of the writes sell a lot, and the others are bids.
	saleFraction = 0.02
	// popularityExponent is the Zipf exponent of lots and of products.
	popularityExponent = 1.0
)

var (
	bidStatement  = &statement{"place_bid", "SELECT * FROM place_bid($1, $2, $3, $4, $5)"}
	saleStatement = &statement{"sell_lot", "SELECT * FROM sell_lot($1, $2)"}
	viewStatement = &statement{"view_lot", "SELECT l.price, CASE WHEN b.has_won THEN 0 ELSE coalesce(b.amount, 0) END FROM lots l " +
		"LEFT JOIN bids b ON b.home = l.home AND b.lot_id = l.id AND b.number = l.bid_count WHERE l.home = $1 AND l.id = $2"}

	bidCounts   = &trackedCounter{name: "bid_count", sql: "SELECT id, bid_count FROM lots WHERE home = $1"}
	bidderFunds = &trackedCounter{name: "funds", sql: "SELECT id, balance + held + spent FROM bidders WHERE home = $1"}

	auctionEqualities = []equality{
		{"bid_numbers", "SELECT id, bid_count * (bid_count + 1) / 2 FROM lots WHERE home = $1", "SELECT lot_id, sum(number)::bigint FROM bids WHERE home = $1 GROUP BY 1"},
		{"held_funds", "SELECT id, held FROM bidders WHERE home = $1", "SELECT bidder_id, sum(price)::bigint FROM lots WHERE bidder_home = $1 GROUP BY 1"},
		{"spent_funds", "SELECT id, spent FROM bidders WHERE home = $1", "SELECT bidder_id, sum(amount)::bigint FROM bids WHERE has_won AND bidder_home = $1 GROUP BY 1"},
	}
)

func newAuctionScenario() *scenario {
	return &scenario{schema: auctionSQL, unitName: "lots", defaultSize: 50 * lotsPerUnit, unitSize: lotsPerUnit,
		loadUnit: loadLots, fillTraffic: fillAuctionTraffic, counters: []*trackedCounter{bidCounts, bidderFunds}, equalities: auctionEqualities}
}

func loadLots(ctx context.Context, s *session, home string, unit int64) error {
	const zero = int64(0)
	var lots, bidders [][]any
	for index := unit * lotsPerUnit; index < (unit+1)*lotsPerUnit; index++ {
		lots = append(lots, []any{home, index + 1, zero, nil, nil, zero})
		for i := range int64(biddersPerLot) {
			bidders = append(bidders, []any{home, index*biddersPerLot + i + 1, int64(openingBidderCents), zero, zero})
		}
	}
	if err := insertRows(ctx, s, "bidders", bidders); err != nil {
		return err
	}
	return insertRows(ctx, s, "lots", lots)
}

// auctionGenerator bids above the last price that any client has seen, so of concurrent bids only the rising ones succeed.
type auctionGenerator struct {
	*scenarioRun
	lots distribution
	// seenPrices holds the lots of all homes.
	seenPrices []atomic.Int64
}

// fillAuctionTraffic views one lot for each write.
func fillAuctionTraffic(r *scenarioRun) {
	g := &auctionGenerator{r, newZipfDistribution(int(r.Size), popularityExponent), make([]atomic.Int64, int(r.Size)*len(r.data))}
	r.fillMixedTraffic(1, g.generateOperation, []*statement{bidStatement, saleStatement}, viewStatement)
}

func (g *auctionGenerator) generateOperation() *operation {
	home, lot := g.selectHome(), int64(g.lots.selectIndex(g.Float64())+1)
	seenPrice := &g.seenPrices[int64(home.index)*g.Size+lot-1]
	if g.IntN(2) == 0 {
		return g.newRead(viewStatement, home, func(rows []resultRow) bool {
			if len(rows) == 1 {
				seenPrice.Store(rows[0].getInt(0))
			}
			return len(rows) == 1 && rows[0].getInt(0) == rows[0].getInt(1)
		}, home.name, lot)
	}
	if g.Float64() < saleFraction {
		return g.trackOutcome(g.newWrite(saleStatement, home, home, nil, home.name, lot), seenPrice, 0)
	}
	bidderHome, amount := g.selectCounterpart(home, g.getCrossBorderFraction()), seenPrice.Load()+g.selectBetween(1, maxBidIncrement)
	return g.trackOutcome(g.newWrite(bidStatement, bidderHome, home, []counterChange{{counterKey{bidCounts, home.index, lot}, 1}},
		home.name, lot, bidderHome.name, g.selectBetween(1, g.Size*biddersPerLot), amount), seenPrice, amount)
}

// trackOutcome makes op store price if it changes its lot, and count as cross-border if the previous bidder was in another home.
func (g *auctionGenerator) trackOutcome(op *operation, seenPrice *atomic.Int64, price int64) *operation {
	finish := op.finish
	op.finish = func(outcome status, reply result) bool {
		didWork := finish(outcome, reply)
		if !didWork || outcome != statusCommitted || len(reply.rows) != 1 {
			return didWork
		}
		seenPrice.Store(price)
		if other := g.data.findHome(reply.rows[0].getText(1)); other >= 0 && other != op.region && op.class == classLocal {
			op.class, op.otherRegion, op.roundTrip = classCrossBorder, other, g.getRoundTrip(g.data[op.region], g.data[other])
		}
		return true
	}
	return op
}
