package workload

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/clock"
)

const (
	// drainTimeout bounds the wait for the operations in flight at the end. Those that remain have an unknown outcome.
	drainTimeout     = 15 * time.Second
	progressInterval = 2 * time.Second
	maxErasureRate   = 10_000
	maxRate          = 1_000_000
	// operationRatePerLoop keeps an event loop less than half busy.
	operationRatePerLoop = 25_000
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
	// MaxConnections bounds the sum of the connection pools. 0 means the limit of open files, or max_connections for PostgreSQL.
	MaxConnections int
	// NetworkAllowance is added to every latency limit, for a slow network within the regions. The pools open spares for it before the run.
	NetworkAllowance time.Duration
	// RoutesReads sends each local read to an owner of its partition, as package pgxroute would.
	RoutesReads bool
	// StartAt, if set, delays the first operation, so that several drivers measure the same window.
	StartAt time.Time
	// TimelinePath, if set, is the file that receives a TimelineRow for each second, class and pair of regions.
	TimelinePath string
	// IsTimelineByGateway also separates those rows by gateway.
	IsTimelineByGateway bool
	// OnStart, if set, is called once the connections are open. The first operation follows at once, or at StartAt.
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
	case o.NetworkAllowance < 0:
		return fmt.Errorf("network allowance %v must not be negative", o.NetworkAllowance)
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
	// phase is the fraction of the interval, in [-0.5, 0.5), by which each operation follows the middle of its slot.
	phase float64
}

// computeDueSeconds returns the time of an operation since the start of the run.
func (s operationSource) computeDueSeconds(slot int) float64 {
	return (float64(slot) + 0.5 + s.phase) / s.rate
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

// runner holds the state of one run of any workload that its event loops share.
type runner struct {
	target  *Target
	options RunOptions
	traffic *traffic
	// sourceMutexes serializes the calls of each operationSource.generate.
	sourceMutexes []sync.Mutex
	loopCount     int
	loops         []*eventLoop
	// routes has the driven regions by index, if RunOptions.RoutesReads is set.
	routes map[int]*regionRoutes
	// timelines is indexed by region and class. Its elements are nil without RunOptions.TimelinePath.
	timelines [][classCount]*timeline
	start     time.Time
	measured  window
}

// driveTraffic opens the connections for offered, and runs it.
func driveTraffic(ctx context.Context, target *Target, options RunOptions, offered *traffic) (*runResults, error) {
	r := &runner{target: target, options: options, traffic: offered,
		sourceMutexes: make([]sync.Mutex, len(offered.sources)), timelines: make([][classCount]*timeline, len(target.Regions))}
	var timelines []*timeline
	if options.TimelinePath != "" {
		// An unwritable path fails before the run.
		if err := writeTimelines(options.TimelinePath, nil); err != nil {
			return nil, err
		}
		for i := range r.timelines {
			for c := range classCount {
				r.timelines[i][c] = newTimeline(target)
				r.timelines[i][c].isByGateway = options.IsTimelineByGateway
			}
			timelines = slices.Concat(timelines, r.timelines[i][:])
		}
	}
	connectionContext, cancelDials := context.WithCancel(ctx)
	defer func() {
		cancelDials()
		for _, l := range r.loops {
			l.close()
		}
	}()
	if err := r.openLoops(connectionContext); err != nil {
		return nil, err
	}
	if options.OnStart != nil {
		options.OnStart()
	}
	if r.start = time.Now(); !options.StartAt.IsZero() {
		wait := options.StartAt.Sub(r.start)
		if wait < 0 {
			return nil, fmt.Errorf("the driver was ready %v after the start time %v", -wait.Round(time.Millisecond), options.StartAt)
		}
		r.start = r.start.Add(wait)
	}
	results := r.run(connectionContext)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	if options.TimelinePath == "" {
		return results, nil
	}
	return results, writeTimelines(options.TimelinePath, timelines)
}

func (r *runner) openLoops(ctx context.Context) error {
	connectionLimit, err := r.readConnectionLimit(ctx)
	if err != nil {
		return err
	}
	r.routes = map[int]*regionRoutes{}
	for i := range r.target.Regions {
		if r.options.RoutesReads && r.target.isDriven(i) {
			if r.routes[i], err = readRegionRoutes(ctx, r.target, i); err != nil {
				return err
			}
		}
	}
	operationRate := 0.0
	for _, source := range r.traffic.sources {
		operationRate += source.rate
	}
	// Each loop needs a connection in each pool.
	poolCount := len(r.target.Regions) * int(classCount)
	r.loopCount = max(1, min(1+int(operationRate/operationRatePerLoop), runtime.GOMAXPROCS(0)-1, connectionLimit/(minPoolSize*poolCount)))
	for index := range r.loopCount {
		l, err := newEventLoop(r, index, connectionLimit)
		if err != nil {
			return err
		}
		r.loops = append(r.loops, l)
	}
	var group errgroup.Group
	for _, l := range r.loops {
		group.Go(func() error { return l.openClients(ctx) })
	}
	return group.Wait()
}

func (r *runner) run(ctx context.Context) *runResults {
	r.measured = window{r.start.Add(r.options.Warmup), r.start.Add(r.options.Warmup + r.options.Duration)}
	results := newRunResults()
	totals := &results.Totals
	*totals = Measurements{Regions: r.target.joinRegionNames(), Mix: r.options.Mix, CrossBorderPercent: r.options.CrossBorderPercent,
		OfferedRate: r.options.Rate, WarmupSeconds: r.options.Warmup.Seconds(), DurationSeconds: r.options.Duration.Seconds(), DriverCount: 1,
		NetworkAllowanceMS: r.options.NetworkAllowance.Seconds() * 1000}
	var group sync.WaitGroup
	for _, l := range r.loops {
		totals.AddedConnectionCount -= l.countConnections()
		group.Go(func() { l.run(ctx) })
	}
	group.Go(func() { results.Resources = monitorResources(ctx, r.target, &r.options, r.measured) })
	group.Go(func() { r.printProgress(ctx) })
	group.Wait()
	for _, l := range r.loops {
		totals.ConnectionCount += l.countConnections()
		results.addStatistics(l.statistics, l.schedulingDelays)
	}
	totals.AddedConnectionCount += totals.ConnectionCount
	return results
}

func (r *runner) printProgress(ctx context.Context) {
	var previousWrites, previousReads Counts
	for next := r.start.Add(progressInterval); !next.After(r.measured.end); next = next.Add(progressInterval) {
		if !clock.SleepUnlessDone(ctx, time.Until(next)) {
			return
		}
		var writes, reads Counts
		var queuedCount int64
		for _, l := range r.loops {
			queuedCount += l.queuedCount.Load()
			for c, s := range l.statistics {
				if class(c).isRead() {
					reads.add(s.getTotal())
				} else {
					writes.add(s.getTotal())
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
