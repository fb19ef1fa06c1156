package e2e

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestReclassificationNeedsEveryRegion(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us", "br"}}})
	eu, br := connect(t, cluster, "eu-a"), connect(t, cluster, "br-a")
	br.query(`CREATE TABLE members (home region, id int, name text, PRIMARY KEY (home, id)); CREATE TABLE versions (home region, id int, PRIMARY KEY (home, id));
		CREATE PROCEDURE greet_member(name text) LANGUAGE sql AS 'SELECT 1'; CREATE VIEW names AS SELECT NULL::text AS name`)
	eu.continueSession(br)
	const recreate = "DROP TABLE members; CREATE TABLE members (home region, id int, name personal.text, PRIMARY KEY (home, id))"

	require.NoError(t, cluster.Cut(t.Context(), "br", ""))
	waitUntil(t, "br is unavailable", func() bool {
		_, err := eu.tryQuery("SELECT FROM members WHERE home = 'br'")
		return getCode(err) == "55R01"
	})
	eu.query("ALTER TABLE members ADD phone personal.text; CREATE TABLE guests (home region, id int, name personal.text, PRIMARY KEY (home, id))")
	eu.query("DROP PROCEDURE greet_member")
	for _, text := range []string{
		recreate,
		"BEGIN; SAVEPOINT a;" + recreate + "; COMMIT",
		"INSERT INTO versions VALUES ('eu', 1);" + recreate,
		"ALTER TABLE members RENAME TO former; ALTER TABLE guests RENAME TO members",
		"ALTER TABLE members DROP name", // phone takes its index
		"CREATE PROCEDURE greet_member(name personal.text) LANGUAGE sql AS 'SELECT 1'",
		"DROP VIEW names; CREATE VIEW names AS SELECT name FROM guests",
		"DROP VIEW names; ALTER TABLE guests RENAME TO names",
		"DROP TABLE members; CREATE VIEW members AS TABLE guests",
	} {
		_, err := eu.tryQuery(text)
		require.Equal(t, "55R01", getCode(err), text)
	}

	require.NoError(t, cluster.Heal(t.Context()))
	require.NoError(t, cluster.Delay(t.Context(), "br", 100*time.Millisecond))
	if _, err := eu.queryAvailable(recreate); err != nil {
		require.Equal(t, "committed", eu.awaitFinalStatus(getTicket(err)))
	}
	br.requireCode("42703", "SELECT phone FROM members WHERE home = 'br'")

	eu.query("CREATE SEQUENCE era_numbers")
	for kind, firstWrite := range map[string]string{"global": "", "staged": "INSERT INTO versions VALUES ('eu', 2) ON CONFLICT DO NOTHING;"} {
		// The cut must follow the commit, and precede the arrival of br's next seal.
		observer, attempt := connect(t, cluster, "eu-a"), 0
		var ticket, table, setKey string
		waitUntil(t, "a cut precedes an acknowledgement", func() bool {
			require.NoError(t, cluster.Heal(t.Context()))
			require.NoError(t, cluster.Delay(t.Context(), "br", 250*time.Millisecond))
			attempt++
			table = fmt.Sprint(kind, attempt)
			setKey = "SET domicile.idempotency_key = '" + table + "';"
			eu.query("CREATE TABLE " + table + " (home region, id int, name text, PRIMARY KEY (home, id))")
			failures := make(chan error, 1)
			go func() {
				_, err := eu.queryAvailable(setKey + firstWrite + "ALTER TABLE " + table + " DROP name, ADD phone personal.text")
				failures <- err
			}()
			waitUntil(t, "the DDL has committed", func() bool {
				_, err := observer.tryQuery("SELECT phone FROM " + table + " WHERE home = 'eu'")
				return err == nil
			})
			require.NoError(t, cluster.Cut(t.Context(), "br", ""))
			ticket = getTicket(<-failures)
			return ticket != ""
		})
		eu.requireRows("pending", buildStatusQuery(ticket))

		// A global write moves the resend into an era without DDL.
		observer.query("SELECT setval('era_numbers', 1)")
		observer.query(setKey + "BEGIN")
		_, err := observer.tryQuery(cmp.Or(firstWrite, "ALTER TABLE "+table+" DROP name, ADD phone personal.text"))
		require.Equal(t, "40003", getCode(err), "the resend of the %s change with its key", kind)
		resendTicket := getTicket(err)
		eu.requireRows("pending", buildStatusQuery(resendTicket))
		observer.query("ROLLBACK")
		for _, action := range []string{"DROP phone, ADD phone personal.text", "ADD IF NOT EXISTS phone personal.text"} {
			_, err := observer.tryQuery("ALTER TABLE " + table + " " + action)
			require.Equal(t, "55R01", getCode(err), action)
		}
		observer.query("CREATE TABLE unrelated_" + kind + " (id int)")
		unrelatedWrite := "SET domicile.idempotency_key = '" + kind + "'; INSERT INTO unrelated_" + kind + " VALUES (1)"
		observer.query(unrelatedWrite)
		observer.requireCode("23505", unrelatedWrite)

		require.NoError(t, cluster.Heal(t.Context()))
		require.Equal(t, "committed", eu.awaitFinalStatus(ticket))
		require.Equal(t, "committed", eu.awaitFinalStatus(resendTicket))
		observer.requireCode("23505", setKey+firstWrite+"ALTER TABLE "+table+" DROP name, ADD phone personal.text")
	}
}
