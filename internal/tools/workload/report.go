package workload

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// Report combines the results of the phases that ran. Its JSON form has the fields of both at the top level.
type Report struct {
	*Measurements
	*Verification
}

// WriteText writes r as tables.
func (r Report) WriteText(w io.Writer) {
	if r.Measurements != nil {
		r.writeThroughput(w)
		r.writeLatencies(w)
		r.writeResources(w)
		r.writeBottleneck(w)
	}
	if r.Verification != nil {
		r.writeInvariants(w)
	}
}

func formatCounters(counters map[string]int64) string {
	if len(counters) == 0 {
		return "none"
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		parts = append(parts, fmt.Sprintf("%s %d", name, counters[name]))
	}
	return strings.Join(parts, ", ")
}

func formatVerdict(isMet bool) string {
	if isMet {
		return "met"
	}
	return "MISSED"
}

func (m *Measurements) writeThroughput(w io.Writer) {
	fmt.Fprintf(w, "Regions %s, %s, %g%% cross-border, %.6g transactions/s offered for %g s\nDrivers: %d, with %d connections, of which the run added %d\n\n",
		m.Regions, cmp.Or(m.Workload, fmt.Sprintf("%d riders, %s mix", m.RiderCount, m.Mix)), m.CrossBorderPercent, m.OfferedRate, m.DurationSeconds,
		m.DriverCount, m.ConnectionCount, m.AddedConnectionCount)
	fmt.Fprintf(w, "%-14s %10s %10s %10s %8s %8s %8s %8s %8s %10s\n",
		"", "per second", "completed", "unchanged", "refused", "unknown", "failed", "dropped", "retries", "timed out")
	writeCounts := func(name string, rate float64, c Counts) {
		fmt.Fprintf(w, "%-14s %10.1f %10d %10d %8d %8d %8d %8d %8d %10d\n",
			name, rate, c.Completed, c.Unchanged, c.Refused, c.Unknown, c.Failed, c.Dropped, c.Retries, c.TimedOut)
	}
	writeCounts("transactions", m.TransactionsPerSecond, m.Transactions)
	writeCounts("reads", m.ReadsPerSecond, m.Reads)
	fmt.Fprintf(w, "\nGoodput: %.1f%% of the offered rate\nCompleted: %s\n", 100*m.TransactionsPerSecond/m.OfferedRate, formatCounters(m.CompletedByName))
	if len(m.PaymentCounts) > 0 {
		fmt.Fprintf(w, "Payments: %s\n", formatCounters(m.PaymentCounts))
	}
	fmt.Fprintf(w, "Errors: %s\n", formatCounters(m.ErrorCounts))
	if m.Workload == "" {
		fmt.Fprintf(w, "Trip steps skipped for lack of an idle rider or driver: %d\nChanges per hot-profile rider: %.2f/s\n", m.SkippedTripSteps, m.HotProfileRate)
	}
	fmt.Fprintln(w)
}

func (m *Measurements) writeLatencies(w io.Writer) {
	fmt.Fprintf(w, "%-24s %10s %9s %9s %9s\n", "Latency in ms", "count", "p50", "p99", "p99.9")
	writeLatency := func(name string, latency Latency, note string) {
		if latency.IsLimitMet != nil {
			note = "  limit " + formatVerdict(*latency.IsLimitMet)
		}
		fmt.Fprintf(w, "%-24s %10d %9.2f %9.2f %9.2f%s\n", name, latency.Count, latency.P50MS, latency.P99MS, latency.P999MS, note)
	}
	for c, name := range classNames {
		if m.Workload != "" && m.Latencies[name].Count == 0 {
			continue
		}
		writeLatency(name, m.Latencies[name], "")
		switch class(c) {
		case classLocal, classLocalRead:
			if class(c) == classLocal && m.Workload == "" {
				writeLatency("  "+corporateClassName, m.Latencies[corporateClassName], "")
			}
			for _, operation := range slices.Sorted(maps.Keys(m.LatenciesByOperation[name])) {
				writeLatency("  "+operation, m.LatenciesByOperation[name][operation], "")
			}
		case classCrossBorder:
			fmt.Fprintf(w, "  median of latency minus 1.5 round trips: %+.1f\n", m.CrossBorderExcessP50MS)
			for _, latency := range m.CrossBorderByRoundTrip {
				writeLatency(fmt.Sprintf("  round trip %g ms", latency.RoundTripMS), latency.Latency,
					fmt.Sprintf("  1.5 round trips %+.1f at p50, %+.1f at p99", latency.ExcessP50MS, latency.ExcessP99MS))
			}
		}
	}
	writeLatency("scheduling delay", m.SchedulingDelay, "  included above")
	writeLatency("send delay", m.SendDelay, "  the same, plus the wait for a connection")
	if m.RemoteOperationCount > 0 {
		fmt.Fprintf(w, "%d trip steps went from a driver to another region's gateway. Their latency excludes that connection's lowest round trip\n", m.RemoteOperationCount)
	}
	if m.GeneratorLimit != "" {
		fmt.Fprintf(w, "The generator was a limit: %s\n", generatorLimitAdvice[m.GeneratorLimit])
	}
	if m.NetworkAllowanceMS > 0 {
		fmt.Fprintf(w, "Each limit includes a network allowance of %g ms\n", m.NetworkAllowanceMS)
	}
	fmt.Fprintf(w, "Latency limits: %s\n\n", formatVerdict(m.LatencyLimitsMet))
}

func (m *Measurements) writeResources(w io.Writer) {
	const mebibyte = 1 << 20
	if len(m.Nodes) > 0 {
		fmt.Fprintf(w, "%-24s %8s %12s %10s %12s\n", "Node", "cores", "memory MiB", "disk MiB", "checkpoints")
	}
	for _, node := range m.Nodes {
		fmt.Fprintf(w, "%-24s %8.2f %12d %10d %12d\n", node.Name, node.Cores, node.PeakMemoryBytes/mebibyte, node.DiskBytes/mebibyte, node.CheckpointCount)
	}
	if cpu := m.ServerCPUMicrosecondsPerTransaction; cpu != nil {
		fmt.Fprintf(w, "Server CPU: %.0f us per transaction with its reads (%.2f cores)\n", *cpu, m.ServerCores)
	}
	fmt.Fprintf(w, "Generator CPU: %.2f cores, %.1f us per operation\n", m.GeneratorCores, 1e6*m.GeneratorCores/max(1, m.TransactionsPerSecond+m.ReadsPerSecond))
	var stolenCores, maxStolenCores float64
	for _, cores := range m.StolenCores {
		stolenCores, maxStolenCores = stolenCores+cores, max(maxStolenCores, cores)
	}
	fmt.Fprintf(w, "Stolen CPU on the drivers' machines: %.2f cores, and at most %.2f on one\n", stolenCores, maxStolenCores)
	if m.WideAreaBytesPerTransaction != nil {
		fmt.Fprintf(w, "Wide-area traffic: %.0f bytes per transaction\n", *m.WideAreaBytesPerTransaction)
	}
	if m.ResolvedShare != nil {
		fmt.Fprintf(w, "Resolved: %.1f%% of the commits were logged as write sets\n", 100**m.ResolvedShare)
	}
	if m.StaleAttemptShare != nil {
		fmt.Fprintf(w, "Attempts: %.2f%% stale (%s)\n", 100**m.StaleAttemptShare, formatCounters(m.AttemptCounts))
	}
	if lag := m.ForeignLag; lag != nil {
		trend := "not growing"
		if lag.IsGrowing {
			trend = "GROWING, so the run does not count"
		}
		fmt.Fprintf(w, "Foreign lag: median %.0f ms, maximum %.0f ms, change %+.0f ms: %s\n", lag.MedianMS, lag.MaxMS, lag.GrowthMS, trend)
	}
	if m.FailedResourceSamples > 0 {
		fmt.Fprintf(w, "%d resource samples failed, so these figures are incomplete\n", m.FailedResourceSamples)
	}
	fmt.Fprintln(w)
}

func (v *Verification) writeInvariants(w io.Writer) {
	fmt.Fprintln(w, "Invariants")
	for _, invariant := range v.Invariants {
		verdict := "holds"
		switch {
		case invariant.IsSkipped:
			verdict = "not checked: needs the run's history"
		case invariant.ViolationCount > 0:
			verdict = fmt.Sprintf("VIOLATED %d times", invariant.ViolationCount)
		}
		fmt.Fprintf(w, "  %-22s %s\n", invariant.Name, verdict)
		for _, example := range invariant.Examples {
			fmt.Fprintf(w, "      %s\n", example)
		}
	}
}
