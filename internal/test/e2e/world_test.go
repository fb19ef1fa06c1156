package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

const (
	incrementWorld = "UPDATE accounts SET balance = balance + 1 WHERE home = 'world' AND id = 1 RETURNING balance"
	selectWorld    = "SELECT balance FROM accounts WHERE home = 'world' AND id = 1"
)

// Each region is cut off in turn, starting with eu, the preferred leader of the log of home world.
func TestWorldCommitsOnTheMajoritySideOfEveryCut(t *testing.T) {
	cluster, eu, us, br := startWideAreaCluster(t)
	eu.query("INSERT INTO accounts VALUES ('world', 1, 0)")
	regions, clients := []string{"eu", "us", "br"}, []client{eu, us, br}
	balance, lastWriter := 0, eu
	for i, region := range regions {
		require.NoError(t, cluster.Cut(t.Context(), region, ""))
		cutAt := time.Now()
		for _, other := range []int{(i + 1) % 3, (i + 2) % 3} {
			clients[other].continueSession(lastWriter)
			lastWriter, balance = clients[other], balance+2
			lastWriter.requireRows(fmt.Sprint(balance-1), incrementWorld)
			t.Logf("%s committed %v after the cut of %s", regions[other], time.Since(cutAt), region)
			lastWriter.query(formatIncrement(regions[other], "world", 1))
			lastWriter.requireRows(fmt.Sprint(balance), selectWorld)
		}

		// A record that is submitted before the gateway notices the cut would be in doubt instead.
		waitUntil(t, "the cut-off region has noticed the cut", func() bool {
			return readMetric(t, cluster.GetNode(region), `domicile_home_lag_seconds\{home="world"\}`) > 2
		})
		clients[i].query(fmt.Sprintf("INSERT INTO tickets VALUES ('%s', 1)", region))
		for _, text := range []string{incrementWorld, "INSERT INTO tickets VALUES ('world', 1)", formatIncrement(region, "world", 1), selectWorld} {
			_, err := clients[i].tryQuery(text)
			require.Equal(t, "55R01", getCode(err), "%s: %v", text, err)
		}

		require.NoError(t, cluster.Heal(t.Context()))
		require.NoError(t, cluster.WaitUntilReady(t.Context()))
		clients[i].continueSession(lastWriter)
		clients[i].requireRows(fmt.Sprint(balance), selectWorld)
	}
	restartAllNodes(t, cluster)
	connect(t, cluster, "br").requireRows(fmt.Sprint(balance+1), incrementWorld)
	requireEqualDigests(t, cluster)
}

// With one region no other can certify a log, and a statement over all homes is still cross-border.
func TestWorldIsAnOrdinaryHomeWithoutPersonalValues(t *testing.T) {
	t.Parallel()
	for _, regions := range [][]string{{"za"}, {"za", "eu"}} {
		t.Run(fmt.Sprintf("%d regions", len(regions)), func(t *testing.T) {
			cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: regions}})
			c := connect(t, cluster, "za")
			c.query(schema)
			testWorldRows(c)
			testWorldRefusesPersonalValues(c)
			if len(regions) == 1 {
				c.requireRows("za", "SELECT home FROM people WHERE phone = '555'")
			}
			requireEqualDigests(t, cluster)
		})
	}
}

func testWorldRows(c client) {
	c.query("INSERT INTO accounts VALUES ('za', 1, 10), ('world', 1, 20), ('world', 99, 0)")
	c.query("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
	c.requireRows("world|21;za|11", "SELECT home, balance FROM accounts WHERE id = 1 ORDER BY home")
	c.requireRows("za;world;world", "SELECT home FROM accounts ORDER BY home DESC")
	c.requireCode("23514", "UPDATE accounts SET balance = balance - 15 WHERE id = 1")
	c.requireRows("1", "SELECT issue_ticket('world')")

	c.query("CREATE UNIQUE INDEX accounts_by_balance ON accounts (home, balance)")
	c.requireRows("1", "SELECT id FROM accounts WHERE home = 'world' AND balance = 21")
	c.requireCode("23505", "INSERT INTO accounts VALUES ('world', 2, 21)")

	c.query("BEGIN")
	c.requireRows("21", selectWorld)
	c.requireRows("22", incrementWorld)
	c.query("COMMIT")

	c.query("CALL domicile.defer('issue_ticket', 'world')")
	waitUntil(c.t, "the deferred call has run", func() bool { return c.query("SELECT id FROM tickets") == "1;2" })
}

func testWorldRefusesPersonalValues(c client) {
	c.query("INSERT INTO people VALUES ('za', 1, 'Ana', '555', 0), ('world', 1, NULL, NULL, 0)")
	for _, text := range []string{
		"INSERT INTO people VALUES ('world', 2, 'Bea', NULL, 0)",
		"INSERT INTO people VALUES ('world', 2, NULL, '556', 0)",
		"INSERT INTO notes VALUES ('world', 1, 1, 'text')",
		"UPDATE people SET name = 'Bea' WHERE home = 'world' AND id = 1",
		"INSERT INTO notes SELECT 'world', id, 1, name FROM people WHERE home = 'za'",
	} {
		c.requireCode("42501", text)
	}
	c.query("CALL domicile.erase('people', 'world', 1)")
	c.requireRows("1|NULL|NULL", "SELECT id, name, phone FROM people WHERE home = 'world'")
	c.requireRows("", "SELECT id FROM people WHERE home = 'world' AND phone = '555'")
}
