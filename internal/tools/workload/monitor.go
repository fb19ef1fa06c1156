package workload

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"

	"github.com/prometheus/common/model"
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
	metricSet
	peakMemoryBytes float64
}

// resourceUsage is what the servers and the generator used during the window.
type resourceUsage struct {
	servers map[string]*serverUsage
	// lagSeconds has one entry for each sample: the highest lag of any home at any node.
	lagSeconds          []float64
	generatorCPUSeconds counter
	failedSampleCount   int
}

// monitorResources samples the servers from the start of measured to its end.
func monitorResources(ctx context.Context, target *Target, options *RunOptions, measured window) resourceUsage {
	listServers := options.ListServers
	usage := resourceUsage{servers: map[string]*serverUsage{}}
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
		if self, err := readProcessStatus(os.Getpid()); err == nil {
			usage.generatorCPUSeconds.observe(self.cpuSeconds)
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
	if u.failedSampleCount == 0 {
		target.printProgress("run: resource figures will be incomplete: %v", err)
	}
	u.failedSampleCount++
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
		usage := u.servers[servers[i].Name]
		if usage == nil {
			usage = &serverUsage{metricSet: metricSet{}}
			u.servers[servers[i].Name] = usage
		}
		usage.observe(sample)
		usage.peakMemoryBytes = max(usage.peakMemoryBytes, usage.sumLastValues(memoryMetric))
		for _, series := range sample {
			if series.Metric[model.MetricNameLabel] == "domicile_home_lag_seconds" {
				lagSeconds = max(lagSeconds, float64(series.Value))
			}
		}
	}
	if lagSeconds >= 0 {
		u.lagSeconds = append(u.lagSeconds, lagSeconds)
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
	third := len(u.lagSeconds) / 3
	if third == 0 {
		return nil
	}
	growth := computeMedian(u.lagSeconds[len(u.lagSeconds)-third:]) - computeMedian(u.lagSeconds[:third])
	return &Lag{MedianMS: 1000 * computeMedian(u.lagSeconds), MaxMS: 1000 * slices.Max(u.lagSeconds),
		GrowthMS: 1000 * growth, IsGrowing: growth > lagGrowthTolerance.Seconds()}
}

// sumIncreases returns the increase of a counter over all servers, and whether any of them has it.
func (u *resourceUsage) sumIncreases(name model.LabelValue) (sum float64, exists bool) {
	for _, usage := range u.servers {
		sum, exists = sum+usage.sumIncreases(name), exists || usage.metricSet[name] != nil
	}
	return sum, exists
}

// sumIncreasesByLabel divides the increase of a counter over all servers by the values of one label.
func (u *resourceUsage) sumIncreasesByLabel(name model.LabelValue, label model.LabelName) map[string]float64 {
	sums := map[string]float64{}
	for _, usage := range u.servers {
		for _, series := range usage.metricSet[name] {
			if series.increase > 0 {
				sums[string(series.labels[label])] += series.increase
			}
		}
	}
	return sums
}

// fillMeasurements sets the resource figures of m. transactionCount covers all drivers.
func (u *resourceUsage) fillMeasurements(m *Measurements, transactionCount float64) {
	for _, name := range slices.Sorted(maps.Keys(u.servers)) {
		usage := u.servers[name]
		m.Nodes = append(m.Nodes, NodeUsage{Name: name, Cores: usage.sumIncreases(cpuMetric) / m.DurationSeconds,
			PeakMemoryBytes: int64(usage.peakMemoryBytes), DiskBytes: int64(usage.sumLastValues("domicile_disk_bytes")),
			CheckpointCount: int64(usage.sumIncreases("domicile_checkpoints_total"))})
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
	m.GeneratorCores = u.generatorCPUSeconds.increase / m.DurationSeconds
	m.ForeignLag = u.summarizeLag()
	m.FailedResourceSamples = u.failedSampleCount
}
