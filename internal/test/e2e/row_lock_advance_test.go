package e2e

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// waitUntilLocked returns once another session holds the row of query FOR UPDATE.
func (c client) waitUntilLocked(query string) {
	waitUntil(c.t, "the row is locked", func() bool {
		_, err := c.tryQuery("BEGIN;" + query + " FOR KEY SHARE NOWAIT")
		c.query("ROLLBACK")
		return getCode(err) == "55P03"
	})
}

// queryWithRowLimit sends query as JDBC's executeUpdate and asyncpg's fetchrow do.
func (c client) queryWithRowLimit(portal, query string) {
	frontend := c.PgConn().Frontend()
	for _, message := range []pgproto3.FrontendMessage{
		&pgproto3.Parse{Query: query}, &pgproto3.Bind{DestinationPortal: portal}, &pgproto3.Execute{Portal: portal, MaxRows: 1}, &pgproto3.Sync{},
	} {
		frontend.Send(message)
	}
	require.NoError(c.t, frontend.Flush())
	for isReady := false; !isReady; {
		message, err := c.PgConn().ReceiveMessage(c.t.Context())
		require.NoError(c.t, err)
		_, isReady = message.(*pgproto3.ReadyForQuery)
	}
	require.EqualValues(c.t, 'T', c.PgConn().TxStatus(), query)
}

func formatAccountQuery(id int) string {
	return fmt.Sprintf("SELECT balance FROM accounts WHERE home = 'eu' AND id = %d", id)
}

func startAccountCluster(t *testing.T) *devtest.Cluster {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	connect(t, cluster, "eu").query(`CREATE TABLE accounts (home region, id int, balance int, PRIMARY KEY (home, id));
		INSERT INTO accounts SELECT 'eu', id, 0 FROM generate_series(1, 4) id`)
	return cluster
}

func TestSnapshotAdvancesAfterARowLock(t *testing.T) {
	t.Parallel()
	cluster := startAccountCluster(t)
	lockAccount := formatAccountQuery(1) + " FOR UPDATE"
	connect(t, cluster, "eu").query(`CREATE TABLE global.rates (id int PRIMARY KEY); CREATE TABLE events (id serial PRIMARY KEY, copy bigint);
		CREATE FUNCTION record_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO events DEFAULT VALUES; UPDATE events SET copy = id WHERE id = currval('events_id_seq'); RETURN NULL; END $$;
		CREATE TRIGGER record_event AFTER UPDATE ON accounts FOR EACH ROW WHEN (NEW.id = 4 AND NEW.balance <> OLD.balance) EXECUTE FUNCTION record_event()`)
	// commitHolder sets the balance of the locked account to 1, and that of otherID to otherBalance.
	commitHolder := func(holder client, otherID, otherBalance int) {
		holder.query("BEGIN;" + lockAccount)
		holder.query(fmt.Sprintf("UPDATE accounts SET balance = CASE id WHEN 1 THEN 1 ELSE %d END WHERE home = 'eu' AND id IN (1, %d); COMMIT", otherBalance, otherID))
	}
	run := func(name string, test func(t *testing.T, holder, s client)) {
		t.Run(name, func(t *testing.T) {
			holder := connect(t, cluster, "eu-a")
			holder.query("UPDATE accounts SET balance = 0 WHERE home = 'eu'; DELETE FROM events")
			test(t, holder, connect(t, cluster, "eu-b"))
		})
	}
	const incrementAndCommit = "UPDATE accounts SET balance = 2 WHERE home = 'eu' AND id = 1; COMMIT"
	const listOthers = "SELECT balance FROM accounts WHERE home = 'eu' AND id > 1 ORDER BY id"

	for _, query := range []string{"INSERT INTO events DEFAULT VALUES", "INSERT INTO events DEFAULT VALUES RETURNING id", formatAccountQuery(2), listOthers, listOthers + " FOR SHARE"} {
		run("after a row limit in "+query, func(_ *testing.T, holder, s client) {
			s.query("BEGIN")
			s.queryWithRowLimit("", query)
			commitHolder(holder, 3, 5)
			s.requireRows("1", lockAccount)
			s.query(incrementAndCommit)
		})
	}
	run("after a cursor WITH HOLD", func(_ *testing.T, holder, s client) {
		s.query("BEGIN; DECLARE held CURSOR WITH HOLD FOR " + formatAccountQuery(2) + "; FETCH ALL held; CLOSE held")
		commitHolder(holder, 3, 5)
		s.requireRows("1", lockAccount)
		s.query(incrementAndCommit)
	})
	run("not past a change of a fetched row", func(_ *testing.T, holder, s client) {
		s.query("BEGIN")
		s.queryWithRowLimit("", listOthers)
		commitHolder(holder, 2, 5)
		s.requireCode("40001", lockAccount)
	})
	run("not while a portal has unsent rows", func(_ *testing.T, holder, s client) {
		s.query("BEGIN")
		s.queryWithRowLimit("open", listOthers)
		commitHolder(holder, 3, 5)
		s.requireRows("0", lockAccount)
		s.requireRows("0;0", "FETCH ALL FROM open")
		s.requireCode("40001", incrementAndCommit)
	})

	for name, test := range map[string]struct {
		balance            int
		expectedEventCount string
	}{"fewer draws": {5, "1|1"}, "more draws": {0, "2|2"}} {
		run("after an earlier statement with "+name, func(_ *testing.T, holder, s client) {
			s.query(fmt.Sprintf("BEGIN; UPDATE accounts SET balance = %d WHERE home = 'eu' AND id = 4", test.balance))
			commitHolder(holder, 4, 5)
			s.requireRows("1", lockAccount)
			s.query(incrementAndCommit)
			s.requireRows(test.expectedEventCount, "SELECT count(*), count(copy) FROM events")
		})
	}
	run("without undoing the functions of its request", func(_ *testing.T, holder, s client) {
		s.query("BEGIN; SELECT nextval('events_id_seq')")
		commitHolder(holder, 3, 5)
		s.requireRows("1", "SELECT pg_advisory_xact_lock(1), set_config('application_name', 'kept', true); INSERT INTO events DEFAULT VALUES;"+lockAccount)
		s.requireRows("kept|t", "SELECT current_setting('application_name'), currval('events_id_seq') = (SELECT id FROM events)")
		holder.requireRows("f", "SELECT pg_try_advisory_xact_lock(1)")
		s.query(incrementAndCommit)
	})

	run("to a global position", func(_ *testing.T, holder, s client) {
		s.query("BEGIN; INSERT INTO events DEFAULT VALUES")
		holder.query("INSERT INTO global.rates VALUES (1)")
		holder.query("BEGIN;" + lockAccount)
		holder.query("COMMIT")
		s.query(lockAccount)
		s.query(incrementAndCommit)
	})

	run("or fails with the error of a cut-off home", func(t *testing.T, holder, s client) {
		s.query("BEGIN; SELECT count(*) FROM accounts WHERE home = 'us'")
		require.NoError(t, cluster.Cut(t.Context(), "eu", ""))
		commitHolder(holder, 3, 5)
		s.requireCode("55R01", lockAccount)
	})
}

func TestDeadlockOfRowAndAdvisoryLocks(t *testing.T) {
	t.Parallel()
	cluster := startAccountCluster(t)
	lockRow := func(id int) string { return formatAccountQuery(id) + " FOR UPDATE" }
	lockKey := func(key int) string { return fmt.Sprintf("SELECT pg_advisory_xact_lock(%d)", key) }
	type block struct{ gateway, held, awaited string }
	for name, test := range map[string]struct {
		blocks                []block
		expectedDeadlockCount int
	}{
		"two blocks": {[]block{{"eu-a", lockRow(1), lockKey(1)}, {"eu-b", lockKey(1), lockRow(1)}}, 1},
		"through another region and a block without advisory locks": {[]block{
			{"eu-a", lockKey(1), lockRow(1)}, {"eu-b", lockRow(1), lockRow(2)}, {"eu-c", lockRow(2), lockKey(2)}, {"us", lockKey(2), lockKey(1)},
		}, 1},
		"no cycle": {[]block{{"eu-a", lockKey(1), lockRow(1)}, {"eu-b", lockRow(1), lockKey(2)}, {"us", lockKey(2), "SELECT pg_sleep(3)"}}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var sessions []client
			for index, block := range test.blocks {
				sessions = append(sessions, connect(t, cluster, block.gateway))
				sessions[index].query("SET lock_timeout = '30s'")
				sessions[index].query("BEGIN;" + block.held)
			}
			codes := make(chan string)
			for index, session := range sessions {
				go func() {
					_, err := session.tryQuery(test.blocks[index].awaited)
					_, _ = session.tryQuery("ROLLBACK")
					codes <- getCode(err)
				}()
			}
			counts := map[string]int{}
			for range sessions {
				counts[<-codes]++
			}
			require.Equal(t, test.expectedDeadlockCount, counts["40P01"], counts)
			require.Equal(t, len(sessions)-test.expectedDeadlockCount, counts[getCode(nil)], counts)
		})
	}
}

func TestDeadlockOfARepeatedRoutine(t *testing.T) {
	t.Parallel()
	cluster := startAccountCluster(t)
	lockAccount := formatAccountQuery(1) + " FOR UPDATE"
	worker, other := connect(t, cluster, "eu"), connect(t, cluster, "eu")
	worker.query(`CREATE FUNCTION lock_by_balance() RETURNS void LANGUAGE plpgsql AS $$ DECLARE lock_key int; BEGIN
		lock_key := (` + lockAccount + `); PERFORM pg_advisory_xact_lock(lock_key); END $$`)
	worker.query("SET lock_timeout = '15s'")
	worker.query("BEGIN;" + formatAccountQuery(2))
	// The first run of the routine has the outdated balance, so only its repetition waits for the advisory lock.
	other.query("SET lock_timeout = '15s'")
	other.query("BEGIN;" + lockAccount)
	other.query("UPDATE accounts SET balance = 1 WHERE home = 'eu' AND id = 1; COMMIT")
	other.query("BEGIN; SELECT pg_advisory_xact_lock(1)")
	codes := make(chan string, 2)
	runAndRollBack := func(session client, text string) {
		_, err := session.tryQuery(text)
		_, _ = session.tryQuery("ROLLBACK")
		codes <- getCode(err)
	}
	go runAndRollBack(worker, "SELECT lock_by_balance()")
	connect(t, cluster, "eu").waitUntilLocked(formatAccountQuery(1))
	runAndRollBack(other, lockAccount)
	require.ElementsMatch(t, []string{"40P01", getCode(nil)}, []string{<-codes, <-codes})
}
