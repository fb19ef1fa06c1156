package workload

import (
	"context"
	_ "embed" // Provides go:embed.
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

//go:embed order_entry.sql
var orderEntrySQL string

const (
	itemCount                    = 10_000
	districtsPerWarehouse        = 10
	customersPerDistrict         = 300
	lastNameCount                = 100
	loadedOrdersPerDistrict      = 100
	undeliveredOrdersPerDistrict = 50
	minOrderLines, maxOrderLines = 5, 15
)

// The ID of a district in these queries is getDistrictKey.
var (
	enteredOrders = &trackedCounter{name: "entered_orders", sql: "SELECT warehouse_id * 100 + id, next_order_id - 1 FROM districts WHERE home = $1"}
	warehousePaid = &trackedCounter{name: "warehouse_paid", sql: "SELECT id, paid FROM warehouses WHERE home = $1"}
	customerPaid  = &trackedCounter{name: "customer_paid", sql: formatWarehouseSum("paid", "customers", "true")}
	stockSold     = &trackedCounter{name: "stock_sold", sql: formatWarehouseSum("sold", "stock", "true")}

	orderEntryEqualities = []equality{
		{"district_payments", warehousePaid.sql, formatWarehouseSum("paid", "districts", "true")},
		{"payment_history", warehousePaid.sql, formatWarehouseSum("amount", "payments", "true")},
		{"highest_order_id", enteredOrders.sql, formatDistrictAggregate("max(id)", "orders", "true")},
		{"order_count", enteredOrders.sql, formatDistrictAggregate("count(*)", "orders", "true")},
		{"undelivered_orders", formatDistrictAggregate("sum(order_id)", "new_orders", "true"), formatDistrictAggregate("sum(id)", "orders", "carrier_id IS NULL")},
		{"order_line_count", formatDistrictAggregate("sum(line_count)", "orders", "true"), formatDistrictAggregate("count(*)", "order_lines", "true")},
		{"customer_balances", formatWarehouseSum("balance + paid", "customers", "true"), formatWarehouseSum("amount", "order_lines", "delivered_at IS NOT NULL")},
	}
)

func getDistrictKey(warehouse, district int64) int64 { return warehouse*100 + district }

func formatWarehouseSum(expression, table, condition string) string {
	return fmt.Sprintf("SELECT warehouse_id, sum(%s)::bigint FROM %s WHERE home = $1 AND %s GROUP BY 1", expression, table, condition)
}

func formatDistrictAggregate(aggregate, table, condition string) string {
	return fmt.Sprintf("SELECT warehouse_id * 100 + district_id, %s::bigint FROM %s WHERE home = $1 AND %s GROUP BY 1", aggregate, table, condition)
}

func formatLastName(index int64) string { return fmt.Sprintf("family%03d", index%lastNameCount) }

func loadItems(ctx context.Context, s *session) error {
	var items [][]any
	for id := int64(1); id <= itemCount; id++ {
		items = append(items, []any{id, fmt.Sprintf("item%d", id), 100 + int64(mixBits(uint64(id))%9900)})
	}
	return insertRows(ctx, s, "global.items", items)
}

// loadWarehouse inserts the row of warehouses last, as the mark of a complete unit.
func loadWarehouse(ctx context.Context, s *session, home string, unit int64) error {
	warehouse := unit + 1
	if rows, err := s.query(ctx, "SELECT 1 FROM warehouses WHERE home = $1 AND id = $2", home, warehouse); err != nil || len(rows) > 0 {
		return err
	}
	random := &selector{Rand: rand.New(rand.NewPCG(uint64(warehouse), uint64(findRegionShare(home))))}
	generateText := func() string { return fmt.Sprintf("%016x%08x", random.Uint64(), random.Uint32()) }
	var tables []string
	rowsByTable := map[string][][]any{}
	addRow := func(table string, fields ...any) {
		if rowsByTable[table] == nil {
			tables = append(tables, table)
		}
		rowsByTable[table] = append(rowsByTable[table], append([]any{home, warehouse}, fields...))
	}
	const zero = int64(0)
	for item := int64(1); item <= itemCount; item++ {
		addRow("stock", item, random.selectBetween(10, 100), zero, zero, generateText())
	}
	for district := int64(1); district <= districtsPerWarehouse; district++ {
		addRow("districts", district, generateText(), random.Int64N(2000), zero, int64(loadedOrdersPerDistrict+1))
		for id := int64(1); id <= customersPerDistrict; id++ {
			addRow("customers", district, id, generateText(), formatLastName(id), generateText()+generateText(), random.Int64N(5000), zero, zero, zero, zero)
		}
		for order := int64(1); order <= loadedOrdersPerDistrict; order++ {
			customer, lineCount := random.selectBetween(1, customersPerDistrict), random.selectBetween(minOrderLines, maxOrderLines)
			var carrier, deliveredAt any = random.selectBetween(1, 10), time.Now()
			maxAmount := zero
			if order > loadedOrdersPerDistrict-undeliveredOrdersPerDistrict {
				carrier, deliveredAt, maxAmount = nil, nil, 999_999
				addRow("new_orders", district, order)
			}
			addRow("orders", district, order, customer, time.Now(), lineCount, carrier)
			for number := int64(1); number <= lineCount; number++ {
				addRow("order_lines", district, order, number, random.selectBetween(1, itemCount), int64(5), random.selectBetween(0, maxAmount), generateText(), deliveredAt)
			}
		}
	}
	addRow("warehouses", generateText(), random.Int64N(2000), zero)
	for _, table := range tables {
		for rows := range slices.Chunk(rowsByTable[table], rowsPerInsert) {
			if err := insertRows(ctx, s, table, rows); err != nil {
				return err
			}
		}
	}
	return nil
}
