package workload

import (
	"context"
	"fmt"
	"time"
)

const (
	// completionTimeout bounds how long a driver of one region completes its trips after the run.
	completionTimeout         = 15 * time.Second
	tripsPerCompletionSession = 10
	maxCompletionSessions     = 256
)

// Run drives a loaded database open-loop, and returns the measurements and the history that Verify needs.
// It tolerates faults: connections are reopened, and unknown outcomes are recorded. Cancelling ctx is an error.
func Run(ctx context.Context, unchecked Target, options RunOptions) (*Measurements, *History, error) {
	target, err := unchecked.normalize()
	if err != nil {
		return nil, nil, err
	}
	if options.Mix == "" {
		options.Mix = MixFull
	}
	if err := options.Validate(); err != nil {
		return nil, nil, err
	}
	if target.DriverRegion != "" && options.StartAt.IsZero() && (target.DriverCount > 1 || len(target.Regions) > 1) {
		return nil, nil, fmt.Errorf("the drivers of region %s need the start time that all drivers of the run share", target.DriverRegion)
	}
	g, offered, err := prepareRides(ctx, target, options)
	if err != nil {
		return nil, nil, err
	}
	results, err := driveTraffic(ctx, target, options, offered)
	if results == nil {
		return nil, nil, err
	}
	hotRiderCount := float64(len(g.drivenHomes)) * float64(max(1, g.countOwnedIDs(hotProfileRidersPerRegion)))
	totals := &results.Totals
	totals.RiderCount, totals.PaymentCounts, totals.SkippedTripSteps = g.data.countRiders(), g.paymentCounts, g.skippedTripStepCount
	totals.HotProfileRate = float64(g.hotProfileChangeCount) / hotRiderCount / (options.Warmup + options.Duration).Seconds()
	g.history.Results, g.history.StartAt = results, options.StartAt
	if target.DriverRegion == "" {
		return results.summarize(target.computeDriverShare()), g.history, err
	}
	if options.StartAt.IsZero() {
		g.history.StartAt = g.history.OpenedAt
	}
	g.completeActiveTrips(ctx)
	// The monitored servers also work for other drivers, so only MergeMeasurements can divide their work by the transactions.
	m := results.summarize(1)
	if target.computeDriverShare() < 1 {
		m.ServerCPUMicrosecondsPerTransaction, m.WideAreaBytesPerTransaction = nil, nil
	}
	return m, g.history, err
}

// completeActiveTrips frees the riders and drivers for the next run, which reads no opening state. The run must have ended.
func (g *generator) completeActiveTrips(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	var tasks []sessionTask
	for _, trip := range g.trips.busyRiders {
		trip.Possible = tripCompleted
		tasks = append(tasks, newCompletionTask(trip.home, trip.RiderID, trip.id))
	}
	if err := runTasks(ctx, g.target, g.target.findDriverRegion(), min(1+len(tasks)/tripsPerCompletionSession, maxCompletionSessions), "", tasks); err != nil {
		g.history.LastUnknownAt = time.Now()
		g.target.printProgress("run: some of the last %d trips remain unfinished: %v", len(tasks), err)
	}
}

// prepareRides reads the opening state of the reference workload, unless the driver is of one region.
func prepareRides(ctx context.Context, target *Target, options RunOptions) (*generator, *traffic, error) {
	data, err := readDataset(ctx, target)
	if err != nil {
		return nil, nil, err
	}
	for _, home := range data {
		if home.countDrivers() < int64(target.DriverCount) {
			return nil, nil, fmt.Errorf("home %s has %d riders, too few for driver count %d", home.name, home.riderCount, target.DriverCount)
		}
	}
	history, token := newHistory(target, data), ""
	if history.hasOpeningState() {
		// A run with another driver count leaves trips whose rider and driver belong to different drivers of the load. Every
		// driver completes all of them first, so none is completed after any driver has read its opening state.
		var isSplit func(tripRow) bool
		if target.DriverCount > 1 {
			isSplit = func(trip tripRow) bool { return (trip.riderID-trip.driverID)%int64(target.DriverCount) != 0 }
		}
		if history, token, err = openHistory(ctx, target, data, isSplit); err != nil {
			return nil, nil, err
		}
	}
	mixShares, err := options.Mix.computeShares()
	if err != nil {
		return nil, nil, err
	}
	g := newGenerator(target, data, history, options, mixShares)
	return g, buildRidesTraffic(g, options, token, mixShares), nil
}

func buildRidesTraffic(g *generator, options RunOptions, token string, mixShares []float64) *traffic {
	driverShare, phase := g.target.computeDriverShare(), g.target.computeDriverPhase()
	extraHotProfileRate := options.ExtraHotProfileRate * float64(hotProfileRidersPerRegion*len(g.drivenHomes)) / float64(g.target.DriverCount)
	crossBorderShare := (mixShares[writeTripStep] + mixShares[writeTransfer]) * g.crossBorderFraction
	rates := [classCount]float64{
		classLocal:       options.Rate + extraHotProfileRate,
		classCrossBorder: options.Rate * crossBorderShare,
		classGlobalWrite: globalWritesPerSecond,
		classErasure:     options.getErasureRate(),
		classLocalRead:   options.Rate * readsPerTransaction,
		classForeignRead: options.Rate * readsPerTransaction * readShares[readTrip] * foreignTripReadFraction,
	}
	offered := &traffic{token: token, statements: classStatements, reportError: g.recordUnexpectedError, sources: []operationSource{
		{options.Rate, g.lockAndGenerate(g.generateTransaction), 0},
		{globalWritesPerSecond * driverShare, g.lockAndGenerate(g.generateFareRuleChange), phase},
		{options.getErasureRate() * driverShare, g.lockAndGenerate(g.generateErasure), phase},
		{extraHotProfileRate, g.lockAndGenerate(g.generateHotProfileChange), phase},
	}}
	for i, share := range g.target.computeDrivenShares() {
		offered.rates = append(offered.rates, rates)
		for c := range classCount {
			offered.rates[i][c] *= share
		}
		if g.target.isDriven(i) {
			offered.sources = append(offered.sources, operationSource{rates[classLocalRead] * share, newReadGenerator(g, g.data[i], options.Seed).generateRead, 0})
		} else {
			// start_trip and complete_trip run at the gateway of the trip's driver.
			offered.rates[i][classCrossBorder] = rates[classCrossBorder] * g.target.computeShares()[i]
		}
	}
	return offered
}

func (g *generator) recordUnexpectedError(op *operation, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.history.UnexpectedErrors.add("%s at region %s: %v", op.statement.name, g.data[op.region].name, err)
}
