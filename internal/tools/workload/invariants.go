package workload

// checkState checks the invariants that need no history on one region's copy of all homes.
func checkState(data dataset, states []*homeState, all findingsByInvariant) {
	var ledgerTripCount, completedTripCount int64
	unfinishedByDriver := map[entityKey]int{}
	for _, state := range states {
		checkLoadedRows(state, all[InvariantLoadedRows])
		checkActiveTrips(state, all[InvariantRiders])
		completedTripCount += state.completedTripCount
		for _, entry := range state.ledgers {
			ledgerTripCount += entry.TripCount
		}
		for id, trip := range state.trips {
			switch {
			case !data.hasParticipants(trip):
				all[InvariantDrivers].add("trip %s/%d/%d names driver %s/%d and city %d, of which one does not exist",
					state.name, trip.riderID, id, trip.driverHome, trip.driverID, trip.cityID)
			case trip.state != tripCompleted:
				unfinishedByDriver[entityKey{data.findHome(trip.driverHome), trip.driverID}]++
			}
		}
	}
	if ledgerTripCount != completedTripCount {
		all[InvariantLedgers].add("the ledgers count %d trips, but %d trips are completed", ledgerTripCount, completedTripCount)
	}
	for _, state := range states {
		for i, driver := range state.drivers {
			count := unfinishedByDriver[entityKey{state.index, int64(i + 1)}]
			if count > 1 || driver.isAvailable != (count == 0) {
				all[InvariantDrivers].add("driver %s/%d has available = %t and %d unfinished trips", state.name, i+1, driver.isAvailable, count)
			}
		}
	}
}

func checkLoadedRows(state *homeState, violations *findings) {
	state.checkRowCounts(violations)
	if expected := state.riderCount * loadedTripsPerRider; state.loadedTripCount != expected {
		violations.add("home %s has %d loaded trips, expected %d", state.name, state.loadedTripCount, expected)
	}
	for i, rider := range state.riders {
		if expected := state.getPayingAccount(int64(i + 1)); rider.accountID != expected {
			violations.add("rider %s/%d has account_id %d, expected %d", state.name, i+1, rider.accountID, expected)
		}
	}
}

func checkActiveTrips(state *homeState, violations *findings) {
	for id, trip := range state.trips {
		if activeTrip := state.riders[trip.riderID-1].activeTrip; trip.state != tripCompleted && activeTrip != id {
			violations.add("rider %s/%d has unfinished trip %d, but active_trip %d", state.name, trip.riderID, id, activeTrip)
		}
	}
	for i, rider := range state.riders {
		if rider.activeTrip == 0 {
			continue
		}
		if trip, exists := state.trips[rider.activeTrip]; !exists || trip.riderID != int64(i+1) || trip.state == tripCompleted {
			violations.add("rider %s/%d has active_trip %d, which is not one of its unfinished trips", state.name, i+1, rider.activeTrip)
		}
	}
}
