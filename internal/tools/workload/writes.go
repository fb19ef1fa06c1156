package workload

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"
)

// maxSelectionAttempts bounds the search for an idle rider, an idle driver or an account with funds.
const maxSelectionAttempts = 20

// generator creates the write operations, and records their outcomes in the history.
// mutex guards all its state: a generate method is called with it held, and newOperation's callback takes it.
type generator struct {
	mutex sync.Mutex
	*selector
	history             *History
	mix                 distribution
	crossBorderFraction float64
	// hotProfileFraction is the part of the mix's profile changes that goes to the hot-profile riders.
	hotProfileFraction float64
	canaries           canarySource
	// clock is a logical clock that orders the sending and the acknowledgement of writes.
	clock int64
	// readClock times the steps of trips.
	readClock func() time.Time
	// estimatedChanges, by account, only steers transfers to accounts with funds.
	estimatedChanges map[entityKey]int64
	// drivenHomes are those whose riders this driver has.
	drivenHomes dataset
	trips       tripTracker

	// skippedTripStepCount counts the slots for which no trip was ready and no rider and driver were idle.
	skippedTripStepCount  int64
	hotProfileChangeCount int64
	paymentCounts         map[string]int64
}

func newGenerator(target *Target, data dataset, history *History, options RunOptions, mixShares []float64) *generator {
	drivenHomes := slices.DeleteFunc(slices.Clone(data), func(home homeDataset) bool { return !target.isDriven(home.index) })
	hotProfileRate := float64(len(drivenHomes)*hotProfileRidersPerRegion*hotProfileChangesPerSecond) / float64(target.DriverCount)
	g := &generator{
		selector:            newSelector(target, data, options.Seed, 0),
		history:             history,
		readClock:           time.Now,
		mix:                 newDistribution(mixShares),
		crossBorderFraction: options.CrossBorderPercent / 100,
		hotProfileFraction:  min(maxHotProfileFraction, hotProfileRate/(options.Rate*mixShares[writeProfile])),
		canaries:            canarySource(rand.Uint64()),
		paymentCounts:       map[string]int64{},
		estimatedChanges:    map[entityKey]int64{},
		drivenHomes:         drivenHomes,
	}
	g.initializeTrips()
	return g
}

// lockAndGenerate adapts a generate method for a goroutine that does not hold the mutex.
func (g *generator) lockAndGenerate(generate func() *operation) func() *operation {
	return func() *operation {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		return generate()
	}
}

// newOperation returns a transaction at gateway's region that also touches the home other, which may be the same.
func (g *generator) newOperation(s *statement, gateway, other homeDataset, arguments []any, finish func(status, result) bool) *operation {
	op := &operation{statement: s, arguments: arguments, region: gateway.index, roundTrip: g.getRoundTrip(gateway, other)}
	if gateway.index != other.index {
		op.class, op.otherRegion = classCrossBorder, other.index
	}
	op.finish = func(outcome status, reply result) bool {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if outcome == statusUnknown {
			g.history.LastUnknownAt = time.Now()
		}
		return finish(outcome, reply)
	}
	return op
}

// newUpdate returns a local UPDATE of one row that must exist. record receives statusFailed if it matched no row.
func (g *generator) newUpdate(s *statement, home homeDataset, arguments []any, record func(status)) *operation {
	return g.newOperation(s, home, home, arguments, func(outcome status, reply result) bool {
		if outcome == statusCommitted && reply.affectedRows != 1 {
			g.history.WrongAnswers.add("%s of %v/%v updated %d rows, expected 1", s.name, arguments[0], arguments[1], reply.affectedRows)
			outcome = statusFailed
		}
		record(outcome)
		return outcome == statusCommitted
	})
}

// beginRegisterWrite is called before a write is sent, and returns the function that records its outcome.
func (g *generator) beginRegisterWrite(key registerKey, value string) func(status) {
	g.clock++
	sentAt := g.clock
	return func(outcome status) {
		g.clock++
		switch outcome {
		case statusCommitted:
			g.history.Registers[key] = g.history.Registers[key].addAcknowledgedWrite(value, sentAt, g.clock)
		case statusUnknown:
			g.history.Registers[key] = append(g.history.Registers[key], registerWrite{value, neverAcknowledged})
		}
	}
}

func (g *generator) recordBalanceChange(home homeDataset, accountID, cents int64, outcome status) {
	change := newOutcomeInterval(cents, outcome)
	changes := g.history.Homes[home.index].BalanceChanges
	changes[accountID] = changes[accountID].add(change)
	g.estimatedChanges[entityKey{home.index, accountID}] += change.Low
}

func (g *generator) estimateBalance(home homeDataset, accountID int64) int64 {
	change := g.estimatedChanges[entityKey{home.index, accountID}]
	if g.history.hasOpeningState() {
		return g.history.Homes[home.index].OpeningBalances[accountID-1] + change
	}
	return home.getLoadedBalance(accountID) + change
}

// generateTransaction returns the next transaction of the mix, or nil if the slot has no work.
func (g *generator) generateTransaction() *operation {
	switch g.mix.selectIndex(g.Float64()) {
	case writeTripStep:
		return g.generateTripStep()
	case writeLocation:
		return g.generateLocation()
	case writeTransfer:
		return g.generateTransfer()
	case writeTopUp:
		return g.generateTopUp()
	case writeProfile:
		if g.Float64() < g.hotProfileFraction {
			return g.generateHotProfileChange()
		}
		home := g.selectHome()
		return g.generateProfileChange(home, g.selectRider(home))
	default:
		return g.generateSurgeChange()
	}
}

func (g *generator) generateLocation() *operation {
	home := g.selectHome()
	driverID, latitude, longitude := g.selectDriver(home), g.canaries.generateCoordinate(), g.canaries.generateCoordinate()
	arguments := []any{home.name, driverID, latitude, longitude}
	recordLocation := g.beginRegisterWrite(registerKey{registerLocation, home.index, driverID}, formatCoordinates(latitude, longitude))
	if g.Float64() >= cellChangeFraction {
		return g.newUpdate(locationStatement, home, arguments, recordLocation)
	}
	cellID := g.selectCell(home)
	recordCell := g.beginRegisterWrite(registerKey{registerCell, home.index, driverID}, strconv.FormatInt(cellID, 10))
	return g.newUpdate(cellChangeStatement, home, append(arguments, cellID), func(outcome status) {
		recordLocation(outcome)
		recordCell(outcome)
	})
}

func (g *generator) generateTransfer() *operation {
	from := g.selectHome()
	to := g.selectCounterpart(from, g.crossBorderFraction)
	cents, fromID := g.selectBetween(1, maxTransferCents), g.selectRider(from)
	if g.Float64() < corporateTransferFraction {
		fromID = from.selectCorporateAccount(g.Float64())
	}
	for i := 0; i < maxSelectionAttempts && g.estimateBalance(from, fromID) < cents; i++ {
		fromID = g.selectRider(from)
	}
	toID := g.selectRider(to)
	for to.index == from.index && toID == fromID {
		toID = g.selectRider(to)
	}
	op := g.newOperation(transferStatement, from, to, []any{from.name, fromID, to.name, toID, cents}, func(outcome status, reply result) bool {
		if outcome == statusCommitted && (!g.checkScalar(transferStatement, reply) || !reply.rows[0].getBool(0)) {
			return false
		}
		g.recordBalanceChange(from, fromID, -cents, outcome)
		g.recordBalanceChange(to, toID, cents, outcome)
		return true
	})
	op.isCorporate = from.isCorporateAccount(fromID)
	return op
}

// checkScalar reports whether reply, the result of a function call, has exactly one value.
func (g *generator) checkScalar(s *statement, reply result) bool {
	isScalar := len(reply.rows) == 1 && len(reply.rows[0]) == 1
	if !isScalar {
		g.history.WrongAnswers.add("%s returned %d rows, expected 1 row of 1 column", s.name, len(reply.rows))
	}
	return isScalar
}

func (g *generator) generateTopUp() *operation {
	home := g.selectHome()
	accountID, cents := g.selectRider(home), g.selectBetween(1, maxTopUpCents)
	return g.newUpdate(topUpStatement, home, []any{home.name, accountID, cents}, func(outcome status) {
		g.recordBalanceChange(home, accountID, cents, outcome)
		history := g.history.Homes[home.index]
		history.TopUpCents = history.TopUpCents.add(newOutcomeInterval(cents, outcome))
	})
}

func (g *generator) generateHotProfileChange() *operation {
	g.hotProfileChangeCount++
	home := g.drivenHomes[g.IntN(len(g.drivenHomes))]
	return g.generateProfileChange(home, g.selectHotProfileRider(home))
}

func (g *generator) generateProfileChange(home homeDataset, riderID int64) *operation {
	column, value := g.IntN(len(profileColumns)), g.canaries.generateText(home.name)
	return g.newUpdate(profileStatements[column], home, []any{home.name, riderID, value},
		g.beginRegisterWrite(registerKey{profileColumns[column], home.index, riderID}, value))
}

func (g *generator) generateSurgeChange() *operation {
	home, cityID, percent := g.selectHome(), g.selectCity(), g.selectBetween(minSurgePercent, maxSurgePercent)
	return g.newUpdate(surgeStatement, home, []any{home.name, cityID, percent},
		g.beginRegisterWrite(registerKey{registerSurge, home.index, cityID}, strconv.FormatInt(percent, 10)))
}

func (g *generator) generateFareRuleChange() *operation {
	product, cents := g.IntN(len(products)), g.selectBetween(minBaseCents, maxBaseCents)
	op := g.newUpdate(fareRuleStatement, g.selectHome(), []any{products[product], cents},
		g.beginRegisterWrite(registerKey{registerBaseFare, 0, int64(product)}, strconv.FormatInt(cents, 10)))
	op.class = classGlobalWrite
	return op
}

// generateErasure takes one rider in three from the unfinished trips, since random riders are almost never on a trip.
func (g *generator) generateErasure() *operation {
	home := g.selectHome()
	riderID := g.selectRider(home)
	if unfinished := g.trips.ready[tripStarted+tripState(g.IntN(2))]; len(unfinished) > 0 && g.IntN(3) == 0 {
		trip := unfinished[g.IntN(len(unfinished))]
		home, riderID = trip.home, trip.RiderID
	}
	tripBound := g.getRequestedTripBound(home, riderID)
	var recordColumns []func(status)
	for _, column := range profileColumns {
		recordColumns = append(recordColumns, g.beginRegisterWrite(registerKey{column, home.index, riderID}, ""))
	}
	op := g.newOperation(eraseStatement, home, home, []any{home.name, riderID}, func(outcome status, _ result) bool {
		for _, record := range recordColumns {
			record(outcome)
		}
		erasures := g.history.Homes[home.index].Erasures
		switch outcome {
		case statusCommitted:
			erasures[riderID] = max(erasures[riderID], tripBound)
		case statusUnknown:
			erasures[riderID] = max(erasures[riderID], 0)
		}
		return true
	})
	op.class = classErasure
	return op
}
