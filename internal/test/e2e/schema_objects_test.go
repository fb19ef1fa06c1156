package e2e

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

func TestSchemaObjectsKeepTheirInvariantsUnderConcurrentWritesAndARestore(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu", "us"}, RTT: devcluster.RTTNone, NodesPerZone: 2, BackupDirectory: t.TempDir()}
	c := startBackupCluster(t, settings)
	c.writer.query(`CREATE SCHEMA shop; CREATE TYPE state AS ENUM ('open', 'paid');
		CREATE TABLE shop.customers (id int PRIMARY KEY);
		CREATE TABLE shop.orders (id int PRIMARY KEY, state state, total int UNIQUE, code text,
			buyer int REFERENCES shop.customers DEFERRABLE INITIALLY DEFERRED, payer int REFERENCES shop.customers ON DELETE SET NULL ON UPDATE CASCADE);
		CREATE UNIQUE INDEX ON shop.orders (lower(code)) WHERE state = 'open';
		CREATE INDEX ON shop.orders (payer DESC, buyer) INCLUDE (total) WHERE state = 'open';
		CREATE VIEW violations AS
			SELECT buyer FROM (SELECT buyer FROM shop.orders UNION SELECT payer FROM shop.orders EXCEPT TABLE shop.customers) missing WHERE buyer IS NOT NULL
			UNION ALL SELECT min(id) FROM shop.orders WHERE state = 'open' GROUP BY upper(code) HAVING count(*) > 1`)
	requireInvariants := func() {
		c.writer.requireRows("", "TABLE violations")
		c.writer.requireRows("", "SELECT id FROM shop.orders o WHERE total::numeric IS DISTINCT FROM id OR NOT EXISTS (SELECT FROM shop.orders WHERE total = o.total)")
		const indexed, scanned = "(SELECT id, total FROM shop.orders WHERE state = 'open' AND payer >= 0)", "(SELECT id, total FROM shop.orders WHERE state::text = 'open' AND payer + 0 >= 0)"
		c.writer.requireRows("", indexed+" EXCEPT ALL "+scanned+" UNION ALL ("+scanned+" EXCEPT ALL "+indexed+")")
	}
	transactions := []string{
		"INSERT INTO shop.orders VALUES (#a, 'open', '#a', 'É#b', #b); INSERT INTO shop.customers VALUES (#b) ON CONFLICT DO NOTHING",
		"INSERT INTO shop.orders VALUES (#a, 'open', '#a', 'é#b', NULL, #b) ON CONFLICT (lower(code)) WHERE state = 'open' DO UPDATE SET state = 'paid'",
		"UPDATE shop.orders SET state = 'open', buyer = NULL, payer = #b WHERE id = #a",
		"DELETE FROM shop.orders WHERE id = #a",
		"DELETE FROM shop.customers WHERE id = #a; INSERT INTO shop.customers VALUES (#b) ON CONFLICT DO NOTHING",
		"UPDATE shop.customers SET id = #b WHERE id = #a",
	}
	var writers sync.WaitGroup
	var commitCount atomic.Int64
	var isStopped atomic.Bool
	stopWriters := func() { isStopped.Store(true); writers.Wait() }
	defer stopWriters()
	for seed, gateway := range []string{"eu-a", "eu-b", "eu-c", "us-a"} {
		session, random := connect(t, c.Cluster, gateway), rand.New(rand.NewPCG(uint64(seed), 0))
		session.continueSession(c.writer)
		writers.Go(func() {
			for !isStopped.Load() {
				text := strings.NewReplacer("#a", strconv.Itoa(random.IntN(6)), "#b", strconv.Itoa(random.IntN(6))).Replace(transactions[random.IntN(len(transactions))])
				requests := []string{text}
				if random.IntN(2) == 0 {
					requests = strings.Split("BEGIN;"+text+";COMMIT", ";")
				}
				var failure error
				for _, request := range requests {
					if _, err := session.tryQuery(request); failure == nil {
						failure = err
					}
				}
				if failure == nil {
					commitCount.Add(1)
				} else {
					assert.Contains(t, []string{"23503", "23505", "40001"}, getCode(failure), "%s: %v", text, failure)
				}
			}
		})
	}
	for _, columnType := range []string{"text", "numeric", "int"} {
		targetCount := commitCount.Load() + 100
		waitUntil(t, "100 more transactions commit", func() bool { requireInvariants(); return commitCount.Load() >= targetCount })
		c.writer.query("ALTER TABLE shop.orders ALTER total TYPE " + columnType + " USING total::" + columnType)
	}
	stopWriters()
	c.writer.query("INSERT INTO shop.orders VALUES (9, 'open', 9, 'last')")
	c.writer.query("CREATE TABLE people (home region, id int, rank int, phone personal.text, PRIMARY KEY (home, id), UNIQUE (home, phone))")
	c.writer.query("INSERT INTO people VALUES ('eu', 1, 7, 'canary-erased'), ('eu', 2, 8, '" + liveCanary + "')")
	foreign := connect(t, c.Cluster, "us")
	foreign.continueSession(c.writer)
	foreign.query("ALTER TABLE people ALTER rank TYPE text; CREATE VIEW phones AS SELECT phone, rank FROM people")
	c.writer.continueSession(foreign)
	expected := c.writer.query("TABLE shop.orders ORDER BY state, id")
	c.runCommand("backup", "--name", "objects")
	c.erase(1)
	c.waitForErasure(1, "t|")
	c.requireBackupsPurged("canary-erased")
	assert.Empty(t, scanForCanaries(t, c.GetNode("eu").DataDirectory, "canary-erased"))
	assert.Empty(t, scanForCanaries(t, c.GetNode("us").DataDirectory, liveCanary))
	c.destroy()

	c = startBackupCluster(t, settings)
	c.runCommand("restore", "objects", "--take-over")
	requireInvariants()
	c.writer.requireRows("NULL|7;"+liveCanary+"|8", "TABLE phones")
	c.writer.requireRows(expected, "TABLE shop.orders ORDER BY state, id")
	c.writer.requireCode("23505", "INSERT INTO shop.orders VALUES (10, 'open', 10, 'LAST')")
	c.writer.requireCode("23503", "INSERT INTO shop.orders VALUES (10, 'paid', 10, 'LAST', 10)")
}
