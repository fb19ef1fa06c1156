package workload

import (
	"maps"
	"slices"
	"sync"
	"time"

	hdrhistogram "github.com/HdrHistogram/hdrhistogram-go"
)

// class is a latency class. Each class has its own connections at each region.
type class int

const (
	classLocal class = iota
	classCrossBorder
	classGlobalWrite
	classErasure
	classLocalRead
	classForeignRead
	classCount
)

var classNames = [classCount]string{"local", "cross_border", "global_write", "erasure", "local_read", "foreign_read"}

func (c class) isRead() bool { return c >= classLocalRead }

// getLatencyLimit returns the p99 limit of an operation whose farthest home is roundTrip away, or 0 if it has none.
func (c class) getLatencyLimit(roundTrip time.Duration) time.Duration {
	switch c {
	case classLocal:
		return 25 * time.Millisecond
	case classCrossBorder:
		return roundTrip*3/2 + 40*time.Millisecond
	case classLocalRead:
		return 10 * time.Millisecond
	case classForeignRead:
		return roundTrip + 40*time.Millisecond
	default:
		return 0
	}
}

// Counts says how operations ended. Only Completed is throughput.
type Counts struct {
	// Completed counts the transactions that changed a row, or the reads that returned.
	Completed int64 `json:"completed"`
	// Unchanged counts the calls that committed without changing a row.
	Unchanged int64 `json:"unchanged"`
	// Refused counts the operations that were not applied because of a fault, overload or repeated conflicts.
	Refused int64 `json:"refused"`
	// Unknown counts the operations that ended with 40003 or a lost connection.
	Unknown int64 `json:"unknown"`
	// Failed counts the errors that a correct server never returns to this workload.
	Failed int64 `json:"failed"`
	// Dropped counts the operations that the generator never sent, because no connection became free.
	Dropped int64 `json:"dropped"`
	// Retries counts the attempts repeated after 40001 or 40P01.
	Retries int64 `json:"retries"`
	// TimedOut counts those of the refused, unknown and dropped operations that ended with a timeout of the server or the generator.
	TimedOut int64 `json:"timed_out"`
}

func (c *Counts) add(other Counts) {
	c.Completed += other.Completed
	c.Unchanged += other.Unchanged
	c.Refused += other.Refused
	c.Unknown += other.Unknown
	c.Failed += other.Failed
	c.Dropped += other.Dropped
	c.Retries += other.Retries
	c.TimedOut += other.TimedOut
}

func (c Counts) countUnsuccessful() int64 { return c.Refused + c.Unknown + c.Failed + c.Dropped }

func newCounts(outcome status, didWork bool, retryCount int64) Counts {
	counts := Counts{Retries: retryCount}
	switch outcome {
	case statusCommitted:
		if didWork {
			counts.Completed = 1
		} else {
			counts.Unchanged = 1
		}
	case statusConflict, statusRefused:
		counts.Refused = 1
	case statusUnknown:
		counts.Unknown = 1
	case statusFailed:
		counts.Failed = 1
	case statusDropped:
		counts.Dropped = 1
	}
	return counts
}

const maxRecordedLatency = 10 * time.Minute

// histogram makes a histogram part of a history file.
type histogram struct{ *hdrhistogram.Histogram }

// GobEncode implements gob.GobEncoder.
func (h *histogram) GobEncode() ([]byte, error) {
	return h.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// GobDecode implements gob.GobDecoder.
func (h *histogram) GobDecode(encoded []byte) (err error) {
	h.Histogram, err = hdrhistogram.Decode(encoded)
	return err
}

// latencySeries holds the latencies of completed operations, in microseconds.
type latencySeries struct {
	Histogram histogram
	// MissCount counts the operations that exceeded their limit or did not succeed.
	MissCount, OperationCount int64
}

func newLatencySeries() *latencySeries {
	return &latencySeries{Histogram: histogram{hdrhistogram.New(1, maxRecordedLatency.Microseconds(), 3)}}
}

// newDelaySeries has two digits instead of three, so that it stays in the processor's cache.
func newDelaySeries() *latencySeries {
	return &latencySeries{Histogram: histogram{hdrhistogram.New(1, maxRecordedLatency.Microseconds(), 2)}}
}

func (s *latencySeries) record(latency, limit time.Duration, counts Counts) {
	if counts.Unchanged > 0 {
		return
	}
	s.OperationCount++
	if counts.Completed == 0 || latency > limit {
		s.MissCount++
	}
	if counts.Completed > 0 {
		_ = s.Histogram.RecordValue(min(max(latency, 0), maxRecordedLatency).Microseconds()) // The value is in range.
	}
}

func (s *latencySeries) merge(other *latencySeries) {
	s.Histogram.Merge(other.Histogram.Histogram)
	s.MissCount += other.MissCount
	s.OperationCount += other.OperationCount
}

// seriesKey identifies a latencySeries within a class.
type seriesKey struct {
	Name        string
	RoundTrip   time.Duration
	IsCorporate bool
}

// window is the measured part of a run.
type window struct{ start, end time.Time }

func (w window) contains(instant time.Time) bool {
	return !instant.Before(w.start) && instant.Before(w.end)
}

// statistics accumulates the operations of one class. Its exported fields are part of a history file.
type statistics struct {
	// networkAllowance is RunOptions.NetworkAllowance.
	networkAllowance time.Duration

	mutex sync.Mutex
	// total covers the whole run, for the progress line.
	total Counts
	// Due, Series and SendDelays cover the operations that were due in the window, whenever they ended.
	Due        Counts
	Series     map[seriesKey]*latencySeries
	SendDelays *latencySeries
	// ThroughputCount counts the operations that completed in the window, so a backlog that drains later adds nothing.
	ThroughputCount int64
	// ErrorCounts covers the whole run, by SQLSTATE.
	ErrorCounts map[string]int64
	// RemoteCount counts the operations in Series that have a networkDelay.
	RemoteCount int64
}

func newStatistics() *statistics {
	return &statistics{Series: map[seriesKey]*latencySeries{}, SendDelays: newDelaySeries(), ErrorCounts: map[string]int64{}}
}

func (s *statistics) getSeries(key seriesKey) *latencySeries {
	if s.Series[key] == nil {
		s.Series[key] = newLatencySeries()
	}
	return s.Series[key]
}

func (s *statistics) recordOperation(op *operation, counts Counts, endedAt time.Time, measured window) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.total.add(counts)
	if measured.contains(endedAt) {
		s.ThroughputCount += counts.Completed
	}
	if measured.contains(op.due) {
		s.Due.add(counts)
		if op.networkDelay > 0 {
			s.RemoteCount++
		}
		s.SendDelays.record(op.sendDelay, 0, counts)
		series := s.getSeries(seriesKey{op.statement.name, op.roundTrip, op.isCorporate})
		series.record(op.computeLatency(endedAt), op.class.getLatencyLimit(op.roundTrip)+s.networkAllowance, counts)
	}
}

func (s *statistics) recordError(code string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ErrorCounts[code]++
}

func (s *statistics) getTotal() Counts {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.total
}

// computeMedianExcess returns the median of each latency minus 1.5 of its own round trips.
func (s *statistics) computeMedianExcess() time.Duration {
	counts, remaining := map[time.Duration]int64{}, int64(0)
	for key, series := range s.Series {
		for _, bar := range series.Histogram.Distribution() {
			if bar.Count > 0 {
				counts[time.Duration(bar.To)*time.Microsecond-key.RoundTrip*3/2] += bar.Count
			}
		}
		remaining += series.Histogram.TotalCount()
	}
	for _, excess := range slices.Sorted(maps.Keys(counts)) {
		if remaining -= 2 * counts[excess]; remaining <= 0 {
			return excess
		}
	}
	return 0
}

// merge adds other to s. Nothing may be recording into either.
func (s *statistics) merge(other *statistics) {
	s.Due.add(other.Due)
	s.SendDelays.merge(other.SendDelays)
	s.RemoteCount += other.RemoteCount
	s.ThroughputCount += other.ThroughputCount
	for key, series := range other.Series {
		s.getSeries(key).merge(series)
	}
	addCounters(s.ErrorCounts, other.ErrorCounts)
}

func addCounters(sum, other map[string]int64) {
	for name, count := range other {
		sum[name] += count
	}
}

// mergeSeries returns the union of the series whose key satisfies isSelected.
func (s *statistics) mergeSeries(isSelected func(seriesKey) bool) *latencySeries {
	merged := newLatencySeries()
	for key, series := range s.Series {
		if isSelected(key) {
			merged.merge(series)
		}
	}
	return merged
}
