package sql

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// newOrdersDatabase has 1,000 orders in each of eu and us. Those with id 500 and 1,000 are open.
func newOrdersDatabase(t *testing.T, version clusterversion.Version, indexes ...string) *testDatabase {
	d := newTestDatabaseAt(t, version)
	schema := "CREATE TABLE orders (home region, id bigint, state text, rider int, created int, code text, data jsonb, note int, PRIMARY KEY (home, id))"
	for _, index := range indexes {
		schema += "; CREATE INDEX ON orders " + index
	}
	d.mustExecute(schema)
	d.mustExecute(`INSERT INTO orders SELECT home::region, g, CASE g % 500 WHEN 0 THEN 'open' ELSE 'paid' END, g % 250, 2000 - g, 'Code' || g, jsonb_build_object('a', g, 'b', g % 2), 0
		FROM generate_series(1, 1000) g, unnest(ARRAY['eu', 'us']) home`)
	return d
}

// listHomes names the homes in the footprint of run.
func (run *dryRun) listHomes() string {
	var names []string
	for _, access := range run.store.Accesses {
		if home := access.Span.Start.GetHome(); home != txn.Global {
			names = append(names, append(slices.Clone(testRegions), "world")[home])
		}
	}
	slices.Sort(names)
	return strings.Join(slices.Compact(names), " ")
}

// readCase is a statement with its command tag, the homes that it touches, and the most rows and index entries that it reads or writes.
// A recorded choice of an index counts as one row.
type readCase struct {
	statement, tag, homes string
	maxRowCount           int
}

func (d *testDatabase) checkReads(cases []readCase) {
	for _, c := range cases {
		run := d.startTransaction(c.statement, Reconnaissance)
		if !assert.NoError(d.t, run.err, c.statement) {
			continue
		}
		assert.Equal(d.t, c.tag, run.results[0].Tag, c.statement)
		assert.Equal(d.t, c.homes, run.listHomes(), c.statement)
		assert.LessOrEqual(d.t, run.attempt.budget.RowCount, c.maxRowCount, c.statement)
		// This compares the replay with the reconnaissance, in its results and its footprint.
		store := d.store
		d.sequenceScript(c.statement)
		d.store = store
	}
}

func TestStatementTouchesOnlyTheKeysThatItsConditionsAllow(t *testing.T) {
	d := newOrdersDatabase(t, clusterversion.Max, "(home, rider)", "(home, code)")
	d.mustExecute(`CREATE VIEW totals AS SELECT home, rider, count(*) FROM orders GROUP BY home, rider;
		CREATE VIEW ranks AS SELECT home, rider, rank() OVER (PARTITION BY home, rider ORDER BY id) FROM orders;
		CREATE VIEW doubled AS SELECT home, id FROM orders UNION ALL SELECT home, id FROM (SELECT DISTINCT home, id FROM orders) distinct_orders`)
	const update = "UPDATE orders o SET note = 1 WHERE "
	d.checkReads([]readCase{
		{update + "(home, id) IN (('eu', 1), ('eu', 2), ('eu', 1), ('eu', NULL))", "UPDATE 2", "eu", 4},
		{update + "(home = 'eu' AND id = 1) OR (id = 2 AND home = 'us')", "UPDATE 2", "eu us", 4},
		{update + "home = 'eu' AND (id = 1 OR id BETWEEN 5 AND 7 OR id > 998)", "UPDATE 6", "eu", 12},
		{update + "home = 'eu' AND (rider = 7 OR code = 'Code7' OR id = 9)", "UPDATE 5", "eu", 16},
		{update + "(home = 'eu' OR home = 'br') AND (id = 1 OR id = 2)", "UPDATE 2", "br eu", 6},
		{update + "home NOT IN ('us', 'world') AND id = 1", "UPDATE 1", "br eu", 3},
		{update + "home = 'eu' AND (1 IS NULL OR rider = 7)", "UPDATE 4", "eu", 13},
		{update + "home = 'eu' AND code LIKE 'Code99%'", "UPDATE 11", "eu", 33},
		{update + "home = 'eu' AND rider IS NULL", "UPDATE 0", "eu", 0},
		{update + "(home, id) IN (VALUES ('eu', 1), ('eu', 2))", "UPDATE 2", "eu", 4},
		{update + "(home, id) IN (SELECT * FROM unnest('{eu,eu}'::text[], '{1,2}'::int[]))", "UPDATE 2", "eu", 4},
		{update + "(home, id) IN (SELECT home, id FROM orders WHERE home = 'eu' AND rider = 7 LIMIT 3)", "UPDATE 3", "eu", 9},
		{update + "home = 'eu' AND (home, id) IN (SELECT home, id FROM orders WHERE rider = 7)", "UPDATE 4", "eu", 12},
		{update + "EXISTS (SELECT FROM (VALUES ('eu', 1)) v (h, i) WHERE h = home AND id = i)", "UPDATE 1", "eu", 2},
		{update + "EXISTS (SELECT FROM orders p WHERE p.home = 'eu' AND p.rider = 7 AND p.home = o.home AND p.id = o.id)", "UPDATE 4", "eu", 16},
		{"SELECT FROM (VALUES ('eu', 1999)) v (h, c) JOIN orders ON home = h AND created = c", "SELECT 1", "eu", 1000},
		{"SELECT FROM orders WHERE (home, id) > ('us', 997) ORDER BY home, id LIMIT 2", "SELECT 2", "us", 2},
		{"SELECT * FROM totals WHERE home = 'eu' AND rider = 7", "SELECT 1", "eu", 4},
		{"SELECT * FROM totals WHERE (home, rider) IN (SELECT 'eu', 7) AND count > 1", "SELECT 1", "eu", 4},
		{"SELECT * FROM ranks WHERE home = 'eu' AND rider = 7 AND rank = 2", "SELECT 1", "eu", 4},
		{"SELECT * FROM doubled WHERE (home, id) IN (('eu', 1), ('eu', 2))", "SELECT 4", "eu", 4},
		{"SELECT * FROM totals JOIN (VALUES ('eu', 7), ('eu', 8)) v (home, rider) USING (home, rider)", "SELECT 2", "eu", 8},
		{"SELECT FROM orders o LEFT JOIN doubled d USING (home, id) WHERE (o.home, o.id) IN (('eu', 1), ('eu', 2))", "SELECT 4", "eu", 6},
		{"SELECT (SELECT count FROM totals t WHERE t.home = o.home AND t.rider = o.rider) FROM orders o WHERE home = 'eu' AND id < 3", "SELECT 2", "eu", 10},
		{"SELECT count(*) FROM orders GROUP BY home, rider HAVING home = 'eu' AND rider = 7", "SELECT 1", "eu", 4},
	})
}

func TestIndexesServeTheQueriesThatTheirDefinitionsDescribe(t *testing.T) {
	d := newOrdersDatabase(t, clusterversion.Max, "(home, id) WHERE state = 'open'", "(home, created) WHERE rider > 247", "(home, (data->>'a'))",
		"(home, lower(code))", "(home, rider DESC, created) INCLUDE (note)")
	const query = "SELECT note FROM orders WHERE home = 'eu' AND "
	d.checkReads([]readCase{
		{query + "state = 'open' ORDER BY id LIMIT 1", "SELECT 1", "eu", 2},
		{query + "state IN ('open', 'open')", "SELECT 2", "eu", 5},
		{query + "state = ANY ('{open}')", "SELECT 2", "eu", 5},
		{query + "state = 'paid' ORDER BY id LIMIT 1", "SELECT 1", "eu", 1},
		{query + "state IN ('open', 'paid')", "SELECT 1000", "eu", 1000},
		{query + "rider >= 248 ORDER BY created LIMIT 1", "SELECT 1", "eu", 2},
		{query + "data->>'b' = '1' AND data->>'a' = '7'", "SELECT 1", "eu", 2},
		{query + "data->>'a' IN ('7', '8')", "SELECT 2", "eu", 4},
		{query + "data->>'b' = '1'", "SELECT 500", "eu", 1000},
		{query + "lower(code) LIKE 'code99_'", "SELECT 10", "eu", 22},
		{query + "true ORDER BY data->>'a' DESC LIMIT 2", "SELECT 2", "eu", 4},
		{query + "true ORDER BY rider DESC, created LIMIT 5", "SELECT 5", "eu", 5},
		{query + "true ORDER BY rider, created DESC LIMIT 5", "SELECT 5", "eu", 5},
		{query + "rider = 7 AND created > 1500", "SELECT 2", "eu", 2},
		{"SELECT FROM orders o WHERE home = 'eu' AND id < 3 AND EXISTS (SELECT FROM orders WHERE home = o.home AND data->>'a' = o.id::text)", "SELECT 2", "eu", 6},
	})
	partial := d.loadCatalog().FindTable("", "orders").Indexes[0]
	assert.Len(t, d.listKeys(txn.NewPrefixSpan(txn.NewKey(0, partial.ID))), 2)
}

func TestScanTakesTheIndexWithTheFewestRows(t *testing.T) {
	d := newOrdersDatabase(t, clusterversion.Max, "(home, state)", "(home, rider)", "(home, created)")
	const query = "SELECT note FROM orders WHERE home = 'eu' AND "
	d.checkReads([]readCase{
		{query + "state = 'paid' AND rider = 7", "SELECT 4", "eu", 9},
		{query + "state = 'paid' AND created BETWEEN 1100 AND 1199", "SELECT 100", "eu", 201},
		{query + "state = 'open' AND created > 0", "SELECT 2", "eu", 4},
		{query + "state = 'paid' ORDER BY created DESC LIMIT 10", "SELECT 10", "eu", 21},
		{query + "state = 'open' ORDER BY created DESC LIMIT 10", "SELECT 2", "eu", 4},
		{"DELETE FROM orders WHERE home = 'eu' AND state = 'paid' AND rider = 7", "DELETE 4", "eu", 25},
		{"SELECT note FROM orders ORDER BY created LIMIT 5", "SELECT 5", "br eu us world", 20},
		{"SELECT id FROM orders WHERE home IN ('eu', 'us') ORDER BY id DESC LIMIT 5 OFFSET 1", "SELECT 5", "eu us", 12},
		{query + "state IN ('open', 'paid') ORDER BY id LIMIT 5", "SELECT 5", "eu", 14},
		{"SELECT max(created) FROM orders", "SELECT 1", "br eu us world", 2},
	})
}

// The replay takes the gateway's index, although another has fewer rows by then.
func TestReplayKeepsTheChoiceOfAnIndex(t *testing.T) {
	d := newOrdersDatabase(t, clusterversion.Max, "(home, state)", "(home, rider)")
	run := d.startTransaction("UPDATE orders SET note = 1 WHERE home = 'eu' AND state = 'paid' AND rider = 7", Reconnaissance)
	d.mustExecute("UPDATE orders SET state = 'closed' WHERE home = 'eu' AND rider <> 7")
	store, results, err := d.replayRun(run)
	require.NoError(t, err)
	assert.Equal(t, "UPDATE 4", results[0].Tag)
	assert.NoError(t, checkFootprint(run.store.Accesses, store.Accesses))
}

func TestIndexesOfVersion5KeepTheirEntriesAndServeQueries(t *testing.T) {
	d := newOrdersDatabase(t, 5, "(home, (data->>'a')) WHERE state = 'open'", "(home, rider, created DESC)", "(home, code) WHERE state = 'open'")
	d.checkReads([]readCase{{"UPDATE orders SET note = 1 WHERE (home, id) IN (('eu', 1), ('eu', 2))", "UPDATE 2", "br eu us world", 2002}})
	assert.Contains(t, d.executeScript("CREATE INDEX ON orders (rider) INCLUDE (note)"), "0A000")
	d.raiseClusterVersion(clusterversion.Max)
	d.mustExecute("UPDATE orders SET created = 0, code = 'changed' WHERE id = 7")
	const query = "SELECT note FROM orders WHERE home = 'eu' AND "
	d.checkReads([]readCase{
		{query + "state = 'open' AND data->>'a' = '500'", "SELECT 1", "eu", 2},
		{query + "state = 'paid' AND data->>'a' = '7'", "SELECT 1", "eu", 1000},
		{query + "rider = 7 AND created < 1500", "SELECT 3", "eu", 6},
		{query + "code = 'changed'", "SELECT 1", "eu", 2},
	})
}

func TestLongListsAreHashed(t *testing.T) {
	d := newOrdersDatabase(t, clusterversion.Max)
	var numbers, rows []string
	for number := range 1000 {
		numbers, rows = append(numbers, fmt.Sprint(number)), append(rows, fmt.Sprintf("(%d, 0)", number))
	}
	for _, condition := range []string{
		"created IN (" + strings.Join(numbers, ", ") + ")", "NOT created <> ALL ('{" + strings.Join(numbers, ",") + "}')",
		"(created, note) IN (" + strings.Join(rows, ", ") + ")", "(created, note) IN (SELECT g, 0 FROM generate_series(0, 999) g)",
	} {
		run := d.startTransaction("UPDATE orders SET note = 1 WHERE "+condition, Reconnaissance)
		require.Equal(t, "UPDATE 0", formatOutcome(run, run.results, run.err))
		assert.Less(t, run.attempt.budget.StepCount, 10_000, "%.30s", condition)
	}
}

func TestListsOfPersonalValuesUseTheirIndexOnlyInReads(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute(`CREATE TABLE riders (home region, id int, phone personal.text, note int, PRIMARY KEY (home, id), UNIQUE (home, phone));
		CREATE VIEW contacts AS SELECT home, id, phone FROM riders`)
	for id := range 30 {
		d.mustExecute(fmt.Sprintf("INSERT INTO riders VALUES ('eu', %d, 'canary-%d')", id, 100+id))
	}
	d.home = 1
	d.mustExecute("INSERT INTO riders VALUES ('us', 1, 'canary-101')")
	d.home = 0
	index := d.loadCatalog().FindTable("", "riders").Indexes[0]
	for _, condition := range []string{
		"home = 'eu' AND phone IN ('canary-101', 'canary-102', 'canary-101', 'canary-absent', NULL)",
		"home = 'eu' AND phone = ANY ('{canary-102,canary-101,canary-absent}')",
		"(home = 'eu' AND phone = 'canary-101') OR (home = 'eu' AND phone = 'canary-102')",
		"(home, phone) IN (('eu', 'canary-101'), ('eu', 'canary-102'))",
		"home = 'eu' AND (phone = 'canary-101' OR id = 2 OR id = 1)",
	} {
		for _, relation := range []string{"riders", "contacts"} {
			read := d.startTransaction("SELECT id FROM "+relation+" WHERE "+condition+" ORDER BY id", ReadOnly)
			assert.Equal(t, "id:int4\n> 1\n> 2\nSELECT 2", formatOutcome(read, read.results, read.err), condition)
			assert.Less(t, read.attempt.budget.RowCount, 12, condition)
		}
		// The footprint of a write has no bucket of the index. mustExecute searches its program and its rows for the canary.
		write := d.startTransaction("UPDATE riders SET note = 1 WHERE "+condition, Reconnaissance)
		assert.Equal(t, "eu", write.listHomes(), condition)
		for _, access := range write.store.Accesses {
			assert.NotEqual(t, index.ID, access.Span.Start.GetRelation(), condition)
			assert.NoError(t, checkCanary("footprint", slices.Concat(access.Span.Start, access.Span.End)))
		}
		assert.Equal(t, "UPDATE 2", d.mustExecute("UPDATE riders SET note = 1 WHERE "+condition))
	}
	assert.Contains(t, d.executeScript("CREATE INDEX ON riders (home, note) INCLUDE (phone)"), "ERROR 42501")
}

func TestCatalogQueriesDoNotGrowWithTheNumberOfTables(t *testing.T) {
	countSteps := func(tableCount int) (stepCounts []int) {
		d := newTestDatabase(t)
		var schema []string
		for number := range tableCount {
			schema = append(schema, fmt.Sprintf("CREATE TABLE t%d (id int PRIMARY KEY, a text UNIQUE DEFAULT 'x')", number))
		}
		d.mustExecute(strings.Join(schema, ";"))
		for _, query := range []string{
			"SELECT column_name FROM information_schema.columns WHERE table_schema = 'public' AND table_name = 't1'",
			"SELECT attname FROM pg_attribute WHERE attrelid = 't1'::regclass",
			"SELECT attname, adbin FROM pg_attribute a JOIN pg_class c ON c.oid = attrelid LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum WHERE relname = 't1'",
			"SELECT i.relname FROM pg_class i, pg_index, pg_class t WHERE i.oid = indexrelid AND indrelid = t.oid AND t.relname IN ('t1', 'absent')",
			"SELECT conname FROM pg_constraint WHERE conrelid = (SELECT oid FROM pg_class WHERE relname = 't1')",
		} {
			run := d.startTransaction(query, ReadOnly)
			require.NoError(t, run.err)
			assert.Equal(t, "SELECT 2", run.results[0].Tag, query)
			stepCounts = append(stepCounts, run.attempt.budget.StepCount)
		}
		return stepCounts
	}
	assert.Equal(t, countSteps(2), countSteps(30))
}

func TestLookupInAViewReadsARepeatedKeyAtMostTwice(t *testing.T) {
	d := newOrdersDatabase(t, clusterversion.Max)
	d.mustExecute(`CREATE TABLE sales (home region, id int, shop int, amount int, PRIMARY KEY (home, id));
		CREATE INDEX ON sales (home, shop) INCLUDE (amount);
		INSERT INTO sales SELECT 'eu', g, g % 3, g FROM generate_series(1, 300) g;
		CREATE VIEW shop_totals AS SELECT home, shop, sum(amount) AS total FROM sales GROUP BY home, shop;
		CREATE VIEW shop_amounts AS SELECT DISTINCT home, shop, amount FROM sales;
		CREATE VIEW round_sales AS SELECT * FROM sales WHERE amount % 100 = 0`)
	const maxRowCount = 3 * 300
	d.checkReads([]readCase{
		{"SELECT FROM sales s LEFT JOIN shop_totals USING (home, shop) WHERE s.home = 'eu' AND id > 0", "SELECT 300", "eu", maxRowCount},
		{"SELECT FROM sales s LEFT JOIN shop_amounts USING (home, shop, amount) WHERE s.home = 'eu' AND id > 0", "SELECT 300", "eu", maxRowCount},
		{"SELECT FROM sales s LEFT JOIN round_sales USING (home, shop) WHERE s.home = 'eu' AND s.id > 0", "SELECT 300", "eu", maxRowCount},
		{"SELECT (SELECT total FROM shop_totals t WHERE t.home = s.home AND t.shop = s.shop) FROM sales s WHERE home = 'eu'", "SELECT 300", "eu", maxRowCount},
		{"SELECT FROM sales s WHERE home = 'eu' AND EXISTS (SELECT FROM shop_totals t WHERE t.home = s.home AND t.shop = s.shop AND total > s.amount)", "SELECT 300", "eu", maxRowCount},
	})
}

func TestExistsDoesNotReadALargeRangeForASmallTable(t *testing.T) {
	d := newTestDatabaseAt(t, clusterversion.Max)
	d.mustExecute(`CREATE TABLE events (home region, id int, PRIMARY KEY (home, id));
		CREATE TABLE marks (home region, id int, note int, PRIMARY KEY (home, id));
		INSERT INTO events SELECT 'eu', g FROM generate_series(1, 9000) g;
		INSERT INTO marks VALUES ('eu', 1, 0), ('eu', 8999, 0), ('eu', 9001, 0), ('us', 1, 0)`)
	// The first 8,193 events show that the range is too large, and lack the second mark.
	d.checkReads([]readCase{
		{"UPDATE marks m SET note = 1 WHERE home = 'eu' AND EXISTS (SELECT FROM events e WHERE e.home = m.home AND e.id = m.id AND e.id > 0)", "UPDATE 2", "eu", 8210},
	})
}

func TestUnreachedAlternativeReadsNoHome(t *testing.T) {
	d := newOrdersDatabase(t, clusterversion.Max)
	d.mustExecute("CREATE FUNCTION get_last_id() RETURNS bigint STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT max(id) FROM orders WHERE home = 'us'); END $$")
	const query = "SELECT FROM orders WHERE home = 'eu' AND "
	d.checkReads([]readCase{
		{query + "(id > 0 OR id IN (SELECT id FROM orders WHERE home = 'us'))", "SELECT 1000", "eu", 1000},
		{query + "(1 = 1 OR (home, id) IN (SELECT 'eu', id FROM orders WHERE home = 'us'))", "SELECT 1000", "eu", 1000},
		{query + "(id > 0 OR id = (SELECT max(id) FROM orders WHERE home = 'us'))", "SELECT 1000", "eu", 1000},
		{query + "(id > 0 OR id = get_last_id())", "SELECT 1000", "eu", 1000},
	})
}

func TestUnreachedAlternativeRaisesNoErrorBesidePersonalValues(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute("CREATE TABLE riders (home region, id int, score personal.int8, PRIMARY KEY (home, id))")
	d.mustExecute("INSERT INTO riders VALUES ('eu', 0, 7)")
	assert.Equal(t, "UPDATE 1", d.mustExecute("UPDATE riders SET score = score + 1 WHERE home = 'eu' AND (id < 9 OR id IN (SELECT 1 / id FROM riders WHERE home = 'eu'))"))
}

func TestHashableJoinDoesNotRepeatAnUnselectiveDisjunction(t *testing.T) {
	d := newOrdersDatabase(t, clusterversion.Max, "(home, state)", "(home, rider)")
	const condition = "b.home = 'eu' AND b.created = a.created AND (b.state = a.state OR b.rider = a.rider)"
	d.checkReads([]readCase{
		{"SELECT FROM orders a JOIN orders b ON " + condition + " WHERE a.home = 'eu' AND a.id <= 100", "SELECT 100", "eu", 1100},
		{"SELECT (SELECT count(*) FROM orders b WHERE " + condition + ") FROM orders a WHERE a.home = 'eu' AND a.id <= 100", "SELECT 100", "eu", 10_000},
	})
}

func TestExistsDoesNotLookUpEachValueOfALongSeries(t *testing.T) {
	d := newOrdersDatabase(t, clusterversion.Max)
	const query = "SELECT FROM orders WHERE home = 'eu' AND EXISTS (SELECT FROM "
	d.checkReads([]readCase{{query + "generate_series(1, 3) g WHERE g = id)", "SELECT 3", "eu", 3}})
	for _, source := range []string{"generate_series(1, 700000) g", "(SELECT generate_series(1, 700000) g) series"} {
		run := d.startTransaction(query+source+" WHERE g = id)", ReadOnly)
		require.NoError(t, run.err, source)
		assert.Equal(t, "SELECT 1000", run.results[0].Tag, source)
		assert.Less(t, run.attempt.budget.StepCount, 100_000, source)
	}
}
