package e2e

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// BenchmarkQueuePop times the pops of a queue during the 30 s after its first 300,000 rows were deleted. In that
// time the deletions move from memory to storage. Run it with -benchtime 1x.
func BenchmarkQueuePop(b *testing.B) {
	const deletedCount, stepRowCount, popInterval = 300_000, 10_000, 20 * time.Millisecond
	cluster := devtest.Start(b, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	c := openConnections(b, cluster, 1)[0]
	_, err := c.Exec(b.Context(), "CREATE TABLE jobs (home region, queue bigint, id bigint, payload text, PRIMARY KEY (home, queue, id))")
	for first := 0; first <= deletedCount && err == nil; first += stepRowCount {
		_, err = c.CopyFrom(b.Context(), pgx.Identifier{"jobs"}, []string{"home", "queue", "id", "payload"}, pgx.CopyFromSlice(stepRowCount, func(i int) ([]any, error) {
			return []any{"eu", 1, first + i, "payload"}, nil
		}))
	}
	for first := 0; first < deletedCount && err == nil; first += stepRowCount {
		_, err = c.Exec(b.Context(), "DELETE FROM jobs WHERE home = 'eu' AND queue = 1 AND id >= $1 AND id < $2", first, first+stepRowCount)
	}
	require.NoError(b, err)

	var total, longest time.Duration
	popCount, startCPUSeconds := 0, sumMetric(b, cluster, "process_cpu_seconds_total")
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); popCount++ {
		var id int
		startedAt := time.Now()
		require.NoError(b, c.QueryRow(b.Context(), `DELETE FROM jobs WHERE home = 'eu' AND queue = 1
			AND id = (SELECT id FROM jobs WHERE home = 'eu' AND queue = 1 ORDER BY id LIMIT 1) RETURNING id`).Scan(&id))
		latency := time.Since(startedAt)
		require.Equal(b, deletedCount+popCount, id)
		total, longest = total+latency, max(longest, latency)
		time.Sleep(popInterval)
	}
	b.ReportMetric(total.Seconds()*1000/float64(popCount), "mean-ms")
	b.ReportMetric(longest.Seconds()*1000, "max-ms")
	b.ReportMetric((sumMetric(b, cluster, "process_cpu_seconds_total")-startCPUSeconds)*1000/float64(popCount), "server-ms/pop")
}
