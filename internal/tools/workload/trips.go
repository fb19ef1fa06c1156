package workload

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// tripStepInterval is the least time between the steps of a trip, so that some trips are always unfinished.
	tripStepInterval = 250 * time.Millisecond
	// maxTripStepDelay is how long a ready trip waits before it takes the slots of the other steps.
	maxTripStepDelay = 2 * time.Second
	recentTripCount  = 1024
)

// activeTrip is a trip that holds its rider and its driver. At most one of its steps is in flight.
type activeTrip struct {
	*tripRecord
	id               int64
	home, driverHome homeDataset
	// requestArguments lets a request with an unknown outcome be sent again unchanged.
	requestArguments []any
	// nextState is the state that the next step produces.
	nextState tripState
	readyAt   time.Time
}

// tripKey names a trip whose request was acknowledged at its home.
type tripKey struct{ riderID, id int64 }

// entityKey names a rider or a driver.
type entityKey struct {
	home int
	id   int64
}

// tripTracker is the generator's state for trips.
type tripTracker struct {
	nextID      int64
	busyRiders  map[entityKey]*activeTrip
	busyDrivers map[entityKey]bool
	// ready holds the active trips that have no step in flight, by nextState and in the order of readyAt.
	// The number of drivers bounds its size.
	ready [tripCompleted + 1][]*activeTrip
	// slot is the step whose turn came last.
	slot tripState
	// recent holds some newly requested trips of each home. The read generators load it without the mutex.
	recent [][recentTripCount]atomic.Pointer[tripKey]
}

// initializeTrips queues the trips that an earlier run left unfinished.
func (g *generator) initializeTrips() {
	g.trips = tripTracker{
		nextID:      g.history.FirstTripID + int64(g.target.DriverIndex),
		busyRiders:  map[entityKey]*activeTrip{},
		busyDrivers: map[entityKey]bool{},
		recent:      make([][recentTripCount]atomic.Pointer[tripKey], len(g.data)),
	}
	for _, home := range g.data {
		records := g.history.Homes[home.index].Trips
		for _, id := range slices.Sorted(maps.Keys(records)) {
			record := records[id]
			trip := &activeTrip{tripRecord: record, id: id, home: home, nextState: record.Acknowledged + 1,
				driverHome: g.data[g.data.findHome(record.DriverHome)]}
			g.reserveParticipants(trip)
			g.trips.ready[trip.nextState] = append(g.trips.ready[trip.nextState], trip)
		}
	}
}

func (g *generator) reserveParticipants(trip *activeTrip) {
	g.trips.busyRiders[entityKey{trip.home.index, trip.RiderID}] = trip
	g.trips.busyDrivers[entityKey{trip.driverHome.index, trip.DriverID}] = true
}

func (g *generator) releaseParticipants(trip *activeTrip) {
	delete(g.trips.busyRiders, entityKey{trip.home.index, trip.RiderID})
	delete(g.trips.busyDrivers, entityKey{trip.driverHome.index, trip.DriverID})
}

// getRequestedTripBound returns an ID such that the request of each of the rider's trips with a lower ID has ended.
func (g *generator) getRequestedTripBound(home homeDataset, riderID int64) int64 {
	trip := g.trips.busyRiders[entityKey{home.index, riderID}]
	switch {
	case trip == nil:
		return g.trips.nextID
	case trip.Acknowledged == tripAbsent:
		return trip.id
	default:
		return trip.id + 1
	}
}

// generateTripStep gives the three routines a slot in turn. Always advancing the oldest trip would give the same
// shares, but in waves of one routine at a time.
func (g *generator) generateTripStep() *operation {
	now := g.readClock()
	g.trips.slot = g.trips.slot%tripCompleted + 1
	trip := g.trips.popReady(g.trips.slot, now)
	if trip == nil {
		trip = g.trips.popAnyReady(now.Add(-maxTripStepDelay))
	}
	if trip == nil {
		trip = g.createTrip()
	}
	if trip == nil {
		trip = g.trips.popAnyReady(now.Add(tripStepInterval))
	}
	if trip == nil {
		g.skippedTripStepCount++
		return nil
	}
	return g.newTripStep(trip)
}

// popReady removes the oldest trip whose next step produces nextState, or returns nil if it is not ready by deadline.
func (t *tripTracker) popReady(nextState tripState, deadline time.Time) *activeTrip {
	queue := t.ready[nextState]
	if len(queue) == 0 || queue[0].readyAt.After(deadline) {
		return nil
	}
	t.ready[nextState] = queue[1:]
	return queue[0]
}

// popAnyReady prefers the last step, since it frees a rider and a driver.
func (t *tripTracker) popAnyReady(deadline time.Time) *activeTrip {
	for nextState := tripCompleted; nextState >= tripRequested; nextState-- {
		if trip := t.popReady(nextState, deadline); trip != nil {
			return trip
		}
	}
	return nil
}

// createTrip returns nil if it finds no idle rider or no idle driver.
func (g *generator) createTrip() *activeTrip {
	home := g.selectHome()
	driverHome := g.selectCounterpart(home, g.crossBorderFraction)
	for range maxSelectionAttempts {
		riderID, driverID := g.selectRider(home), g.selectTripDriver(driverHome, g.crossBorderFraction)
		if g.trips.busyRiders[entityKey{home.index, riderID}] != nil || g.trips.busyDrivers[entityKey{driverHome.index, driverID}] {
			continue
		}
		latitude, longitude := g.canaries.generateCoordinate(), g.canaries.generateCoordinate()
		trip := &activeTrip{id: g.trips.nextID, home: home, driverHome: driverHome, nextState: tripRequested,
			tripRecord: &tripRecord{RiderID: riderID, DriverID: driverID, CityID: g.selectCity(), DriverHome: driverHome.name,
				Pickup: formatCoordinates(latitude, longitude), Dropoff: g.canaries.generateText(home.name)}}
		trip.requestArguments = []any{home.name, riderID, trip.id, driverHome.name, driverID, trip.CityID,
			g.selectProduct(), g.selectBetween(1, maxDistanceKm), latitude, longitude, trip.Dropoff}
		g.trips.nextID += maxDriverCount
		g.history.Homes[home.index].Trips[trip.id] = trip.tripRecord
		g.reserveParticipants(trip)
		return trip
	}
	return nil
}

func (g *generator) newTripStep(trip *activeTrip) *operation {
	step := [...]*statement{tripRequested: requestTripStatement, tripStarted: startTripStatement, tripCompleted: completeTripStatement}[trip.nextState]
	finish := func(outcome status, reply result) bool {
		if outcome == statusCommitted && !g.checkScalar(step, reply) {
			outcome = statusUnknown
		}
		return g.finishTripStep(trip, outcome, reply)
	}
	if trip.nextState == tripRequested {
		return g.newOperation(step, trip.home, trip.driverHome, trip.requestArguments, finish)
	}
	op := g.newOperation(step, trip.driverHome, trip.home, []any{trip.home.name, trip.RiderID, trip.id}, finish)
	op.isCorporate = trip.nextState == tripCompleted && trip.home.isCorporateAccount(trip.home.getPayingAccount(trip.RiderID))
	return op
}

// finishTripStep records the outcome of a step and reports whether it changed the trip. A step with an unknown
// outcome is sent again; the routines make the repetition a no-op if the first attempt committed.
func (g *generator) finishTripStep(trip *activeTrip, outcome status, reply result) (didWork bool) {
	isRequest, mayHaveRun := trip.nextState == tripRequested, trip.Possible >= trip.nextState
	isCommitted := outcome == statusCommitted
	if isCommitted {
		didWork = !reply.rows[0].isNull(0) && (trip.nextState != tripStarted || reply.rows[0].getBool(0))
	}
	isOver := false
	switch {
	case didWork:
		g.recordTripReply(trip, reply.rows[0])
		trip.Acknowledged, trip.Possible = trip.nextState, trip.nextState
		trip.nextState++
	case outcome == statusUnknown:
		trip.Possible = trip.nextState
	case isCommitted && mayHaveRun:
		// The no-op proves that the earlier attempt committed, unless the trip itself was never proven to exist.
		if trip.Acknowledged == trip.nextState-1 && !isRequest {
			trip.Acknowledged = trip.nextState
		}
		trip.nextState++
	case isCommitted:
		if !isRequest && trip.Acknowledged == trip.nextState-1 {
			g.history.WrongAnswers.add("trip %s/%d/%d did not become %s, although state %s was acknowledged",
				trip.home.name, trip.RiderID, trip.id, trip.nextState, trip.Acknowledged)
		}
		isOver = true
	default:
		isOver = isRequest && !mayHaveRun
	}
	if isOver || trip.nextState > tripCompleted {
		g.releaseParticipants(trip)
	} else {
		trip.readyAt = g.readClock().Add(tripStepInterval)
		g.trips.ready[trip.nextState] = append(g.trips.ready[trip.nextState], trip)
	}
	return didWork
}

func (g *generator) recordTripReply(trip *activeTrip, row resultRow) {
	switch trip.nextState {
	case tripRequested:
		trip.FareCents = row.getInt(0)
		g.trips.recent[trip.home.index][trip.id/maxDriverCount%recentTripCount].Store(&tripKey{trip.RiderID, trip.id})
	case tripCompleted:
		trip.Payment = row.getText(0)
		g.paymentCounts[trip.Payment]++
		if trip.Payment == paymentBalance {
			g.estimatedChanges[entityKey{trip.home.index, trip.home.getPayingAccount(trip.RiderID)}] -= trip.FareCents
		}
	}
}

// The results of complete_trip.
const (
	paymentBalance = "balance"
	paymentCard    = "card"
	paymentUnpaid  = "unpaid"
)
