package stagebench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// leadInTime precedes the paced phase, for the nodes to take the idle batches that a step of their clocks has released.
	leadInTime = 3 * time.Second
	// maxHeldLag is the lag at the end of a run up to which its rate counts as held.
	maxHeldLag = 250 * time.Millisecond
)

// ZoneReport is the result of RunZone.
type ZoneReport struct {
	// OfferedRate is what the logs hold. It is below Options.Rate if the riders are too few for it.
	OfferedRate float64 `json:"offered_transactions_per_second"`
	// The shares are of the transactions. ValidatedShare is the part of CrossBorderShare that needs no replay.
	ReplayedShare    float64 `json:"replayed_local_share"`
	CrossBorderShare float64 `json:"cross_border_share"`
	RepairedShare    float64 `json:"repaired_share"`
	ValidatedShare   float64 `json:"validated_share"`
	// Paced is the phase in which batches arrive in real time. In CatchUp, as many are available at once.
	Paced   ZonePhase `json:"paced"`
	CatchUp ZonePhase `json:"catch_up"`
	// The lags are those of the furthest frontier behind its arrived batches, in the paced phase. FinalLagMS is how much
	// later that phase ended than the commit rule allows.
	MedianLagMS float64 `json:"median_lag_ms"`
	MaxLagMS    float64 `json:"max_lag_ms"`
	FinalLagMS  float64 `json:"final_lag_ms"`
	IsRateHeld  bool    `json:"rate_held"`
	// RowCount is the number of stored rows, all of which equal those of serial execution.
	RowCount int64 `json:"rows"`
}

// ZonePhase describes one phase, from its first batch until all its transactions have executed.
type ZonePhase struct {
	TransactionsPerSecond float64 `json:"transactions_per_second"`
	// CPUMicrosecondsPerCopy is the CPU time of a zone's nodes for one transaction.
	CPUMicrosecondsPerCopy float64 `json:"cpu_us_per_copy"`
	// StoredCPUMicrosecondsPerCopy also counts the checkpoint of the rows that were still unsaved at the end.
	StoredCPUMicrosecondsPerCopy float64 `json:"cpu_us_per_stored_copy"`
	// These are parts of that copy: the time in compactions, and the rows that were read from storage by key.
	CompactionMicrosecondsPerCopy float64 `json:"compaction_us_per_copy"`
	RowReadsPerCopy               float64 `json:"row_reads_per_copy"`
	Usage
}

// RunZone lets the nodes of one zone apply the logs of all homes. It fails unless their storage then equals the result of serial execution.
func RunZone(ctx context.Context, options Options) (_ *ZoneReport, err error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	topology := placement.NewUniformTopology(regionNames, 1, options.NodesPerZone)
	var nodes []txn.NodeID
	for zone := range options.countZones() {
		nodes = append(nodes, topology.ListZoneNodes(measuredRegion, zone)...)
	}
	c, err := newCluster(&options, topology, nodes)
	defer func() { err = errors.Join(err, c.close()) }()
	if err != nil {
		return nil, err
	}
	input, err := prepareInput(ctx, &options, c.inputDirectory,
		inputSettings{Rate: options.Rate, RiderCount: options.RiderCount, NodesPerZone: options.NodesPerZone, PhaseCount: 2, PhaseDuration: options.Duration})
	if err != nil {
		return nil, err
	}
	load, paced, catchUp := &input.Phases[0], &input.Phases[1], &input.Phases[2]
	options.printProgress("applying the load")
	if err := c.startNodesAfter(ctx, load); err != nil {
		return nil, err
	}
	// A large database has few of its rows in memory. So the nodes write their checkpoints, and restart with empty caches.
	_, err = c.summarizeRows()
	if err := errors.Join(err, c.stopNodes()); err != nil {
		return nil, err
	}
	if err := c.startNodesAfter(ctx, load); err != nil {
		return nil, err
	}
	report, err := c.runPacedPhase(ctx, paced)
	if err != nil {
		return nil, err
	}
	options.printProgress("%.0f transactions a second, %.1f us for each; catching up with %v of the logs",
		report.Paced.TransactionsPerSecond, report.Paced.CPUMicrosecondsPerCopy, options.Duration)
	if err := c.runLeadIn(ctx, catchUp); err != nil {
		return nil, err
	}
	c.setClocks(catchUp.End.Add(settlingTime))
	w, err := c.pollUntil(ctx, catchUp.isApplied)
	if err != nil {
		return nil, err
	}
	if report.CatchUp, err = c.measurePhase(catchUp, w, w.getDuration()); err != nil {
		return nil, err
	}
	options.printProgress("comparing the stored rows with serial execution")
	zones, err := c.summarizeRows()
	for zone, rows := range zones {
		if err == nil && !slices.Equal(rows, input.Rows) {
			return nil, fmt.Errorf("zone %d stores the rows %+v by home, but serial execution gives %+v", zone, rows, input.Rows)
		}
	}
	for _, summary := range input.Rows {
		report.RowCount += summary.Count
	}
	return report, err
}

// startNodesAfter starts the nodes at the end of applied, and waits until they have applied it.
func (c *cluster) startNodesAfter(ctx context.Context, applied *phase) error {
	if c.settings.ClockOffset == 0 {
		c.setClocks(applied.End.Add(settlingTime))
	}
	if err := c.startNodes(ctx, func(*nodeConfig) {}); err != nil {
		return err
	}
	_, err := c.pollUntil(ctx, applied.isApplied)
	return err
}

// setClocks takes effect with the next poll.
func (c *cluster) setClocks(now txn.Time) {
	c.settings.ClockOffset = now.Sub(txn.ConvertTime(time.Now()))
}

func (p *phase) isApplied(statuses []nodeStatus) bool {
	return !slices.ContainsFunc(statuses, func(status nodeStatus) bool {
		return !status.Zone.IsCaughtUp || status.Zone.PendingCount > 0 || slices.Min(status.Zone.Frontiers) < p.End
	})
}

func (c *cluster) runLeadIn(ctx context.Context, next *phase) error {
	c.setClocks(next.Start.Add(-leadInTime))
	_, err := c.pollUntil(ctx, func(statuses []nodeStatus) bool { return statuses[0].Zone.Now >= next.Start.Add(-2*pollInterval) })
	return err
}

func (c *cluster) runPacedPhase(ctx context.Context, paced *phase) (*ZoneReport, error) {
	c.options.printProgress("applying %v of the logs in real time", c.options.Duration)
	if err := c.runLeadIn(ctx, paced); err != nil {
		return nil, err
	}
	var lags []time.Duration
	var longestDelay time.Duration
	c.settings.IsMeasuring = true
	w, err := c.pollUntil(ctx, func(statuses []nodeStatus) bool {
		var lag time.Duration
		for _, status := range statuses {
			for home, frontier := range status.Zone.Frontiers {
				delay := getArrivalDelay(txn.Home(home))
				lag, longestDelay = max(lag, status.Zone.Now.Sub(frontier)-delay), max(longestDelay, delay)
			}
		}
		lags = append(lags, lag)
		return paced.isApplied(statuses)
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(lags)
	count, finalLag := float64(paced.countTransactions()), max(0, w.last[0].Zone.Now.Sub(paced.End)-longestDelay)
	measured, err := c.measurePhase(paced, w, c.options.Duration+finalLag)
	c.settings.IsMeasuring = false
	return &ZoneReport{
		OfferedRate: count / c.options.Duration.Seconds(), ReplayedShare: float64(paced.ReplayedCount) / count, CrossBorderShare: float64(paced.CrossBorderCount) / count,
		Paced:         measured,
		RepairedShare: float64(paced.RepairedCount) / count, ValidatedShare: float64(paced.ValidatedCount) / count,
		MedianLagMS: convertToMilliseconds(lags[len(lags)/2]), MaxLagMS: convertToMilliseconds(lags[len(lags)-1]),
		FinalLagMS: convertToMilliseconds(finalLag), IsRateHeld: finalLag <= maxHeldLag,
	}, err
}

// measurePhase must follow the end of w at once.
func (c *cluster) measurePhase(measured *phase, w window, duration time.Duration) (ZonePhase, error) {
	c.settings.WritesCheckpoint = true
	_, checkpointErr := c.pollNodes()
	c.settings.WritesCheckpoint = false
	stored, err := c.pollUsage()
	transactionCount := float64(measured.countTransactions())
	count := transactionCount * float64(c.options.countZones())
	measureCopy := func(last []nodeStatus) float64 {
		var cpuTime time.Duration
		for i := range last {
			cpuTime += last[i].CPUTime - w.first[i].CPUTime
		}
		return float64(cpuTime.Microseconds()) / count
	}
	result := ZonePhase{TransactionsPerSecond: transactionCount / duration.Seconds(), CPUMicrosecondsPerCopy: measureCopy(w.last), StoredCPUMicrosecondsPerCopy: measureCopy(stored), Usage: c.measureUsage(w)}
	for i := range stored {
		result.CompactionMicrosecondsPerCopy += float64((stored[i].Zone.CompactionTime - w.first[i].Zone.CompactionTime).Microseconds()) / count
		result.RowReadsPerCopy += float64(stored[i].Zone.RowReadCount-w.first[i].Zone.RowReadCount) / count
	}
	return result, errors.Join(checkpointErr, err)
}

func (p *ZonePhase) formatCost() string {
	return fmt.Sprintf("%.0f transactions a second, %.1f us for each copy, or %.1f with the last checkpoint (%.1f in compactions, %.2f rows read from storage)",
		p.TransactionsPerSecond, p.CPUMicrosecondsPerCopy, p.StoredCPUMicrosecondsPerCopy, p.CompactionMicrosecondsPerCopy, p.RowReadsPerCopy)
}

// summarizeRows lets all nodes write a checkpoint, and describes their storage by zone and home.
func (c *cluster) summarizeRows() ([][]rowSummary, error) {
	c.settings.IsFinished = true
	statuses, err := c.pollNodes()
	c.settings.IsFinished = false
	var rows [][]rowSummary
	for range c.options.countZones() {
		rows = append(rows, make([]rowSummary, len(regionNames)))
	}
	for i, status := range statuses {
		for home, summary := range status.Zone.Rows {
			rows[c.topology.GetLocation(c.nodes[i].id).Zone][home].add(summary)
		}
		if counters := status.Zone.Counters; counters.MissingValueCount+counters.FailedCount+counters.AbortedCount > 0 {
			err = errors.Join(err, fmt.Errorf("node %s has missing personal values, or failed or aborted transactions: %+v", c.nodes[i].name, counters))
		}
	}
	return rows, err
}

// WriteText writes r as tables.
func (r *ZoneReport) WriteText(w io.Writer) {
	fmt.Fprintf(w, "In real time: %s\n", r.Paced.formatCost())
	fmt.Fprintf(w, "The logs hold %.0f transactions a second: %.1f%% cross-border (%.1f%% with all verdicts), %.1f%% local and replayed, and the others as write sets (%.1f%% repaired)\n\n",
		r.OfferedRate, 100*r.CrossBorderShare, 100*r.ValidatedShare, 100*r.ReplayedShare, 100*r.RepairedShare)
	fmt.Fprintf(w, "%s. Lag: median %.0f ms, maximum %.0f ms, at the end %.0f ms\n", formatVerdict(r.IsRateHeld), r.MedianLagMS, r.MaxLagMS, r.FinalLagMS)
	r.Paced.writeText(w)
	fmt.Fprintf(w, "Catching up: %s\n", r.CatchUp.formatCost())
	r.CatchUp.writeText(w)
	fmt.Fprintf(w, "The %d stored rows equal those of serial execution\n", r.RowCount)
}
