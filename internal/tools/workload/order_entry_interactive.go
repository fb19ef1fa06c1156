package workload

// These functions do what the routines of order_entry.sql with the same names do, with one round trip for each statement.

const (
	inDistrict = " WHERE home = $1 AND warehouse_id = $2 AND district_id = $3"
	isDistrict = " WHERE home = $1 AND warehouse_id = $2 AND id = $3"
)

// bindArguments prefixes arguments with the key of t's district.
func (t terminal) bindArguments(arguments ...any) []any {
	return append([]any{t.home.name, t.warehouse, t.district}, arguments...)
}

func enterOrder(b *transactionBlock, at, supplier terminal, customer int64, items, quantities []int64) int64 {
	rate := 10_000 + b.queryRow("SELECT tax FROM warehouses WHERE home = $1 AND id = $2", at.home.name, at.warehouse).getInt(0)
	district := b.queryRow("UPDATE districts SET next_order_id = next_order_id + 1"+isDistrict+" RETURNING next_order_id - 1, tax", at.bindArguments()...)
	order, rate := district.getInt(0), rate+district.getInt(1)
	rate -= b.queryRow("SELECT discount FROM customers"+inDistrict+" AND id = $4", at.bindArguments(customer)...).getInt(0)
	b.queryRows("INSERT INTO orders VALUES ($1, $2, $3, $4, $5, now(), $6, NULL)", at.bindArguments(order, customer, int64(len(items)))...)
	b.queryRows("INSERT INTO new_orders VALUES ($1, $2, $3, $4)", at.bindArguments(order)...)
	for i, item := range items {
		price := b.queryRow("SELECT price FROM global.items WHERE id = $1", item).getInt(0)
		note := b.queryRow(`UPDATE stock SET quantity = quantity - $4 + CASE WHEN quantity < $4 + 10 THEN 91 ELSE 0 END,
			sold = sold + $4, order_count = order_count + 1 WHERE home = $1 AND warehouse_id = $2 AND item_id = $3 RETURNING note`,
			supplier.home.name, supplier.warehouse, item, quantities[i]).getText(0)
		b.queryRows("INSERT INTO order_lines VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9, NULL)",
			at.bindArguments(order, int64(i+1), item, quantities[i], price*quantities[i]*rate/10_000, note)...)
		supplier = at
	}
	return order
}

func recordPayment(b *transactionBlock, at, payer terminal, customer customerLookup, id, amount int64) int64 {
	note := b.queryRow("UPDATE warehouses SET paid = paid + $3 WHERE home = $1 AND id = $2 RETURNING name", at.home.name, at.warehouse, amount).getText(0)
	note += b.queryRow("UPDATE districts SET paid = paid + $4"+isDistrict+" RETURNING name", at.bindArguments(amount)...).getText(0)
	if customer.id == 0 {
		if rows := b.queryRows("SELECT id FROM customers"+inDistrict+" AND last_name = $4 ORDER BY first_name", payer.bindArguments(customer.lastName)...); len(rows) > 0 {
			customer.id = rows[(len(rows)-1)/2].getInt(0)
		}
	}
	b.queryRows("UPDATE customers SET balance = balance - $5, paid = paid + $5, payment_count = payment_count + 1"+inDistrict+" AND id = $4",
		payer.bindArguments(customer.id, amount)...)
	b.queryRows("INSERT INTO payments VALUES ($1, $2, $4, $3, $5, now(), $6, $7)", at.bindArguments(id, customer.id, amount, note)...)
	return customer.id
}

func deliverOrders(b *transactionBlock, at terminal, carrier int64) (orderCount int64) {
	for at.district = 1; at.district <= districtsPerWarehouse; at.district++ {
		oldest := b.queryRows("SELECT order_id FROM new_orders"+inDistrict+" ORDER BY order_id LIMIT 1 FOR UPDATE", at.bindArguments()...)
		if len(oldest) == 0 {
			continue
		}
		order := oldest[0].getInt(0)
		b.queryRows("DELETE FROM new_orders"+inDistrict+" AND order_id = $4", at.bindArguments(order)...)
		customer := b.queryRow("UPDATE orders SET carrier_id = $5"+inDistrict+" AND id = $4 RETURNING customer_id", at.bindArguments(order, carrier)...).getInt(0)
		b.queryRows("UPDATE order_lines SET delivered_at = now()"+inDistrict+" AND order_id = $4", at.bindArguments(order)...)
		amount := b.queryRow("SELECT sum(amount)::bigint FROM order_lines"+inDistrict+" AND order_id = $4", at.bindArguments(order)...).getInt(0)
		b.queryRows("UPDATE customers SET balance = balance + $5, delivery_count = delivery_count + 1"+inDistrict+" AND id = $4", at.bindArguments(customer, amount)...)
		orderCount++
	}
	return orderCount
}
