package sim

import (
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/stagetime"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/tools/workload"
)

// isAllocationOfGateway excludes the simulation's own parts, and the objects that refill a pool, since each reading of the
// profile empties the pools.
func isAllocationOfGateway(stack []uintptr) (isOfGateway bool) {
	frames := runtime.CallersFrames(stack)
	for frame, hasMore := frames.Next(); hasMore && !strings.Contains(frame.Function, "/test/sim."); frame, hasMore = frames.Next() {
		if strings.HasPrefix(frame.Function, "sync.(*Pool)") {
			return false
		}
		isOfGateway = isOfGateway || strings.Contains(frame.Function, "/frontend/gateway.")
	}
	return isOfGateway
}

// sumGatewayAllocations returns the totals of the memory profile for the gateways' transactions.
func sumGatewayAllocations() (objectCount, byteCount int64) {
	runtime.GC()
	runtime.GC() // the profile lags by up to two cycles
	recordCount, _ := runtime.MemProfile(nil, true)
	records := make([]runtime.MemProfileRecord, 2*recordCount)
	recordCount, _ = runtime.MemProfile(records, true)
	for _, record := range records[:recordCount] {
		if isAllocationOfGateway(record.Stack()) {
			objectCount, byteCount = objectCount+record.AllocObjects, byteCount+record.AllocBytes
		}
	}
	return objectCount, byteCount
}

// requestCost is what a gateway spends on one execution of a statement.
type requestCost struct {
	objectCount, byteCount float64
	// rowWaitCount is the number of round trips for rows, one after another.
	rowWaitCount float64
}

// referenceStatements is one trip of the reference workload, whose parameters are the rider and the trip. The drivers,
// the accounts and the cities have other IDs, and so other owners.
var referenceStatements = []struct {
	name, text string
	maxCost    requestCost
}{
	{"request_trip", "SELECT request_trip('eu', $1, $2, 'eu', $1::bigint + 100, $1::bigint + 200, 'basic', 5, 1.5, 2.5, 'address')", requestCost{140, 18_500, 1.75}},
	{"start_trip", "SELECT start_trip('eu', $1, $2)", requestCost{58, 11_500, 1}},
	{"location", "UPDATE drivers SET lat = 3.5, lng = 4.5 WHERE home = 'eu' AND id = $1::bigint + 100 AND $2::bigint > 0", requestCost{84, 10_000, 1}},
	{"read_trip", "SELECT state, fare_cents FROM trips WHERE home = 'eu' AND rider_id = $1 AND id = $2", requestCost{16, 3_500, 0}},
	{"complete_trip", "SELECT complete_trip('eu', $1, $2)", requestCost{156, 22_500, 2.5}},
	{"transfer", "SELECT transfer('eu', $1::bigint + 300, 'eu', 300 + ($1::bigint + 1) % 8, $2)", requestCost{88, 12_500, 1}},
	{"insert", "INSERT INTO ratings VALUES ('eu', $1::bigint + 1000 * $2::bigint, $1, $1::bigint + 500)", requestCost{59, 10_500, 1}},
	{"rate_rider", "SELECT rate_rider($1::bigint + 1000 * $2::bigint + 100, $1)", requestCost{77, 12_500, 1}},
}

// ratingsSQL adds inserts whose index entries follow from their arguments.
const ratingsSQL = `
CREATE TABLE ratings (home region, id bigint, rider_id bigint, topic_id bigint, PRIMARY KEY (home, id), FOREIGN KEY (home, rider_id) REFERENCES riders (home, id));
CREATE INDEX ON ratings (home, topic_id);
CREATE FUNCTION rate_rider(p_id bigint, p_rider_id bigint) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
	PERFORM 1 FROM accounts WHERE home = 'eu' AND id = p_rider_id + 300;
	INSERT INTO ratings VALUES ('eu', p_id, p_rider_id, p_rider_id + 600);
	RETURN true;
END $$`

const referenceRiderCount = 8

// referenceRun is a healthy region with four nodes a zone and the schema of the reference workload.
type referenceRun struct {
	*ledgerRun
	client    *node
	tripCount int64
}

func startReferenceRun(t testing.TB) *referenceRun {
	r := &referenceRun{ledgerRun: startHealthyRegion(t, Options{NodesPerZone: 4})}
	r.client = r.nodes[3]
	r.executeRequest(0, sqlRequest{calls: r.buildSchemaCalls(workload.RidesSQL + ratingsSQL), createsSchema: true})
	r.awaitExecution()
	for _, text := range []string{
		"INSERT INTO global.fare_rules VALUES ('basic', 100, 10)",
		`INSERT INTO accounts SELECT 'eu', id + 300, 1000000000000 FROM generate_series(0, 7) id;
		INSERT INTO cities SELECT 'eu', id + 200, 100 FROM generate_series(0, 7) id;
		INSERT INTO city_ledgers SELECT 'eu', id + 200, 0, 0 FROM generate_series(0, 7) id;
		INSERT INTO riders (home, id, account_id) SELECT 'eu', id, id + 300 FROM generate_series(0, 7) id;
		INSERT INTO drivers SELECT 'eu', id + 100, NULL, NULL, NULL, id + 200, id + 400, true, 0 FROM generate_series(0, 7) id`,
	} {
		r.executeRequest(0, sqlRequest{calls: r.buildCalls(text), createsSchema: true})
		r.awaitExecution()
	}
	r.runTrips(func(int) {})
	return r
}

func (r *referenceRun) readTotals() requestCost {
	objectCount, byteCount := sumGatewayAllocations()
	waits := r.client.host.gateway.ListWaits()
	rowWaits := waits[slices.IndexFunc(waits, func(reading stagetime.Reading) bool { return reading.Stage == "row_read" })]
	return requestCost{float64(objectCount), float64(byteCount), float64(rowWaits.WaitCount)}
}

// runTrips runs each of referenceStatements for every rider, and then calls finishStatement with its index.
func (r *referenceRun) runTrips(finishStatement func(index int)) {
	r.tripCount++
	for index, statement := range referenceStatements {
		for riderID := range int64(referenceRiderCount) {
			calls := r.buildCalls(statement.text, riderID, r.tripCount)
			request := &sqlTransaction{sqlRequest: sqlRequest{calls: calls, mode: gateway.ReadFresh, timeout: statementTimeout, createsSchema: true}}
			r.client.startSQLTransaction(request)
			r.runUntil(func() bool { return request.isFinished })
			require.NoError(r.t, request.err)
			require.NotContains(r.t, request.responses[0].fields, "NULL")
		}
		finishStatement(index)
	}
}

// measureTrips returns the mean cost of each of referenceStatements.
func (r *referenceRun) measureTrips() (costs []requestCost) {
	// A collection, or a move to another P, would replace pooled objects at a random time, and their buffers would grow again.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	runtime.MemProfileRate = 1
	earlier := r.readTotals()
	r.runTrips(func(int) {
		totals := r.readTotals()
		costs = append(costs, requestCost{
			(totals.objectCount - earlier.objectCount) / referenceRiderCount, (totals.byteCount - earlier.byteCount) / referenceRiderCount,
			(totals.rowWaitCount - earlier.rowWaitCount) / referenceRiderCount,
		})
		earlier = totals
	})
	return costs
}

// BenchmarkRequests reports the time that the tasks of a gateway run for each of referenceStatements, with what they pass to
// the simulated network.
func BenchmarkRequests(b *testing.B) {
	r, durations := startReferenceRun(b), make([]time.Duration, len(referenceStatements))
	h := r.client.host
	h.taskTime = 0
	for b.Loop() {
		r.runTrips(func(index int) { durations[index], h.taskTime = durations[index]+h.taskTime, 0 })
	}
	for index, statement := range referenceStatements {
		b.ReportMetric(float64(durations[index].Nanoseconds())/float64(b.N*referenceRiderCount), "ns/"+statement.name)
	}
}

// The memory profile is that of the process, so this test is not parallel.
func TestCostOfRequestsAtTheirGateway(t *testing.T) {
	for index, cost := range startReferenceRun(t).measureTrips() {
		statement := referenceStatements[index]
		t.Logf("%s: %+v", statement.name, cost)
		require.Positive(t, cost.objectCount, statement.name)
		assert.LessOrEqual(t, cost.objectCount, statement.maxCost.objectCount, statement.name)
		assert.LessOrEqual(t, cost.byteCount, statement.maxCost.byteCount, statement.name)
		assert.LessOrEqual(t, cost.rowWaitCount, statement.maxCost.rowWaitCount, statement.name)
	}
}
