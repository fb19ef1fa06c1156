package workload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"

	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
)

const (
	maxSampleInterval = 2 * time.Second
	minSampleCount    = 6
	scrapeTimeout     = 2 * time.Second
	// maxSampleSpread is the time over which the servers are sampled. All at once, they would occupy every core of a shared machine.
	maxSampleSpread = 300 * time.Millisecond
	// lagGrowthTolerance is the rise in the foreign lag, from the first third of the window to the last, that is noise.
	lagGrowthTolerance = 100 * time.Millisecond
)

// Server is one server process to monitor.
type Server struct {
	// Name identifies the server across restarts.
	Name string
	// PID, if not 0, is a process of this machine. Its CPU time, with that of its descendants for PostgreSQL, is read from /proc.
	PID int
	// MetricsURL, if set, serves a Domicile node's metrics. It supplies the CPU time if PID is 0.
	MetricsURL string
}

const (
	cpuMetric    = "process_cpu_seconds_total"
	memoryMetric = "process_resident_memory_bytes"
)

type serverUsage struct {
	Metrics         metricSet
	PeakMemoryBytes float64
}

// resourceUsage is what the servers and the generator used during the window. Its fields are exported for encoding.
type resourceUsage struct {
	Servers map[string]*serverUsage
	// LagSeconds has one entry for each sample: the highest lag of any home at any node.
	LagSeconds          []float64
	GeneratorCPUSeconds float64
	// StolenSeconds is keyed by the host name of a driver's machine.
	StolenSeconds     map[string]float64
	FailedSampleCount int
}

func newResourceUsage() resourceUsage {
	return resourceUsage{Servers: map[string]*serverUsage{}, StolenSeconds: map[string]float64{}}
}

// merge counts a server or a machine once, even if several drivers have monitored it.
func (u *resourceUsage) merge(other resourceUsage) {
	maps.Copy(u.Servers, other.Servers)
	maps.Copy(u.StolenSeconds, other.StolenSeconds)
	for i, seconds := range other.LagSeconds {
		if i == len(u.LagSeconds) {
			u.LagSeconds = append(u.LagSeconds, 0)
		}
		u.LagSeconds[i] = max(u.LagSeconds[i], seconds)
	}
	u.GeneratorCPUSeconds += other.GeneratorCPUSeconds
	u.FailedSampleCount += other.FailedSampleCount
}

// driverMonitor follows this process and its machine.
type driverMonitor struct{ cpuSeconds, stolenSeconds counter }

func (m *driverMonitor) sample(usage *resourceUsage) error {
	self, processError := readProcessStatus(os.Getpid())
	hostName, hostError := os.Hostname()
	filesystem, err := procfs.NewDefaultFS()
	if err := errors.Join(processError, hostError, err); err != nil {
		return err
	}
	machine, err := filesystem.Stat()
	if err != nil {
		return err
	}
	m.cpuSeconds.observe(self.cpuSeconds)
	m.stolenSeconds.observe(machine.CPUTotal.Steal)
	usage.GeneratorCPUSeconds, usage.StolenSeconds[hostName] = m.cpuSeconds.Increase, m.stolenSeconds.Increase
	return nil
}

// monitorResources samples the servers from the start of measured to its end.
func monitorResources(ctx context.Context, target *Target, options *RunOptions, measured window) resourceUsage {
	listServers := options.ListServers
	usage := newResourceUsage()
	var driver driverMonitor
	// The zero Transport uses no proxy from the environment.
	client := &http.Client{Transport: &http.Transport{}, Timeout: scrapeTimeout}
	if options.MetricsTransport != nil {
		client.Transport = options.MetricsTransport
	}
	defer client.CloseIdleConnections()
	length := measured.end.Sub(measured.start)
	intervalCount := max(minSampleCount, int(length/maxSampleInterval))
	// Each server's window keeps its length, and begins in the warmup.
	spread := min(maxSampleSpread, options.Warmup)
	for i := range intervalCount + 1 {
		if !clock.SleepUnlessDone(ctx, time.Until(measured.start.Add(length/time.Duration(intervalCount)*time.Duration(i)-spread))) {
			break
		}
		if err := driver.sample(&usage); err != nil {
			usage.recordFailure(target, err)
		}
		if listServers == nil {
			continue
		}
		servers, err := listServers()
		if err != nil {
			usage.recordFailure(target, err)
		}
		usage.sampleServers(ctx, target, client, servers, spread)
	}
	return usage
}

func (u *resourceUsage) recordFailure(target *Target, err error) {
	if u.FailedSampleCount == 0 {
		target.printProgress("run: resource figures will be incomplete: %v", err)
	}
	u.FailedSampleCount++
}

func (u *resourceUsage) sampleServers(ctx context.Context, target *Target, client *http.Client, servers []Server, spread time.Duration) {
	samples, failures := make([]model.Vector, len(servers)), make([]error, len(servers))
	var group sync.WaitGroup
	for i, server := range servers {
		group.Go(func() {
			time.Sleep(spread * time.Duration(i) / time.Duration(len(servers)))
			samples[i], failures[i] = sampleServer(ctx, client, server, target.IsPostgres)
		})
	}
	group.Wait()
	lagSeconds := -1.0
	for i, sample := range samples {
		if failures[i] != nil {
			u.recordFailure(target, fmt.Errorf("server %s: %w", servers[i].Name, failures[i]))
		}
		usage := u.Servers[servers[i].Name]
		if usage == nil {
			usage = &serverUsage{Metrics: metricSet{}}
			u.Servers[servers[i].Name] = usage
		}
		usage.Metrics.observe(sample)
		usage.PeakMemoryBytes = max(usage.PeakMemoryBytes, usage.Metrics.sumLastValues(memoryMetric))
		for _, series := range sample {
			if series.Metric[model.MetricNameLabel] == "domicile_home_lag_seconds" {
				lagSeconds = max(lagSeconds, float64(series.Value))
			}
		}
	}
	if lagSeconds >= 0 {
		u.LagSeconds = append(u.LagSeconds, lagSeconds)
	}
}

// sampleServer returns what it could read, also together with an error.
func sampleServer(ctx context.Context, client *http.Client, server Server, includesDescendants bool) (samples model.Vector, err error) {
	if server.PID != 0 {
		read := readProcessStatus
		if includesDescendants {
			read = readProcessTreeStatus
		}
		process, err := read(server.PID)
		if err != nil {
			return nil, err
		}
		samples = model.Vector{
			{Metric: model.Metric{model.MetricNameLabel: cpuMetric}, Value: model.SampleValue(process.cpuSeconds)},
			{Metric: model.Metric{model.MetricNameLabel: memoryMetric}, Value: model.SampleValue(process.residentBytes)},
		}
	}
	if server.MetricsURL == "" {
		return samples, nil
	}
	scraped, err := scrapeMetrics(ctx, client, server.MetricsURL)
	return append(samples, slices.DeleteFunc(scraped, func(sample *model.Sample) bool {
		name := sample.Metric[model.MetricNameLabel]
		return server.PID != 0 && (name == cpuMetric || name == memoryMetric)
	})...), err
}

func computeMedian(values []float64) float64 {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

// summarizeLag returns nil if there are too few samples to see a trend.
func (u *resourceUsage) summarizeLag() *Lag {
	third := len(u.LagSeconds) / 3
	if third == 0 {
		return nil
	}
	growth := computeMedian(u.LagSeconds[len(u.LagSeconds)-third:]) - computeMedian(u.LagSeconds[:third])
	return &Lag{MedianMS: 1000 * computeMedian(u.LagSeconds), MaxMS: 1000 * slices.Max(u.LagSeconds),
		GrowthMS: 1000 * growth, IsGrowing: growth > lagGrowthTolerance.Seconds()}
}

// sumIncreases returns the increase of a counter over all servers, and whether any of them has it.
func (u *resourceUsage) sumIncreases(name model.LabelValue) (sum float64, exists bool) {
	for _, usage := range u.Servers {
		sum, exists = sum+usage.Metrics.sumIncreases(name), exists || usage.Metrics[name] != nil
	}
	return sum, exists
}

// sumIncreasesByLabel divides the increase of a counter over all servers by the values of one label.
func (u *resourceUsage) sumIncreasesByLabel(name model.LabelValue, label model.LabelName) map[string]float64 {
	sums := map[string]float64{}
	for _, usage := range u.Servers {
		for _, series := range usage.Metrics[name] {
			if series.Counter.Increase > 0 {
				sums[string(series.Labels[label])] += series.Counter.Increase
			}
		}
	}
	return sums
}

// fillMeasurements sets the resource figures of m. transactionCount covers all drivers.
func (u *resourceUsage) fillMeasurements(m *Measurements, transactionCount float64) {
	for _, name := range slices.Sorted(maps.Keys(u.Servers)) {
		usage := u.Servers[name]
		m.Nodes = append(m.Nodes, NodeUsage{Name: name, Cores: usage.Metrics.sumIncreases(cpuMetric) / m.DurationSeconds,
			PeakMemoryBytes: int64(usage.PeakMemoryBytes), DiskBytes: int64(usage.Metrics.sumLastValues("domicile_disk_bytes")),
			CheckpointCount: int64(usage.Metrics.sumIncreases("domicile_checkpoints_total")),
			WaitingCores:    usage.Metrics.sumIncreases("domicile_cpu_wait_seconds_total") / m.DurationSeconds,
			ProcessorCount:  usage.Metrics.sumLastValues("go_sched_gomaxprocs_threads")})
	}
	cpuSeconds, hasCPU := u.sumIncreases(cpuMetric)
	if hasCPU && transactionCount > 0 {
		m.ServerCPUMicrosecondsPerTransaction = new(1e6 * cpuSeconds / transactionCount)
	}
	if byteCount, exists := u.sumIncreases("domicile_wan_sent_bytes_total"); exists && transactionCount > 0 {
		m.WideAreaBytesPerTransaction = new(byteCount / transactionCount)
	}
	if commitCount, _ := u.sumIncreases("domicile_commits_total"); commitCount > 0 {
		resolvedCount, _ := u.sumIncreases("domicile_resolved_commits_total")
		m.ResolvedShare = new(resolvedCount / commitCount)
	}
	if attemptCount, _ := u.sumIncreases("domicile_attempts_total"); attemptCount > 0 {
		m.AttemptCounts = map[string]int64{}
		for outcome, count := range u.sumIncreasesByLabel("domicile_attempts_total", "outcome") {
			m.AttemptCounts[outcome] = int64(count)
		}
		m.StaleAttemptShare = new(float64(m.AttemptCounts["stale_guess"]) / attemptCount)
	}
	m.ServerCores = cpuSeconds / m.DurationSeconds
	m.GeneratorCores = u.GeneratorCPUSeconds / m.DurationSeconds
	m.StolenCores = map[string]float64{}
	for hostName, seconds := range u.StolenSeconds {
		m.StolenCores[hostName] = seconds / m.DurationSeconds
	}
	m.ForeignLag = u.summarizeLag()
	m.FailedResourceSamples = u.FailedSampleCount
	u.fillBottleneck(m)
}
