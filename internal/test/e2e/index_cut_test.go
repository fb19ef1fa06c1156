package e2e

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// Writers make the backfill's step stale until its footprint is widened. A cut then leaves that step waiting
// behind cross-border inserts in doubt.
func TestCutDuringIndexBuildBlocksNoNewRow(t *testing.T) {
	const crossBorderWriterCount, widenedStaleCount = 10, 4
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "br"}}})
	migrator := connect(t, cluster, "eu-a")
	migrator.query("CREATE TABLE events (home region, id bigint, serial bigint, PRIMARY KEY (home, id))")
	migrator.query("INSERT INTO events VALUES ('eu', 0, 0)")
	require.NoError(t, cluster.Delay(t.Context(), "br", 200*time.Millisecond))

	const insertLocal = "INSERT INTO events VALUES ('eu', %[1]d, %[1]d)"
	formats := []string{insertLocal, "UPDATE events SET serial = %d WHERE home = 'eu' AND id = 0"}
	for range crossBorderWriterCount {
		formats = append(formats, insertLocal+", ('br', %[1]d, %[1]d)")
	}
	var lastID atomic.Int64
	var stopFunctions []func()
	for _, format := range formats {
		writer := connect(t, cluster, "eu-b")
		writer.continueSession(migrator)
		writer.query("SET statement_timeout = '3s'")
		stop := runUntilStopped(func() {
			_, _ = writer.tryQuery(fmt.Sprintf(format, lastID.Add(1))) // the cut fails some
			time.Sleep(time.Millisecond)
		})
		defer stop()
		stopFunctions = append(stopFunctions, stop)
		time.Sleep(70 * time.Millisecond) // staggered writers keep an insert pending at all times
	}
	buildErrors := make(chan error, 1)
	go func() {
		_, err := migrator.tryQuery("CREATE INDEX ON events (home, serial)")
		buildErrors <- err
	}()
	waitUntil(t, "the step is widened, or the build has ended", func() bool {
		return len(buildErrors) > 0 || readMetric(t, cluster.GetNode("eu-a"), `domicile_attempts_total{outcome="stale_guess",path="local"}`) >= widenedStaleCount
	})
	require.NoError(t, cluster.Cut(t.Context(), "eu", ""))
	for _, stop := range stopFunctions {
		stop()
	}
	_, err := connect(t, cluster, "eu-c").tryQuery(fmt.Sprintf(insertLocal, lastID.Add(1)))
	require.NoError(t, cluster.Heal(t.Context()))
	t.Log("the build, which needs br, ended with:", <-buildErrors)
	require.NoError(t, err)
}
