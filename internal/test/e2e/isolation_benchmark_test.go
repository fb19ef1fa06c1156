package e2e

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

const (
	bulkRowCount, bulkInsertRowCount = 500_000, 20_000
	// replayDuration covers the replay of a heavy statement in the other region, and the checkpoint after it.
	replayDuration = 4 * time.Second
)

// BenchmarkHomeIsolation reports the longest unrelated local commit on any node of eu and of us, while eu runs a heavy statement.
func BenchmarkHomeIsolation(b *testing.B) {
	cluster := devtest.Start(b, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	nodes := cluster.ReadManifest().Nodes
	probes, heavy := openConnections(b, cluster, len(nodes)), openConnections(b, cluster, 1)[0]
	_, err := heavy.Exec(b.Context(), "SET statement_timeout = 0")
	require.NoError(b, err)
	_, err = heavy.Exec(b.Context(), `CREATE TABLE bulk (home region, id bigint, amount bigint, rank bigint, PRIMARY KEY (home, id));
		CREATE INDEX ON bulk (home, rank);
		CREATE TABLE probes (home region, id bigint, amount bigint, PRIMARY KEY (home, id));
		CREATE PROCEDURE compute(call_count bigint) LANGUAGE plpgsql AS $$ DECLARE total numeric := 0; BEGIN
			FOR i IN 1..call_count LOOP total := total + i / 7.0; END LOOP;
			UPDATE bulk SET amount = total WHERE home = 'eu' AND id = 1;
		END $$`)
	for first := 1; first <= bulkRowCount && err == nil; first += bulkInsertRowCount {
		_, err = heavy.Exec(b.Context(), fmt.Sprintf("INSERT INTO bulk SELECT 'eu', i, 0, i FROM generate_series(%d, %d) i", first, first+bulkInsertRowCount-1))
	}
	require.NoError(b, err)
	for _, scenario := range []struct{ name, statement string }{
		{"idle", "SELECT 1"},
		{"update", "UPDATE bulk SET amount = amount + 1 WHERE home = 'eu'"},
		{"indexed_update", "UPDATE bulk SET rank = rank + 1 WHERE home = 'eu'"},
		{"compute", "CALL compute(3000000)"},
	} {
		b.Run(scenario.name, func(b *testing.B) {
			var isStopped atomic.Bool
			var group errgroup.Group
			longest := make([]time.Duration, len(nodes))
			for i, node := range nodes {
				group.Go(func() (err error) {
					for amount := 0; err == nil && !isStopped.Load(); amount++ {
						startedAt := time.Now()
						_, err = probes[i].Exec(b.Context(), "INSERT INTO probes VALUES ($1, $2, $3) ON CONFLICT (home, id) DO UPDATE SET amount = $3", node.Region, i, amount)
						longest[i] = max(longest[i], time.Since(startedAt))
					}
					return err
				})
			}
			for i := 0; i < b.N && err == nil; i++ {
				_, err = heavy.Exec(b.Context(), scenario.statement)
			}
			b.StopTimer()
			time.Sleep(replayDuration)
			isStopped.Store(true)
			require.NoError(b, group.Wait())
			require.NoError(b, err)
			byRegion := map[string]time.Duration{}
			for i, node := range nodes {
				byRegion[node.Region] = max(byRegion[node.Region], longest[i])
			}
			for region, duration := range byRegion {
				b.ReportMetric(float64(duration.Milliseconds()), region+"-max-ms")
			}
		})
	}
}
