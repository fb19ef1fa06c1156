package workload

import (
	"context"
	"maps"
	"slices"
	"sync"
)

// personalChecker compares the personal values of one home with the model, at that home's gateways.
// Its findings name rows, never values.
type personalChecker struct {
	model *runModel
	home  homeDataset
	// mutex guards findings.
	mutex    sync.Mutex
	findings findingsByInvariant
}

func (m *runModel) checkPersonalValues(ctx context.Context, target *Target, token string, home homeDataset, all findingsByInvariant) error {
	c := &personalChecker{model: m, home: home, findings: all}
	var tasks []sessionTask
	addTask := func(sql string, checkRow func(resultRow), arguments ...any) {
		tasks = append(tasks, func(ctx context.Context, s *session) error {
			rows, err := s.query(ctx, sql, append([]any{home.name}, arguments...)...)
			if err != nil {
				return err
			}
			c.mutex.Lock()
			defer c.mutex.Unlock()
			for _, row := range rows {
				checkRow(row)
			}
			return nil
		})
	}

	splitIDs(home.countDrivers(), func(low, high int64) {
		addTask("SELECT id, lat, lng FROM drivers WHERE home = $1 AND id >= $2 AND id <= $3", c.checkDriver, low, high)
	})
	firstTripID := m.findFirstTripID()
	splitIDs(home.riderCount, func(low, high int64) {
		addTask(`SELECT rider_id, id, pickup_lat, pickup_lng, dropoff FROM trips
			WHERE home = $1 AND rider_id >= $2 AND rider_id <= $3 AND id >= $4`, c.checkTrip, low, high, firstTripID)
	})
	changedRiders := map[int64]bool{}
	for key := range m.registers {
		if key.Home == home.index && slices.Contains(profileColumns, key.Column) {
			changedRiders[key.ID] = true
		}
	}
	for _, id := range slices.Sorted(maps.Keys(changedRiders)) {
		addTask("SELECT id, name, phone, card_token FROM riders WHERE home = $1 AND id = $2", c.checkRider, id)
	}
	for riderID, tripBound := range m.homes[home.index].Erasures {
		addTask(`SELECT rider_id, id FROM trips WHERE home = $1 AND rider_id = $2 AND id < $3
				AND (pickup_lat IS NOT NULL OR pickup_lng IS NOT NULL OR dropoff IS NOT NULL)`, c.reportUnerased("trip"), riderID, tripBound)
		// The trip that was unfinished during the erasure has ID tripBound - 1, and may be charged to a later card.
		addTask(`SELECT rider_id, trip_id FROM card_charges WHERE home = $1 AND rider_id = $2 AND trip_id < $3
				AND card_token IS NOT NULL`, c.reportUnerased("card charge"), riderID, tripBound-1)
	}
	return runTasks(ctx, target, home.index, target.countScanSessions(home.index), token, tasks)
}

func (c *personalChecker) checkRegister(column registerColumn, id int64, actual string) {
	if !c.model.registers[registerKey{column, c.home.index, id}].allowsValue(actual) {
		c.findings[InvariantWrites].add("%s of row %s/%d is not its last acknowledged write or erasure", column, c.home.name, id)
	}
}

func (c *personalChecker) checkDriver(row resultRow) {
	c.checkRegister(registerLocation, row.getInt(0), formatCoordinates(row.getFloat(1), row.getFloat(2)))
}

func (c *personalChecker) checkRider(row resultRow) {
	for i, column := range profileColumns {
		c.checkRegister(column, row.getInt(0), row.getText(1+i))
	}
}

func (c *personalChecker) checkTrip(row resultRow) {
	riderID, id := row.getInt(0), row.getInt(1)
	record := c.model.homes[c.home.index].Trips[id]
	if record == nil || record.Dropoff == "" {
		return
	}
	isIntact := formatCoordinates(row.getFloat(2), row.getFloat(3)) == record.Pickup && row.getText(4) == record.Dropoff
	isErased := row.isNull(2) && row.isNull(3) && row.isNull(4) && c.model.mayBeErased(c.home, riderID)
	if !isIntact && !isErased {
		c.findings[InvariantWrites].add("trip %s/%d/%d has other personal values than its request", c.home.name, riderID, id)
	}
}

func (c *personalChecker) reportUnerased(rowKind string) func(resultRow) {
	return func(row resultRow) {
		c.findings[InvariantErasures].add("%s %s/%d/%d has a personal value from before the rider's acknowledged erasure",
			rowKind, c.home.name, row.getInt(0), row.getInt(1))
	}
}
