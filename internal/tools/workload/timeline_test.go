package workload

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimelineSeparatesSecondsAndPairsOfRegions(t *testing.T) {
	recorded := newTimeline(&Target{Regions: []Region{{Name: "eu"}, {Name: "us"}, {Name: "br"}}})
	due := time.Unix(1000, 0)
	refused := &operation{class: classCrossBorder, region: 1, otherRegion: 2, due: due.Add(time.Second)}
	recorded.recordError(refused, "55R01", time.Millisecond)
	recorded.recordOperation(refused, Counts{Refused: 1}, due.Add(3*time.Second))
	recorded.recordOperation(&operation{class: classCrossBorder, region: 1, due: due}, Counts{Completed: 1}, due.Add(2*time.Second))
	recorded.recordOperation(&operation{class: classLocal, region: 1, due: due}, Counts{Dropped: 1}, due)

	path := filepath.Join(t.TempDir(), "timeline")
	require.NoError(t, writeTimelines(path, []*timeline{recorded}))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var rows []TimelineRow
	for line := range bytes.Lines(content) {
		var row TimelineRow
		require.NoError(t, json.Unmarshal(line, &row))
		rows = append(rows, row)
	}
	require.Len(t, rows, 3)
	require.Equal(t, "eu", rows[0].OtherRegion)
	require.Len(t, rows[0].LatencyCounts, 1)
	for upperBound := range rows[0].LatencyCounts {
		require.InDelta(t, 2_020_000, upperBound, 20_000)
	}
	require.Equal(t, TimelineRow{UnixTime: 1000, Class: "local", Region: "us", OtherRegion: "us",
		Counts: Counts{Dropped: 1}, LatencyCounts: map[int64]int64{}}, rows[1])
	require.Equal(t, TimelineRow{UnixTime: 1001, Class: "cross_border", Region: "us", OtherRegion: "br", Counts: Counts{Refused: 1},
		Errors: map[string]int64{"55R01": 1}, MaxErrorLatencyUS: map[string]int64{"55R01": 1000}, LatencyCounts: map[int64]int64{}}, rows[2])
}

func TestTimelineSeparatesGatewaysOnRequest(t *testing.T) {
	for isByGateway, expected := range map[bool]map[int]int64{false: {0: 3}, true: {1: 1, 2: 2}} {
		recorded := newTimeline(&Target{Regions: []Region{{Name: "eu"}}})
		recorded.isByGateway = isByGateway
		for _, gatewayNumber := range []int32{2, 1, 2} {
			recorded.recordOperation(&operation{gatewayNumber: gatewayNumber}, Counts{Refused: 1}, time.Time{})
		}
		refusalCounts := map[int]int64{}
		for _, row := range recorded.rows {
			refusalCounts[row.Gateway] = row.Refused
		}
		require.Equal(t, expected, refusalCounts)
	}
}
