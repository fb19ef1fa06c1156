package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestDrawWithTokenOfCutOffRegion(t *testing.T) {
	t.Parallel()
	const draw = "SELECT nextval('numbers') > 5000000000"
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us", "br"}}})
	reader, us := connect(t, cluster, "eu"), connect(t, cluster, "us")
	reader.query("CREATE SEQUENCE numbers; CREATE SEQUENCE published; CREATE TABLE seeds (home region, id int, PRIMARY KEY (home, id))")
	reader.query("INSERT INTO seeds VALUES ('eu', 0); SELECT setval('published', 5000000000)")
	us.continueSession(reader)
	us.requireRows("f", draw)

	// The cut follows the commit in eu before that has left the region.
	require.NoError(t, cluster.Delay(t.Context(), "eu", 400*time.Millisecond))
	loader, loadErrors := connect(t, cluster, "eu"), make(chan error, 1)
	go func() {
		_, err := loader.queryAvailable("INSERT INTO seeds VALUES ('eu', 1); SELECT setval('numbers', 5000000000)")
		loadErrors <- err
	}()
	waitUntil(t, "the row is visible", func() bool { return reader.query("SELECT max(id) FROM seeds WHERE home = 'eu'") == "1" })
	require.NoError(t, cluster.Cut(t.Context(), "eu", ""))

	withLaterToken := connect(t, cluster, "us")
	us.continueSession(reader)
	us.query("INSERT INTO seeds VALUES ('us', 1)")
	withLaterToken.continueSession(us)
	for _, session := range []client{us, withLaterToken} {
		if isAbove, err := session.tryQuery(draw); getCode(err) != "55R01" {
			require.Equal(t, "t", isAbove, "error: %v", err)
		}
		session.requireRows("t", "SELECT nextval('published') > 5000000000")
	}
	connect(t, cluster, "us").query(draw)

	require.NoError(t, cluster.Heal(t.Context()))
	us.requireRows("t", draw)
	if err := <-loadErrors; err != nil {
		require.Equal(t, "40003", getCode(err))
	}
}

// fetchTicketByTimeout repeats text, a request with setval, with a growing statement_timeout until it gets 40003. The earlier
// attempts time out during the announcement. reset runs before each one.
func (c client) fetchTicketByTimeout(text string, reset func()) (ticket string) {
	c.t.Helper()
	c.query("CREATE SEQUENCE IF NOT EXISTS latency_probe")
	startedAt := time.Now()
	c.query("SELECT setval('latency_probe', 1)")
	timeout := time.Since(startedAt) * 3 / 4
	waitUntil(c.t, "a setval has an unknown outcome", func() bool {
		reset()
		c.query(fmt.Sprint("SET statement_timeout = ", timeout.Milliseconds()+1))
		_, err := c.tryQuery(text)
		require.Error(c.t, err)
		c.query("ROLLBACK; RESET statement_timeout")
		ticket, timeout = getTicket(err), timeout+100*time.Millisecond
		return ticket != ""
	})
	return ticket
}
