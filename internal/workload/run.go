package workload

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/netbatch"
)

const (
	// drainTimeout bounds the wait for the operations in flight at the end. Those that remain have an unknown outcome.
	drainTimeout     = 15 * time.Second
	progressInterval = 2 * time.Second
	maxErasureRate   = 10_000
	maxRate          = 1_000_000
	// replyBatchInterval is how long a reply may wait to be read. The wait is part of the measured latency.
	replyBatchInterval = 400 * time.Microsecond
)

// RunOptions configures Run.
type RunOptions struct {
	// Rate is the number of transactions a second that this driver offers. Reads follow at 7.5 times that.
	Rate float64
	// Warmup precedes the measured Duration.
	Warmup, Duration time.Duration
	// Mix is MixFull if empty.
	Mix Mix
	// CrossBorderPercent is the share of trips and of transfers that involve a second region. The reference is 10.
	CrossBorderPercent float64
	// ExtraHotProfileRate adds that many profile changes a second for each hot-profile rider, on top of Rate.
	ExtraHotProfileRate float64
	// ErasureRate is the number of erasures a second of all drivers together. Nil means ReferenceErasureRate.
	ErasureRate *float64
	// Seed determines the choice of operations and keys, apart from the effects of timing.
	Seed uint64
	// MaxConnections scales all connection pools down. 0 means no limit, or max_connections for PostgreSQL.
	MaxConnections int
	// StartAt, if set, delays the first operation, so that several drivers measure the same window.
	StartAt time.Time
	// TimelinePath, if set, is the file that receives a TimelineRow for each second, class and pair of regions.
	TimelinePath string
	// OnStart, if set, is called just before the first operation.
	OnStart func()
	// ListServers, if set, returns the server processes to monitor. It is called for each sample.
	ListServers func() ([]Server, error)
	// MetricsTransport, if set, carries the requests for Server.MetricsURL.
	MetricsTransport http.RoundTripper
}

func (o RunOptions) getErasureRate() float64 {
	return *cmp.Or(o.ErasureRate, new(float64(ReferenceErasureRate)))
}

// Validate reports the first option that is out of range.
func (o RunOptions) Validate() error {
	switch {
	case !(o.Rate > 0 && o.Rate <= maxRate):
		return fmt.Errorf("rate %v must be above 0 and at most %d", o.Rate, maxRate)
	case o.Duration <= 0 || o.Warmup < 0:
		return fmt.Errorf("duration %v must be positive, and warmup %v must not be negative", o.Duration, o.Warmup)
	case !(o.CrossBorderPercent >= 0 && o.CrossBorderPercent <= 100):
		return fmt.Errorf("cross-border percent %v must be between 0 and 100", o.CrossBorderPercent)
	case !(o.ExtraHotProfileRate >= 0 && o.ExtraHotProfileRate <= 1000):
		return fmt.Errorf("extra hot-profile rate %v must be between 0 and 1000", o.ExtraHotProfileRate)
	case !(o.getErasureRate() >= 0 && o.getErasureRate() <= maxErasureRate):
		return fmt.Errorf("erasure rate %v must be between 0 and %d", o.getErasureRate(), maxErasureRate)
	case o.MaxConnections < 0:
		return fmt.Errorf("connection limit %d must not be negative", o.MaxConnections)
	case o.Mix == "":
		return nil
	}
	_, err := o.Mix.computeShares()
	return err
}

// runner holds the state of one Run.
type runner struct {
	target    *Target
	options   RunOptions
	generator *generator
	poller    *netbatch.Poller
	// pools is indexed by region and class.
	pools    [][classCount]*pool
	start    time.Time
	measured window
}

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
	// The connections close when connectionContext ends.
	connectionContext, closeConnections := context.WithCancel(ctx)
	defer closeConnections()
	r := &runner{target: target, options: options}
	if r.poller, err = netbatch.NewPoller(netbatch.Config{Interval: replyBatchInterval, DelaysAllSockets: true}); err != nil {
		return nil, nil, err
	}
	defer r.poller.Close() //nolint:errcheck // every reply has been read
	defer r.forEachPool((*pool).closeConnections)
	if err := r.prepare(connectionContext); err != nil {
		return nil, nil, err
	}
	if !options.StartAt.IsZero() {
		if late := time.Since(options.StartAt); late > 0 {
			return nil, nil, fmt.Errorf("the driver was ready %v after the start time %v", late.Round(time.Millisecond), options.StartAt)
		}
		if err := sleep(ctx, time.Until(options.StartAt)); err != nil {
			return nil, nil, err
		}
	}
	var timelines []*timeline
	if options.TimelinePath != "" {
		// An unwritable path fails before the run.
		if err := writeTimelines(options.TimelinePath, nil); err != nil {
			return nil, nil, err
		}
		r.forEachPool(func(p *pool) {
			p.timeline = newTimeline(target)
			timelines = append(timelines, p.timeline)
		})
	}
	if options.OnStart != nil {
		options.OnStart()
	}
	measurements := r.run(connectionContext, closeConnections)
	if ctx.Err() != nil {
		return nil, nil, context.Cause(ctx)
	}
	if options.TimelinePath != "" {
		err = writeTimelines(options.TimelinePath, timelines)
	}
	return measurements, r.generator.history, err
}

func (r *runner) forEachPool(visit func(*pool)) {
	for _, pools := range r.pools {
		for _, p := range pools {
			visit(p)
		}
	}
}

// prepare reads the opening state and opens every connection.
func (r *runner) prepare(ctx context.Context) error {
	data, err := readDataset(ctx, r.target)
	if err != nil {
		return err
	}
	for _, home := range data {
		if home.countDrivers() < int64(r.target.DriverCount) {
			return fmt.Errorf("home %s has %d riders, too few for driver count %d", home.name, home.riderCount, r.target.DriverCount)
		}
	}
	r.target.printProgress("run: reading the opening state of %d riders", data.countRiders())
	token, err := waitForReplay(ctx, r.target)
	if err == nil && r.target.DriverCount > 1 {
		if err = completeSplitTrips(ctx, r.target, data, token); err == nil {
			token, err = waitForReplay(ctx, r.target)
		}
	}
	if err != nil {
		return err
	}
	history, err := openHistory(ctx, r.target, data, token)
	if err != nil {
		return err
	}
	mixShares, err := r.options.Mix.computeShares()
	if err != nil {
		return err
	}
	r.generator = newGenerator(r.target, data, history, r.options, mixShares)
	if r.target.IsPostgres && r.options.MaxConnections == 0 {
		if r.options.MaxConnections, err = readPostgresConnectionLimit(ctx, r.target); err != nil {
			return err
		}
	}
	r.createPools(token, mixShares)
	var group errgroup.Group
	r.forEachPool(func(p *pool) { group.Go(func() error { return p.openConnections(ctx) }) })
	return group.Wait()
}

// readPostgresConnectionLimit returns this driver's share of max_connections, less a reserve for other clients.
func readPostgresConnectionLimit(ctx context.Context, target *Target) (int, error) {
	s := newSession(target, 0, 0, "")
	defer s.close()
	rows, err := s.query(ctx, "SELECT current_setting('max_connections')")
	if err != nil {
		return 0, err
	}
	limit, err := strconv.Atoi(rows[0].getText(0))
	return max(1, (limit-10)/target.DriverCount), err
}

// createPools gives each pool enough connections for its rate at several times its latency limit (Little's law),
// so that operations queue in the generator only when the server is far beyond its limits.
func (r *runner) createPools(token string, mixShares []float64) {
	var longestRoundTrip time.Duration
	for _, a := range r.generator.data {
		for _, b := range r.generator.data {
			longestRoundTrip = max(longestRoundTrip, r.generator.getRoundTrip(a, b))
		}
	}
	crossBorderShare := (mixShares[writeTripStep] + mixShares[writeTransfer]) * r.generator.crossBorderFraction
	rates := [classCount]float64{
		classLocal:       r.options.Rate + r.computeExtraHotProfileRate(),
		classCrossBorder: r.options.Rate * crossBorderShare,
		classGlobalWrite: globalWritesPerSecond,
		classErasure:     r.options.getErasureRate(),
		classLocalRead:   r.options.Rate * readsPerTransaction,
		classForeignRead: r.options.Rate * readsPerTransaction * readShares[readTrip] * foreignTripReadFraction,
	}
	latencies := [classCount]time.Duration{
		classLocal:       3 * classLocal.getLatencyLimit(0),
		classCrossBorder: 3 * classCrossBorder.getLatencyLimit(longestRoundTrip),
		classGlobalWrite: 4 * time.Second,
		classErasure:     time.Second,
		classLocalRead:   3 * classLocalRead.getLatencyLimit(0),
		classForeignRead: classForeignRead.getLatencyLimit(longestRoundTrip),
	}
	shares := r.target.computeShares()
	sizes := make([][classCount]int, len(shares))
	totalSize := 0
	for i, region := range r.target.Regions {
		for c := range classCount {
			// The constant term covers bursts at low rates, and puts a connection on every gateway.
			sizes[i][c] = int(math.Ceil(shares[i]*rates[c]*latencies[c].Seconds())) + max(3, len(region.GatewayURLs))
			totalSize += sizes[i][c]
		}
	}
	poolCount := len(shares) * int(classCount)
	r.pools = make([][classCount]*pool, len(shares))
	for i, region := range r.target.Regions {
		for c := range classCount {
			size := sizes[i][c]
			if limit := r.options.MaxConnections; limit > 0 && totalSize > limit {
				size = 1 + size*max(0, limit-poolCount)/totalSize
			}
			r.pools[i][c] = &pool{target: r.target, poller: r.poller, region: region, token: token, statements: classStatements[c],
				queue:       make(chan *operation, 64+int(shares[i]*rates[c]*queueTimeout.Seconds())),
				connections: make([]*connection, size), statistics: newStatistics(), reportError: r.recordUnexpectedError}
		}
	}
}

func (r *runner) computeExtraHotProfileRate() float64 {
	return r.options.ExtraHotProfileRate * float64(hotProfileRidersPerRegion*len(r.target.Regions)) / float64(r.target.DriverCount)
}

func (r *runner) recordUnexpectedError(op *operation, err error) {
	r.generator.mutex.Lock()
	defer r.generator.mutex.Unlock()
	r.generator.history.UnexpectedErrors.add("%s at region %s: %v", op.statement.name, r.target.Regions[op.region].Name, err)
}

func (r *runner) run(ctx context.Context, closeConnections func()) *Measurements {
	r.start = time.Now()
	r.measured = window{r.start.Add(r.options.Warmup), r.start.Add(r.options.Warmup + r.options.Duration)}
	var workers, schedulers sync.WaitGroup
	isDraining := make(chan struct{})
	r.forEachPool(func(p *pool) {
		p.measured = r.measured
		workers.Go(func() { p.runWorkers(ctx, isDraining) })
	})

	g, driverCount := r.generator, float64(r.target.DriverCount)
	var delayMutex sync.Mutex
	delays := newLatencySeries()
	startScheduler := func(rate float64, generate func() *operation) {
		schedulers.Go(func() {
			series := r.schedule(ctx, rate, generate)
			delayMutex.Lock()
			defer delayMutex.Unlock()
			delays.merge(series)
		})
	}
	startScheduler(r.options.Rate, g.lockAndGenerate(g.generateTransaction))
	startScheduler(globalWritesPerSecond/driverCount, g.lockAndGenerate(g.generateFareRuleChange))
	startScheduler(r.options.getErasureRate()/driverCount, g.lockAndGenerate(g.generateErasure))
	startScheduler(r.computeExtraHotProfileRate(), g.lockAndGenerate(g.generateHotProfileChange))
	for i, share := range r.target.computeShares() {
		startScheduler(r.options.Rate*readsPerTransaction*share, newReadGenerator(g, g.data[i], r.options.Seed).generateRead)
	}
	var resources resourceUsage
	var observers sync.WaitGroup
	observers.Go(func() { resources = monitorResources(ctx, r.target, &r.options, r.measured) })
	observers.Go(func() { r.printProgress(ctx) })

	schedulers.Wait()
	close(isDraining)
	r.forEachPool(func(p *pool) { close(p.queue) })
	drainTimer := time.AfterFunc(drainTimeout, closeConnections)
	workers.Wait()
	observers.Wait()
	drainTimer.Stop()
	return r.summarize(resources, delays)
}

// schedule submits operations at even intervals until the window ends, and returns how late it submitted them.
// After a delay it catches up, and each operation keeps the time at which it was due.
func (r *runner) schedule(ctx context.Context, rate float64, generate func() *operation) *latencySeries {
	delays := newLatencySeries()
	runSeconds := r.measured.end.Sub(r.start).Seconds()
	for count := 0.5; count < rate*runSeconds; count++ {
		due := r.start.Add(time.Duration(count / rate * float64(time.Second)))
		for wait := time.Until(due); wait > 0 && ctx.Err() == nil; wait = time.Until(due) {
			time.Sleep(min(wait, 100*time.Millisecond))
		}
		if ctx.Err() != nil {
			break
		}
		op := generate()
		if op == nil {
			continue
		}
		op.due = due
		if r.measured.contains(due) {
			delays.record(time.Since(due), 0, Counts{Completed: 1})
		}
		r.pools[op.region][op.class].submit(op)
	}
	return delays
}

func (r *runner) printProgress(ctx context.Context) {
	var previousWrites, previousReads Counts
	for next := r.start.Add(progressInterval); !next.After(r.measured.end); next = next.Add(progressInterval) {
		if sleep(ctx, time.Until(next)) != nil {
			return
		}
		var writes, reads Counts
		queuedCount := 0
		for _, pools := range r.pools {
			for c, p := range pools {
				queuedCount += len(p.queue)
				if class(c).isRead() {
					reads.add(p.statistics.getTotal())
				} else {
					writes.add(p.statistics.getTotal())
				}
			}
		}
		phase := "run"
		if !next.After(r.measured.start) {
			phase = "warmup"
		}
		r.target.printProgress("%s: %3.0f of %.0f s, %.0f transactions/s, %.0f reads/s, %d queued, %d unsuccessful so far",
			phase, next.Sub(r.start).Seconds(), r.measured.end.Sub(r.start).Seconds(),
			float64(writes.Completed-previousWrites.Completed)/progressInterval.Seconds(),
			float64(reads.Completed-previousReads.Completed)/progressInterval.Seconds(),
			queuedCount, writes.countUnsuccessful()+reads.countUnsuccessful())
		previousWrites, previousReads = writes, reads
	}
}
