package workload

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
)

// ReadOpeningState completes all unfinished trips, and returns a History without operations. With it, Verify needs
// no history of an earlier run. Nothing else may be writing.
func ReadOpeningState(ctx context.Context, unchecked Target) (*History, error) {
	unchecked.DriverIndex, unchecked.DriverCount, unchecked.DriverRegion = 0, 1, ""
	target, err := unchecked.normalize()
	if err != nil {
		return nil, err
	}
	data, err := readDataset(ctx, target)
	if err != nil {
		return nil, err
	}
	history, _, err := openHistory(ctx, target, data, func(tripRow) bool { return true })
	return history, err
}

// openHistory starts a History from the state of the database, so that a run can follow any earlier run. It first completes
// the unfinished trips that satisfy mustComplete, unless that is nil. The token covers the state.
func openHistory(ctx context.Context, target *Target, data dataset, mustComplete func(tripRow) bool) (_ *History, token string, err error) {
	target.printProgress("reading the opening state of %d riders", data.countRiders())
	token, err = waitForReplay(ctx, target)
	if err == nil && mustComplete != nil {
		if err = completeTrips(ctx, target, data, token, mustComplete); err == nil {
			token, err = waitForReplay(ctx, target)
		}
	}
	if err != nil {
		return nil, "", err
	}
	history := newHistory(target, data)
	return history, token, history.scanOpeningState(ctx, target, data, token)
}

// newCompletionTask completes a trip in any state.
func newCompletionTask(home homeDataset, riderID, tripID int64) sessionTask {
	return func(ctx context.Context, s *session) error {
		_, err := s.query(ctx, startTripStatement.sql, home.name, riderID, tripID)
		if err == nil {
			_, err = s.query(ctx, completeTripStatement.sql, home.name, riderID, tripID)
		}
		return err
	}
}

func completeTrips(ctx context.Context, target *Target, data dataset, token string, isSelected func(tripRow) bool) error {
	group, groupContext := errgroup.WithContext(ctx)
	for _, home := range data {
		group.Go(func() error {
			reader := newStateReader(home)
			if err := runTasks(groupContext, target, home.index, target.countScanSessions(home.index), token, reader.listTasks(activeTripScan)); err != nil {
				return err
			}
			var tasks []sessionTask
			for id, trip := range reader.state.trips {
				if isSelected(trip) {
					tasks = append(tasks, newCompletionTask(home, trip.riderID, id))
				}
			}
			return runTasks(groupContext, target, home.index, target.countScanSessions(home.index), token, tasks)
		})
	}
	return group.Wait()
}

func (h *History) scanOpeningState(ctx context.Context, target *Target, data dataset, token string) error {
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
		return err
	}
	h.OpenedAt = time.Now()

	group, groupContext = errgroup.WithContext(ctx)
	for _, home := range data {
		group.Go(func() error {
			reader := newStateReader(home)
			tasks := reader.listTasks(activeTripScan, accountScan, riderScan, driverScan, chargeScan, ledgerScan, cityScan)
			if err := runTasks(groupContext, target, home.index, target.countScanSessions(home.index), token, tasks); err != nil {
				return err
			}
			return h.Homes[home.index].setOpeningState(target, data, reader.state, shared[home.index].state)
		})
	}
	return group.Wait()
}

// setOpeningState takes the ledgers and the corporate accounts from shared, and all else from state.
func (h *homeHistory) setOpeningState(target *Target, data dataset, state, shared *homeState) error {
	var violations findings
	if state.checkRowCounts(&violations); violations.Count > 0 {
		return fmt.Errorf("the database does not hold the loaded dataset: %s", violations.Examples[0])
	}
	h.OpeningBalances, h.OpeningChargeCents, h.OpeningLedgers = state.balances, state.chargeCents, shared.ledgers
	copy(h.OpeningBalances[state.riderCount:], shared.balances[state.riderCount:])
	for _, driver := range state.drivers {
		h.OpeningEarnings = append(h.OpeningEarnings, driver.earningsCents)
	}
	for id, trip := range state.trips {
		if trip.state == tripAbsent || !data.hasParticipants(trip) {
			return fmt.Errorf("trip %s/%d/%d has a state, driver or city that the workload never writes", state.name, trip.riderID, id)
		}
		if isOwnedBy(trip.riderID, target.DriverIndex, target.DriverCount) {
			h.Trips[id] = &tripRecord{RiderID: trip.riderID, DriverID: trip.driverID, CityID: trip.cityID,
				DriverHome: trip.driverHome, Acknowledged: trip.state, Possible: trip.state, FareCents: trip.fareCents}
		}
	}
	return nil
}

// hasParticipants reports whether the driver and the city of trip exist.
func (d dataset) hasParticipants(trip tripRow) bool {
	home := d.findHome(trip.driverHome)
	return home >= 0 && interval{1, d[home].countDrivers()}.contains(trip.driverID) && interval{1, cityCount}.contains(trip.cityID)
}
