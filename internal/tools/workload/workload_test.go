package workload_test

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/test/pgtest"
	"github.com/domicile-db/domicile/internal/tools/workload"
)

const testRiderCount = 2000

func newTarget(url string, regionNames ...string) workload.Target {
	target := workload.Target{IsPostgres: true}
	for _, name := range regionNames {
		target.Regions = append(target.Regions, workload.Region{Name: name, GatewayURLs: []string{url}})
	}
	return target
}

func newRunOptions() workload.RunOptions {
	return workload.RunOptions{Rate: 150, Duration: 3 * time.Second, CrossBorderPercent: 30, Seed: 1, MaxConnections: 30}
}

func executeSQL(t *testing.T, url, sql string) {
	t.Helper()
	connection, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close(t.Context())) }()
	tag, err := connection.Exec(t.Context(), sql)
	require.NoError(t, err)
	if tag.Update() || tag.Delete() || tag.Insert() {
		require.Positive(t, tag.RowsAffected(), "the statement changed no row: %s", sql)
	}
}

func queryCount(t *testing.T, url, sql string) (count int64) {
	t.Helper()
	connection, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close(t.Context())) }()
	require.NoError(t, connection.QueryRow(t.Context(), sql).Scan(&count))
	return count
}

// cloneDatabase copies the database at url, and returns the copy's URL.
func cloneDatabase(t *testing.T, url, cloneName string) string {
	t.Helper()
	config, err := pgx.ParseConfig(url)
	require.NoError(t, err)
	path := "/" + config.Database + "?"
	executeSQL(t, strings.Replace(url, path, "/postgres?", 1), "CREATE DATABASE "+cloneName+" TEMPLATE "+config.Database)
	return strings.Replace(url, path, "/"+cloneName+"?", 1)
}

func requireInvariants(t *testing.T, target workload.Target, histories ...*workload.History) {
	t.Helper()
	verification, err := workload.Verify(t.Context(), target, histories...)
	require.NoError(t, err)
	require.True(t, verification.InvariantsHold, "%+v", verification.Invariants)
}

// Each case corrupts a copy of the database after one run, and names exactly the invariants that must then fail.
func TestVerifyDetectsCorruption(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	url := server.CreateEmptyDatabase()
	target := newTarget(url, "eu", "br")
	require.NoError(t, workload.Load(t.Context(), target, testRiderCount))
	// The draws depend on timing, and a case needs its operation to have run. One transaction in 100 changes a surge.
	const seconds = 10
	options := newRunOptions()
	options.Duration = seconds * time.Second
	options.ListServers = func() ([]workload.Server, error) {
		return []workload.Server{{Name: "postgres", PID: server.GetPID()}}, nil
	}
	measurements, history, err := workload.Run(t.Context(), target, options)
	require.NoError(t, err)
	requireInvariants(t, target, history)
	require.Positive(t, *measurements.ServerCPUMicrosecondsPerTransaction)
	require.Zero(t, measurements.Transactions.Unchanged)
	require.Positive(t, measurements.CompletedByName["surge"])
	require.EqualValues(t, seconds, measurements.Latencies["global_write"].Count)
	require.EqualValues(t, 3*seconds, measurements.Latencies["erasure"].Count)
	require.InDelta(t, 150*seconds*7.5, measurements.Reads.Completed+measurements.Reads.Refused, 2)
	require.Positive(t, measurements.Latencies["cross_border"].Count)
	require.Positive(t, measurements.Latencies["foreign_read"].Count)

	const newTrips = "id > 1000000"
	selectTrip := func(condition string) string {
		return "(home, rider_id, id) = (SELECT home, rider_id, id FROM trips WHERE " + condition + " LIMIT 1)"
	}
	cases := []struct {
		name, sql string
		violated  []string
	}{
		{"money created", "UPDATE accounts SET balance = balance + 1 WHERE home = 'eu' AND id = 7",
			[]string{workload.InvariantMoney, workload.InvariantWrites}},
		{"money moved", "UPDATE accounts SET balance = balance + CASE home WHEN 'eu' THEN 1 ELSE -1 END WHERE id = 7",
			[]string{workload.InvariantWrites}},
		{"earnings moved", "UPDATE drivers SET earnings_cents = earnings_cents + CASE home WHEN 'eu' THEN 1 ELSE -1 END WHERE id = 7",
			[]string{workload.InvariantWrites}},
		{"spurious charge", "INSERT INTO card_charges VALUES ('eu', 1, 1, 5, NULL)", []string{workload.InvariantMoney}},
		{"busy driver available", "UPDATE drivers SET available = true", []string{workload.InvariantDrivers}},
		{"idle driver unavailable", "UPDATE drivers SET available = false", []string{workload.InvariantDrivers}},
		{"active trip cleared", "UPDATE riders SET active_trip = NULL", []string{workload.InvariantRiders}},
		{"active trip completed", "UPDATE riders SET active_trip = id * 10 WHERE active_trip IS NULL", []string{workload.InvariantRiders}},
		{"ledger count", "UPDATE city_ledgers SET trip_count = trip_count + 1 WHERE home = 'br' AND city_id = 3",
			[]string{workload.InvariantLedgers, workload.InvariantWrites}},
		{"loaded trip lost", "DELETE FROM trips WHERE home = 'br' AND id = 15",
			[]string{workload.InvariantLedgers, workload.InvariantLoadedRows}},
		{"extra city", "INSERT INTO cities VALUES ('eu', -4, 100)", []string{workload.InvariantLoadedRows}},
		{"start lost", "UPDATE trips SET state = 'requested' WHERE " + selectTrip("state = 'started'"), []string{workload.InvariantWrites}},
		{"start never sent", "UPDATE trips SET state = 'started' WHERE " + selectTrip("state = 'requested'"), []string{workload.InvariantWrites}},
		{"fare changed", "UPDATE trips SET fare_cents = 1 WHERE " + selectTrip("state = 'started'"), []string{workload.InvariantWrites}},
		{"dropoff changed", "UPDATE trips SET dropoff = 'x' WHERE " + selectTrip(newTrips+" AND dropoff IS NOT NULL"), []string{workload.InvariantWrites}},
		{"location lost", "UPDATE drivers SET lat = 0", []string{workload.InvariantWrites}},
		{"cell lost", "UPDATE drivers SET cell_id = 0", []string{workload.InvariantWrites}},
		{"surge lost", "UPDATE cities SET surge_percent = 99", []string{workload.InvariantWrites}},
		{"fare rule lost", "UPDATE global.fare_rules SET base_cents = 1", []string{workload.InvariantWrites}},
		{"profile lost", "UPDATE riders SET name = name || 'x', phone = phone || 'x', card_token = card_token || 'x'", []string{workload.InvariantWrites}},
		{"erased name restored", "UPDATE riders SET name = 'x' WHERE name IS NULL", []string{workload.InvariantWrites}},
		{"erased trip restored", "UPDATE trips SET pickup_lat = 1 WHERE pickup_lat IS NULL AND NOT " + newTrips, []string{workload.InvariantErasures}},
	}
	for i, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			cloneURL := cloneDatabase(t, url, fmt.Sprintf("corrupt%d", i))
			executeSQL(t, cloneURL, testCase.sql)
			verification, err := workload.Verify(t.Context(), newTarget(cloneURL, "eu", "br"), history)
			require.NoError(t, err)
			require.ElementsMatch(t, testCase.violated, verification.ListViolated(), "%+v", verification.Invariants)
			require.False(t, verification.InvariantsHold)
		})
	}

	// Region br reads a second database, in which its copy of an eu row differs.
	for i, sql := range []string{
		"UPDATE trips SET fare_cents = 999 WHERE home = 'eu' AND id = 15",
		"UPDATE drivers SET city_id = city_id + 1 WHERE home = 'eu' AND id = 2",
		"UPDATE global.fare_rules SET per_km_cents = 1",
	} {
		t.Run(sql, func(t *testing.T) {
			diverged := newTarget(url, "eu", "br")
			diverged.Regions[1].GatewayURLs = []string{cloneDatabase(t, url, fmt.Sprintf("diverged%d", i))}
			executeSQL(t, diverged.Regions[1].GatewayURLs[0], sql)
			verification, err := workload.Verify(t.Context(), diverged, history)
			require.NoError(t, err)
			require.Equal(t, []string{workload.InvariantReplicas}, verification.ListViolated())
		})
	}
}

func TestRunReportsWrongAnswersAndErrors(t *testing.T) {
	t.Parallel()
	url := pgtest.Start(t).CreateEmptyDatabase()
	target := newTarget(url, "jp")
	require.NoError(t, workload.Load(t.Context(), target, testRiderCount/4))
	executeSQL(t, url, "UPDATE riders SET name = 'ref:jp:1'")
	executeSQL(t, url, "ALTER TABLE drivers ADD CHECK (lat > 100) NOT VALID")
	options := newRunOptions()
	options.Duration = time.Second
	measurements, history, err := workload.Run(t.Context(), target, options)
	require.NoError(t, err)
	require.Positive(t, measurements.Transactions.Failed)
	require.Positive(t, measurements.ErrorCounts["23514"])
	require.False(t, measurements.LatencyLimitsMet, "failed transactions count against the limit")
	verification, err := workload.Verify(t.Context(), target, history)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{workload.InvariantAnswers, workload.InvariantErrors}, verification.ListViolated())
}

func TestRunSurvivesServerCrash(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	target := newTarget(server.CreateDatabase(), "eu", "us", "in")
	require.NoError(t, workload.Load(t.Context(), target, testRiderCount))
	options, started := newRunOptions(), make(chan struct{})
	options.Duration, options.OnStart = 5*time.Second, func() { close(started) }
	var measurements *workload.Measurements
	var history *workload.History
	group, ctx := errgroup.WithContext(t.Context())
	group.Go(func() (err error) {
		measurements, history, err = workload.Run(ctx, target, options)
		return err
	})
	select {
	case <-started:
		time.Sleep(1500 * time.Millisecond)
		server.Kill()
		server.Restart()
	case <-ctx.Done():
	}
	require.NoError(t, group.Wait())
	require.Positive(t, measurements.Transactions.Unknown)
	requireInvariants(t, target, history)
}

func TestRunResumesAfterCancelledRun(t *testing.T) {
	t.Parallel()
	url := pgtest.Start(t).CreateEmptyDatabase()
	target := newTarget(url, "eu", "us", "in", "br", "jp", "au")
	require.NoError(t, workload.Load(t.Context(), target, 1))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options := newRunOptions()
	options.OnStart = func() { time.AfterFunc(time.Second, cancel) }
	_, _, err := workload.Run(ctx, target, options)
	require.ErrorIs(t, err, context.Canceled)
	require.Eventually(t, func() bool {
		return queryCount(t, url, "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database()") == 1
	}, time.Minute, 20*time.Millisecond)
	require.Positive(t, queryCount(t, url, "SELECT count(*) FROM trips WHERE state <> 'completed'"))
	lastTripID := queryCount(t, url, "SELECT max(id) FROM trips")

	require.NoError(t, workload.Load(t.Context(), target, testRiderCount))
	options.OnStart = nil
	measurements, history, err := workload.Run(t.Context(), target, options)
	require.NoError(t, err)
	require.EqualValues(t, 300, measurements.RiderCount, "the loaded size applies")
	require.Zero(t, queryCount(t, url, fmt.Sprintf("SELECT count(*) FROM trips WHERE state <> 'completed' AND id <= %d", lastTripID)))
	requireInvariants(t, target, history)
	requireInvariants(t, target)

	_, _, err = workload.Run(t.Context(), newTarget(url, "eu"), options)
	require.ErrorContains(t, err, "loaded for regions eu,us,in,br,jp,au")
}

func TestLoadResumes(t *testing.T) {
	t.Parallel()
	url := pgtest.Start(t).CreateEmptyDatabase()
	target := newTarget(url, "au")
	_, err := workload.Verify(t.Context(), target)
	require.ErrorContains(t, err, "not loaded")
	require.NoError(t, workload.Load(t.Context(), target, 600))
	// Each deletion undoes about half of the transactions of its table.
	const isUndone = "hashtext(xmin::text) % 2 = 0"
	for _, deletion := range []string{"DELETE FROM trips WHERE " + isUndone, "DELETE FROM trips; DELETE FROM riders WHERE " + isUndone} {
		executeSQL(t, url, deletion+"; UPDATE global.workload_loads SET is_complete = false")
		require.Less(t, queryCount(t, url, "SELECT count(*) FROM trips"), int64(6000))
		_, err = workload.Verify(t.Context(), target)
		require.ErrorContains(t, err, "incomplete")
		require.NoError(t, workload.Load(t.Context(), target, 600))
		requireInvariants(t, target)
		require.EqualValues(t, 6000, queryCount(t, url, "SELECT count(DISTINCT dropoff) FROM trips"))
	}
}

// The second run has another driver count, so some unfinished trips have their rider and driver in different drivers.
func TestSeveralDrivers(t *testing.T) {
	t.Parallel()
	url := pgtest.Start(t).CreateEmptyDatabase()
	runDrivers(t, url, 2)
	require.Positive(t, queryCount(t, url, "SELECT count(*) FROM trips WHERE state <> 'completed' AND (rider_id - driver_id) % 3 <> 0"))
	histories := runDrivers(t, url, 3)
	_, err := workload.Verify(t.Context(), newTarget(url, "jp", "us"), histories[:2]...)
	require.ErrorContains(t, err, "3 drivers, but 2 histories")
}

// runDrivers loads, runs and verifies with concurrent drivers, whose histories pass through files.
func runDrivers(t *testing.T, url string, driverCount int) []*workload.History {
	t.Helper()
	directory := t.TempDir()
	group, ctx := errgroup.WithContext(t.Context())
	for i := range driverCount {
		group.Go(func() error {
			target := newTarget(url, "us", "jp")
			target.DriverIndex, target.DriverCount, target.Isolation = i, driverCount, "read committed"
			if err := workload.Load(ctx, target, testRiderCount); err != nil {
				return err
			}
			options := newRunOptions()
			options.Rate = 60
			_, history, err := workload.Run(ctx, target, options)
			if err != nil {
				return err
			}
			return history.WriteFile(filepath.Join(directory, fmt.Sprint(i)))
		})
	}
	require.NoError(t, group.Wait())
	histories := make([]*workload.History, driverCount)
	for i := range histories {
		var err error
		histories[i], err = workload.ReadHistory(filepath.Join(directory, fmt.Sprint(i)))
		require.NoError(t, err)
	}
	requireInvariants(t, newTarget(url, "jp", "us"), histories...)
	return histories
}
