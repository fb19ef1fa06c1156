package workload_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/test/pgtest"
	"github.com/domicile-db/domicile/internal/tools/workload"
)

// runRegionalDrivers runs two drivers of us and one of jp, whose histories pass through files.
func runRegionalDrivers(t *testing.T, url string) []*workload.History {
	t.Helper()
	options := newRunOptions()
	options.Rate, options.Duration, options.StartAt = 50, 2*time.Second, time.Now().Add(5*time.Second)
	histories := make([]*workload.History, 3)
	group, ctx := errgroup.WithContext(t.Context())
	for i, region := range []string{"us", "us", "jp"} {
		target, path := newTarget(url, "us", "jp"), filepath.Join(t.TempDir(), "history")
		target.DriverRegion, target.DriverIndex, target.DriverCount, target.Isolation = region, i%2, 2-i/2, "read committed"
		group.Go(func() error {
			_, history, err := workload.Run(ctx, target, options)
			if err == nil {
				err = history.WriteFile(path)
			}
			if err == nil {
				histories[i], err = workload.ReadHistory(path)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	return histories
}

func TestRegionalDrivers(t *testing.T) {
	t.Parallel()
	url := pgtest.Start(t).CreateEmptyDatabase()
	target := newTarget(url, "us", "jp")
	require.NoError(t, workload.Load(t.Context(), target, testRiderCount))
	first := runRegionalDrivers(t, url)
	requireInvariants(t, target, first...)
	require.Zero(t, queryCount(t, url, "SELECT count(*) FROM trips WHERE state <> 'completed'"))
	opening, err := workload.ReadOpeningState(t.Context(), target)
	require.NoError(t, err)
	second := runRegionalDrivers(t, url)
	requireInvariants(t, target, slices.Concat(second, first)...)
	requireInvariants(t, target, append(second, opening)...)

	merged, err := workload.MergeMeasurements(slices.Concat(second, first)...)
	require.NoError(t, err)
	require.Equal(t, 3, merged.DriverCount)
	require.InDelta(t, 3*50*2*7.5, merged.Reads.Completed, 3)
	require.Zero(t, merged.Transactions.Unchanged, "no two drivers request the same rider or driver")
	require.Positive(t, merged.RemoteOperationCount)
	crossBorder := merged.LatenciesByOperation["cross_border"]
	require.Equal(t, crossBorder["start_trip"].Count+crossBorder["complete_trip"].Count, merged.RemoteOperationCount)

	listViolated := func(histories []*workload.History) []string {
		verification, err := workload.Verify(t.Context(), target, histories...)
		require.NoError(t, err)
		return verification.ListViolated()
	}
	require.Contains(t, listViolated(second), workload.InvariantWrites, "the first run's histories are missing")
	executeSQL(t, url, "UPDATE accounts SET balance = balance + 1 WHERE home = 'jp' AND id = 7")
	require.Equal(t, []string{workload.InvariantMoney, workload.InvariantWrites}, listViolated(slices.Concat(first, second)))
	requireSeparateVerification(t, url, slices.Concat(first, second))
	_, err = workload.Verify(t.Context(), target, second[1:]...)
	require.ErrorContains(t, err, "2 drivers, but 1 histories")
	_, err = workload.Verify(t.Context(), target, append(first, opening)...)
	require.ErrorContains(t, err, "omit the histories before it")
}

// requireSeparateVerification checks us and jp by separate calls, whose results pass through files. The balance of jp/7 is
// wrong, and changes again between the calls.
func requireSeparateVerification(t *testing.T, url string, histories []*workload.History) {
	var results []*workload.CopyResult
	for _, region := range []string{"jp", "us"} {
		target, path := newTarget(url, "us", "jp"), filepath.Join(t.TempDir(), "result")
		target.DriverRegion = region
		written, err := workload.VerifyCopies(t.Context(), target, histories...)
		require.NoError(t, err)
		require.Len(t, written, 1)
		require.NoError(t, written[0].WriteFile(path))
		result, err := workload.ReadCopyResult(path)
		require.NoError(t, err)
		results = append(results, result)
		executeSQL(t, url, "UPDATE accounts SET balance = balance + 1 WHERE home = 'jp' AND id = 7")
	}
	verification, err := workload.CombineCopyResults(results)
	require.NoError(t, err)
	require.Equal(t, []string{workload.InvariantReplicas, workload.InvariantMoney, workload.InvariantWrites}, verification.ListViolated())
	for _, incomplete := range [][]*workload.CopyResult{results[:1], {results[0], results[0]}} {
		_, err = workload.CombineCopyResults(incomplete)
		require.ErrorContains(t, err, "exactly one result for each of the regions us, jp")
	}
}
