package workload

import (
	"errors"
	"fmt"
)

// runResults holds the counts and histograms of one or more drivers, from which Measurements follow. Its fields are exported for encoding.
type runResults struct {
	// Totals has the fields of Measurements that are settings or sums.
	Totals           Measurements
	Classes          [classCount]*statistics
	SchedulingDelays *latencySeries
	Resources        resourceUsage
}

func newRunResults() *runResults {
	r := &runResults{SchedulingDelays: newDelaySeries(), Resources: newResourceUsage()}
	for c := range r.Classes {
		r.Classes[c] = newStatistics()
	}
	return r
}

func (r *runResults) addStatistics(classes [classCount]*statistics, schedulingDelays *latencySeries) {
	for c, s := range classes {
		r.Classes[c].merge(s)
	}
	r.SchedulingDelays.merge(schedulingDelays)
}

// summarize attributes trafficShare of the servers' work to these drivers.
func (r *runResults) summarize(trafficShare float64) *Measurements {
	m := new(r.Totals)
	m.LatencyLimitsMet, m.Latencies, m.CompletedByName, m.ErrorCounts = true, map[string]Latency{}, map[string]int64{}, map[string]int64{}
	sendDelays := newDelaySeries()
	for c, s := range r.Classes {
		sendDelays.merge(s.SendDelays)
		m.addClass(class(c), s)
	}
	m.SchedulingDelay, m.SendDelay = r.SchedulingDelays.summarize(false), sendDelays.summarize(false)
	m.GeneratorLimit = findGeneratorLimit(m.SchedulingDelay, m.SendDelay)
	r.Resources.fillMeasurements(m, m.TransactionsPerSecond*m.DurationSeconds/trafficShare)
	return m
}

// MergeMeasurements combines the results of all drivers of the last run in histories. Its percentiles are those of the merged histograms.
func MergeMeasurements(histories ...*History) (*Measurements, error) {
	runs, err := groupByRun(histories)
	if err != nil {
		return nil, err
	}
	if len(runs) == 0 {
		return nil, errors.New("a report needs the history of each driver")
	}
	drivers, merged := runs[len(runs)-1], newRunResults()
	totals := &merged.Totals
	for i, history := range drivers {
		if history.Results == nil {
			return nil, fmt.Errorf("the history of %s has no measurements", history.describeDriver())
		}
		own := history.Results.Totals
		if i == 0 {
			*totals = Measurements{Regions: own.Regions, RiderCount: own.RiderCount, Mix: own.Mix, CrossBorderPercent: own.CrossBorderPercent,
				WarmupSeconds: own.WarmupSeconds, DurationSeconds: own.DurationSeconds, DriverCount: len(drivers), PaymentCounts: map[string]int64{}}
		} else if history.StartAt.IsZero() || own.WarmupSeconds != totals.WarmupSeconds || own.DurationSeconds != totals.DurationSeconds {
			return nil, fmt.Errorf("%s measured another window than %s: give all drivers one start time, warmup and duration",
				history.describeDriver(), drivers[0].describeDriver())
		}
		totals.OfferedRate += own.OfferedRate
		totals.NetworkAllowanceMS = max(totals.NetworkAllowanceMS, own.NetworkAllowanceMS)
		totals.ConnectionCount += own.ConnectionCount
		totals.AddedConnectionCount += own.AddedConnectionCount
		totals.SkippedTripSteps += own.SkippedTripSteps
		totals.HotProfileRate += own.HotProfileRate / float64(len(drivers))
		addCounters(totals.PaymentCounts, own.PaymentCounts)
		merged.addStatistics(history.Results.Classes, history.Results.SchedulingDelays)
		merged.Resources.merge(history.Results.Resources)
	}
	return merged.summarize(1), nil
}
