// Package requeststats counts the requests of a node's clients. A request is what a connection passes to
// the gateway at once: one statement, a pipeline of statements, or a commit.
//
// Recording allocates nothing, looks up no label and takes no lock: each connection adds to one of a few
// stripes, which are summed only when they are read.
package requeststats

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// Class is the kind of a request.
type Class uint8

// The classes. Only errors have class None: those raised outside a request, such as syntax errors.
const (
	None Class = iota
	// Read and Write are whole transactions. A write is one that may write.
	Read
	Write
	// Interactive is the statements of an open transaction, and Commit its end.
	Interactive
	Commit
	// Bulk is a request with DDL or COPY.
	Bulk
	// ReadOnlyCommit is the successful end of an open transaction without a write. Prometheus gets it as a Commit.
	ReadOnlyCommit
	ClassCount
)

func (c Class) String() string {
	return [ClassCount]string{"none", "read", "write", "interactive", "commit", "bulk", "read_only_commit"}[c]
}

const (
	// BucketCount is the size of a latency histogram. Bucket i holds the durations below GetBucketLimit(i)
	// that no earlier one does, and the last has no limit.
	BucketCount = 17*bucketsPerDoubling + 2
	// bucketsPerDoubling limits the error of a quantile to an eighth. Prometheus gets only the limits that double.
	bucketsPerDoubling = 8
	firstBucketLimit   = 125 * time.Microsecond
	stripeCount        = 8
	// maxErrorSeriesCount bounds the label values, since RAISE can produce any SQLSTATE.
	maxErrorSeriesCount = 256
)

// GetBucketLimit returns the upper limit of a bucket other than the last.
func GetBucketLimit(index int) time.Duration {
	return firstBucketLimit << (index / bucketsPerDoubling) * time.Duration(bucketsPerDoubling+index%bucketsPerDoubling) / bucketsPerDoubling
}

func findBucket(duration time.Duration) int {
	if duration < firstBucketLimit {
		return 0
	}
	stepCount := uint64(duration / (firstBucketLimit / bucketsPerDoubling))
	doublingCount := bits.Len64(stepCount/bucketsPerDoubling) - 1
	return min(doublingCount*bucketsPerDoubling+int(stepCount>>doublingCount)-bucketsPerDoubling+1, BucketCount-1)
}

// Stripe is the counters that some of the connections share.
type Stripe struct {
	classes [ClassCount]struct {
		statementCount, nanoseconds atomic.Uint64
		buckets, failedBuckets      [BucketCount]atomic.Uint64
	}
}

var clockOrigin = time.Now()

// ReadClock returns the start time for Record. It reads only the monotonic clock.
func ReadClock() time.Duration { return time.Since(clockOrigin) }

// ConvertToTime returns the microseconds since 1970 of a result of ReadClock, or 0 for 0.
func ConvertToTime(reading time.Duration) int64 {
	if reading == 0 {
		return 0
	}
	// The wall clock may have been stepped since clockOrigin. The rounding keeps the result constant between steps.
	now := time.Now()
	step := (now.Round(0).Sub(clockOrigin) - now.Sub(clockOrigin)).Round(100 * time.Millisecond)
	return clockOrigin.Add(reading + step).UnixMicro()
}

// Record counts a request that took duration and returned err.
func (s *Stripe) Record(class Class, statementCount int, duration time.Duration, err error) {
	counters := &s.classes[class]
	counters.statementCount.Add(uint64(statementCount))
	counters.nanoseconds.Add(uint64(duration))
	buckets := &counters.buckets
	if err != nil {
		buckets = &counters.failedBuckets
	}
	buckets[findBucket(duration)].Add(1)
}

type errorSeries struct {
	class Class
	code  sqlerr.Code
}

// Counters is a prometheus.Collector. The zero value is ready, and safe for concurrent use.
type Counters struct {
	stripes    [stripeCount]Stripe
	nextStripe atomic.Uint32

	errorMutex  sync.Mutex
	errorCounts map[errorSeries]uint64
}

// AssignStripe returns the stripe of a new connection.
func (c *Counters) AssignStripe() *Stripe { return &c.stripes[c.nextStripe.Add(1)%stripeCount] }

// RecordError counts an error that was sent to a client.
func (c *Counters) RecordError(class Class, code sqlerr.Code) {
	c.errorMutex.Lock()
	defer c.errorMutex.Unlock()
	if c.errorCounts == nil {
		c.errorCounts = map[errorSeries]uint64{}
	}
	series := errorSeries{class, code}
	if c.errorCounts[series] == 0 && len(c.errorCounts) >= maxErrorSeriesCount {
		series.code = "other"
	}
	c.errorCounts[series]++
}

// CountErrors returns the number of calls of RecordError.
func (c *Counters) CountErrors() (total uint64) {
	for _, count := range c.CountErrorsByCode() {
		total += count
	}
	return total
}

// CountErrorsByCode is CountErrors for each SQLSTATE.
func (c *Counters) CountErrorsByCode() map[sqlerr.Code]uint64 {
	c.errorMutex.Lock()
	defer c.errorMutex.Unlock()
	byCode := map[sqlerr.Code]uint64{}
	for series, count := range c.errorCounts {
		byCode[series.code] += count
	}
	return byCode
}

// Totals is the sum of one class over all stripes.
type Totals struct {
	StatementCount uint64
	Duration       time.Duration
	// Buckets counts the requests that succeeded, and FailedBuckets the others.
	Buckets, FailedBuckets [BucketCount]uint64
}

// SumClass returns the totals of class.
func (c *Counters) SumClass(class Class) Totals { return c.addClass(Totals{}, class) }

func (c *Counters) addClass(totals Totals, class Class) Totals {
	for i := range c.stripes {
		counters := &c.stripes[i].classes[class]
		totals.StatementCount += counters.statementCount.Load()
		totals.Duration += time.Duration(counters.nanoseconds.Load())
		for bucket := range counters.buckets {
			totals.Buckets[bucket] += counters.buckets[bucket].Load()
			totals.FailedBuckets[bucket] += counters.failedBuckets[bucket].Load()
		}
	}
	return totals
}

var (
	statementsMetric = prometheus.NewDesc("domicile_statements_total", "Clients' statements that reached the gateway, by class.", []string{"class"}, nil)
	durationMetric   = prometheus.NewDesc("domicile_request_duration_seconds", "Time that the gateway took for a request, by class.", []string{"class"}, nil)
	errorsMetric     = prometheus.NewDesc("domicile_errors_total", "Errors sent to clients, by class and SQLSTATE.", []string{"class", "sqlstate"}, nil)
)

// Describe implements prometheus.Collector.
func (c *Counters) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- statementsMetric
	descriptions <- durationMetric
	descriptions <- errorsMetric
}

// Collect implements prometheus.Collector.
func (c *Counters) Collect(metrics chan<- prometheus.Metric) {
	for class := Read; class < ReadOnlyCommit; class++ {
		totals, cumulative := c.SumClass(class), map[float64]uint64{}
		if class == Commit {
			totals = c.addClass(totals, ReadOnlyCommit)
		}
		var requestCount uint64
		for bucket, count := range totals.Buckets {
			if requestCount += count + totals.FailedBuckets[bucket]; bucket%bucketsPerDoubling == 0 {
				cumulative[GetBucketLimit(bucket).Seconds()] = requestCount
			}
		}
		metrics <- prometheus.MustNewConstMetric(statementsMetric, prometheus.CounterValue, float64(totals.StatementCount), class.String())
		metrics <- prometheus.MustNewConstHistogram(durationMetric, requestCount, totals.Duration.Seconds(), cumulative, class.String())
	}
	c.errorMutex.Lock()
	defer c.errorMutex.Unlock()
	for series, count := range c.errorCounts {
		metrics <- prometheus.MustNewConstMetric(errorsMetric, prometheus.CounterValue, float64(count), series.class.String(), string(series.code))
	}
}
