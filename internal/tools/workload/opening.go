package workload

import (
	"context"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/errgroup"
)

// completeSplitTrips completes the unfinished trips whose rider and driver belong to different drivers of the load,
// which a run with another driver count leaves. Every driver does so for all of them before it reads its opening state,
// so none is completed after any driver has read that state.
func completeSplitTrips(ctx context.Context, target *Target, data dataset, token string) error {
	group, groupContext := errgroup.WithContext(ctx)
	for _, home := range data {
		group.Go(func() error {
			reader := newStateReader(home)
			if err := runTasks(groupContext, target, home.index, scanSessionsPerRegion, token, reader.listTasks(newTripScan(math.MaxInt64))); err != nil {
				return err
			}
			var tasks []sessionTask
			for id, trip := range reader.state.trips {
				if (trip.riderID-trip.driverID)%int64(target.DriverCount) == 0 {
					continue
				}
				tasks = append(tasks, func(ctx context.Context, s *session) error {
					_, err := s.query(ctx, startTripStatement.sql, home.name, trip.riderID, id)
					if err == nil {
						_, err = s.query(ctx, completeTripStatement.sql, home.name, trip.riderID, id)
					}
					return err
				})
			}
			return runTasks(groupContext, target, home.index, scanSessionsPerRegion, token, tasks)
		})
	}
	return group.Wait()
}

// openHistory starts a History from the state of the database, so that a run can follow any earlier run.
func openHistory(ctx context.Context, target *Target, data dataset, token string) (*History, error) {
	history := &History{
		Regions:     target.joinRegionNames(),
		DriverIndex: target.DriverIndex,
		DriverCount: target.DriverCount,
		// A run requests fewer than one trip a microsecond, so its IDs stay below those of every later run.
		FirstTripID: time.Now().UnixMicro() * maxDriverCount,
		Homes:       make([]*homeHistory, len(data)),
		Registers:   map[registerKey]register{},
	}

	// The rows that all drivers write are read first. The driver with the earliest OpenedAt therefore read them
	// well before any driver wrote them, even if the drivers' clocks differ a little.
	shared := make([]*stateReader, len(data))
	group, groupContext := errgroup.WithContext(ctx)
	for _, home := range data {
		reader := newStateReader(home)
		shared[home.index] = reader
		tasks := append(reader.listTasks(ledgerScan), func(ctx context.Context, s *session) error {
			return reader.readRange(ctx, s, accountScan, home.riderCount+1, home.countAccounts())
		})
		group.Go(func() error { return runTasks(groupContext, target, home.index, 1, token, tasks) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	history.OpenedAt = time.Now()

	group, groupContext = errgroup.WithContext(ctx)
	for _, home := range data {
		group.Go(func() error {
			states, err := readHomeStates(groupContext, target, home.index, token, dataset{home}, scanOptions{firstTripID: math.MaxInt64})
			if err != nil {
				return err
			}
			history.Homes[home.index], err = newHomeHistory(target, data, states[0], shared[home.index].state)
			return err
		})
	}
	return history, group.Wait()
}

// newHomeHistory takes the ledgers and the corporate accounts from shared, and all else from state.
func newHomeHistory(target *Target, data dataset, state, shared *homeState) (*homeHistory, error) {
	var violations findings
	if state.checkRowCounts(&violations); violations.Count > 0 {
		return nil, fmt.Errorf("the database does not hold the loaded dataset: %s", violations.Examples[0])
	}
	history := &homeHistory{
		OpeningBalances:    state.balances,
		OpeningChargeCents: state.chargeCents,
		OpeningLedgers:     shared.ledgers,
		BalanceChanges:     map[int64]interval{},
		Trips:              map[int64]*tripRecord{},
		Erasures:           map[int64]int64{},
	}
	copy(history.OpeningBalances[state.riderCount:], shared.balances[state.riderCount:])
	for _, driver := range state.drivers {
		history.OpeningEarnings = append(history.OpeningEarnings, driver.earningsCents)
	}
	for id, trip := range state.trips {
		if trip.state == tripAbsent || !data.hasParticipants(trip) {
			return nil, fmt.Errorf("trip %s/%d/%d has a state, driver or city that the workload never writes", state.name, trip.riderID, id)
		}
		if isOwnedBy(trip.riderID, target.DriverIndex, target.DriverCount) {
			history.Trips[id] = &tripRecord{RiderID: trip.riderID, DriverID: trip.driverID, CityID: trip.cityID,
				DriverHome: trip.driverHome, Acknowledged: trip.state, Possible: trip.state, FareCents: trip.fareCents}
		}
	}
	return history, nil
}

// hasParticipants reports whether the driver and the city of trip exist.
func (d dataset) hasParticipants(trip tripRow) bool {
	home := d.findHome(trip.driverHome)
	return home >= 0 && interval{1, d[home].countDrivers()}.contains(trip.driverID) && interval{1, cityCount}.contains(trip.cityID)
}
