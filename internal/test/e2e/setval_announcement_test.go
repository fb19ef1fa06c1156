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
	reader.query(`CREATE TABLE draws (home region PRIMARY KEY, is_above boolean);
		CREATE PROCEDURE record_draw() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO draws VALUES ('us', (` + draw + `)); END $$`)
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
	us.query("CALL domicile.defer('record_draw')")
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
	const deferredDrawQuery = "SELECT is_above FROM draws WHERE home = 'us'"
	waitUntil(t, "the deferred call has run", func() bool { return us.query(deferredDrawQuery) != "" })
	us.requireRows("t", deferredDrawQuery)
	if err := <-loadErrors; err != nil {
		require.Equal(t, "40003", getCode(err))
	}
}

func TestUnusedAnnouncementStopsNoDrawInALaterCut(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us", "br"}}})
	loader, rival, us := connect(t, cluster, "eu"), connect(t, cluster, "eu-b"), connect(t, cluster, "us")
	loader.query(`CREATE SEQUENCE timed_out; CREATE SEQUENCE retried; CREATE TABLE seeds (home region, id int, PRIMARY KEY (home, id));
		CREATE PROCEDURE seed() LANGUAGE plpgsql AS $$ BEGIN IF NOT EXISTS (SELECT FROM seeds WHERE home = 'eu' AND id = 1) THEN
			INSERT INTO seeds VALUES ('eu', 1); PERFORM setval('retried', 500); END IF; END $$`)
	rival.continueSession(loader)
	require.NoError(t, cluster.Delay(t.Context(), "eu", 300*time.Millisecond))
	loader.query("SET statement_timeout = 200")
	loader.requireCode("57014", "INSERT INTO seeds VALUES ('eu', 2); SELECT setval('timed_out', 500)")
	loader.query("RESET statement_timeout")
	// Both calls announce, but the retry of one does not reach setval.
	rivalErrors := make(chan error, 1)
	go func() {
		_, err := rival.queryAvailable("CALL seed()")
		rivalErrors <- err
	}()
	loader.query("CALL seed()")
	require.NoError(t, <-rivalErrors)

	// The withdrawals run in the background, so a cut may precede them. An announcement lasts for a minute without them.
	const maxCutCount = 5
	for range maxCutCount {
		require.NoError(t, cluster.Heal(t.Context()))
		loader.query("CREATE SEQUENCE era_marker; DROP SEQUENCE era_marker")
		us.continueSession(loader)
		require.NoError(t, cluster.Cut(t.Context(), "eu", ""))
		us.query("INSERT INTO seeds SELECT 'us', count(*) FROM seeds WHERE home = 'us'")
		withToken := connect(t, cluster, "us")
		withToken.continueSession(us)
		_, err := withToken.tryQuery("SELECT nextval('timed_out'), nextval('retried')")
		if err == nil {
			return
		}
		require.Equal(t, "55R01", getCode(err))
	}
	t.Fatalf("draws got 55R01 in each of %d cuts", maxCutCount)
}

// fetchTicketByTimeout repeats text, a request with setval, with a growing statement_timeout until it gets 40003. The earlier
// attempts time out during the announcement. reset runs before each one.
func (c client) fetchTicketByTimeout(text string, reset func()) (ticket string) {
	c.t.Helper()
	c.query("CREATE SEQUENCE IF NOT EXISTS latency_probe")
	// The first timeout must be below the latency of a global write, and a single measurement can be twice as high.
	const probeCount = 3
	timeout := progressTimeout
	for range probeCount {
		startedAt := time.Now()
		c.query("SELECT setval('latency_probe', 1)")
		timeout = min(timeout, time.Since(startedAt)*2/3)
	}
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
