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

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const (
	maxSampleInterval = 2 * time.Second
	minSampleCount    = 6
	scrapeTimeout     = 2 * time.Second
	// sampleSpread is the time over which the servers are sampled. All at once, they would occupy every core of a shared machine.
	sampleSpread = 300 * time.Millisecond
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

// serverSample is one reading of a server. A counter is negative if it could not be read.
type serverSample struct {
	cpuSeconds, wideAreaBytes, checkpointCount float64
	commitCount, resolvedCount                 float64
	memoryBytes, diskBytes, lagSeconds         float64
}

// counter accumulates the increase of a monotonic value that restarts at 0 with its process.
type counter struct {
	last, increase float64
	isRead         bool
}

func (c *counter) observe(value float64) {
	switch {
	case value < 0:
		return
	case !c.isRead:
	case value >= c.last:
		c.increase += value - c.last
	default:
		c.increase += value
	}
	c.last, c.isRead = value, true
}

type serverUsage struct {
	cpuSeconds, wideAreaBytes, checkpointCount counter
	commitCount, resolvedCount                 counter
	peakMemoryBytes, diskBytes                 float64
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
	for i := range intervalCount + 1 {
		if sleep(ctx, time.Until(measured.start.Add(length/time.Duration(intervalCount)*time.Duration(i)-sampleSpread))) != nil {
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
		usage.sampleServers(ctx, target, client, servers)
	}
	return usage
}

func (u *resourceUsage) recordFailure(target *Target, err error) {
	if u.failedSampleCount == 0 {
		target.printProgress("run: resource figures will be incomplete: %v", err)
	}
	u.failedSampleCount++
}

func (u *resourceUsage) sampleServers(ctx context.Context, target *Target, client *http.Client, servers []Server) {
	samples, failures := make([]serverSample, len(servers)), make([]error, len(servers))
	var group sync.WaitGroup
	for i, server := range servers {
		group.Go(func() {
			time.Sleep(sampleSpread * time.Duration(i) / time.Duration(len(servers)))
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
			usage = &serverUsage{}
			u.servers[servers[i].Name] = usage
		}
		usage.cpuSeconds.observe(sample.cpuSeconds)
		usage.wideAreaBytes.observe(sample.wideAreaBytes)
		usage.checkpointCount.observe(sample.checkpointCount)
		usage.commitCount.observe(sample.commitCount)
		usage.resolvedCount.observe(sample.resolvedCount)
		usage.peakMemoryBytes = max(usage.peakMemoryBytes, sample.memoryBytes)
		if sample.diskBytes > 0 {
			usage.diskBytes = sample.diskBytes
		}
		lagSeconds = max(lagSeconds, sample.lagSeconds)
	}
	if lagSeconds >= 0 {
		u.lagSeconds = append(u.lagSeconds, lagSeconds)
	}
}

// sampleServer returns what it could read, also together with an error.
func sampleServer(ctx context.Context, client *http.Client, server Server, includesDescendants bool) (serverSample, error) {
	sample := serverSample{-1, -1, -1, -1, -1, -1, -1, -1}
	if server.PID != 0 {
		read := readProcessStatus
		if includesDescendants {
			read = readProcessTreeStatus
		}
		process, err := read(server.PID)
		if err != nil {
			return sample, err
		}
		sample.cpuSeconds, sample.memoryBytes = process.cpuSeconds, process.residentBytes
	}
	if server.MetricsURL == "" {
		return sample, nil
	}
	metrics, err := scrapeMetrics(ctx, client, server.MetricsURL)
	if err != nil {
		return sample, err
	}
	sumValues := func(name string) float64 {
		if len(metrics[name]) == 0 {
			return -1
		}
		total := 0.0
		for _, value := range metrics[name] {
			total += value
		}
		return total
	}
	if server.PID == 0 {
		sample.cpuSeconds, sample.memoryBytes = sumValues("process_cpu_seconds_total"), sumValues("process_resident_memory_bytes")
	}
	sample.wideAreaBytes = sumValues("domicile_wan_sent_bytes_total")
	sample.checkpointCount = sumValues("domicile_checkpoints_total")
	sample.commitCount, sample.resolvedCount = sumValues("domicile_commits_total"), sumValues("domicile_resolved_commits_total")
	sample.diskBytes = sumValues("domicile_disk_bytes")
	sample.lagSeconds = slices.Max(append(metrics["domicile_home_lag_seconds"], -1))
	return sample, nil
}

// scrapeMetrics returns the values of each counter and gauge, one for each set of labels.
func scrapeMetrics(ctx context.Context, client *http.Client, url string) (map[string][]float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s returned status %s", url, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", url, err)
	}
	metrics := map[string][]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			metrics[name] = append(metrics[name], metric.GetCounter().GetValue()+metric.GetGauge().GetValue()+metric.GetUntyped().GetValue())
		}
	}
	return metrics, nil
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

// fillMeasurements sets the resource figures of m. transactionCount covers all drivers.
func (u *resourceUsage) fillMeasurements(m *Measurements, transactionCount float64) {
	var cpuSeconds, wideAreaBytes counter
	var commitCount, resolvedCount float64
	for _, name := range slices.Sorted(maps.Keys(u.servers)) {
		usage := u.servers[name]
		cpuSeconds.increase += usage.cpuSeconds.increase
		cpuSeconds.isRead = cpuSeconds.isRead || usage.cpuSeconds.isRead
		wideAreaBytes.increase += usage.wideAreaBytes.increase
		wideAreaBytes.isRead = wideAreaBytes.isRead || usage.wideAreaBytes.isRead
		commitCount, resolvedCount = commitCount+usage.commitCount.increase, resolvedCount+usage.resolvedCount.increase
		m.Nodes = append(m.Nodes, NodeUsage{Name: name, Cores: usage.cpuSeconds.increase / m.DurationSeconds,
			PeakMemoryBytes: int64(usage.peakMemoryBytes), DiskBytes: int64(usage.diskBytes),
			CheckpointCount: int64(usage.checkpointCount.increase)})
	}
	if cpuSeconds.isRead && transactionCount > 0 {
		m.ServerCPUMicrosecondsPerTransaction = new(1e6 * cpuSeconds.increase / transactionCount)
	}
	if wideAreaBytes.isRead && transactionCount > 0 {
		m.WideAreaBytesPerTransaction = new(wideAreaBytes.increase / transactionCount)
	}
	if commitCount > 0 {
		m.ResolvedShare = new(resolvedCount / commitCount)
	}
	m.ServerCores = cpuSeconds.increase / m.DurationSeconds
	m.GeneratorCores = u.generatorCPUSeconds.increase / m.DurationSeconds
	m.ForeignLag = u.summarizeLag()
	m.FailedResourceSamples = u.failedSampleCount
}
