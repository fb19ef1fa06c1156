package e2e

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// waitForRefusal repeats an idempotent statement until it gets 55R01 with reason.
func (c client) waitForRefusal(reason, text string) {
	c.t.Helper()
	c.query("SET statement_timeout = '5s'")
	waitUntil(c.t, "the statement gets 55R01: "+reason, func() bool {
		_, err := c.tryQuery(text)
		return getCode(err) == "55R01" && strings.Contains(err.Error(), reason)
	})
}

// With two regions no majority overrides the clocks of us, so its log stays an hour ahead after their correction.
func TestLogThatIsAheadStopsOnlyCommonWritesAndIsReported(t *testing.T) {
	t.Parallel()
	const reason = `ahead of home "`
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	eu := connect(t, cluster, "eu-a")
	eu.query("CREATE TABLE events (home region, id bigint, PRIMARY KEY (home, id))")
	eu.query("INSERT INTO events VALUES ('eu', 1), ('us', 1)")
	for _, offsets := range []string{"us-a-1=1h,us-b-1=1h,us-c-1=1h", ""} {
		applyFault(t, cluster.Kill, "us")
		applyFault(t, cluster.WithEnvironment(clock.OffsetVariable+"="+offsets).Start, "us")
		waitUntilHealthy(t, cluster.GetNode("us-a"))
		connect(t, cluster, "eu-a").waitForRefusal(reason, "DELETE FROM events WHERE home IN ('eu', 'us') AND id = 2")
		waitUntil(t, "the status reports the skew", func() bool {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.GetNode("eu-a").HTTPURL+"/status", nil)
			require.NoError(t, err)
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			defer func() { _ = response.Body.Close() }()
			body, err := io.ReadAll(response.Body)
			return err == nil && strings.Contains(string(body), "ahead of home")
		})
		waitUntil(t, "a block reads a local row", func() bool {
			eu.query("BEGIN")
			defer eu.query("ROLLBACK")
			rows, _ := eu.tryQuery("SELECT id FROM events WHERE home = 'eu'")
			return rows == "1"
		})
	}
}
