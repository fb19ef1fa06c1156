package workload

import (
	"context"
	"fmt"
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
	var g *generator
	m, err := driveTraffic(ctx, target, options, func(ctx context.Context) (offered *traffic, err error) {
		g, offered, err = prepareRides(ctx, target, options)
		return offered, err
	})
	if m == nil {
		return nil, nil, err
	}
	hotRiderCount := float64(len(g.data)) * float64(max(1, g.countOwnedIDs(hotProfileRidersPerRegion)))
	m.RiderCount, m.PaymentCounts, m.SkippedTripSteps = g.data.countRiders(), g.paymentCounts, g.skippedTripStepCount
	m.HotProfileRate = float64(g.hotProfileChangeCount) / hotRiderCount / (options.Warmup + options.Duration).Seconds()
	return m, g.history, err
}

// prepareRides reads the opening state of the reference workload.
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
	target.printProgress("run: reading the opening state of %d riders", data.countRiders())
	token, err := waitForReplay(ctx, target)
	if err == nil && target.DriverCount > 1 {
		if err = completeSplitTrips(ctx, target, data, token); err == nil {
			token, err = waitForReplay(ctx, target)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	history, err := openHistory(ctx, target, data, token)
	if err != nil {
		return nil, nil, err
	}
	mixShares, err := options.Mix.computeShares()
	if err != nil {
		return nil, nil, err
	}
	g := newGenerator(target, data, history, options, mixShares)
	return g, buildRidesTraffic(g, options, token, mixShares), nil
}

func buildRidesTraffic(g *generator, options RunOptions, token string, mixShares []float64) *traffic {
	driverCount := float64(g.target.DriverCount)
	extraHotProfileRate := options.ExtraHotProfileRate * float64(hotProfileRidersPerRegion*len(g.data)) / driverCount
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
		{options.Rate, g.lockAndGenerate(g.generateTransaction)},
		{globalWritesPerSecond / driverCount, g.lockAndGenerate(g.generateFareRuleChange)},
		{options.getErasureRate() / driverCount, g.lockAndGenerate(g.generateErasure)},
		{extraHotProfileRate, g.lockAndGenerate(g.generateHotProfileChange)},
	}}
	for i, share := range g.target.computeShares() {
		offered.sources = append(offered.sources, operationSource{rates[classLocalRead] * share, newReadGenerator(g, g.data[i], options.Seed).generateRead})
		offered.rates = append(offered.rates, rates)
		for c := range classCount {
			offered.rates[i][c] *= share
		}
	}
	return offered
}

func (g *generator) recordUnexpectedError(op *operation, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.history.UnexpectedErrors.add("%s at region %s: %v", op.statement.name, g.data[op.region].name, err)
}
