package knownissues

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

// formatList formats each number from 1 to count, and joins the results.
func formatList(format, separator string, count int) string {
	items := make([]string, count)
	for i := range items {
		items[i] = fmt.Sprintf(format, i+1)
	}
	return strings.Join(items, separator)
}

// repeatInBackground calls operation in a loop until stop is called.
func repeatInBackground(operation func()) (stop func()) {
	var isStopped atomic.Bool
	var group sync.WaitGroup
	group.Go(func() {
		for !isStopped.Load() {
			operation()
			time.Sleep(20 * time.Millisecond)
		}
	})
	return func() {
		isStopped.Store(true)
		group.Wait()
	}
}

// probeCommit returns the error of a block that runs requests, and commits after another session's concurrentRequest.
func probeCommit(c *cluster, concurrentRequest string, requests ...string) string {
	s, other := c.openSession("eu"), c.openSession("eu")
	return describeError(retryOperation(func() error {
		s.runSQL(append([]string{"BEGIN"}, requests...)...)
		other.runSQL(concurrentRequest)
		_, err := s.trySQL("COMMIT")
		return err
	}, "40001"))
}

func resumeImportWithoutKey(c *cluster) string {
	s, path := c.openSession("eu"), filepath.Join(c.t.TempDir(), "contacts.csv")
	s.runSQL("CREATE TABLE contacts (id serial PRIMARY KEY, label text, phone personal.text)")
	arguments := []string{"import", "--url", c.GetNode("eu").SQLURL, "--table", "contacts", "--name", "contacts", path}
	require.NoError(c.t, os.WriteFile(path, []byte("label,phone\nwork,mistyped\n"), 0o600))
	c.runCommand(arguments...)
	require.NoError(c.t, os.WriteFile(path, []byte("label,phone\nwork,corrected\n"), 0o600))
	var isReported bool
	c.waitUntil("the second import ends", func() bool {
		output, err := c.tryCommand(arguments...)
		isReported = strings.Contains(output, "differs")
		return err == nil || isReported
	})
	if phone := s.runSQL("SELECT phone FROM contacts"); !isReported && phone != "corrected" {
		return "the import succeeded, and the phone is " + phone
	}
	return ""
}

func reuseKeyOfAnotherRole(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE payments (id int PRIMARY KEY); CREATE ROLE mailer; CREATE ROLE billing; GRANT INSERT ON payments TO mailer, billing")
	s.runSQL("SET ROLE mailer", "SET domicile.idempotency_key = 'trip-42'", "INSERT INTO payments VALUES (1)")
	return describeError(retryOperation(func() error {
		_, err := s.trySQL("SET ROLE billing", "SET domicile.idempotency_key = 'trip-42'", "INSERT INTO payments VALUES (2)")
		return err
	}))
}

func setSequenceIntoReservedValues(c *cluster) string {
	eu, us := c.openSession("eu"), c.openSession("us")
	eu.runSQL("CREATE SEQUENCE invoice_numbers")
	us.continueSession(eu)
	firstValue := us.runSQL("SELECT nextval('invoice_numbers')")
	// Rapid draws make the gateway reserve more values than it uses.
	euValue := c.openSession("eu-b").runSQL("SELECT max(nextval('invoice_numbers')) FROM generate_series(1, 100)")
	eu.runSQL("SELECT setval('invoice_numbers', " + euValue + " + 1)")
	us.continueSession(eu)
	if us.runSQL("SELECT nextval('invoice_numbers')") == firstValue {
		return "us drew " + firstValue + " twice"
	}
	return ""
}

func setSequenceBeforeConflict(c *cluster) string {
	const query = "SELECT nextval('seed_ids') > 100000"
	s, other := c.openSession("eu"), c.openSession("eu")
	s.runSQL("CREATE TABLE seeds (id int PRIMARY KEY); CREATE SEQUENCE seed_ids")
	result := make(chan string, 1)
	go func() {
		result <- s.probeSQL("INSERT INTO seeds VALUES (1); SELECT setval('seed_ids', 100000), nextval('seed_ids'); SELECT pg_sleep(3)")
	}()
	pollCondition(probeTimeout, func() bool { return other.runSQL(query) == "t" })
	other.runSQL("INSERT INTO seeds VALUES (1) ON CONFLICT DO NOTHING")
	if violation := <-result; violation != "" && other.runSQL(query) == "t" {
		return "setval took effect after " + violation
	}
	return ""
}

func lockAfterCatalogRead(c *cluster) string {
	s, other := c.openSession("eu"), c.openSession("eu")
	s.runSQL("CREATE TABLE jobs (id serial PRIMARY KEY)")
	var expectedID, actualID string
	require.NoError(c.t, retryOperation(func() (err error) {
		s.runSQL("BEGIN", "SELECT count(*) FROM pg_tables")
		other.runSQL("DROP TABLE IF EXISTS unrelated; CREATE TABLE unrelated (id int)")
		expectedID = other.runSQL("SELECT pg_advisory_xact_lock(29); INSERT INTO jobs DEFAULT VALUES RETURNING id")
		if actualID, err = s.trySQL("SELECT pg_advisory_xact_lock(29)", "SELECT max(id) FROM jobs", "COMMIT"); getServerError(err).Code == "40001" {
			actualID, err = expectedID, nil // A refusal is no wrong answer.
		}
		return err
	}))
	if actualID != expectedID {
		return "the holder misses the previous holder's row"
	}
	return ""
}

func restartIdentityInItsStatement(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE parcels (id int PRIMARY KEY)")
	s.runSQL("INSERT INTO parcels VALUES (1)")
	s.runSQL("ALTER TABLE parcels ADD n int GENERATED BY DEFAULT AS IDENTITY, ALTER n RESTART 100000")
	if s.runSQL("SELECT n >= 100000 FROM parcels") == "t" {
		return "the existing row was numbered after the RESTART"
	}
	return ""
}

func commitAfterRolledBackSetRole(c *cluster) string {
	s, other := c.openSession("eu"), c.openSession("eu")
	s.runSQL("CREATE TABLE missing_roles (name text PRIMARY KEY)")
	runBlock := func() error {
		other.runSQL("DROP ROLE IF EXISTS auditor")
		s.runSQL("BEGIN", "SAVEPOINT attempt")
		if err := s.Exec(c.t.Context(), "SET ROLE auditor").Close(); getServerError(err).Code != "22023" {
			require.Error(c.t, err)
			s.runSQL("ROLLBACK")
			return err
		}
		other.runSQL("CREATE ROLE auditor")
		_, err := s.trySQL("ROLLBACK TO attempt", "INSERT INTO missing_roles VALUES ('auditor')", "COMMIT")
		return err
	}
	// A single 40001 may come from the background work of an earlier case.
	var err error
	pollCondition(time.Minute, func() bool {
		err = retryOperation(runBlock, "40001")
		return getServerError(err).Code != "40001"
	})
	switch {
	case err == nil:
		return "the block committed after the role was created"
	case getServerError(err).Code == "40001":
		return ""
	}
	return describeError(err)
}

func changeUnfetchedCursorRow(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE pages (id int PRIMARY KEY, n int)")
	s.runSQL("INSERT INTO pages SELECT id, 0 FROM generate_series(1, 100) id")
	return probeCommit(c, "UPDATE pages SET n = n + 1 WHERE id = 100",
		"DECLARE page CURSOR FOR SELECT * FROM pages ORDER BY id", "FETCH 1 FROM page", "UPDATE pages SET n = 1 WHERE id = 1")
}

func resendAfterUnknownStatement(c *cluster) string {
	const setKey, insert = "SET domicile.idempotency_key = 'debit-1'", "INSERT INTO debits VALUES (100)"
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE debits (amount int)")
	require.NoError(c.t, retryOperation(func() error {
		s.runSQL(setKey)
		require.Equal(c.t, "26000", getServerError(s.ExecPrepared(c.t.Context(), "unknown", nil, nil, nil).Read().Err).Code)
		return s.ExecParams(c.t.Context(), insert, nil, nil, nil, nil).Read().Err
	}))
	violation := s.probeSQL(setKey + ";" + insert)
	if strings.HasPrefix(violation, "23505") {
		return ""
	}
	return cmp.Or(violation, "the write committed twice")
}

func showTokenBeforeLargeOutput(c *cluster) string {
	const show = "SHOW domicile.session_token"
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE visits (id int)")
	var results []*pgconn.Result
	require.NoError(c.t, retryOperation(func() (err error) {
		results, err = s.Exec(c.t.Context(), "INSERT INTO visits VALUES (1) RETURNING current_setting('timezone');"+show+"; SELECT repeat('x', 200000)").ReadAll()
		return err
	}))
	if string(results[1].Rows[0][0]) != s.runSQL(show) {
		return "the token does not cover the write"
	}
	return ""
}

func readFoundAfterConversionError(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL(`CREATE FUNCTION get_found() RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
		SELECT word INTO n FROM unnest(ARRAY['abc']) word; RETURN NULL;
		EXCEPTION WHEN invalid_text_representation THEN RETURN FOUND; END $$`)
	return s.runSQL("SELECT 'FOUND is ' || nullif(get_found(), true)")
}

func sleepAfterCopy(c *cluster) string {
	// Load can make the COPY's own steps time out, so only a persistent 57014 shows that the query has a timeout.
	violation := c.openSessionWithTimeout("eu", 3*time.Second).probePersistentError(time.Minute, "COPY (SELECT 1) TO STDOUT; SELECT pg_sleep(4)", "57014")
	if strings.HasPrefix(violation, "57014") {
		return ""
	}
	return cmp.Or(violation, "the query outlasted statement_timeout")
}

func castUnassignedRow(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL(`CREATE TABLE pairs (a int PRIMARY KEY, b int);
		CREATE FUNCTION format_pair() RETURNS text LANGUAGE plpgsql AS 'DECLARE r pairs%ROWTYPE; BEGIN RETURN r::text; END'`)
	return s.runSQL("SELECT 'the text is ' || format_pair()")
}

func sendWholeTransactionWithSleep(c *cluster) (violation string) {
	const update = "UPDATE counters SET n = n + 1 RETURNING n"
	s, other := c.openSession("eu"), c.openSession("eu")
	s.runSQL("CREATE TABLE counters (id int PRIMARY KEY, n int)")
	s.runSQL("INSERT INTO counters VALUES (1, 0)")
	defer repeatInBackground(func() { _, _ = other.trySQL(update) })()
	pollCondition(10*time.Second, func() bool {
		violation = s.probeSQL(update+"; SELECT pg_sleep(0.2); SHOW timezone", "40001")
		return violation != ""
	})
	return violation
}

func copyWithForceQuoteDuringDDL(c *cluster) (violation string) {
	s, other := c.openSession("eu"), c.openSession("us")
	other.runSQL("CREATE TABLE exports (id int PRIMARY KEY)")
	s.continueSession(other)
	columnCount := 0
	defer repeatInBackground(func() {
		columnCount++
		_, _ = other.trySQL(fmt.Sprintf("ALTER TABLE exports ADD column_%d int", columnCount))
	})()
	for deadline := time.Now().Add(10 * time.Second); violation == "" && time.Now().Before(deadline); {
		violation = s.probeSQL("COPY (SELECT * FROM exports) TO STDOUT (FORMAT csv, FORCE_QUOTE (id))")
	}
	return violation
}

func readResultBeforeSync(c *cluster) string {
	const update = "UPDATE totals SET n = n + 1 RETURNING n"
	s, other := c.openSession("eu"), c.openSession("eu")
	s.runSQL("CREATE TABLE totals (id int PRIMARY KEY, n int)")
	s.runSQL("INSERT INTO totals VALUES (1, 0)")
	return describeError(retryOperation(func() error {
		pipeline := s.StartPipeline(c.t.Context())
		pipeline.SendQueryParams(update, nil, nil, nil, nil)
		pipeline.SendFlushRequest()
		require.NoError(c.t, pipeline.Flush())
		result, err := pipeline.GetResults()
		if err == nil {
			_, err = result.(*pgconn.ResultReader).Close()
		}
		other.runSQL(update)
		require.NoError(c.t, pipeline.Sync())
		return cmp.Or(err, pipeline.Close())
	}, "40001"))
}

func writeAfterRolledBackGlobalWrite(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE entries (id int PRIMARY KEY); CREATE TABLE global.fees (id int PRIMARY KEY)")
	return s.probeSQL("BEGIN; SAVEPOINT a; INSERT INTO global.fees VALUES (1); ROLLBACK TO a; INSERT INTO entries VALUES (1); COMMIT")
}

// The query reads 1,000,000,000 ranges, so it times out on any machine.
func selectByLongInLists(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE stock (id int PRIMARY KEY, a int, b int, c int); CREATE INDEX ON stock (a, b, c)")
	s.runSQL("INSERT INTO stock SELECT g, g, g, g FROM generate_series(1, 10) g")
	query := fmt.Sprintf("SELECT * FROM stock WHERE a IN (%s) AND b IN (%[1]s) AND c IN (%[1]s)", formatList("%d", ",", 1000))
	return c.openSessionWithTimeout("eu", probeTimeout).probeSQL(query, "57014")
}

// JDBC sends this statement for {? = call add_one(?)}.
func callFunctionWithVoidParameter(c *cluster) string {
	const voidOID, int4OID = 2278, 23
	s := c.openSession("eu")
	s.runSQL("CREATE FUNCTION add_one(operand int) RETURNS int LANGUAGE sql AS 'SELECT operand + 1'")
	return describeError(retryOperation(func() error {
		return s.ExecParams(c.t.Context(), "SELECT * FROM add_one($1, $2) AS result", [][]byte{nil, []byte("4")}, []uint32{voidOID, int4OID}, nil, nil).Read().Err
	}))
}

func describeTableColumn(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE products (id int PRIMARY KEY)")
	var description *pgconn.StatementDescription
	require.NoError(c.t, retryOperation(func() (err error) {
		description, err = s.Prepare(c.t.Context(), "", "SELECT id FROM products", nil)
		return err
	}))
	if description.Fields[0].TableOID == 0 {
		return "RowDescription has no table OID"
	}
	return ""
}

func loadTableDuringUnrelatedDDL(c *cluster) string {
	c.openSession("eu").runSQL("CREATE TABLE branches (id int PRIMARY KEY)")
	return probeCommit(c, "DROP TABLE IF EXISTS unrelated; CREATE TABLE unrelated (id int)", "TRUNCATE branches", "INSERT INTO branches VALUES (1)")
}

func reflectBooleanDefault(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE flags (id int PRIMARY KEY, is_set boolean DEFAULT 'true')")
	if text := s.runSQL("SELECT column_default FROM information_schema.columns WHERE table_name = 'flags' AND column_name = 'is_set'"); text != "true" {
		return "column_default is " + text
	}
	return ""
}

func insertUUIDThatEndsInItsKey(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE devices (id int PRIMARY KEY, token personal.uuid)")
	return s.probeSQL("INSERT INTO devices VALUES (1, '00000000-0000-0000-0000-000000000001')")
}

func lockInOppositeOrders(c *cluster) string {
	sessions := []session{c.openSessionWithTimeout("eu", probeTimeout), c.openSessionWithTimeout("eu", probeTimeout)}
	for i, s := range sessions {
		s.runSQL(fmt.Sprintf("SELECT pg_advisory_lock(%d)", i))
	}
	var violations [2]string
	var group sync.WaitGroup
	for i, s := range sessions {
		group.Go(func() { violations[i] = s.probeSQL(fmt.Sprintf("SELECT pg_advisory_lock(%d)", 1-i), "57014") })
	}
	group.Wait()
	for i, violation := range violations {
		// Under load a lock can expire, which closes its session and ends the deadlock.
		if violation == "" || strings.HasPrefix(violation, "40P01") || sessions[i].IsClosed() {
			return ""
		}
	}
	return strings.Join(violations[:], "; ")
}
