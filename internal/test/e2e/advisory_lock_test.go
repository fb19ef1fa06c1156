package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestLockHolderReadsThePreviousHoldersWrites(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	connect(t, cluster, "eu-a").query(`CREATE TABLE versions (id int PRIMARY KEY, number int); INSERT INTO versions VALUES (1, -1);
		CREATE FUNCTION lock_and_read() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM ` + barrierCalls + `; RETURN (SELECT number FROM versions); END $$;
		CREATE FUNCTION lock_and_write() RETURNS int LANGUAGE sql AS $$ ` + barrierStatement + `; UPDATE versions SET number = number RETURNING number $$`)

	for index, text := range []string{
		"BEGIN; SELECT lock_and_read()",
		"BEGIN; SELECT lock_and_write()",
		"BEGIN; SAVEPOINT a; SELECT lock_and_read()",
		barrierStatement + "; SELECT number FROM created",
		barrierStatement + "; UPDATE created SET number = number RETURNING number",
		"BEGIN;" + barrierStatement + "; SELECT number FROM created",
	} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			session, write := connect(t, cluster, "eu-b"), fmt.Sprint("UPDATE versions SET number = ", index)
			if strings.Contains(text, "created") {
				session.query("DROP TABLE IF EXISTS created")
				write = fmt.Sprintf("CREATE TABLE created (number int); INSERT INTO created VALUES (%d)", index)
			}
			rows, err := session.queryAcrossWrite(cluster, text, write)
			require.NoError(t, err, text)
			require.Equal(t, fmt.Sprint(index), rows, text)
			session.query("COMMIT")
		})
	}

	t.Run("Parse", func(t *testing.T) {
		session := connect(t, cluster, "eu-b")
		_, err := session.queryAcrossWrite(cluster, "BEGIN;"+barrierStatement, "CREATE TABLE migrations (number int)")
		require.NoError(t, err)
		_, err = session.PgConn().Prepare(t.Context(), "", "SELECT number FROM migrations", nil)
		require.NoError(t, err)
	})

	t.Run("an unlock precedes a later wait", func(t *testing.T) {
		session := connect(t, cluster, "eu-b")
		session.query("SELECT pg_advisory_lock(1)")
		rows, err := session.queryAcrossWrite(cluster, "SELECT pg_advisory_unlock(1), "+barrierCalls, "SELECT pg_advisory_xact_lock(1)")
		require.NoError(t, err)
		require.Equal(t, "t||", rows)
	})
}

// abandonWrite runs text with a timeout that ends before its outcome is known, and returns the ID in its 40003.
func (c client) abandonWrite(text string) (ticket string) {
	c.t.Helper()
	waitUntil(c.t, "a write has an unknown outcome", func() bool {
		c.query("SET statement_timeout = 100")
		_, err := c.tryQuery(text)
		c.query("RESET statement_timeout")
		ticket = getTicket(err)
		return ticket != ""
	})
	return ticket
}

func TestLocksAndStatusAfterAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "au"}, RTT: devcluster.RTTZalenta}})
	administrator := connect(t, cluster, "eu-a")
	administrator.query(`CREATE TABLE global.releases (id int PRIMARY KEY); CREATE SEQUENCE tickets;
		CREATE TABLE payments (home region, id int, PRIMARY KEY (home, id))`)
	countCommits := func(status string) string { return map[string]string{"committed": "1", "aborted": "0"}[status] }

	t.Run("a lock outlasts its holder's write", func(t *testing.T) {
		holder, successor := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b")
		holder.query("SELECT pg_advisory_lock(1)")
		ticket := holder.abandonWrite("INSERT INTO global.releases VALUES (1)")
		require.NoError(t, holder.Close(t.Context()))
		successor.query("SELECT pg_advisory_lock(1)")
		lockToken, rowCount := successor.query("SHOW domicile.session_token"), successor.query("SELECT count(*) FROM global.releases")
		observer := connect(t, cluster, "eu-a")
		require.Equal(t, countCommits(observer.awaitFinalStatus(ticket)), rowCount)
		require.Greater(t, lockToken, observer.query("SHOW domicile.session_token"))
	})

	t.Run("other sessions read a committed write", func(t *testing.T) {
		writer, reader := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-a")
		status := writer.awaitFinalStatus(writer.abandonWrite("INSERT INTO global.releases VALUES (2)"))
		reader.requireRows(countCommits(status), "SELECT count(*) FROM global.releases WHERE id = 2")
	})

	t.Run("a transaction block reads a committed write", func(t *testing.T) {
		const count = "SELECT count(*) FROM payments WHERE home = 'au' AND id = 1"
		writer, unread, outdated := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-a"), connect(t, cluster, "eu-a")
		unread.query("BEGIN; SELECT 1")
		outdated.query("BEGIN; SELECT FROM payments WHERE home = 'eu'")
		ticket := writer.abandonWrite("INSERT INTO payments VALUES ('au', 1)")
		status := unread.awaitFinalStatus(ticket)
		if unread.requireRows(countCommits(status), count); outdated.awaitFinalStatus(ticket) == "committed" {
			outdated.requireCode("40001", count)
		}
	})

	t.Run("a write that times out never commits without its setval", func(t *testing.T) {
		writer, observer := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-a")
		id, timeoutMilliseconds := 0, 100
		// The timeout must end after the submission and before the outcome, so each attempt adjusts it.
		waitUntil(t, "a write commits after its 40003", func() bool {
			id++
			base := id * 1000000
			rowQuery := fmt.Sprint("SELECT count(*) FROM payments WHERE home = 'au' AND id = ", base)
			writer.query(fmt.Sprint("SET statement_timeout = ", timeoutMilliseconds))
			_, err := writer.tryQuery(fmt.Sprintf("INSERT INTO payments VALUES ('au', %d); SELECT setval('tickets', %[1]d)", base))
			writer.query("RESET statement_timeout")
			ticket := getTicket(err)
			if err == nil {
				timeoutMilliseconds = max(timeoutMilliseconds/2, 1)
				return false
			} else if ticket == "" || strings.Contains(err.Error(), "its setval may still take effect") {
				require.Regexp(t, "SQLSTATE (57014|55R01|40003)", err.Error())
				writer.query("SELECT nextval('tickets')") // waits for the outcome of the setval
				observer.requireRows("0", rowQuery)
				timeoutMilliseconds += 150
				return false
			}
			status := observer.awaitFinalStatus(ticket)
			observer.requireRows(countCommits(status), fmt.Sprintf("SELECT (nextval('tickets') > %d)::int", base))
			observer.requireRows(countCommits(status), rowQuery)
			return status == "committed"
		})
	})

	t.Run("a release in a cut obeys statement_timeout", func(t *testing.T) {
		const releaseTimeout = 10 * time.Second
		session := connect(t, cluster, "eu-a")
		session.query("SELECT pg_advisory_lock(2)")
		session.query("SET statement_timeout = 500")
		require.NoError(t, cluster.Cut(t.Context(), "eu", ""))
		start := time.Now()
		_, _ = session.tryQuery("SELECT pg_advisory_unlock(2)")
		require.Less(t, time.Since(start), releaseTimeout)
	})
}
