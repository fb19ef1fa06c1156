package workload

import (
	"context"
	_ "embed" // Provides go:embed.
)

//go:embed fulfillment.sql
var fulfillmentSQL string

const (
	productsPerDepot = 50
	// loadedUnitCount and deliveredUnitCount are for one product.
	loadedUnitCount, deliveredUnitCount = 50, 25
	maxOrderQuantity                    = 3
	listedOrderCount                    = 5
)

var (
	orderUnitsStatement   = &statement{"order_units", "SELECT order_units($1, $2, $3, $4, $5)"}
	shipStatement         = &statement{"ship_order", "SELECT ship_order($1, $2)"}
	receiveStatement      = &statement{"receive_units", "SELECT receive_units($1, $2, $3)"}
	recentOrdersStatement = &statement{"recent_orders", "SELECT number FROM depot_orders WHERE home = $1 AND depot_id = $2 ORDER BY number DESC LIMIT $3"}

	// fulfillmentMix has the weights of those statements.
	fulfillmentMix = newDistribution([]float64{50, 45, 5, 100})

	depotOrderCounts = &trackedCounter{name: "order_count", sql: "SELECT id, order_count FROM depots WHERE home = $1"}
	receivedUnits    = &trackedCounter{name: "received_units", sql: "SELECT id, received_count FROM products WHERE home = $1"}
	boughtUnits      = &trackedCounter{name: "bought_units", sql: "SELECT id, unit_count FROM buyers WHERE home = $1"}

	fulfillmentEqualities = []equality{
		{"order_numbers", "SELECT id, order_count * (order_count + 1) / 2 FROM depots WHERE home = $1",
			"SELECT depot_id, sum(number)::bigint FROM depot_orders WHERE home = $1 GROUP BY 1"},
		{"allocated_units", "SELECT product_id * 1000000000 + order_number, count(*) FROM units WHERE home = $1 AND order_number > 0 GROUP BY 1",
			"SELECT product_id * 1000000000 + number, quantity FROM depot_orders WHERE home = $1 AND state = 'open'"},
		{"shipped_units", "SELECT id, received_count - (SELECT count(*) FROM units u WHERE u.home = p.home AND u.product_id = p.id) FROM products p WHERE home = $1",
			"SELECT product_id, sum(quantity)::bigint FROM depot_orders WHERE home = $1 AND state = 'shipped' GROUP BY 1"},
		{"buyer_totals", boughtUnits.sql, "SELECT buyer_id, sum(quantity)::bigint FROM depot_orders WHERE buyer_home = $1 GROUP BY 1"},
	}
)

func newFulfillmentScenario() *scenario {
	return &scenario{schema: fulfillmentSQL, unitName: "depots", defaultSize: 20, unitSize: 1, loadUnit: loadDepot,
		counters: []*trackedCounter{depotOrderCounts, receivedUnits, boughtUnits}, equalities: fulfillmentEqualities,
		fillTraffic: func(r *scenarioRun) {
			popularity := newZipfDistribution(productsPerDepot, popularityExponent)
			r.fillMixedTraffic(1, func() *operation { return r.generateFulfillmentOperation(popularity) },
				[]*statement{orderUnitsStatement, shipStatement, receiveStatement}, recentOrdersStatement)
		}}
}

// loadDepot inserts the row of depots last, as the mark of a complete unit. There is a buyer for each loaded unit.
func loadDepot(ctx context.Context, s *session, home string, unit int64) error {
	const zero = int64(0)
	depot := unit + 1
	if rows, err := s.query(ctx, "SELECT 1 FROM depots WHERE home = $1 AND id = $2", home, depot); err != nil || len(rows) > 0 {
		return err
	}
	rows := map[string][][]any{"depots": {{home, depot, zero}}}
	for index := unit * productsPerDepot; index < depot*productsPerDepot; index++ {
		rows["products"] = append(rows["products"], []any{home, index + 1, depot, int64(loadedUnitCount)})
		for i := range int64(loadedUnitCount) {
			rows["units"] = append(rows["units"], []any{home, index + 1, i + 1, zero})
			rows["buyers"] = append(rows["buyers"], []any{home, index*loadedUnitCount + i + 1, zero})
		}
	}
	for _, table := range []string{"products", "units", "buyers", "depots"} {
		if err := insertRows(ctx, s, table, rows[table]); err != nil {
			return err
		}
	}
	return nil
}

func (r *scenarioRun) generateFulfillmentOperation(popularity distribution) *operation {
	home, depot := r.selectHome(), r.selectBetween(1, r.Size)
	product := (depot-1)*productsPerDepot + int64(popularity.selectIndex(r.Float64())) + 1
	switch fulfillmentMix.selectIndex(r.Float64()) {
	case 0:
		buyerHome := r.selectCounterpart(home, r.getCrossBorderFraction())
		buyer, quantity := r.selectBetween(1, r.Size*productsPerDepot*loadedUnitCount), r.selectBetween(1, maxOrderQuantity)
		changes := []counterChange{{counterKey{depotOrderCounts, home.index, depot}, 1}, {counterKey{boughtUnits, buyerHome.index, buyer}, quantity}}
		return r.newWrite(orderUnitsStatement, buyerHome, home, changes, home.name, product, buyerHome.name, buyer, quantity)
	case 1:
		return r.newWrite(shipStatement, home, home, nil, home.name, depot)
	case 2:
		changes := []counterChange{{counterKey{receivedUnits, home.index, product}, deliveredUnitCount}}
		return r.newWrite(receiveStatement, home, home, changes, home.name, product, int64(deliveredUnitCount))
	default:
		return r.newRead(recentOrdersStatement, home, func(rows []resultRow) bool {
			return len(rows) == 0 || rows[0].getInt(0)-rows[len(rows)-1].getInt(0) == int64(len(rows)-1)
		}, home.name, depot, int64(listedOrderCount))
	}
}
