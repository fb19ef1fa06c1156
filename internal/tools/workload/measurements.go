package workload

import (
	"maps"
	"slices"
	"time"
)

// Measurements is the result of Run. Unless a field says otherwise, it covers the measured window of DriverCount drivers.
type Measurements struct {
	// Workload describes a scenario. It is empty for the reference workload.
	Workload           string  `json:"workload,omitempty"`
	Regions            string  `json:"regions"`
	RiderCount         int64   `json:"riders"`
	Mix                Mix     `json:"mix"`
	CrossBorderPercent float64 `json:"cross_border_percent"`
	OfferedRate        float64 `json:"offered_transactions_per_second"`
	WarmupSeconds      float64 `json:"warmup_seconds"`
	DurationSeconds    float64 `json:"duration_seconds"`
	NetworkAllowanceMS float64 `json:"network_allowance_ms,omitempty"`
	ConnectionCount    int     `json:"connections"`
	// AddedConnectionCount is the part of ConnectionCount that the pools opened during the run.
	AddedConnectionCount int `json:"added_connections"`
	DriverCount          int `json:"drivers"`

	// TransactionsPerSecond counts the transactions that changed a row, and were acknowledged in the window.
	TransactionsPerSecond float64 `json:"transactions_per_second"`
	ReadsPerSecond        float64 `json:"reads_per_second"`
	// ServerCPUMicrosecondsPerTransaction includes the transaction's reads. It is nil if no server was monitored.
	// The report of one of several drivers assumes that all complete the same fraction of their transactions.
	ServerCPUMicrosecondsPerTransaction *float64 `json:"server_cpu_us_per_transaction"`
	// LatencyLimitsMet is true if every Latency with a limit meets it.
	LatencyLimitsMet bool `json:"latency_limits_met"`

	// Latencies is keyed by local, corporate_local, cross_border, local_read, foreign_read, global_write and erasure.
	Latencies map[string]Latency `json:"latencies"`
	// LatenciesByOperation divides each class by the names of its operations.
	LatenciesByOperation map[string]map[string]Latency `json:"latencies_by_operation"`
	// CrossBorderByRoundTrip divides the class cross_border, in ascending order of the round-trip time.
	CrossBorderByRoundTrip []RoundTripLatency `json:"cross_border_by_round_trip"`
	// CrossBorderExcessP50MS is the median, over the class cross_border, of the latency minus 1.5 round trips.
	CrossBorderExcessP50MS float64 `json:"cross_border_excess_p50_ms"`
	// SchedulingDelay is how late the generator queued the operations. Every latency includes it.
	SchedulingDelay Latency `json:"scheduling_delay"`
	// SendDelay is SchedulingDelay plus the wait for a free connection.
	SendDelay Latency `json:"send_delay"`
	// RemoteOperationCount counts the operations that drivers sent to another region than theirs. Their latency excludes that network's round trip.
	RemoteOperationCount int64 `json:"remote_operations"`
	// GeneratorLimit is empty unless the generator caused a large part of the latencies.
	GeneratorLimit GeneratorLimit `json:"generator_limit,omitempty"`

	Transactions    Counts           `json:"transactions"`
	Reads           Counts           `json:"reads"`
	CompletedByName map[string]int64 `json:"completed_by_operation"`

	// The next four fields include the warmup.

	// ErrorCounts is keyed by SQLSTATE or connection_lost.
	ErrorCounts map[string]int64 `json:"errors_by_code"`
	// PaymentCounts is keyed by the result of complete_trip, or of a ledger's payment.
	PaymentCounts map[string]int64 `json:"payments"`
	// SkippedTripSteps counts the slots in which every sampled rider or driver was busy.
	SkippedTripSteps int64 `json:"skipped_trip_steps"`
	// HotProfileRate is the number of changes a second of each hot-profile rider.
	HotProfileRate float64 `json:"hot_profile_changes_per_rider_second"`

	ServerCores                 float64     `json:"server_cores"`
	GeneratorCores              float64     `json:"generator_cores"`
	WideAreaBytesPerTransaction *float64    `json:"wide_area_bytes_per_transaction"`
	ForeignLag                  *Lag        `json:"foreign_lag"`
	Nodes                       []NodeUsage `json:"nodes"`
	// StolenCores is the CPU time that hypervisors withheld from the drivers' machines, by host name.
	StolenCores map[string]float64 `json:"stolen_cores"`
	// ResolvedShare is the fraction of the commits that were logged as write sets.
	ResolvedShare *float64 `json:"resolved_share"`
	// AttemptCounts counts the records that the gateways submitted, by outcome. StaleAttemptShare is the fraction with a stale footprint.
	AttemptCounts     map[string]int64 `json:"attempts_by_outcome"`
	StaleAttemptShare *float64         `json:"stale_attempt_share"`
	// Stages has the busiest instance of each serial stage. Bottleneck is empty if no server exports its stages.
	Stages       []StageUsage  `json:"stages"`
	RequestWaits []RequestWait `json:"request_waits"`
	Bottleneck   string        `json:"bottleneck"`
	// FailedResourceSamples is above 0 if the resource figures are incomplete.
	FailedResourceSamples int `json:"failed_resource_samples"`
}

// Latency holds the percentiles of the completed operations of one class, from the time at which each was due.
type Latency struct {
	Count  int64   `json:"count"`
	P50MS  float64 `json:"p50_ms"`
	P99MS  float64 `json:"p99_ms"`
	P999MS float64 `json:"p99_9_ms"`
	// IsLimitMet is true if at least 99% of the operations succeeded within their own limit, and nil without a limit.
	IsLimitMet *bool `json:"limit_met,omitempty"`
}

// RoundTripLatency is the latency of the cross-border transactions whose farthest home is RoundTripMS away.
type RoundTripLatency struct {
	RoundTripMS float64 `json:"round_trip_ms"`
	Latency
	// ExcessP50MS and ExcessP99MS are the percentiles minus 1.5 round trips.
	ExcessP50MS float64 `json:"excess_p50_ms"`
	ExcessP99MS float64 `json:"excess_p99_ms"`
}

// Lag describes the highest lag of any home at any node, over the samples of the window.
type Lag struct {
	MedianMS float64 `json:"median_ms"`
	MaxMS    float64 `json:"max_ms"`
	// GrowthMS is the median of the last third of the window minus that of the first third.
	GrowthMS  float64 `json:"growth_ms"`
	IsGrowing bool    `json:"is_growing"`
}

// NodeUsage is what one server used.
type NodeUsage struct {
	Name            string  `json:"name"`
	Cores           float64 `json:"cores"`
	PeakMemoryBytes int64   `json:"peak_memory_bytes"`
	DiskBytes       int64   `json:"disk_bytes"`
	CheckpointCount int64   `json:"checkpoints"`
	// WaitingCores is the mean number of threads that were runnable without a core. ProcessorCount is GOMAXPROCS.
	WaitingCores   float64 `json:"waiting_cores"`
	ProcessorCount float64 `json:"processors"`
}

const corporateClassName = "corporate_local"

func (s *latencySeries) summarize(hasLimit bool) Latency {
	getPercentile := func(percent float64) float64 { return float64(s.Histogram.ValueAtPercentile(percent)) / 1000 }
	latency := Latency{Count: s.Histogram.TotalCount(), P50MS: getPercentile(50), P99MS: getPercentile(99), P999MS: getPercentile(99.9)}
	if hasLimit {
		latency.IsLimitMet = new(s.MissCount*100 <= s.OperationCount)
	}
	return latency
}

func (m *Measurements) addOperations(c class, merged *statistics) {
	latencies := map[string]Latency{}
	for key := range merged.Series {
		latencies[key.Name] = Latency{}
	}
	for name := range latencies {
		latencies[name] = merged.mergeSeries(func(key seriesKey) bool { return key.Name == name }).summarize(false)
		m.CompletedByName[name] += latencies[name].Count
	}
	if m.LatenciesByOperation == nil {
		m.LatenciesByOperation = map[string]map[string]Latency{}
	}
	m.LatenciesByOperation[classNames[c]] = latencies
}

func (m *Measurements) addClass(c class, merged *statistics) {
	rate := float64(merged.ThroughputCount) / m.DurationSeconds
	if c.isRead() {
		m.Reads.add(merged.Due)
		m.ReadsPerSecond += rate
	} else {
		m.Transactions.add(merged.Due)
		m.TransactionsPerSecond += rate
	}
	m.addOperations(c, merged)
	m.RemoteOperationCount += merged.RemoteCount
	addCounters(m.ErrorCounts, merged.ErrorCounts)

	latency := merged.mergeSeries(func(seriesKey) bool { return true }).summarize(c.getLatencyLimit(0) > 0)
	m.Latencies[classNames[c]] = latency
	if latency.IsLimitMet != nil && !*latency.IsLimitMet {
		m.LatencyLimitsMet = false
	}
	switch c {
	case classLocal:
		// These count as local for the limit, and are only reported on their own.
		m.Latencies[corporateClassName] = merged.mergeSeries(func(key seriesKey) bool { return key.IsCorporate }).summarize(false)
	case classCrossBorder:
		m.CrossBorderExcessP50MS = merged.computeMedianExcess().Seconds() * 1000
		roundTrips := map[time.Duration]bool{}
		for key := range merged.Series {
			roundTrips[key.RoundTrip] = true
		}
		for _, roundTrip := range slices.Sorted(maps.Keys(roundTrips)) {
			latency := merged.mergeSeries(func(key seriesKey) bool { return key.RoundTrip == roundTrip }).summarize(false)
			roundTripMS := float64(roundTrip) / float64(time.Millisecond)
			m.CrossBorderByRoundTrip = append(m.CrossBorderByRoundTrip,
				RoundTripLatency{roundTripMS, latency, latency.P50MS - 1.5*roundTripMS, latency.P99MS - 1.5*roundTripMS})
		}
	}
}
