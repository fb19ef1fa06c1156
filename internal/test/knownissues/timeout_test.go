package knownissues

import (
	"fmt"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/sim"
)

// probeLateTimeout returns a violation if request gets 57014 more than tolerance after timeout.
func (s session) probeLateTimeout(request string, timeout, tolerance time.Duration) string {
	s.runSQL(fmt.Sprintf("SET statement_timeout = %d", timeout.Milliseconds()))
	startedAt := time.Now()
	err := s.Exec(s.cluster.t.Context(), request).Close()
	if duration := time.Since(startedAt); getServerError(err).Code == "57014" && duration > timeout+tolerance {
		return fmt.Sprintf("57014 took %s with a statement_timeout of %s", duration, timeout)
	}
	return describeRaceErrors("", err)
}

func timeOutInBlockWithAdvisoryLock(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("BEGIN", "SELECT pg_advisory_xact_lock(925)")
	require.NoError(c.t, c.Delay(c.t.Context(), "eu", time.Second))
	return s.probeLateTimeout("SELECT pg_sleep(10)", time.Second, 900*time.Millisecond)
}

func readActivityWhileNodeIsPaused(c *cluster) string {
	s := c.openSession("eu-a")
	c.applyToNodes(c.Pause, "eu-c")
	defer c.applyToNodes(c.Resume, "eu-c")
	return s.probeLateTimeout("SELECT count(*) FROM pg_stat_activity", 100*time.Millisecond, 800*time.Millisecond)
}

func copyAcrossBorderAsCutBegins(c *cluster) string {
	s, writer := insertRidersInEveryHome(c), c.openSessionWithTimeout("eu", 2*time.Second)
	s.runSQL(formatUpdate("eu", "us"))
	c.isolateNodes("eu")
	result := make(chan error, 1)
	go func() {
		_, err := writer.CopyFrom(c.t.Context(), strings.NewReader("eu\t100\nus\t100\n"), "COPY riders (home, id) FROM STDIN")
		result <- err
	}()
	select {
	case err := <-result:
		return describeRaceErrors("", err)
	case <-time.After(defaultStatementTimeout):
		c.healLinks()
		c.t.Logf("after the heal, COPY got %v", <-result)
		return "COPY has no answer after five times its statement_timeout"
	}
}

// The simulation needs no cluster. It is a race, because any change to the system can change the schedule of its seed.
func simulateReadOfStalledMirror(*cluster) string {
	_, err := sim.Run(sim.Options{
		Seed: 800177, RegionCount: 3, NodesPerZone: 2, PartitionCount: 1,
		LoadDuration: 45 * time.Second, Scenario: sim.StalledMirror, RegionRetentionBytes: 64 << 10,
	})
	if err != nil {
		return err.Error()
	}
	return ""
}
