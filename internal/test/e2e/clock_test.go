package e2e

import (
	"fmt"
	"math"
	"testing"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// Zone eu-a leads the logs of eu and the global log, and starts an hour ahead. Zone us-b leads the log of
// us, and steps back an hour while it runs.
func TestGatewaysAndLeadersWithWrongClocksCommitAtTheTrueTime(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{
		Settings:    devcluster.Settings{Regions: []string{"eu", "us"}},
		Environment: []string{clock.OffsetVariable + "=eu-a-1=1h,us-b-1=-1h@2s"},
	})
	for zone, expected := range map[string]float64{"eu-a": 3600, "us-b": -3600} {
		waitUntil(t, zone+" has a wrong clock", func() bool {
			return math.Abs(readMetric(t, cluster.GetNode(zone), "domicile_clock_error_seconds")-expected) < 1
		})
	}
	previous := connect(t, cluster, "eu-a")
	previous.query("CREATE TABLE events (home region, id bigint, at timestamptz, PRIMARY KEY (home, id))")
	for i, zone := range []string{"eu-a", "us-b", "eu-b", "us-a"} {
		gateway := connect(t, cluster, zone)
		gateway.continueSession(previous)
		gateway.query(fmt.Sprintf("INSERT INTO events VALUES ('%s', %d, now())", zone[:2], i))
		gateway.query(fmt.Sprintf("INSERT INTO events VALUES ('eu', %d, now()), ('us', %[1]d, now())", 10+i))
		previous = gateway
	}
	previous.requireRows("12", "SELECT count(*) FROM events WHERE at BETWEEN now() - interval '10 minutes' AND now() + interval '10 minutes'")

	// This waits until the seals of us pass those of eu, and those pass the true time.
	requireEqualDigests(t, cluster)
}
