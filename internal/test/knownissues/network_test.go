package knownissues

import (
	"fmt"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
)

const (
	// probeTimeout is the statement_timeout of a request that is expected to time out.
	probeTimeout = 5 * time.Second
	// defaultStatementTimeout is that of the product.
	defaultStatementTimeout = 10 * time.Second
)

// insertRidersInEveryHome is insertRiders with a rider 1 in each other home. It returns a session in eu.
func insertRidersInEveryHome(c *cluster) session {
	c.t.Helper()
	s := c.openSession("eu")
	insertRiders(s)
	for _, home := range append([]string{"world"}, c.GetSettings().Regions[1:]...) {
		s.runSQL("INSERT INTO riders VALUES ('" + home + "', 1)")
	}
	return s
}

// formatUpdate returns an idempotent write of rider 1 in each of homes.
func formatUpdate(homes ...string) string {
	return "UPDATE riders SET state = 'busy' WHERE id = 1 AND home IN ('" + strings.Join(homes, "', '") + "')"
}

// isolateDuringWrite cuts eu off with an idempotent cross-border request in doubt there, so that quarantinedQuery gets 55P03.
// It starts again if the gateway notices the cut first, and reports whether it has won that race.
func isolateDuringWrite(c *cluster, request, quarantinedQuery string) bool {
	c.t.Helper()
	s, writer := c.openSession("eu"), c.openSessionWithTimeout("eu", probeTimeout)
	return pollCondition(time.Minute, func() bool {
		s.runSQL(formatUpdate("eu", "us"))
		c.isolateNodes("eu")
		_, writeError := writer.trySQL(request)
		_, readError := writer.trySQL(quarantinedQuery)
		if getServerError(writeError).Code == "40003" && getServerError(readError).Code == "55P03" {
			return true
		}
		c.t.Logf("no transaction is in doubt: the write got %v, and the read got %v", writeError, readError)
		c.healLinks()
		return false
	})
}

func isolateWithFirstRiderInDoubt(c *cluster) bool {
	c.t.Helper()
	return isolateDuringWrite(c, formatUpdate("eu", "us"), "SELECT state FROM riders WHERE home = 'eu' AND id = 1")
}

func eraseSubjectInDoubt(c *cluster) string {
	insertRidersInEveryHome(c)
	if !isolateWithFirstRiderInDoubt(c) {
		return ""
	}
	return c.openSessionWithTimeout("eu", probeTimeout).probePersistentError(purgeDeadline, "CALL domicile.erase('riders', 'eu', 1)", "55P03")
}

// openStaleSessionAfterDDL returns a session of eu in mode stale, after ddl has committed while br is cut off.
func openStaleSessionAfterDDL(c *cluster, ddl string) session {
	c.t.Helper()
	s := c.openSession("eu")
	s.runSQL(formatUpdate("eu", "br"))
	c.isolateNodes("br")
	time.Sleep(3 * time.Second)
	s.runSQL(ddl)
	s.runSQL("SET domicile.read_mode = 'stale'; SET statement_timeout = '5s'")
	return s
}

// ignoreExpiredSnapshot drops 72000, which a stale read correctly gets once a cut has lasted 60 s.
func ignoreExpiredSnapshot(err error) error {
	if getServerError(err).Code == "72000" {
		return nil
	}
	return err
}

func callReplacedFunctionInCut(c *cluster) string {
	const format = `CREATE OR REPLACE FUNCTION get_state() RETURNS text LANGUAGE plpgsql AS $$
		BEGIN %s; RETURN (SELECT state FROM riders WHERE home = 'br' AND id = 1); END $$`
	insertRidersInEveryHome(c).runSQL(fmt.Sprintf(format, formatUpdate("br")))
	s := openStaleSessionAfterDDL(c, fmt.Sprintf(format, "NULL"))
	return describeError(retryOperation(func() error {
		_, err := s.trySQL("SELECT get_state()")
		return ignoreExpiredSnapshot(err)
	}, "55R01"))
}

// restartWithClockOffset restarts a region with the clocks of two zones wrong by offset.
func restartWithClockOffset(c *cluster, region string, offset time.Duration) {
	c.t.Helper()
	c.applyToNodes(c.Kill, region)
	c.applyToNodes(c.WithEnvironment(fmt.Sprintf("%s=%s-a-1=%s,%[2]s-b-1=%[3]s", clock.OffsetVariable, region, offset)).Start, region)
	time.Sleep(10 * time.Second) // The region need not become ready.
}

func writeAcrossSkewedRegions(c *cluster) string {
	insertRidersInEveryHome(c)
	s := c.openSessionWithTimeout("eu", defaultStatementTimeout)
	restartWithClockOffset(c, "us", 6*time.Second)
	return s.probePersistentError(probeTimeout, formatUpdate("eu", "us"), "55R01")
}
