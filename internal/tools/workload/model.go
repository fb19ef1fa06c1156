package workload

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"
)

// runModel merges the histories of all drivers of consecutive runs into the state that the database must hold. It is read-only.
type runModel struct {
	data dataset
	// homes has the opening state of all rows, and the changes of all drivers.
	homes []*homeHistory
	// firstNewTripID is above the IDs of the trips of the opening state, and at most those of all later ones.
	firstNewTripID int64
	registers      map[registerKey]register
}

// newRunModel returns nil if histories is empty.
func newRunModel(target *Target, data dataset, histories []*History) (*runModel, error) {
	runs, err := groupByRun(histories)
	if len(runs) == 0 {
		return nil, err
	}
	m := &runModel{data: data, registers: map[registerKey]register{}}
	for range data {
		m.homes = append(m.homes, newHomeHistory())
	}
	for runIndex, run := range runs {
		for _, history := range run {
			switch {
			case history.Regions != target.joinRegionNames() || !history.matchesDataset(data):
				return nil, fmt.Errorf("the history of %s is of another dataset, with regions %s", history.describeDriver(), history.Regions)
			case runIndex > 0 && history.hasOpeningState():
				return nil, fmt.Errorf("%s read an opening state at %s: omit the histories before it", history.describeDriver(), history.OpenedAt.Format(time.RFC3339))
			}
		}
		m.addRun(run)
	}
	if runs[0][0].hasOpeningState() {
		m.mergeOpeningStates(runs[0])
	} else {
		m.assumeLoadedState()
	}
	return m, nil
}

func (h *History) matchesDataset(data dataset) bool {
	if !h.hasOpeningState() {
		return len(h.Homes) == len(data) && h.Results != nil && h.Results.Totals.RiderCount == data.countRiders()
	}
	return slices.EqualFunc(h.Homes, data, func(history *homeHistory, home homeDataset) bool {
		return int64(len(history.OpeningBalances)) == home.countAccounts()
	})
}

// addRun adds the changes of concurrent drivers, which follow those added so far.
func (m *runModel) addRun(histories []*History) {
	// The order of the writes of different drivers is unknown, so the last write of each may be the last of all.
	registers := map[registerKey]register{}
	for _, history := range histories {
		for key, writes := range history.Registers {
			registers[key] = append(registers[key], writes...)
		}
		for i, changes := range history.Homes {
			merged := m.homes[i]
			merged.TopUpCents = merged.TopUpCents.add(changes.TopUpCents)
			maps.Copy(merged.Trips, changes.Trips)
			for id, change := range changes.BalanceChanges {
				merged.BalanceChanges[id] = merged.BalanceChanges[id].add(change)
			}
			for riderID, tripBound := range changes.Erasures {
				merged.Erasures[riderID] = max(merged.Erasures[riderID], tripBound)
			}
		}
	}
	for key, writes := range registers {
		if slices.ContainsFunc(writes, registerWrite.isAcknowledged) {
			m.registers[key] = slices.DeleteFunc(m.registers[key], registerWrite.isAcknowledged)
		}
		m.registers[key] = append(m.registers[key], writes...)
	}
}

// mergeOpeningStates takes each row from the driver that owns it, and the shared rows from the first of histories,
// which read them before any driver wrote them.
func (m *runModel) mergeOpeningStates(histories []*History) {
	m.firstNewTripID = histories[0].FirstTripID
	for i, merged := range m.homes {
		earliest := histories[0].Homes[i]
		merged.OpeningBalances, merged.OpeningLedgers = slices.Clone(earliest.OpeningBalances), earliest.OpeningLedgers
		merged.OpeningEarnings, merged.OpeningChargeCents = slices.Clone(earliest.OpeningEarnings), slices.Clone(earliest.OpeningChargeCents)
		for _, history := range histories {
			m.firstNewTripID = min(m.firstNewTripID, history.FirstTripID)
			copyOwned := func(destination, source []int64) {
				for index := history.DriverIndex; index < len(destination); index += history.DriverCount {
					destination[index] = source[index]
				}
			}
			copyOwned(merged.OpeningBalances[:m.data[i].riderCount], history.Homes[i].OpeningBalances)
			copyOwned(merged.OpeningEarnings, history.Homes[i].OpeningEarnings)
			copyOwned(merged.OpeningChargeCents, history.Homes[i].OpeningChargeCents)
		}
	}
}

// assumeLoadedState sets the opening state to what Load inserts.
func (m *runModel) assumeLoadedState() {
	m.firstNewTripID = m.data.countRiders()*loadedTripsPerRider + 1
	for i, home := range m.data {
		merged := m.homes[i]
		merged.OpeningEarnings, merged.OpeningChargeCents = make([]int64, home.countDrivers()), make([]int64, home.riderCount)
		for index := range home.countAccounts() {
			merged.OpeningBalances = append(merged.OpeningBalances, home.getLoadedBalance(index+1))
		}
		for index := range int64(cityCount) {
			merged.OpeningLedgers = append(merged.OpeningLedgers, ledger{TripCount: home.countLoadedTrips(index + 1)})
		}
	}
}

// findFirstTripID returns the lowest ID of a trip that the runs requested or resumed.
func (m *runModel) findFirstTripID() int64 {
	first := m.firstNewTripID
	for _, home := range m.homes {
		for id := range home.Trips {
			first = min(first, id)
		}
	}
	return first
}

func (m *runModel) checkMoney(states []*homeState, violations *findings) {
	var actual, opening, chargeCents int64
	var topUpCents interval
	for _, state := range states {
		history := m.homes[state.index]
		for i, balance := range state.balances {
			actual += balance
			opening += history.OpeningBalances[i]
		}
		for i, driver := range state.drivers {
			actual += driver.earningsCents
			opening += history.OpeningEarnings[i]
		}
		for i, entry := range state.ledgers {
			actual += entry.FeeCents
			opening += history.OpeningLedgers[i].FeeCents
		}
		for i, cents := range state.chargeCents {
			chargeCents += cents - history.OpeningChargeCents[i]
		}
		topUpCents = topUpCents.add(history.TopUpCents)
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
		records := m.homes[state.index].Trips
		for id, record := range records {
			m.checkTrip(state, id, record, effects, violations)
		}
		for id, trip := range state.trips {
			if id >= m.firstNewTripID && records[id] == nil {
				violations.add("trip %s/%d/%d exists, but none of the given histories has its request", state.name, trip.riderID, id)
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
	_, exists := m.homes[home.index].Erasures[riderID]
	return exists
}

// checkTotals checks each balance, each driver's earnings and each ledger of one home.
func (m *runModel) checkTotals(state *homeState, effects tripEffects, violations *findings) {
	history := m.homes[state.index]
	for i, balance := range state.balances {
		id := int64(i + 1)
		expected := history.BalanceChanges[id].add(newExactInterval(history.OpeningBalances[i] - effects.debitCents[entityKey{state.index, id}]))
		if !expected.contains(balance) {
			violations.add("account %s/%d has balance %d, expected %v", state.name, id, balance, expected)
		}
	}
	for i, driver := range state.drivers {
		id := int64(i + 1)
		if expected := history.OpeningEarnings[i] + effects.earningsCents[entityKey{state.index, id}]; driver.earningsCents != expected {
			violations.add("driver %s/%d has earnings %d, expected %d", state.name, id, driver.earningsCents, expected)
		}
	}
	for i, entry := range state.ledgers {
		opening, change := history.OpeningLedgers[i], effects.ledgers[entityKey{state.index, int64(i + 1)}]
		if expected := (ledger{opening.TripCount + change.TripCount, opening.FeeCents + change.FeeCents}); entry != expected {
			violations.add("ledger %s/%d is %+v, expected %+v", state.name, i+1, entry, expected)
		}
	}
}
