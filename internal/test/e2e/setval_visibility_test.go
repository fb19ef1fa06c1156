package e2e

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/exec/txnstatus"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestDrawsFollowASetvalThatIsKnownToHaveCommitted(t *testing.T) {
	t.Parallel()
	const (
		draw        = "SELECT nextval('numbers')"
		transaction = "INSERT INTO seeds VALUES ('eu', 1); SELECT setval('numbers', "
	)
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, NodesPerZone: 2}})
	// openSessions leaves reserved values at the gateways of eu and us, and delays the publication of the writer's setval.
	openSessions := func(t *testing.T) (writer, eu, us client) {
		writer, eu, us = connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b"), connect(t, cluster, "us-a")
		require.NoError(t, cluster.Heal(t.Context()))
		writer.query("DROP TABLE IF EXISTS seeds; DROP SEQUENCE IF EXISTS numbers")
		writer.query("CREATE SEQUENCE numbers; CREATE TABLE seeds (home region, id int, PRIMARY KEY (home, id))")
		for _, session := range []client{eu, us} {
			session.continueSession(writer)
			session.query(draw + " FROM generate_series(1, 100)")
		}
		require.NoError(t, cluster.Delay(t.Context(), "us", 300*time.Millisecond))
		return writer, eu, us
	}

	for _, test := range []struct{ arguments, expectedInEU, expectedInUS string }{
		{"1000500000", "2000000001", "1000500001"}, {"1, false", "1", "1000000001"},
	} {
		t.Run("by its rows, with the arguments "+test.arguments, func(t *testing.T) {
			writer, eu, us := openSessions(t)
			var group sync.WaitGroup
			defer group.Wait()
			for session, expected := range map[client]string{eu: test.expectedInEU, us: test.expectedInUS} {
				group.Go(func() {
					var drawn string
					var err error
					for deadline := time.Now().Add(progressTimeout); drawn == "" && err == nil && time.Now().Before(deadline); {
						drawn, err = session.queryAvailable(draw + " FROM seeds WHERE home = 'eu'")
					}
					assert.Equal(t, expected, drawn, "error: %v", err)
				})
			}
			writer.query(transaction + test.arguments + ")")
		})
	}

	t.Run("by the token of a session that has read its rows in another region", func(t *testing.T) {
		writer, eu, us := openSessions(t)
		var group sync.WaitGroup
		defer group.Wait()
		group.Go(func() {
			_, err := writer.queryAvailable(transaction + "1000500000)")
			assert.NoError(t, err)
		})
		waitUntil(t, "the rows are visible", func() bool { return eu.query("SELECT id FROM seeds WHERE home = 'eu'") == "1" })
		us.continueSession(eu)
		us.requireRows("1000500001", draw)
	})

	const setKey = "SET domicile.idempotency_key = 'load'"
	// commitWithUnknownOutcome returns the ID of a transaction that has committed, and whose publication has timed out.
	commitWithUnknownOutcome := func(writer client, setting string) (ticket string) {
		waitUntil(writer.t, "the transaction has committed", func() bool {
			ticket = writer.fetchTicketByTimeout(transaction+"1000500000)", func() { writer.query(setting + "; SHOW statement_timeout") })
			return writer.query("SELECT id FROM seeds WHERE home = 'eu'") == "1" || writer.awaitFinalStatus(ticket) == "committed"
		})
		return ticket
	}
	// A region that lacks the log of eu follows the call only if the token has the era of the publication.
	// That is above the era of the homed record, which already covers the announcement.
	assertPublicationEra := func(session client, ticket string) {
		record, isValid := txnstatus.ParseTicket(ticket)
		require.True(session.t, isValid, ticket)
		require.NotZero(session.t, record.Position.Era)
		assert.Greater(session.t, session.getTokenPosition().Era, record.Position.Era)
	}

	t.Run("by its status", func(t *testing.T) {
		writer, eu, us := openSessions(t)
		ticket := commitWithUnknownOutcome(writer, "")
		require.Equal(t, "committed", eu.awaitFinalStatus(ticket))
		assertPublicationEra(eu, ticket)
		us.continueSession(eu)
		us.requireRows("1000500001", draw)
		eu.requireRows("2000000001", draw)
	})

	t.Run("by a resend", func(t *testing.T) {
		writer, eu, us := openSessions(t)
		ticket := commitWithUnknownOutcome(writer, setKey)
		waitUntil(t, "the resend is acknowledged", func() bool {
			eu.query(setKey)
			_, err := eu.tryQuery(transaction + "1000500000)")
			require.Error(t, err)
			return getCode(err) == "23505"
		})
		assertPublicationEra(eu, ticket)
		us.continueSession(eu)
		us.requireRows("1000500001", draw)
		eu.requireRows("2000000001", draw)
	})

	t.Run("one in doubt blocks neither a draw nor another resend", func(t *testing.T) {
		var writer, eu client
		waitUntil(t, "a transaction is in doubt", func() bool {
			writer, eu, _ = openSessions(t)
			writer.fetchTicketByTimeout("INSERT INTO seeds VALUES ('us', 1);"+transaction+"500000)", func() {})
			require.NoError(t, cluster.Cut(t.Context(), "eu", ""))
			// The record's position is in the era of the announcement, which may not have started.
			var err error
			for deadline := time.Now().Add(3 * time.Second); err == nil && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
				_, err = eu.tryQuery("SELECT FROM seeds WHERE home = 'eu' AND id = 1")
			}
			return getCode(err) == "55P03"
		})
		connect(t, cluster, "eu-c").requireRows("t", draw+" < 500000")
		const insert = "SET domicile.idempotency_key = 'other'; INSERT INTO seeds VALUES ('eu', 2)"
		eu.query(insert)
		eu.requireCode("23505", insert)
	})

	t.Run("by a salvage", func(t *testing.T) {
		writer, eu, _ := openSessions(t)
		writer.query("CREATE SEQUENCE marker")
		var group sync.WaitGroup
		defer group.Wait()
		// The gateway submits the publication only after that of the schema change, which leaves time to kill it.
		group.Go(func() {
			_, _ = writer.queryAvailable("CREATE TABLE migrated (id int);" + transaction + "1000500000), setval('marker', 1000000)")
		})
		waitUntil(t, "the homed record has committed", func() bool { return eu.query("SELECT nextval('marker') > 1000000") == "t" })
		_, err := cluster.Kill("eu")
		require.NoError(t, err)
		export := runSalvage(t, cluster, "eu", listDataDirectories(cluster, "eu"))
		require.Contains(t, export.readFiles("*.sql"), ", 1000500000)")
	})
}
