package workload

import (
	"math/rand/v2"
	"slices"
)

// The shares of the five transactions, in percent.
const (
	orderPercent, paymentPercent, deliveryPercent = 45, 43, 4
	orderStatusPercent, stockLevelPercent         = 4, 4
	writePercent                                  = orderPercent + paymentPercent + deliveryPercent
	readsPerOrderEntryWrite                       = float64(orderStatusPercent+stockLevelPercent) / writePercent
	// lastNameFraction of the customers are looked up by their last name.
	lastNameFraction = 0.6
)

var (
	orderStatement       = &statement{"new_order", "SELECT enter_order($1, $2, $3, $4, $5, $6, $7, $8)"}
	paymentStatement     = &statement{"payment", "SELECT record_payment($1, $2, $3, $4, $5, $6, $7, $8, $9)"}
	deliveryStatement    = &statement{"delivery", "SELECT deliver_orders($1, $2, $3)"}
	orderStatusStatement = &statement{"order_status", "SELECT * FROM read_order_status($1, $2, $3, $4, $5)"}
	stockLevelStatement  = &statement{"stock_level", "SELECT count_low_stock($1, $2, $3, $4)"}

	orderEntryMix = newDistribution([]float64{orderPercent, paymentPercent, deliveryPercent, orderStatusPercent, stockLevelPercent})
)

// newOrderEntryScenario returns a workload of TPC-C's shape. If isInteractive, the client runs the logic of the writes.
func newOrderEntryScenario(isInteractive bool) *scenario {
	return &scenario{schema: orderEntrySQL, unitName: "warehouses", defaultSize: 4, unitSize: 1,
		loadGlobalRows: loadItems, loadUnit: loadWarehouse,
		counters: []*trackedCounter{enteredOrders, warehousePaid, customerPaid, stockSold}, equalities: orderEntryEqualities,
		fillTraffic: func(r *scenarioRun) {
			r.fillMixedTraffic(readsPerOrderEntryWrite, func() *operation {
				op, runLogic := r.generateOrderEntryOperation()
				if isInteractive {
					op.runBlock = runLogic
				}
				return op
			}, []*statement{orderStatement, paymentStatement, deliveryStatement}, orderStatusStatement, stockLevelStatement)
			r.traffic.isLocalBehindCrossBorder = r.traffic.isLocalBehindCrossBorder || isInteractive
		}}
}

// terminal is where an operation is entered.
type terminal struct {
	home                homeDataset
	warehouse, district int64
}

// customerLookup names a customer by its ID, or by its last name if id is 0.
type customerLookup struct {
	id       int64
	lastName string
}

// selectNonUniform draws an ID from 1 to count. The bitwise OR with a number up to mask makes some IDs much more frequent.
func (r *scenarioRun) selectNonUniform(mask, count int64) int64 {
	return (r.selectBetween(0, mask)|r.selectBetween(1, count))%count + 1
}

func (r *scenarioRun) selectCustomer() customerLookup {
	if r.Float64() < lastNameFraction {
		return customerLookup{lastName: formatLastName(r.selectNonUniform(31, lastNameCount))}
	}
	return customerLookup{id: r.selectNonUniform(127, customersPerDistrict)}
}

// selectRemoteTerminal returns at, or for a cross-border transaction the same district of a warehouse in another region.
func (r *scenarioRun) selectRemoteTerminal(at terminal) terminal {
	if home := r.selectCounterpart(at.home, r.getCrossBorderFraction()); home.index != at.home.index {
		return terminal{home, r.selectBetween(1, r.Size), at.district}
	}
	return at
}

// generateOrderEntryOperation returns a call of a routine, and for a write also its equivalent in single statements.
func (r *scenarioRun) generateOrderEntryOperation() (*operation, func(*transactionBlock) int64) {
	at := terminal{r.selectHome(), r.selectBetween(1, r.Size), r.selectBetween(1, districtsPerWarehouse)}
	switch orderEntryMix.selectIndex(r.Float64()) {
	case 0:
		return r.generateOrder(at)
	case 1:
		return r.generatePayment(at)
	case 2:
		carrier := r.selectBetween(1, 10)
		return r.newWrite(deliveryStatement, at.home, at.home, nil, at.home.name, at.warehouse, carrier),
			func(b *transactionBlock) int64 { return deliverOrders(b, at, carrier) }
	case 3:
		customer := r.selectCustomer()
		return r.newRead(orderStatusStatement, at.home, func(rows []resultRow) bool {
			return len(rows) == 0 || rows[0].getInt(0) == int64(len(rows))
		}, at.home.name, at.warehouse, at.district, customer.id, customer.lastName), nil
	default:
		return r.newRead(stockLevelStatement, at.home, func(rows []resultRow) bool {
			return len(rows) == 1 && interval{0, 20 * maxOrderLines}.contains(rows[0].getInt(0))
		}, at.home.name, at.warehouse, at.district, r.selectBetween(10, 20)), nil
	}
}

func (r *scenarioRun) generateOrder(at terminal) (*operation, func(*transactionBlock) int64) {
	supplier, customer := r.selectRemoteTerminal(at), r.selectNonUniform(127, customersPerDistrict)
	items := make([]int64, r.selectBetween(minOrderLines, maxOrderLines))
	quantities := make([]int64, len(items))
	changes := []counterChange{{counterKey{enteredOrders, at.home.index, getDistrictKey(at.warehouse, at.district)}, 1}}
	source := supplier
	for i := range items {
		items[i], quantities[i] = r.selectNonUniform(1023, itemCount), r.selectBetween(1, 10)
		changes, source = append(changes, counterChange{counterKey{stockSold, source.home.index, source.warehouse}, quantities[i]}), at
	}
	slices.Sort(items) // The order of the locks spares PostgreSQL deadlocks.
	return r.newWrite(orderStatement, at.home, supplier.home, changes,
			at.home.name, at.warehouse, at.district, customer, supplier.home.name, supplier.warehouse, items, quantities),
		func(b *transactionBlock) int64 { return enterOrder(b, at, supplier, customer, items, quantities) }
}

func (r *scenarioRun) generatePayment(at terminal) (*operation, func(*transactionBlock) int64) {
	// The payment's ID does not depend on the seed, so that a database can take several runs.
	payer, customer, id, amount := r.selectRemoteTerminal(at), r.selectCustomer(), rand.Int64(), r.selectBetween(100, 500_000)
	changes := []counterChange{{counterKey{warehousePaid, at.home.index, at.warehouse}, amount}, {counterKey{customerPaid, payer.home.index, payer.warehouse}, amount}}
	return r.newWrite(paymentStatement, at.home, payer.home, changes,
			at.home.name, at.warehouse, at.district, customer.id, customer.lastName, payer.home.name, payer.warehouse, id, amount),
		func(b *transactionBlock) int64 { return recordPayment(b, at, payer, customer, id, amount) }
}
