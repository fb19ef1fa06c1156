package workload

import (
	"fmt"
	"slices"
	"strconv"
)

// runModel merges the histories of all drivers of one run into the state that the database must hold. It is read-only.
type runModel struct {
	data dataset
	// histories is indexed by the driver.
	histories []*History
	// earliest is the history that read the shared rows before any driver wrote them.
	earliest  *History
	registers map[registerKey]register
}

// newRunModel returns nil if histories is empty.
func newRunModel(target *Target, data dataset, histories []*History) (*runModel, error) {
	if len(histories) == 0 {
		return nil, nil
	}
	m := &runModel{data: data, histories: make([]*History, len(histories)), earliest: histories[0], registers: map[registerKey]register{}}
	for _, history := range histories {
		switch {
		case history.DriverCount != len(histories):
			return nil, fmt.Errorf("the run had %d drivers, but %d histories were given", history.DriverCount, len(histories))
		case history.DriverIndex < 0 || history.DriverIndex >= len(histories) || m.histories[history.DriverIndex] != nil:
			return nil, fmt.Errorf("the history of driver %d is a duplicate or is out of range", history.DriverIndex)
		case history.Regions != target.joinRegionNames() || !slices.EqualFunc(history.Homes, data, matchesDataset):
			return nil, fmt.Errorf("the history of driver %d is of another dataset, with regions %s", history.DriverIndex, history.Regions)
		}
		m.histories[history.DriverIndex] = history
		if history.OpenedAt.Before(m.earliest.OpenedAt) {
			m.earliest = history
		}
		// The order of the writes of different drivers is unknown, so the last write of each may be the last of all.
		for key, writes := range history.Registers {
			m.registers[key] = append(m.registers[key], writes...)
		}
	}
	return m, nil
}

func matchesDataset(history *homeHistory, home homeDataset) bool {
	return int64(len(history.OpeningBalances)) == home.countAccounts()
}

// getOwner returns the history of the driver to which a rider, a driver or a rider's account belongs.
func (m *runModel) getOwner(id int64) *History { return m.histories[(id-1)%int64(len(m.histories))] }

func (m *runModel) getOpeningBalance(home homeDataset, accountID int64) int64 {
	history := m.getOwner(accountID)
	if home.isCorporateAccount(accountID) {
		history = m.earliest
	}
	return history.Homes[home.index].OpeningBalances[accountID-1]
}

func (m *runModel) getOpeningEarnings(home homeDataset, driverID int64) int64 {
	return m.getOwner(driverID).Homes[home.index].OpeningEarnings[driverID-1]
}

// findFirstTripID returns the lowest ID of a trip that the run requested or resumed.
func (m *runModel) findFirstTripID() int64 {
	first := m.earliest.FirstTripID
	for _, history := range m.histories {
		first = min(first, history.FirstTripID)
		for _, home := range history.Homes {
			for id := range home.Trips {
				first = min(first, id)
			}
		}
	}
	return first
}

func (m *runModel) checkMoney(states []*homeState, violations *findings) {
	var actual, opening, chargeCents int64
	var topUpCents interval
	for _, state := range states {
		for i, balance := range state.balances {
			actual += balance
			opening += m.getOpeningBalance(state.homeDataset, int64(i+1))
		}
		for i, driver := range state.drivers {
			actual += driver.earningsCents
			opening += m.getOpeningEarnings(state.homeDataset, int64(i+1))
		}
		for i, entry := range state.ledgers {
			actual += entry.FeeCents
			opening += m.earliest.Homes[state.index].OpeningLedgers[i].FeeCents
		}
		for i, cents := range state.chargeCents {
			chargeCents += cents - m.getOwner(int64(i + 1)).Homes[state.index].OpeningChargeCents[i]
		}
		for _, history := range m.histories {
			topUpCents = topUpCents.add(history.Homes[state.index].TopUpCents)
		}
	}
	if expected := topUpCents.add(newExactInterval(opening + chargeCents)); !expected.contains(actual) {
		violations.add("balances + earnings + fees = %d, expected %v (opening money %d + top-ups %v + card charges %d)",
			actual, expected, opening, topUpCents, chargeCents)
	}
}

// tripEffects sums what the trips that the run completed must have done. It is derived from the trips' rows after
// they were checked against the history, so an unknown outcome of a trip step leaves no uncertainty.
type tripEffects struct {
	debitCents, earningsCents map[entityKey]int64
	ledgers                   map[entityKey]ledger
}

// checkSharedWrites checks that the shared columns hold every acknowledged write and no refused one.
func (m *runModel) checkSharedWrites(states []*homeState, fareRules []fareRule, violations *findings) {
	effects := tripEffects{map[entityKey]int64{}, map[entityKey]int64{}, map[entityKey]ledger{}}
	for _, state := range states {
		for _, history := range m.histories {
			for id, record := range history.Homes[state.index].Trips {
				m.checkTrip(state, id, record, effects, violations)
			}
		}
		for id, trip := range state.trips {
			if owner := m.getOwner(trip.riderID); id >= owner.FirstTripID && owner.Homes[state.index].Trips[id] == nil {
				violations.add("trip %s/%d/%d exists, but no driver requested it", state.name, trip.riderID, id)
			}
		}
	}
	for _, state := range states {
		m.checkTotals(state, effects, violations)
	}
	for key, writes := range m.registers {
		var actual int64
		switch key.Column {
		case registerCell:
			actual = states[key.Home].drivers[key.ID-1].cellID
		case registerSurge:
			actual = states[key.Home].surgePercent[key.ID-1]
		case registerBaseFare:
			if i := slices.IndexFunc(fareRules, func(rule fareRule) bool { return rule.product == products[key.ID] }); i >= 0 {
				actual = fareRules[i].baseCents
			}
		default:
			continue
		}
		if !writes.allowsValue(strconv.FormatInt(actual, 10)) {
			violations.add("%s of row %s/%d is %d, which is not its last acknowledged write", key.Column, m.data[key.Home].name, key.ID, actual)
		}
	}
}

func (m *runModel) checkTrip(state *homeState, id int64, record *tripRecord, effects tripEffects, violations *findings) {
	trip := state.trips[id]
	report := func(format string, arguments ...any) {
		violations.add("trip %s/%d/%d %s", state.name, record.RiderID, id, fmt.Sprintf(format, arguments...))
	}
	if trip.state < record.Acknowledged || trip.state > record.Possible {
		report("is %s, expected at least %s and at most %s", trip.state, record.Acknowledged, record.Possible)
	}
	if trip.state == tripAbsent {
		return
	}
	expected := tripRow{record.RiderID, record.DriverID, record.CityID, record.FareCents, record.DriverHome, trip.state}
	if record.FareCents == 0 {
		expected.fareCents = trip.fareCents
	}
	if trip != expected {
		report("is %+v, expected %+v", trip, expected)
		return
	}
	charge, isCharged := state.charges[id]
	switch {
	case isCharged && (trip.state != tripCompleted || charge.amountCents != trip.fareCents):
		report("is %s with fare %d, but has a card charge of %d", trip.state, trip.fareCents, charge.amountCents)
	case record.Payment != "" && isCharged == (record.Payment == paymentBalance):
		report("was acknowledged with payment %q, but the presence of a card charge is %t", record.Payment, isCharged)
	case record.Payment == paymentUnpaid && charge.hasCardToken:
		report("was acknowledged as unpaid, but its charge has a card token")
	case record.Payment == paymentCard && !charge.hasCardToken && !m.mayBeErased(state.homeDataset, record.RiderID):
		report("was acknowledged as paid by card, but its charge has no card token")
	}
	if trip.state != tripCompleted {
		return
	}
	if !isCharged {
		effects.debitCents[entityKey{state.index, state.getPayingAccount(trip.riderID)}] += trip.fareCents
	}
	driverHome, feeCents := m.data.findHome(trip.driverHome), trip.fareCents/5
	effects.earningsCents[entityKey{driverHome, trip.driverID}] += trip.fareCents - feeCents
	city := entityKey{driverHome, trip.cityID}
	effects.ledgers[city] = ledger{effects.ledgers[city].TripCount + 1, effects.ledgers[city].FeeCents + feeCents}
}

func (m *runModel) mayBeErased(home homeDataset, riderID int64) bool {
	_, exists := m.getOwner(riderID).Homes[home.index].Erasures[riderID]
	return exists
}

// checkTotals checks each balance, each driver's earnings and each ledger of one home.
func (m *runModel) checkTotals(state *homeState, effects tripEffects, violations *findings) {
	changes := map[int64]interval{}
	for _, history := range m.histories {
		for id, change := range history.Homes[state.index].BalanceChanges {
			changes[id] = changes[id].add(change)
		}
	}
	for i, balance := range state.balances {
		id := int64(i + 1)
		expected := changes[id].add(newExactInterval(m.getOpeningBalance(state.homeDataset, id) - effects.debitCents[entityKey{state.index, id}]))
		if !expected.contains(balance) {
			violations.add("account %s/%d has balance %d, expected %v", state.name, id, balance, expected)
		}
	}
	for i, driver := range state.drivers {
		id := int64(i + 1)
		if expected := m.getOpeningEarnings(state.homeDataset, id) + effects.earningsCents[entityKey{state.index, id}]; driver.earningsCents != expected {
			violations.add("driver %s/%d has earnings %d, expected %d", state.name, id, driver.earningsCents, expected)
		}
	}
	for i, entry := range state.ledgers {
		opening, change := m.earliest.Homes[state.index].OpeningLedgers[i], effects.ledgers[entityKey{state.index, int64(i + 1)}]
		if expected := (ledger{opening.TripCount + change.TripCount, opening.FeeCents + change.FeeCents}); entry != expected {
			violations.add("ledger %s/%d is %+v, expected %+v", state.name, i+1, entry, expected)
		}
	}
}
