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

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/net/netbatch"
)

const (
	// drainTimeout bounds the wait for the operations in flight at the end. Those that remain have an unknown outcome.
	drainTimeout     = 15 * time.Second
	progressInterval = 2 * time.Second
	maxErasureRate   = 10_000
	maxRate          = 1_000_000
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

// operationSource generates rate operations a second. generate returns nil to skip a slot.
type operationSource struct {
	rate     float64
	generate func() *operation
}

// traffic is the operations that a workload offers.
type traffic struct {
	// token is the session token of every connection.
	token   string
	sources []operationSource
	// rates sizes the pools, by region and class. A class without statements gets no connection.
	rates      [][classCount]float64
	statements [classCount][]*statement
	// isLocalBehindCrossBorder sizes the pools for local transactions that wait for cross-border ones.
	isLocalBehindCrossBorder bool
	// reportError receives the errors of statusFailed.
	reportError func(*operation, error)
}

// runner holds the state of one run of any workload.
type runner struct {
	target  *Target
	options RunOptions
	traffic *traffic
	pollers []*netbatch.Poller
	// pools is indexed by region and class.
	pools    [][classCount]*pool
	start    time.Time
	measured window
}

// driveTraffic opens the connections for the result of prepare, and runs it. The context of prepare ends with the connections.
func driveTraffic(ctx context.Context, target *Target, options RunOptions, prepare func(context.Context) (*traffic, error)) (_ *Measurements, err error) {
	// The connections close when connectionContext ends.
	connectionContext, closeConnections := context.WithCancel(ctx)
	defer closeConnections()
	r := &runner{target: target, options: options}
	defer r.closePollers()
	defer r.forEachPool((*pool).closeConnections)
	if r.traffic, err = prepare(connectionContext); err != nil {
		return nil, err
	}
	if err := r.openPools(connectionContext); err != nil {
		return nil, err
	}
	if !options.StartAt.IsZero() {
		if late := time.Since(options.StartAt); late > 0 {
			return nil, fmt.Errorf("the driver was ready %v after the start time %v", late.Round(time.Millisecond), options.StartAt)
		}
		if !clock.SleepUnlessDone(ctx, time.Until(options.StartAt)) {
			return nil, context.Cause(ctx)
		}
	}
	var timelines []*timeline
	if options.TimelinePath != "" {
		// An unwritable path fails before the run.
		if err := writeTimelines(options.TimelinePath, nil); err != nil {
			return nil, err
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
		return nil, context.Cause(ctx)
	}
	if options.TimelinePath != "" {
		err = writeTimelines(options.TimelinePath, timelines)
	}
	return measurements, err
}

func (r *runner) forEachPool(visit func(*pool)) {
	for _, pools := range r.pools {
		for _, p := range pools {
			visit(p)
		}
	}
}

func (r *runner) openPools(ctx context.Context) (err error) {
	if r.target.IsPostgres && r.options.MaxConnections == 0 {
		if r.options.MaxConnections, err = readPostgresConnectionLimit(ctx, r.target); err != nil {
			return err
		}
	}
	err = r.startPollers()
	if err != nil {
		return err
	}
	r.createPools()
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
func (r *runner) createPools() {
	var longestRoundTrip time.Duration
	for i, a := range r.target.Regions {
		for _, b := range r.target.Regions[:i] {
			longestRoundTrip = max(longestRoundTrip, r.target.GetRoundTrip(a.Name, b.Name))
		}
	}
	latencies := [classCount]time.Duration{
		classLocal:       3 * classLocal.getLatencyLimit(0),
		classCrossBorder: 3 * classCrossBorder.getLatencyLimit(longestRoundTrip),
		classGlobalWrite: 4 * time.Second,
		classErasure:     time.Second,
		classLocalRead:   3 * classLocalRead.getLatencyLimit(0),
		classForeignRead: classForeignRead.getLatencyLimit(longestRoundTrip),
	}
	if r.traffic.isLocalBehindCrossBorder {
		latencies[classLocal] = max(latencies[classLocal], classCrossBorder.getLatencyLimit(longestRoundTrip))
		latencies[classLocalRead] = max(latencies[classLocalRead], longestRoundTrip)
	}
	rates := r.traffic.rates
	sizes := make([][classCount]int, len(rates))
	totalSize := 0
	for i, region := range r.target.Regions {
		for c := range classCount {
			if len(r.traffic.statements[c]) == 0 {
				continue
			}
			// The constant term covers bursts at low rates, and puts a connection on every gateway.
			sizes[i][c] = int(math.Ceil(rates[i][c]*latencies[c].Seconds())) + max(3, len(region.GatewayURLs))
			totalSize += sizes[i][c]
		}
	}
	poolCount := len(rates) * int(classCount)
	r.pools = make([][classCount]*pool, len(rates))
	for i, region := range r.target.Regions {
		for c := range classCount {
			size := sizes[i][c]
			if limit := r.options.MaxConnections; limit > 0 && size > 0 && totalSize > limit {
				size = 1 + size*max(0, limit-poolCount)/totalSize
			}
			r.pools[i][c] = &pool{target: r.target, pollers: r.pollers, region: region, token: r.traffic.token, statements: r.traffic.statements[c],
				queue:       make(chan *operation, 64+int(rates[i][c]*queueTimeout.Seconds())),
				connections: make([]*connection, size), statistics: newStatistics(), reportError: r.traffic.reportError}
		}
	}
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

	var delayMutex sync.Mutex
	delays := newLatencySeries()
	for _, source := range r.traffic.sources {
		schedulers.Go(func() {
			series := r.schedule(ctx, source.rate, source.generate)
			delayMutex.Lock()
			defer delayMutex.Unlock()
			delays.merge(series)
		})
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
		if !clock.SleepUnlessDone(ctx, time.Until(next)) {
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
