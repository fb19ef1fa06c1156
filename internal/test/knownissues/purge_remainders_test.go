package knownissues

import (
	"fmt"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
)

var twoRegionsWithTwoNodesPerZone = newSettings(2, "eu", "us")

// Each rider is erased, updated in doubt, and copied in doubt, in that order. Some cards are on the node that takes no part in the update.
func eraseSourceOfCopyBehindAnotherNode(c *cluster) string {
	const subjectCount, linkDelay = 12, 400 * time.Millisecond
	s := insertRidersInEveryHome(c)
	s.runSQL(createCards)
	s.runSQL(declareCardOwner)
	// A cross-border transaction then reserves a position one link delay ahead, so an erasure that is sent just after it precedes it.
	require.NoError(c.t, c.Delay(c.t.Context(), "us", linkDelay))
	requests := []string{
		"UPDATE riders SET state = 'busy' WHERE home = 'eu' AND id = %d; INSERT INTO riders VALUES ('us', 100 + %[1]d * 3 / 2)",
		"INSERT INTO cards SELECT home, id * 7 / 4, id, name FROM riders WHERE home = 'eu' AND id = %d; INSERT INTO cards VALUES ('us', %[1]d)",
		"CALL domicile.erase('riders', 'eu', %d)",
	}
	var sessions [subjectCount][]session
	for i := range sessions {
		for range requests {
			sessions[i] = append(sessions[i], c.openSessionWithTimeout("eu", probeTimeout))
		}
	}
	for range 3 {
		s.runSQL(formatUpdate("eu", "us")) // The gateway measures the delay.
	}
	c.isolateNodes("eu")
	var failures [subjectCount][3]error
	var group sync.WaitGroup
	for step, request := range requests {
		for i := range sessions {
			group.Go(func() { _, failures[i][step] = sessions[i][step].trySQL(fmt.Sprintf(request, i+2)) })
		}
		time.Sleep(linkDelay / 6)
	}
	group.Wait()
	c.t.Logf("the updates, copies and erasures got %v", failures)
	time.Sleep(2 * purgeDeadline)
	for i := range failures {
		for _, node := range []string{"eu-a-1", "eu-a-2"} {
			if failures[i][2] == nil && c.containsText(c.GetNode(node).DataDirectory, fmt.Sprintf("%s-%02d", canary, i+2)) {
				return "an erased value remains on " + node
			}
		}
	}
	return ""
}

// The snapshot must lie at the last position of us, at which the rider still had its name.
func readStaleAcrossCutAfterErasure(c *cluster) string {
	s := insertRidersInEveryHome(c)
	c.isolateNodes("us")
	time.Sleep(3 * time.Second)
	s.runSQL("CALL domicile.erase('riders', 'eu', 1)")
	reader := c.openSessionWithTimeout("eu", probeTimeout)
	reader.runSQL("SET domicile.read_mode = 'stale'")
	return reader.probePersistentError(purgeDeadline, "SELECT name FROM riders WHERE home IN ('eu', 'us') AND id = 1", "72000")
}
