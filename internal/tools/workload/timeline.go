package workload

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"os"
	"slices"
	"sync"
	"time"
)

// timelineBucketRatio is the ratio between the upper bounds of two consecutive latency buckets.
const timelineBucketRatio = 1.02

// TimelineRow describes the operations of one class and one pair of regions that were due in one second.
type TimelineRow struct {
	UnixTime int64  `json:"unix_time"`
	Class    string `json:"class"`
	// Region is the gateway's. OtherRegion is the second home of the operations, or Region if they have none.
	Region      string `json:"region"`
	OtherRegion string `json:"other_region"`
	// Gateway numbers the gateways of Region from 1. It is 0 without RunOptions.IsTimelineByGateway, and for operations that got no connection.
	Gateway int `json:"gateway,omitempty"`
	Counts
	// Errors counts the operations by the SQLSTATE with which they ended.
	Errors map[string]int64 `json:"errors,omitempty"`
	// MaxErrorLatencyUS is the longest time from sending an operation to its error, by SQLSTATE.
	MaxErrorLatencyUS map[string]int64 `json:"max_error_latency_us,omitempty"`
	// LatencyCounts counts the completed operations by the upper bound of their latency, in microseconds.
	LatencyCounts map[int64]int64 `json:"latency_counts_us"`
}

type timelineKey struct {
	unixTime    int64
	otherRegion int
	gateway     int
}

// timeline records the operations of one pool, the warmup included. A nil timeline records nothing.
type timeline struct {
	target      *Target
	isByGateway bool
	mutex       sync.Mutex
	rows        map[timelineKey]*TimelineRow
}

func newTimeline(target *Target) *timeline {
	return &timeline{target: target, rows: map[timelineKey]*TimelineRow{}}
}

// getRow requires t.mutex.
func (t *timeline) getRow(op *operation) *TimelineRow {
	key := timelineKey{unixTime: op.due.Unix(), otherRegion: op.region}
	if t.isByGateway {
		key.gateway = int(op.gatewayNumber)
	}
	if op.class == classCrossBorder || op.class == classForeignRead {
		key.otherRegion = op.otherRegion
	}
	row := t.rows[key]
	if row == nil {
		row = &TimelineRow{UnixTime: key.unixTime, Class: classNames[op.class], Region: t.target.Regions[op.region].Name,
			OtherRegion: t.target.Regions[key.otherRegion].Name, Gateway: key.gateway,
			Errors: map[string]int64{}, MaxErrorLatencyUS: map[string]int64{}, LatencyCounts: map[int64]int64{}}
		t.rows[key] = row
	}
	return row
}

func (t *timeline) recordOperation(op *operation, counts Counts, endedAt time.Time) {
	if t == nil {
		return
	}
	bucket := math.Ceil(math.Log(float64(max(1, op.computeLatency(endedAt).Microseconds()))) / math.Log(timelineBucketRatio))
	upperBound := int64(math.Ceil(math.Pow(timelineBucketRatio, bucket)))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	row := t.getRow(op)
	row.add(counts)
	if counts.Completed > 0 {
		row.LatencyCounts[upperBound]++
	}
}

func (t *timeline) recordError(op *operation, code string, latency time.Duration) {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	row := t.getRow(op)
	row.Errors[code]++
	row.MaxErrorLatencyUS[code] = max(row.MaxErrorLatencyUS[code], latency.Microseconds())
}

// writeTimelines writes the rows of timelines to path in the order of time, one JSON object on each line.
func writeTimelines(path string, timelines []*timeline) error {
	var rows []*TimelineRow
	for _, t := range timelines {
		rows = slices.AppendSeq(rows, maps.Values(t.rows))
	}
	slices.SortFunc(rows, func(a, b *TimelineRow) int {
		return cmp.Or(cmp.Compare(a.UnixTime, b.UnixTime), cmp.Compare(a.Class, b.Class),
			cmp.Compare(a.Region, b.Region), cmp.Compare(a.OtherRegion, b.OtherRegion), cmp.Compare(a.Gateway, b.Gateway))
	})
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	encoder := json.NewEncoder(writer)
	for _, row := range rows {
		if err == nil {
			err = encoder.Encode(row)
		}
	}
	return errors.Join(err, writer.Flush(), file.Close())
}
