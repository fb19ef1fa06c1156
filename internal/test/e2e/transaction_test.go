package e2e

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

const schema = `
	CREATE TABLE accounts (home region, id bigint, balance bigint NOT NULL CHECK (balance >= 0), PRIMARY KEY (home, id));
	CREATE TABLE people (home region, id bigint, name personal.text, phone personal.text, visits int, PRIMARY KEY (home, id), UNIQUE (home, phone));
	CREATE TABLE notes (home region, person_id bigint, id bigint, body personal.text, PRIMARY KEY (home, person_id, id),
		FOREIGN KEY (home, person_id) REFERENCES people (home, id));
	CREATE TABLE tickets (home region, id bigint, PRIMARY KEY (home, id));
	CREATE TABLE global.rates (name text PRIMARY KEY, percent int NOT NULL);
	CREATE FUNCTION issue_ticket(p_home region) RETURNS bigint LANGUAGE plpgsql AS $$
	DECLARE v_id bigint;
	BEGIN
		UPDATE accounts SET balance = balance + 1 WHERE home = p_home AND id = 99 RETURNING balance INTO v_id;
		INSERT INTO tickets VALUES (p_home, v_id);
		RETURN v_id;
	END $$;`

// TestTransactions runs on two nodes a zone and two log partitions, so that transactions span both.
func TestTransactions(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "br"}, NodesPerZone: 2, Partitions: 2}})
	setup := connect(t, cluster, "eu")
	setup.query(schema)
	open := func(t *testing.T, selector string) client {
		c := connect(t, cluster, selector)
		c.continueSession(setup)
		return c
	}
	for name, test := range map[string]func(*testing.T, func(*testing.T, string) client){
		"a pipeline is atomic across borders":         testPipelineIsAtomic,
		"interactive transactions are serializable":   testInteractiveConflicts,
		"a fresh read sees other gateways' writes":    testFreshReads,
		"a key from a hot counter does not starve":    testHotCounter,
		"a global write is visible with its token":    testGlobalWrites,
		"no read returns an erased value":             testErasure,
		"an open transaction keeps no erased value":   testErasureDuringTransaction,
		"an erasure follows declared foreign keys":    testDeclaredSubject,
		"a reference is never stored as a value":      testWrittenReferences,
		"a subject's value is copied from abroad":     testCopiesFromAbroad,
		"a dropped table keeps no erased value":       testErasureAfterDrop,
		"a personal unique index admits one of many":  testPersonalUniqueness,
		"an index is built under concurrent writes":   testIndexBuild,
		"a prepared statement follows schema changes": testSchemaChange,
		"a raised error is an ordinary result":        testRaisedErrors,
		"an index scan prefetches its rows":           testIndexScanPrefetch,
	} {
		t.Run(name, func(t *testing.T) { test(t, open) })
	}
	requireEqualDigests(t, cluster)
}

func testPipelineIsAtomic(t *testing.T, open func(*testing.T, string) client) {
	c := open(t, "eu-a-1")
	c.query("INSERT INTO accounts VALUES ('eu', 1, 100), ('br', 1, 100)")
	transfer := func(amount int) (err error) {
		for code := "55R01"; code == "55R01"; code = getCode(err) {
			batch := &pgx.Batch{}
			batch.Queue("UPDATE accounts SET balance = balance + $1 WHERE home = 'br' AND id = 1", amount)
			batch.Queue("UPDATE accounts SET balance = balance - $1 WHERE home = 'eu' AND id = 1", amount)
			err = c.SendBatch(t.Context(), batch).Close()
		}
		return err
	}
	require.NoError(t, transfer(70))
	require.Equal(t, "23514", getCode(transfer(70)))
	c.requireRows("br|170;eu|30", "SELECT home, balance FROM accounts WHERE id = 1 ORDER BY home")
}

func testInteractiveConflicts(t *testing.T, open func(*testing.T, string) client) {
	a, b := open(t, "eu-a-1"), open(t, "eu-b-2")
	a.query("INSERT INTO accounts VALUES ('eu', 10, 50), ('eu', 11, 50)")
	const selectTotal = "SELECT sum(balance) FROM accounts WHERE home = 'eu' AND id BETWEEN 10 AND 19"

	// Write skew: each reads both rows and writes another.
	for id, c := range map[int]client{10: a, 11: b} {
		c.requireRows("100", "BEGIN; "+selectTotal)
		c.query(fmt.Sprintf("UPDATE accounts SET balance = 0 WHERE home = 'eu' AND id = %d", id))
		c.requireRows("50", selectTotal)
	}
	a.query("COMMIT")
	b.requireCode("40001", "COMMIT")

	// A phantom is a conflict too, and the snapshot does not move meanwhile.
	a.requireRows("50", "BEGIN; "+selectTotal)
	b.query("INSERT INTO accounts VALUES ('eu', 12, 5)")
	a.requireRows("50", selectTotal)
	a.query("INSERT INTO accounts VALUES ('eu', 13, 1)")
	a.requireCode("40001", "COMMIT")

	// A concurrent write is no conflict if the results that the client saw still hold.
	a.query("BEGIN; UPDATE accounts SET balance = balance * 2 WHERE home = 'eu' AND id = 12")
	b.query("UPDATE accounts SET balance = 7 WHERE home = 'eu' AND id = 12")
	a.query("COMMIT")
	a.requireRows("64", selectTotal)
}

func testFreshReads(t *testing.T, open func(*testing.T, string) client) {
	writer, reader := open(t, "eu-a-1"), open(t, "eu-c-2")
	writer.query("INSERT INTO accounts VALUES ('eu', 20, 0), ('br', 20, 0)")
	for i := 1; i <= 60; i++ {
		home := []string{"eu", "br"}[i%2]
		previous := writer.query("SHOW domicile.session_token")
		writer.query(fmt.Sprintf("UPDATE accounts SET balance = %d WHERE home = '%s' AND id = 20", i, home))
		reader.requireRows(fmt.Sprint(i), fmt.Sprintf("SELECT balance FROM accounts WHERE home = '%s' AND id = 20", home))
		require.Greater(t, writer.query("SHOW domicile.session_token"), previous)
	}
	abroad := open(t, "br-b-1")
	abroad.query("SET domicile.read_mode = 'session'")
	abroad.continueSession(reader)
	abroad.requireRows("119", "SELECT sum(balance) FROM accounts WHERE id = 20")
}

// runConcurrently runs statement on each client at once, and returns the SQLSTATEs or results.
func runConcurrently(clients []client, statement func(index int) string) []string {
	results := make([]string, len(clients))
	var group sync.WaitGroup
	for i, c := range clients {
		group.Go(func() {
			var err error
			if results[i], err = c.queryAvailable(statement(i)); err != nil {
				results[i] = getCode(err)
			}
		})
	}
	group.Wait()
	return results
}

func openMany(t *testing.T, open func(*testing.T, string) client, count int) (clients []client) {
	for i := range count {
		clients = append(clients, open(t, fmt.Sprintf("eu-%c-%d", 'a'+i%3, 1+i%2)))
	}
	return clients
}

func testHotCounter(t *testing.T, open func(*testing.T, string) client) {
	clients := openMany(t, open, 24)
	clients[0].query("INSERT INTO accounts VALUES ('eu', 99, 1000)")
	var expected, issued []string
	for range 5 {
		issued = append(issued, runConcurrently(clients, func(int) string { return "SELECT issue_ticket('eu')" })...)
	}
	for id := range issued {
		expected = append(expected, fmt.Sprint(1001+id))
	}
	require.ElementsMatch(t, expected, issued)
	clients[0].requireRows(strings.Join(expected, ";"), "SELECT id FROM tickets WHERE home = 'eu' ORDER BY id")
}

func testGlobalWrites(t *testing.T, open func(*testing.T, string) client) {
	writer, neighbor, abroad := open(t, "eu-a-1"), open(t, "eu-b-2"), open(t, "br")
	writer.query("INSERT INTO global.rates VALUES ('tax', 0)")
	abroad.query("INSERT INTO accounts VALUES ('br', 30, 0)")
	for percent := 1; percent <= 5; percent++ {
		writer.query(fmt.Sprintf("UPDATE global.rates SET percent = %d", percent))
		neighbor.requireRows(fmt.Sprint(percent), "SELECT percent FROM global.rates")
		abroad.continueSession(writer)
		abroad.requireRows(fmt.Sprint(percent),
			"UPDATE accounts SET balance = (SELECT percent FROM global.rates) WHERE home = 'br' AND id = 30 RETURNING balance")
	}
	writer.requireCode("0A000", "UPDATE global.rates SET percent = 0; INSERT INTO accounts VALUES ('eu', 30, 0)")
	writer.requireCode("23505", "INSERT INTO global.rates VALUES ('tax', 0)")
	writer.requireRows("5", "SELECT percent FROM global.rates")
}

func testErasure(t *testing.T, open func(*testing.T, string) client) {
	writer, reader, older := open(t, "eu-a-1"), open(t, "eu-c-2"), open(t, "eu-b-1")
	for id, eraser := range []client{writer, open(t, "br")} {
		where := fmt.Sprintf(" WHERE home = 'eu' AND id = %d", id)
		writer.query(fmt.Sprintf("INSERT INTO people VALUES ('eu', %d, 'Ada', '555', 3); INSERT INTO notes VALUES ('eu', %[1]d, 1, 'note')", id))
		older.requireRows("Ada", "BEGIN; SELECT name FROM people"+where)
		eraser.query(fmt.Sprintf("CALL domicile.erase('people', 'eu', %d)", id))

		for _, mode := range []string{"stale", "session", "fresh"} {
			reader.query("SET domicile.read_mode = '" + mode + "'")
			reader.requireRows("NULL|NULL|3|NULL", fmt.Sprintf(
				"SELECT name, phone, visits, body FROM people p JOIN notes n ON n.home = p.home AND n.person_id = p.id WHERE p.home = 'eu' AND p.id = %d", id))
		}
		older.requireCode("40001", "SELECT name FROM people"+where)
		older.query("ROLLBACK")
	}
	writer.requireRows("Grace", "UPDATE people SET name = 'Grace' WHERE home = 'eu' AND id = 0 RETURNING name")
	writer.requireRows("Grace", "UPDATE people SET visits = 4 WHERE home = 'eu' AND id = 0 RETURNING name")
	writer.requireCode("0A000", "CALL domicile.erase('people', 'eu', 0); INSERT INTO accounts VALUES ('br', 40, 0)")
	writer.requireRows("Grace", "SELECT name FROM people WHERE home = 'eu' AND id = 0")
}

func testPersonalUniqueness(t *testing.T, open func(*testing.T, string) client) {
	results := runConcurrently(openMany(t, open, 8), func(i int) string {
		return fmt.Sprintf("INSERT INTO people VALUES ('eu', %d, NULL, 'contested', 0) RETURNING phone", 100+i)
	})
	require.ElementsMatch(t, strings.Fields("contested"+strings.Repeat(" 23505", 7)), results)
}

func testIndexBuild(t *testing.T, open func(*testing.T, string) client) {
	builder, writer := open(t, "eu-a-1"), open(t, "br-b-2")
	builder.query("CREATE TABLE parcels (home region, id bigint, depot int, PRIMARY KEY (home, id))")
	builder.query("INSERT INTO parcels SELECT h, i, i % 7 FROM generate_series(1, 1200) i, (VALUES ('eu'), ('br')) homes(h)")
	builder.requireCode("23505", "CREATE UNIQUE INDEX parcels_by_depot ON parcels (home, depot)")
	writer.continueSession(builder)

	built := make(chan error, 1)
	go func() {
		_, err := builder.queryAvailable("CREATE INDEX parcels_by_depot ON parcels (home, depot)")
		built <- err
	}()
	for i := 0; len(built) == 0; i++ {
		writer.query(fmt.Sprintf("UPDATE parcels SET depot = %d WHERE home = 'br' AND id = %d", i%7, 1+i*37%1200))
	}
	require.NoError(t, <-built)
	writer.continueSession(builder)
	require.Contains(t, writer.query("EXPLAIN SELECT id FROM parcels WHERE home = 'br' AND depot = 1"), "parcels_by_depot")
	for depot := range 7 {
		const selectIDs = "SELECT id FROM parcels WHERE home = 'br' AND depot %s = %d ORDER BY id"
		writer.requireRows(writer.query(fmt.Sprintf(selectIDs, "+ 0", depot)), fmt.Sprintf(selectIDs, "", depot))
	}
}

func testSchemaChange(t *testing.T, open func(*testing.T, string) client) {
	owner, user := open(t, "eu-a-1"), open(t, "eu-c-1")
	const define = "CREATE OR REPLACE FUNCTION get_answer() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN %d; END $$"
	for expected := range 3 {
		owner.query(fmt.Sprintf(define, expected))
		var answer int
		require.NoError(t, user.QueryRow(t.Context(), "SELECT get_answer()").Scan(&answer))
		require.Equal(t, expected, answer)
	}

	owner.query("CREATE TABLE widened (home region, id int, label varchar(5), PRIMARY KEY (home, id))")
	for id, change := range []string{"ALTER id TYPE bigint", "ALTER label TYPE text", "DROP label, ADD label personal.text", "ADD note text"} {
		user.continueSession(owner)
		_, err := user.Exec(t.Context(), "INSERT INTO widened (home, id, label) VALUES ($1, $2, $3)", "eu", id, "text") // pgx prepares it once
		require.NoError(t, err, "before %s", change)
		owner.query("ALTER TABLE widened " + change)
	}
	user.requireRows("3|text", "SELECT id, label FROM widened WHERE home = 'eu' AND label IS NOT NULL")
}
