package knownissues

import (
	"time"

	"github.com/stretchr/testify/require"
)

func killGatewayAfterAnnouncement(c *cluster) string {
	loader, us := c.openSession("eu-b"), c.openSession("us")
	loader.runSQL("CREATE SEQUENCE numbers; CREATE TABLE seeds (home region, id int, PRIMARY KEY (home, id))")
	us.continueSession(loader)
	require.NoError(c.t, c.Delay(c.t.Context(), "us", 400*time.Millisecond))
	require.NoError(c.t, c.Delay(c.t.Context(), "br", 400*time.Millisecond))
	// The announcement has left the gateway, but has not committed.
	_, err := loader.trySQL("SET statement_timeout = 400", "INSERT INTO seeds VALUES ('eu', 1); SELECT setval('numbers', 500)")
	require.Error(c.t, err)
	c.applyToNodes(c.Kill, "eu-b")
	time.Sleep(3 * time.Second)
	c.healLinks()
	us.runSQL("CREATE SEQUENCE era_marker")
	c.isolateNodes("eu")
	us.runSQL("INSERT INTO seeds VALUES ('us', 1)")
	withToken := c.openSession("us")
	withToken.continueSession(us)
	return withToken.probePersistentError(3*time.Second, "SELECT nextval('numbers')", "55R01")
}
