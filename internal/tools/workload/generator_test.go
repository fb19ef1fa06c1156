package workload

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func newTestGenerator(t *testing.T, mix Mix, regionNames ...string) *generator {
	t.Helper()
	var unchecked Target
	for _, name := range regionNames {
		unchecked.Regions = append(unchecked.Regions, Region{Name: name, GatewayURLs: []string{"unused"}})
	}
	target, err := unchecked.normalize()
	require.NoError(t, err)
	data := newDataset(target, 200_000, 1)
	history := &History{FirstTripID: 1 << 40, Registers: map[registerKey]register{}}
	for _, home := range data {
		opening := &homeHistory{BalanceChanges: map[int64]interval{}, Trips: map[int64]*tripRecord{}, Erasures: map[int64]int64{}}
		for id := range home.countAccounts() {
			opening.OpeningBalances = append(opening.OpeningBalances, home.getLoadedBalance(id+1))
		}
		history.Homes = append(history.Homes, opening)
	}
	shares, err := mix.computeShares()
	require.NoError(t, err)
	return newGenerator(target, data, history, RunOptions{Rate: 1000, CrossBorderPercent: 10, Seed: 1}, shares)
}

func newScalarReply(field []byte) result {
	return result{rows: []resultRow{{field}}, affectedRows: 1}
}

var trueReply = newScalarReply([]byte{1})

func TestMixShares(t *testing.T) {
	expectedByMix := map[Mix]map[string]float64{
		MixFull: {"request_trip": 20, "start_trip": 20, "complete_trip": 20, "location": 27, "transfer": 6,
			"top_up": 4, "profile": 2, "surge": 1, "class cross_border": 6.6, "gateway in": 30, "gateway au": 4},
		MixLight: {"request_trip": 5.0 / 3, "start_trip": 5.0 / 3, "complete_trip": 5.0 / 3, "location": 75},
	}
	for mix, expected := range expectedByMix {
		synctest.Test(t, func(t *testing.T) {
			const operationCount = 200_000
			g := newTestGenerator(t, mix, "eu", "us", "in", "br", "jp", "au")
			percents := map[string]float64{}
			for range operationCount {
				time.Sleep(time.Millisecond)
				op := g.generateTransaction()
				for _, name := range []string{op.statement.name, "class " + classNames[op.class], "gateway " + g.data[op.region].name} {
					percents[name] += 100.0 / operationCount
				}
				require.True(t, op.finish(statusCommitted, trueReply))
			}
			for name, percent := range expected {
				require.InDelta(t, percent, percents[name], 0.5, "%s in mix %s", name, mix)
			}
		})
	}
}

func TestReadSharesAndRiderSkew(t *testing.T) {
	const sampleCount = 200_000
	g := newTestGenerator(t, MixFull, "br", "au")
	require.EqualValues(t, 155_556, g.data[0].riderCount, "the shares 14 and 4 are renormalized")
	reads := newReadGenerator(g, g.data[0], 1)
	fractions := map[string]float64{}
	for range sampleCount {
		op := reads.generateRead()
		fractions[op.statement.name] += 1.0 / sampleCount
		fractions[classNames[op.class]] += 1.0 / sampleCount
		riderID := reads.selectRider(g.data[0])
		require.True(t, riderID >= 1 && riderID <= g.data[0].riderCount)
		if (riderID-1)%busyRiderStride == 0 {
			fractions["busy rider"] += 1.0 / sampleCount
		}
		fractions[fmt.Sprint("city ", reads.selectCity())] += 1.0 / sampleCount
	}
	for name, expected := range map[string]float64{"read_trip": 0.35, "read_profile": 0.2, "read_surge": 0.15, "read_balance": 0.1,
		"read_cell": 0.1, "read_recent_trips": 0.1, "foreign_read": 0.0105, "busy rider": 0.1, "city 1": 0.2223, "city 2": 0.1111} {
		require.InEpsilon(t, expected, fractions[name], 0.06, name)
	}
}

func TestTripStepOutcomes(t *testing.T) {
	type step struct {
		outcome status
		reply   result
	}
	applied, noOp := step{statusCommitted, trueReply}, step{statusCommitted, newScalarReply(nil)}
	unknown, refused := step{outcome: statusUnknown}, step{outcome: statusRefused}
	cases := map[string]struct {
		steps                  []step
		acknowledged, possible tripState
		isActive               bool
		wrongAnswerCount       int64
	}{
		"refused request":             {[]step{refused}, tripAbsent, tripAbsent, false, 0},
		"unknown request":             {[]step{unknown, refused}, tripAbsent, tripRequested, true, 0},
		"unknown request committed":   {[]step{unknown, noOp, applied}, tripStarted, tripStarted, true, 0},
		"unknown request found busy":  {[]step{unknown, noOp, noOp}, tripAbsent, tripRequested, false, 0},
		"unknown completion":          {[]step{applied, applied, unknown}, tripStarted, tripCompleted, true, 0},
		"unknown completion repeated": {[]step{applied, applied, unknown, noOp}, tripCompleted, tripCompleted, false, 0},
		"acknowledged request lost":   {[]step{applied, noOp}, tripRequested, tripRequested, false, 1},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			g := newTestGenerator(t, MixFull, "eu")
			trip := g.createTrip()
			for _, step := range testCase.steps {
				g.newTripStep(trip).finish(step.outcome, step.reply)
			}
			require.Equal(t, testCase.acknowledged, trip.Acknowledged)
			require.Equal(t, testCase.possible, trip.Possible)
			require.Equal(t, testCase.isActive, len(g.trips.busyRiders) == 1)
			require.Equal(t, testCase.wrongAnswerCount, g.history.WrongAnswers.Count)
		})
	}
}

func TestRegisterOrder(t *testing.T) {
	g, key := newTestGenerator(t, MixFull, "eu"), registerKey{registerSurge, 0, 1}
	g.beginRegisterWrite(key, "unknown")(statusUnknown)
	require.True(t, g.history.Registers[key].allowsValue("opening"))
	g.beginRegisterWrite(key, "overwritten")(statusCommitted)
	recordFirst, recordSecond := g.beginRegisterWrite(key, "concurrent 1"), g.beginRegisterWrite(key, "concurrent 2")
	recordFirst(statusCommitted)
	recordSecond(statusCommitted)
	g.beginRegisterWrite(key, "refused")(statusRefused)
	for value, isAllowed := range map[string]bool{"opening": false, "overwritten": false, "refused": false,
		"unknown": true, "concurrent 1": true, "concurrent 2": true} {
		require.Equal(t, isAllowed, g.history.Registers[key].allowsValue(value), value)
	}
}

func TestLatencyLimitAndThroughputWindow(t *testing.T) {
	start := time.Unix(1000, 0)
	measured := window{start, start.Add(time.Second)}
	summarize := func(slowCount, refusedCount int) *Measurements {
		s := newStatistics()
		op := &operation{statement: transferStatement, class: classCrossBorder, roundTrip: 200 * time.Millisecond, due: start}
		for i := range 1000 {
			switch {
			case i < slowCount:
				s.recordOperation(op, Counts{Completed: 1}, start.Add(2*time.Second), measured)
			case i < slowCount+refusedCount:
				s.recordOperation(op, Counts{Refused: 1}, start, measured)
			default:
				s.recordOperation(op, Counts{Completed: 1}, start.Add(340*time.Millisecond), measured)
			}
		}
		m := &Measurements{DurationSeconds: 1, LatencyLimitsMet: true, Latencies: map[string]Latency{}, CompletedByName: map[string]int64{}}
		m.addClass(classCrossBorder, s)
		return m
	}
	m := summarize(10, 0)
	require.True(t, m.LatencyLimitsMet)
	require.InDelta(t, 990, m.TransactionsPerSecond, 0, "a transaction that ends after the window is not throughput")
	require.InDelta(t, 40, m.CrossBorderByRoundTrip[0].ExcessP50MS, 0.5)
	require.False(t, summarize(11, 0).LatencyLimitsMet)
	require.False(t, summarize(5, 6).LatencyLimitsMet)
}

// The node restarts after its third scrape, and its lag rises throughout.
func TestMonitorReadsMetrics(t *testing.T) {
	var scrapeCount atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		scrape := scrapeCount.Add(1)
		sinceStart := scrape + 100
		if scrape > 3 {
			sinceStart = scrape - 3
		}
		fmt.Fprintf(w, "# TYPE process_cpu_seconds_total counter\nprocess_cpu_seconds_total %d\ndomicile_wan_sent_bytes_total %d\n"+
			"domicile_checkpoints_total %d\ndomicile_disk_bytes 77\nprocess_resident_memory_bytes 55\n"+
			"# TYPE domicile_home_lag_seconds gauge\ndomicile_home_lag_seconds{home=\"eu\"} 0\ndomicile_home_lag_seconds{home=\"us\"} %d\n",
			sinceStart, 1000*sinceStart, sinceStart, scrape)
		fmt.Fprintf(w, "domicile_commits_total %d\ndomicile_resolved_commits_total %d\n", 4*sinceStart, 3*sinceStart)
	}))
	defer node.Close()
	target := newTestGenerator(t, MixFull, "eu").target
	listServers := func() ([]Server, error) { return []Server{{Name: "eu-a-1", MetricsURL: node.URL}}, nil }
	usage := monitorResources(t.Context(), target, &RunOptions{ListServers: listServers}, window{time.Now(), time.Now().Add(60 * time.Millisecond)})
	m := &Measurements{DurationSeconds: 3}
	usage.fillMeasurements(m, 1000)
	require.Equal(t, []NodeUsage{{Name: "eu-a-1", Cores: 2, PeakMemoryBytes: 55, DiskBytes: 77, CheckpointCount: 6}}, m.Nodes)
	require.InDelta(t, 6000, *m.ServerCPUMicrosecondsPerTransaction, 0)
	require.InDelta(t, 6, *m.WideAreaBytesPerTransaction, 0)
	require.InDelta(t, 0.75, *m.ResolvedShare, 0)
	require.True(t, m.ForeignLag.IsGrowing)
}
