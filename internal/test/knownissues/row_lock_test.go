package knownissues

import (
	"cmp"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

// These cases are races, because an election discards the row locks, and because no view shows that a session waits for one.

// lockQueueDelay lets a request that has been sent reach the queue of its lock.
const lockQueueDelay = 500 * time.Millisecond

// createLockTable creates a table of home eu whose rows 1 and 2 have n = 0. It returns two sessions in eu.
func createLockTable(c *cluster, table string) (first, second session) {
	c.t.Helper()
	first = c.openSession("eu")
	first.runSQL("CREATE TABLE " + table + " (home region, id int, n int, PRIMARY KEY (home, id))")
	first.runSQL("INSERT INTO " + table + " VALUES ('eu', 1, 0), ('eu', 2, 0)")
	return first, c.openSession("eu")
}

func formatRowLock(table string, id int, mode string) string {
	return fmt.Sprintf("SELECT n FROM %s WHERE home = 'eu' AND id = %d FOR %s", table, id, mode)
}

// updateLockedRow commits n = 1 in row 1 of table, so the snapshot of that row's next holder must advance.
func updateLockedRow(s session, table string) {
	s.cluster.t.Helper()
	s.runSQL("BEGIN", formatRowLock(table, 1, "UPDATE"), "UPDATE "+table+" SET n = 1 WHERE home = 'eu' AND id = 1", "COMMIT")
}

// startLockWait sends requests, of which one waits for a lock. The channel gets their error.
func (s session) startLockWait(requests ...string) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := s.trySQL(requests...)
		result <- err
	}()
	time.Sleep(lockQueueDelay)
	return result
}

func deadlockRowAndAdvisoryLock(c *cluster) string {
	const lockKey, setTimeout = "SELECT pg_advisory_xact_lock(945)", "SET statement_timeout = '4s'"
	first, second := createLockTable(c, "mixed_locks")
	lockRow := formatRowLock("mixed_locks", 1, "UPDATE")
	first.runSQL("BEGIN", lockRow)
	second.runSQL("BEGIN", lockKey)
	firstResult := first.startLockWait(setTimeout, lockKey, "ROLLBACK")
	_, secondError := second.trySQL(setTimeout, lockRow, "ROLLBACK")
	firstError := <-firstResult
	if getServerError(firstError).Code == "40P01" || getServerError(secondError).Code == "40P01" {
		return ""
	}
	return describeRaceErrors("57014", firstError, secondError)
}

func skipRowWithDependentLock(c *cluster) string {
	first, second := createLockTable(c, "tasks")
	createLockTable(c, "task_owners")
	first.runSQL(`CREATE FUNCTION claim_task() RETURNS int LANGUAGE plpgsql AS $$ DECLARE task_id int; BEGIN
		SELECT id INTO task_id FROM tasks WHERE home = 'eu' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;
		PERFORM n FROM task_owners WHERE home = 'eu' AND id = task_id FOR UPDATE;
		RETURN task_id;
	END $$`)
	first.runSQL("BEGIN", "SELECT claim_task()")
	_, err := second.trySQL("SET lock_timeout = '1s'", "BEGIN", "SELECT claim_task()", "ROLLBACK")
	return describeRaceErrors("55P03", err)
}

// runWithRowLimit sends query as JDBC sends executeUpdate. pgconn has no parameter for the row limit of an Execute message.
func (s session) runWithRowLimit(query string) error {
	frontend := s.Frontend()
	for _, message := range []pgproto3.FrontendMessage{&pgproto3.Parse{Query: query}, &pgproto3.Bind{}, &pgproto3.Execute{MaxRows: 1}, &pgproto3.Sync{}} {
		frontend.Send(message)
	}
	require.NoError(s.cluster.t, frontend.Flush())
	for {
		message, err := s.ReceiveMessage(s.cluster.t.Context())
		require.NoError(s.cluster.t, err)
		if _, isReady := message.(*pgproto3.ReadyForQuery); !isReady {
			continue
		} else if s.TxStatus() == 'E' {
			return fmt.Errorf("%q has failed", query)
		}
		return nil
	}
}

func lockAfterStatementWithRowLimit(c *cluster) string {
	holder, s := createLockTable(c, "wallets")
	s.runSQL("BEGIN")
	if err := s.runWithRowLimit("INSERT INTO wallets VALUES ('eu', 3, 0)"); err != nil {
		c.t.Log(err)
		return ""
	}
	updateLockedRow(holder, "wallets")
	_, err := s.trySQL(formatRowLock("wallets", 1, "UPDATE"), "UPDATE wallets SET n = 2 WHERE home = 'eu' AND id = 1", "COMMIT")
	return describeRaceErrors("40001", err)
}

// The trigger draws a value on the first snapshot, and none on the advanced one.
func lockAfterConditionalDraw(c *cluster) string {
	const update = "UPDATE switches SET n = 1 WHERE home = 'eu' AND id = 2"
	holder, s := createLockTable(c, "switches")
	holder.runSQL(`CREATE TABLE switch_events (id serial PRIMARY KEY);
		CREATE FUNCTION record_switch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO switch_events DEFAULT VALUES; RETURN NULL; END';
		CREATE TRIGGER record_switch AFTER UPDATE ON switches FOR EACH ROW WHEN (NEW.n <> OLD.n) EXECUTE FUNCTION record_switch()`)
	lockRow := formatRowLock("switches", 1, "UPDATE")
	s.runSQL("BEGIN", update)
	holder.runSQL("BEGIN", lockRow, update, "COMMIT")
	_, err := s.trySQL(lockRow, "ROLLBACK")
	return describeRaceErrors("40001", err)
}

func lockAfterHolderWithGlobalToken(c *cluster) string {
	holder, s := createLockTable(c, "budgets")
	holder.runSQL("CREATE TABLE global.currencies (id int PRIMARY KEY)")
	lockRow := formatRowLock("budgets", 1, "UPDATE")
	s.runSQL("BEGIN", "INSERT INTO budgets VALUES ('eu', 3, 0)")
	holder.runSQL("INSERT INTO global.currencies VALUES (1) ON CONFLICT DO NOTHING", "BEGIN", lockRow, "COMMIT")
	_, err := s.trySQL(lockRow, "UPDATE budgets SET n = 1 WHERE home = 'eu' AND id = 1", "COMMIT")
	return describeRaceErrors("72000", err)
}

func lockAfterReadOfCutOffHome(c *cluster) string {
	holder, s := createLockTable(c, "wallets")
	s.runSQL("BEGIN", "SELECT count(*) FROM wallets WHERE home = 'us'")
	c.isolateNodes("eu")
	updateLockedRow(holder, "wallets")
	_, err := s.trySQL("SET statement_timeout = '5s'", formatRowLock("wallets", 1, "UPDATE"), "ROLLBACK")
	return describeRaceErrors("40001", err)
}

// The first waiter selects only row 2 before its wait, and both rows after it. By then the second waiter holds row 1.
func lockInOrderAcrossAdvance(c *cluster) string {
	const queryFormat = "SELECT id FROM seats WHERE home = 'eu' AND %s ORDER BY id FOR UPDATE"
	holder, firstWaiter := createLockTable(c, "seats")
	holder.runSQL("BEGIN", formatRowLock("seats", 2, "UPDATE"), "UPDATE seats SET n = 1 WHERE home = 'eu' AND id = 1")
	firstResult := firstWaiter.startLockWait("BEGIN", fmt.Sprintf(queryFormat, "id + n = 2"), "COMMIT")
	secondResult := c.openSession("eu").startLockWait("BEGIN", fmt.Sprintf(queryFormat, "id <= 2"), "COMMIT")
	_, err := holder.trySQL("COMMIT")
	return describeRaceErrors("40P01", err, <-firstResult, <-secondResult)
}

func shareLockBehindWaiter(c *cluster) string {
	holder, waiter := createLockTable(c, "tariffs")
	holder.runSQL("BEGIN", formatRowLock("tariffs", 1, "SHARE"))
	waiterResult := waiter.startLockWait("BEGIN", formatRowLock("tariffs", 1, "UPDATE"), "ROLLBACK")
	_, err := c.openSession("eu").trySQL("BEGIN", formatRowLock("tariffs", 1, "SHARE NOWAIT"), "ROLLBACK")
	holder.runSQL("ROLLBACK")
	return describeRaceErrors("55P03", cmp.Or(<-waiterResult, err))
}
