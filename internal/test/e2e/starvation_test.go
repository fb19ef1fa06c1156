package e2e

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// Each inserted row adds to the footprint of these updates. No range could cover the computation on a personal value.
var starvingUpdates = []struct{ name, indexSQL, assignment string }{
	{"plain", "", "version = version + 1"},
	{"indexed", "CREATE INDEX ON indexed (home, version, score); CREATE INDEX ON indexed (home, score)", "version = version + 1 WHERE home = 'eu' AND score >= 0"},
	{"computed", "", "version = version + 1, name = name || name WHERE home = 'eu'"},
}

var starvationLayouts = []devcluster.Settings{{Regions: []string{"eu", "us"}, NodesPerZone: 1}, {Regions: []string{"eu"}, NodesPerZone: 3}}

// updateDuringInserts runs each of starvingUpdates on rowCount rows, while another gateway inserts one after each insertDelay.
func updateDuringInserts(t testing.TB, layout devcluster.Settings, rowCount int, insertDelay time.Duration, report func(name string, staleCount float64, duration time.Duration)) {
	const staleMetric = `domicile_attempts_total{outcome="stale_guess",path="%s"}`
	cluster := devtest.Start(t, devtest.Options{Settings: layout})
	countStaleGuesses := func() float64 {
		node := cluster.GetNode("eu-a-1")
		return readMetric(t, node, fmt.Sprintf(staleMetric, "local")) + readMetric(t, node, fmt.Sprintf(staleMetric, "cross_border"))
	}
	updater, inserter := connect(t, cluster, "eu-a-1"), connect(t, cluster, "eu-b-1")
	for _, update := range starvingUpdates {
		updater.query("CREATE TABLE " + update.name + " (home region, id bigint, version int, score bigint, name personal.text, PRIMARY KEY (home, id));" + update.indexSQL)
		updater.query(fmt.Sprintf("INSERT INTO %s SELECT 'eu', n::bigint * 1000000, 0, n FROM generate_series(1, %d) n", update.name, rowCount))
		inserter.continueSession(updater)
		var isDone atomic.Bool
		var group errgroup.Group
		group.Go(func() (err error) {
			for ; err == nil && !isDone.Load(); time.Sleep(insertDelay) {
				_, err = inserter.queryAvailable(fmt.Sprintf("INSERT INTO %s VALUES ('eu', %d, 0, %d, 'Ada') ON CONFLICT DO NOTHING",
					update.name, rand.IntN(rowCount*1000000), rand.IntN(rowCount)))
			}
			return err
		})
		staleCount, startedAt := countStaleGuesses(), time.Now()
		_, err := updater.queryAvailable("UPDATE " + update.name + " SET " + update.assignment)
		isDone.Store(true)
		duration := time.Since(startedAt)
		require.NoError(t, group.Wait())
		report(update.name, countStaleGuesses()-staleCount, duration)
		require.NoError(t, err, update.name)
		updater.requireRows("0", "SELECT count(*) FROM "+update.name+" WHERE version > 1 OR version = 0 AND id % 1000000 = 0")
	}
}

func TestLargeUpdateFinishesDuringInserts(t *testing.T) {
	for _, layout := range starvationLayouts {
		t.Run(fmt.Sprint("nodes=", layout.NodesPerZone), func(t *testing.T) {
			updateDuringInserts(t, layout, 5000, 0, func(name string, staleCount float64, _ time.Duration) {
				require.LessOrEqual(t, staleCount, 10.0, name)
			})
		})
	}
}

func BenchmarkUpdateDuringInserts(b *testing.B) {
	for _, layout := range starvationLayouts {
		b.Run(fmt.Sprint("nodes=", layout.NodesPerZone), func(b *testing.B) {
			updateDuringInserts(b, layout, 100_000, 40*time.Millisecond, func(name string, staleCount float64, duration time.Duration) {
				b.ReportMetric(staleCount+1, name+"-attempts")
				b.ReportMetric(float64(duration.Milliseconds()), name+"-ms")
			})
		})
	}
}
