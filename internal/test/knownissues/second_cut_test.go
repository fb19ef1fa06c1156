package knownissues

import (
	"crypto/rand"
	"fmt"
	"time"
)

// cutOffSourceBeforeCopyOfHomes cuts us off while eu, after a cut past the retention, awaits the rows of us and br.
func cutOffSourceBeforeCopyOfHomes(c *cluster) string {
	const copyTimeout = 30 * time.Second
	insertRidersInEveryHome(c).runSQL("CREATE TABLE padding (home region, id int, body text, PRIMARY KEY (home, id))")
	br := c.openSessionWithTimeout("br", probeTimeout)
	isCommitted := func(request string) bool {
		_, err := br.trySQL(request)
		return err == nil
	}
	c.isolateNodes("eu")
	// Each write joins us and br, so eu can copy neither home without the other.
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		body := make([]byte, 20_000)
		_, _ = rand.Read(body)
		isCommitted(fmt.Sprintf("INSERT INTO padding VALUES ('us', 1, '%x'), ('br', 1, '%[1]x') ON CONFLICT (home, id) DO UPDATE SET body = excluded.body", body))
	}
	c.waitForMetric("us", "domicile_log_gap_seconds", 1)
	c.waitForMetric("br", "domicile_log_gap_seconds", 1)
	c.healLinks()
	c.waitForMetric("eu", "domicile_awaited_homes", 2)
	c.isolateNodes("us")
	violation := br.probePersistentError(copyTimeout, formatUpdate("eu", "br"), "55R01")
	c.healLinks()
	c.waitUntil("br commits with eu after the heal", func() bool { return isCommitted(formatUpdate("eu", "br")) })
	return violation
}
