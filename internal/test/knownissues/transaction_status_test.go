package knownissues

import (
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// newLinkDelaySettings has link delays, so that a commit that needs another region outlasts a short statement_timeout.
func newLinkDelaySettings(regions ...string) *devcluster.Settings {
	settings := newSettings(1, regions...)
	settings.RTT = devcluster.RTTZalenta
	return settings
}

// commitAfterTimeout repeats an idempotent write request through selector until it gets 40003 and commits.
// It returns the query for that write's status.
func commitAfterTimeout(c *cluster, selector, request string) (statusQuery string) {
	c.t.Helper()
	s, timeout := c.openSession(selector), 60*time.Millisecond
	c.waitUntil("a write gets 40003 and commits", func() bool {
		writer := c.openSession(selector)
		defer func() { _ = writer.Close(c.t.Context()) }()
		_, err := writer.trySQL(fmt.Sprintf("SET statement_timeout = %d", timeout.Milliseconds()), request)
		if err == nil {
			timeout = max(timeout/2, time.Millisecond)
			return false
		}
		failure := getServerError(err)
		if failure.Code != "40003" {
			require.Contains(c.t, transientCodes, failure.Code, "set-up: %v", err)
			timeout = min(timeout*3/2, probeTimeout)
			return false
		}
		statusQuery = "SELECT domicile.transaction_status('" + failure.Detail + "')"
		return pollCondition(defaultStatementTimeout, func() bool { return s.runSQL(statusQuery) == "committed" })
	})
	return statusQuery
}

// probePendingStatus returns a violation if statusQuery, of a committed transaction, gives 'pending' within 15 s.
func (s session) probePendingStatus(statusQuery string) (violation string) {
	pollCondition(15*time.Second, func() bool {
		status, err := s.trySQL(statusQuery)
		if err != nil {
			s.cluster.t.Logf("the status query got %v", err)
			require.Contains(s.cluster.t, transientCodes, getServerError(err).Code, "%s: %v", statusQuery, err)
		} else if status != "committed" {
			violation = "the status changed from committed to " + status
		}
		return violation != ""
	})
	return violation
}

func pollStatusAtIsolatedNode(c *cluster) string {
	insertRidersInEveryHome(c)
	reader := c.openSessionWithTimeout("eu-b", probeTimeout)
	c.isolateNodes("eu-b")
	return reader.probePendingStatus(commitAfterTimeout(c, "eu-a", formatUpdate("eu", "us")))
}
