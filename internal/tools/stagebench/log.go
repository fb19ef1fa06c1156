package stagebench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/tools/linkproxy"
)

const (
	// The submitted records repeat those of sampleDuration of the reference workload, at up to maxSampleRate in all regions.
	sampleDuration = 2 * time.Second
	maxSampleRate  = 400_000

	// leaderStabilityTime covers the handover to the log's preferred leader after the first election.
	leaderStabilityTime = 3 * time.Second
	logWarmup           = 2 * time.Second
	maxRoundTrip        = time.Second
)

// LogReport is the result of RunLog. Its rates cover the measured window.
type LogReport struct {
	OfferedRate   float64 `json:"offered_records_per_second"`
	CommittedRate float64 `json:"committed_records_per_second"`
	// MirroredRate is that of the slowest replica of a mirror.
	MirroredRate float64 `json:"mirrored_records_per_second"`
	// MirrorLagMS is the age of that replica's last batch at the end of the window, less the one-way delay.
	MirrorLagMS float64 `json:"mirror_lag_ms"`
	IsRateHeld  bool    `json:"rate_held"`
	// The latencies run from the time at which a record was due until its gateway has the committed batch.
	CommitP50MS float64 `json:"commit_p50_ms"`
	CommitP99MS float64 `json:"commit_p99_ms"`
	// LeaderCPUMicrosecondsPerRecord is that of the whole process of the log's busiest replica. It is too low after a change of leader.
	LeaderCPUMicrosecondsPerRecord float64 `json:"leader_cpu_us_per_record"`
	LeaderChangeCount              int     `json:"leader_changes"`
	Usage

	// The other fields cover the whole run. Each mirror replica has exactly the RecordCount committed records.
	RecordCount            int64   `json:"records"`
	DroppedCount           int64   `json:"dropped_records"`
	ResolvedShare          float64 `json:"resolved_share"`
	BytesPerRecord         float64 `json:"bytes_per_record"`
	WideAreaBytesPerRecord float64 `json:"wide_area_bytes_per_record"`
}

// RunLog submits records to the log of one home, whose mirrors are all roundTrip away. It fails unless every replica of
// every mirror then has exactly the records that their gateways saw committed, at the same positions.
func RunLog(ctx context.Context, options Options, roundTrip time.Duration) (_ *LogReport, err error) {
	switch err := options.Validate(); {
	case err != nil:
		return nil, err
	case options.NodesPerZone <= logNodeCount:
		return nil, fmt.Errorf("%d nodes a zone leave no gateway beside the %d nodes with logs", options.NodesPerZone, logNodeCount)
	case roundTrip < 0 || roundTrip > maxRoundTrip:
		return nil, fmt.Errorf("round trip %v must be between 0 and %v", roundTrip, maxRoundTrip)
	}
	topology, nodeIDs, err := buildLogTopology(options.NodesPerZone)
	if err != nil {
		return nil, err
	}
	c, err := newCluster(&options, topology, nodeIDs)
	defer func() { err = errors.Join(err, c.close()) }()
	if err != nil {
		return nil, err
	}
	if _, err := prepareInput(ctx, &options, c.inputDirectory, inputSettings{Rate: min(options.Rate/regionShares[measuredRegion], maxSampleRate),
		RiderCount: options.RiderCount, NodesPerZone: 1, PhaseCount: 1, PhaseDuration: sampleDuration, HasSamples: true}); err != nil {
		return nil, err
	}
	proxyContext, stopProxy := context.WithCancel(ctx)
	defer stopProxy()
	proxyNodes, err := c.startProxy(proxyContext, roundTrip)
	if err != nil {
		return nil, err
	}
	submitterIndex, submitterCount := 0, placement.ZonesPerRegion*(options.NodesPerZone-logNodeCount)
	if err := c.startNodes(ctx, func(config *nodeConfig) {
		own := topology.GetLocation(config.Self)
		if config.Log = (&logNodeConfig{RoundTrip: roundTrip}); own.Index >= logNodeCount {
			config.Log.Rate, config.Log.SubmitterIndex, config.Log.SubmitterCount = options.Rate/float64(submitterCount), submitterIndex, submitterCount
			submitterIndex++
		}
		for index, location := range config.Locations {
			if location.Region != own.Region {
				config.Addresses[index] = proxyNodes[index].Listener.Addr().String()
			}
		}
	}); err != nil {
		return nil, err
	}
	report, err := c.measureLog(ctx, roundTrip)
	if err != nil {
		return nil, err
	}
	return report, c.verifyMirrors(ctx, report)
}

// buildLogTopology gives each other region than measuredRegion one node a zone.
func buildLogTopology(nodesPerZone int) (_ *placement.Topology, nodeIDs []txn.NodeID, err error) {
	var locations []placement.Location
	for region := range txn.Home(len(regionNames)) {
		for zone := range placement.ZonesPerRegion {
			for index := 0; index == 0 || region == measuredRegion && index < nodesPerZone; index++ {
				locations = append(locations, placement.Location{Region: region, Zone: zone})
				nodeIDs = append(nodeIDs, txn.NodeID(len(locations)))
			}
		}
	}
	topology, err := placement.NewTopology(regionNames, 1, locations)
	return topology, nodeIDs, err
}

func (c *cluster) startProxy(ctx context.Context, roundTrip time.Duration) ([]linkproxy.Node, error) {
	config := linkproxy.Config{Logger: slog.New(slog.DiscardHandler), GetDelay: func(txn.NodeID, txn.NodeID) time.Duration { return roundTrip / 2 }}
	for _, n := range c.nodes {
		listener, err := openLoopbackListener()
		if err != nil {
			return nil, err
		}
		config.Nodes = append(config.Nodes, linkproxy.Node{Region: regionNames[c.topology.GetLocation(n.id).Region], Listener: listener, ForwardAddress: n.listener.Addr().String()})
	}
	proxy, err := linkproxy.New(config)
	if err == nil {
		go func() { _ = proxy.Run(ctx) }() // It fails only to write a capture.
	}
	return config.Nodes, err
}

func (c *cluster) isMirror(nodeIndex int) bool {
	return c.topology.GetLocation(c.nodes[nodeIndex].id).Region != measuredRegion
}

func (c *cluster) pollFor(ctx context.Context, duration time.Duration) (window, error) {
	end := time.Now().Add(duration)
	return c.pollUntil(ctx, func([]nodeStatus) bool { return time.Now().After(end) })
}

func (c *cluster) measureLog(ctx context.Context, roundTrip time.Duration) (*LogReport, error) {
	c.options.printProgress("waiting for the leaders of the log and its mirrors")
	leader, stableSince := txn.NodeID(0), time.Now()
	if _, err := c.pollUntil(ctx, func(statuses []nodeStatus) bool {
		if slices.ContainsFunc(statuses, func(status nodeStatus) bool { return leader == 0 || status.Log.Leader != leader }) {
			leader, stableSince = statuses[0].Log.Leader, time.Now()
		}
		return time.Since(stableSince) > leaderStabilityTime
	}); err != nil {
		return nil, err
	}
	c.options.printProgress("submitting %.0f records a second for %v and %v", c.options.Rate, logWarmup, c.options.Duration)
	c.settings.IsSubmitting = true
	if _, err := c.pollFor(ctx, logWarmup); err != nil {
		return nil, err
	}
	c.settings.IsMeasuring = true
	w, err := c.pollFor(ctx, c.options.Duration)
	if c.settings = (nodeSettings{}); err != nil {
		return nil, err
	}
	report := &LogReport{OfferedRate: c.options.Rate, MirroredRate: math.Inf(1), Usage: c.measureUsage(w)}
	var mirrorLag time.Duration
	for i, last := range w.last {
		rate := float64(last.Log.Records.Count-w.first[i].Log.Records.Count) / last.ReadAt.Sub(w.first[i].ReadAt).Seconds()
		if c.isMirror(i) {
			report.MirroredRate, mirrorLag = min(report.MirroredRate, rate), max(mirrorLag, txn.ConvertTime(last.ReadAt).Sub(last.Log.Seal.Time)-roundTrip/2)
		} else {
			report.CommittedRate += rate
		}
	}
	const minHeldFraction = 0.99
	report.MirrorLagMS, report.IsRateHeld = convertToMilliseconds(mirrorLag), mirrorLag <= maxHeldLag && report.CommittedRate >= minHeldFraction*report.OfferedRate
	report.LeaderChangeCount = w.last[leader-1].Log.TermCount - w.first[leader-1].Log.TermCount
	for _, replica := range c.topology.ListSequencers(measuredStream) {
		report.LeaderCPUMicrosecondsPerRecord = max(report.LeaderCPUMicrosecondsPerRecord, 1e6*report.Nodes[replica-1].Cores/max(1, report.CommittedRate))
	}
	return report, nil
}

// verifyMirrors waits until the mirrors have caught up, and completes report.
func (c *cluster) verifyMirrors(ctx context.Context, report *LogReport) error {
	c.options.printProgress("%.0f records a second committed, and %.0f mirrored; waiting for the mirrors", report.CommittedRate, report.MirroredRate)
	if _, err := c.pollUntil(ctx, func(statuses []nodeStatus) bool {
		return !slices.ContainsFunc(statuses, func(status nodeStatus) bool { return !status.Log.IsSettled })
	}); err != nil {
		return err
	}
	settledAt := txn.ConvertTime(time.Now())
	if _, err := c.pollUntil(ctx, func(statuses []nodeStatus) bool {
		return !slices.ContainsFunc(statuses, func(status nodeStatus) bool { return status.Log.Seal.Time < settledAt })
	}); err != nil {
		return err
	}
	c.settings.IsFinished = true
	statuses, err := c.pollNodes()
	if err != nil {
		return err
	}
	return c.summarizeLog(statuses, report)
}

func (c *cluster) summarizeLog(statuses []nodeStatus, report *LogReport) error {
	var total logNodeStatus
	var wideAreaBytes uint64
	latencies := newLatencyHistogram()
	for i, status := range statuses {
		if wideAreaBytes += status.WideAreaSentBytes; c.isMirror(i) {
			continue
		}
		histogram, err := hdrhistogram.Decode(status.Log.Latencies)
		if err != nil {
			return err
		}
		latencies.Merge(histogram)
		total.Records.add(status.Log.Records)
		total.SubmittedCount += status.Log.SubmittedCount
		total.ResolvedCount += status.Log.ResolvedCount
		total.RecordBytes += status.Log.RecordBytes
	}
	for i, status := range statuses {
		if c.isMirror(i) && status.Log.Records != total.Records {
			return fmt.Errorf("the mirror on %s has the records %+v, but the gateways saw %+v commit", c.nodes[i].name, status.Log.Records, total.Records)
		}
	}
	count := float64(max(1, total.Records.Count))
	report.RecordCount, report.DroppedCount = total.Records.Count, total.SubmittedCount-total.Records.Count
	report.ResolvedShare, report.BytesPerRecord, report.WideAreaBytesPerRecord = float64(total.ResolvedCount)/count, float64(total.RecordBytes)/count, float64(wideAreaBytes)/count
	report.CommitP50MS, report.CommitP99MS = float64(latencies.ValueAtPercentile(50))/1000, float64(latencies.ValueAtPercentile(99))/1000
	return nil
}

// WriteText writes r as tables.
func (r *LogReport) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Records a second: %.0f offered, %.0f committed, %.0f at the slowest mirror\n", r.OfferedRate, r.CommittedRate, r.MirroredRate)
	fmt.Fprintf(w, "%s. Commit latency: p50 %.1f ms, p99 %.1f ms. Mirror lag at the end, beyond the link's delay: %.0f ms. Changes of leader: %d\n",
		formatVerdict(r.IsRateHeld), r.CommitP50MS, r.CommitP99MS, r.MirrorLagMS, r.LeaderChangeCount)
	fmt.Fprintf(w, "A record: %.1f us of the leader's CPU, %.0f public bytes, %.0f wide-area bytes; %.1f%% are write sets\n",
		r.LeaderCPUMicrosecondsPerRecord, r.BytesPerRecord, r.WideAreaBytesPerRecord, 100*r.ResolvedShare)
	r.writeText(w)
	fmt.Fprintf(w, "Every mirror replica has exactly the %d committed records. The log dropped %d\n", r.RecordCount, r.DroppedCount)
}
