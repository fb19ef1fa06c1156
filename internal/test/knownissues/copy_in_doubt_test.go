package knownissues

import (
	"fmt"
	"sync"
	"time"

	"github.com/stretchr/testify/require"
)

// Each copier reads one rider's name, and they all write rider 1. So every copy in doubt but the first waits for another.
func eraseSourceOfCopyBehindAnother(c *cluster) string {
	const copierCount, linkDelay = 4, 400 * time.Millisecond
	s := insertRidersInEveryHome(c)
	s.runSQL(createCards)
	s.runSQL(declareCardOwner)
	// A cross-border copy then reserves a position one link delay ahead, so an erasure that is sent just after it precedes it.
	require.NoError(c.t, c.Delay(c.t.Context(), "us", linkDelay))
	var copiers, erasers [copierCount]session
	for i := range copierCount {
		copiers[i], erasers[i] = c.openSessionWithTimeout("eu", probeTimeout), c.openSessionWithTimeout("eu", probeTimeout)
	}
	for range 3 {
		s.runSQL(formatUpdate("eu", "us")) // The gateway measures the delay.
	}
	c.isolateNodes("eu")
	var copyErrors, erasureErrors [copierCount]error
	var group sync.WaitGroup
	for i := range copierCount {
		group.Go(func() {
			_, copyErrors[i] = copiers[i].trySQL(fmt.Sprintf(`UPDATE riders SET state = state || '!' WHERE home = 'eu' AND id = 1;
				INSERT INTO cards SELECT home, id, id, name FROM riders WHERE home = 'eu' AND id = %d; INSERT INTO cards VALUES ('us', %[1]d)`, i+2))
		})
		group.Go(func() {
			time.Sleep(linkDelay / 4)
			_, erasureErrors[i] = erasers[i].trySQL(fmt.Sprintf("CALL domicile.erase('riders', 'eu', %d)", i+2))
		})
	}
	group.Wait()
	c.t.Logf("the copies got %v, and the erasures got %v", copyErrors, erasureErrors)
	var erasedValues []string
	for i := range copierCount {
		if erasureErrors[i] == nil && getServerError(copyErrors[i]).Code == "40003" {
			erasedValues = append(erasedValues, fmt.Sprintf("%s-%02d", canary, i+2))
		}
	}
	return probePurge(c, "eu-a", erasedValues...)
}
