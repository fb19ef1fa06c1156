package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestRetryDrawsNoValueThatItsOwnSetvalRewound(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	for _, test := range []struct{ name, prefix, base, write, expectedRows string }{
		{"more draws before a rewind", "", "1", "INSERT INTO pending VALUES (4)", "4|4|4|3"},
		{"the same draws before a rewind", "", "1", "UPDATE pending SET id = id + 10", "3|3|3|3"},
		{"more draws before a forward setval", "", "900000", "INSERT INTO pending VALUES (4)", "4|4|4|900002"},
		{"more draws between two rewinds", "SELECT setval('numbers', 1, false);", "1", "INSERT INTO pending VALUES (4)", "4|4|4|3"},
	} {
		t.Run(test.name, func(t *testing.T) {
			session := connect(t, cluster, "eu-a")
			session.query("DROP TABLE IF EXISTS pending, invoices; DROP SEQUENCE IF EXISTS numbers")
			session.query("CREATE SEQUENCE numbers; CREATE TABLE pending (id int); CREATE TABLE invoices (number int); INSERT INTO pending VALUES (1), (2), (3)")
			_, err := session.queryAcrossWrite(cluster, test.prefix+"INSERT INTO invoices SELECT nextval('numbers') FROM pending;"+
				"SELECT setval('numbers', "+test.base+"), nextval('numbers');"+barrierStatement, test.write)
			require.NoError(t, err)
			session.requireRows(test.expectedRows, "SELECT count(*), count(DISTINCT number), max(number), nextval('numbers') FROM invoices")
		})
	}
}

func TestSetvalRepeatsNoValueByItself(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	// openSessions creates a sequence, from which us draws its first value.
	openSessions := func(t *testing.T) (eu, us client) {
		eu, us = connect(t, cluster, "eu-a"), connect(t, cluster, "us-a")
		eu.query("DROP TABLE IF EXISTS seeds; DROP SEQUENCE IF EXISTS numbers")
		eu.query("CREATE SEQUENCE numbers; CREATE TABLE seeds (id int PRIMARY KEY)")
		us.continueSession(eu)
		us.requireRows("1000000001", "SELECT nextval('numbers')")
		return eu, us
	}

	t.Run("within a gateway's reservation", func(t *testing.T) {
		eu, us := openSessions(t)
		drawer := connect(t, cluster, "eu-b")
		for index := range 2 {
			// Rapid draws make the gateway reserve more values than it uses.
			base := drawer.query("SELECT max(nextval('numbers')) + 1 FROM generate_series(1, 100)")
			eu.query("SELECT setval('numbers', " + base + ")")
			us.continueSession(eu)
			us.requireRows(fmt.Sprint(1000000002+index), "SELECT nextval('numbers')")
			eu.requireRows("1", "SELECT nextval('numbers') - "+base)
			drawer.requireRows("2", "SELECT nextval('numbers') - "+base)
		}
	})

	for name, text := range map[string]string{
		"an earlier request": "SELECT setval('numbers', currval('numbers') + 100)",
		"before a savepoint": "BEGIN; SELECT nextval('numbers'); SAVEPOINT a; SELECT setval('numbers', currval('numbers') + 100); COMMIT",
	} {
		t.Run("behind its region, with a draw from "+name, func(t *testing.T) {
			eu, us := openSessions(t)
			eu.query("SELECT max(nextval('numbers')) FROM generate_series(1, 100)")
			connect(t, cluster, "eu-b").query("SELECT max(nextval('numbers')) FROM generate_series(1, 5000)")
			eu.query(text)
			eu.requireRows("1", "SELECT -currval('numbers') + nextval('numbers')")
			us.continueSession(eu)
			us.requireRows("1000000002", "SELECT nextval('numbers')")
		})
	}

	for _, base := range []string{"1000000002", "1000000500"} {
		t.Run("below another region's own call, which no draw has followed", func(t *testing.T) {
			eu, us := openSessions(t)
			us.query("SELECT nextval('numbers'), nextval('numbers'), setval('numbers', " + base + ")")
			eu.continueSession(us)
			eu.requireRows("10|11", "SELECT setval('numbers', 10), nextval('numbers')")
			us.continueSession(eu)
			us.requireRows("1", "SELECT nextval('numbers') - "+base)
		})
	}

	t.Run("two rewinds after a draw, below an earlier call", func(t *testing.T) {
		eu, us := openSessions(t)
		eu.query("SELECT setval('numbers', 3000)")
		eu.requireRows("3001|10|20|21", "SELECT nextval('numbers'), setval('numbers', 10), setval('numbers', 20), nextval('numbers')")
		us.continueSession(eu)
		us.requireRows("1000000002", "SELECT nextval('numbers')")
	})

	t.Run("below the value of an earlier call", func(t *testing.T) {
		eu, us := openSessions(t)
		eu.query("SELECT nextval('numbers')")
		us.query("SELECT setval('numbers', 1000000001)")
		eu.continueSession(us)
		eu.requireRows("1|2", "SELECT setval('numbers', 1), nextval('numbers')")
		us.continueSession(eu)
		us.requireRows("1000000002", "SELECT nextval('numbers')")
	})

	for name, text := range map[string]string{
		"before its publication": "SELECT setval('numbers', nextval('numbers') + 10);" + barrierStatement,
		"after its draw":         "SELECT nextval('numbers');" + barrierStatement + "; SELECT setval('numbers', currval('numbers') + 10)",
	} {
		t.Run("with a concurrent higher call "+name, func(t *testing.T) {
			eu, _ := openSessions(t)
			_, err := eu.queryAcrossWrite(cluster, text, "SELECT setval('numbers', 100000)")
			require.NoError(t, err)
			eu.requireRows("t", "SELECT nextval('numbers') > 100000")
		})
	}

	t.Run("between two increments", func(t *testing.T) {
		eu, us := openSessions(t)
		for _, sign := range []string{"", "-"} {
			const draw = "SELECT abs(nextval('steps'))"
			eu.query("DROP SEQUENCE IF EXISTS steps; CREATE SEQUENCE steps INCREMENT " + sign + "50")
			for _, step := range [][3]string{
				{"1", "51", "50000000001"}, {"1000", "1050", "50000000100"}, {"2001", "2051", "50000000101"}, {"2060, false", "2060", "50000000160"},
			} {
				eu.query("SELECT setval('steps', " + sign + step[0] + ")")
				us.continueSession(eu)
				require.Equal(t, step, [3]string{step[0], eu.query(draw), us.query(draw)})
			}
		}
	})

	for name, base := range map[string]string{"fewer draws": "nextval('numbers') + 100", "a lower value": "(SELECT max(id) + 100 FROM seeds)"} {
		t.Run("in a retry with "+name, func(t *testing.T) {
			eu, us := openSessions(t)
			eu.query("INSERT INTO seeds VALUES (-1), (-2)")
			_, err := eu.queryAcrossWrite(cluster, "INSERT INTO seeds SELECT nextval('numbers') FROM seeds;"+
				"SELECT setval('numbers', "+base+"), nextval('numbers');"+barrierStatement, "DELETE FROM seeds WHERE id = -1")
			require.NoError(t, err)
			us.continueSession(eu)
			us.requireRows("1000000002", "SELECT nextval('numbers')")
		})
	}

	for name, test := range map[string]struct{ base, condition string }{
		"forward":  {"nextval('numbers') + 100", "> 5200"},
		"backward": {"1000", "= 1001"},
	} {
		t.Run(name+" after a draw at a gateway with an overtaken reservation", func(t *testing.T) {
			eu, us := openSessions(t)
			eu.query("SELECT max(nextval('numbers')) FROM generate_series(1, 100)")
			connect(t, cluster, "eu-b").query("SELECT max(nextval('numbers')) FROM generate_series(1, 5000)")
			eu.query("INSERT INTO seeds VALUES (nextval('numbers')); SELECT setval('numbers', " + test.base + ")")
			eu.requireRows("t", "SELECT nextval('numbers') "+test.condition)
			us.continueSession(eu)
			us.requireRows("1000000002", "SELECT nextval('numbers')")
		})
	}

	for name, test := range map[string]struct{ text, expectedCode string }{
		"after a statement that a concurrent write makes fail": {"INSERT INTO seeds VALUES (1); SELECT setval('numbers', 1), nextval('numbers');", "23505"},
		"a forward call before an unlock": {
			"INSERT INTO seeds VALUES (1); SELECT pg_advisory_lock(1), setval('numbers', 1500000000), pg_advisory_unlock(1), pg_sleep(0.01);", "23505",
		},
		"in a branch that a concurrent write skips": {
			"INSERT INTO seeds VALUES (2); SELECT setval('numbers', 1), nextval('numbers') WHERE NOT EXISTS (SELECT FROM seeds WHERE id = 1);", "<nil>",
		},
	} {
		t.Run(name, func(t *testing.T) {
			eu, us := openSessions(t)
			eu.query("SELECT nextval('numbers') FROM generate_series(1, 3)")
			_, err := eu.queryAcrossWrite(cluster, test.text+barrierStatement, "INSERT INTO seeds VALUES (1)")
			require.Equal(t, test.expectedCode, getCode(err))
			us.continueSession(eu)
			eu.requireRows("4", "SELECT nextval('numbers')")
			us.requireRows("1000000002", "SELECT nextval('numbers')")
		})
	}

	t.Run("after a timeout", func(t *testing.T) {
		eu, _ := openSessions(t)
		observer := connect(t, cluster, "eu-b")
		require.NoError(t, cluster.Delay(t.Context(), "us", 200*time.Millisecond))
		for index, suffix := range []string{"BEGIN; INSERT INTO seeds VALUES (1);", "INSERT INTO seeds VALUES (1);"} {
			base := (index + 1) * 1000
			isAppliedQuery := fmt.Sprint("SELECT nextval('numbers') > ", base)
			text := fmt.Sprintf("SELECT setval('numbers', %d), nextval('numbers'); %s", base, suffix)
			ticket := eu.fetchTicketByTimeout(text, func() { eu.requireRows("f", isAppliedQuery) })
			// The block never commits. The other transaction commits together with its setval, or neither does.
			status := observer.awaitFinalStatus(ticket)
			commitCount := map[string]string{"committed": "1", "aborted": "0"}[status]
			if observer.requireRows(commitCount, "SELECT count(*) FROM seeds"); index == 0 {
				require.Equal(t, "aborted", status)
			} else {
				observer.requireRows(commitCount, "SELECT ("+isAppliedQuery+")::int")
			}
			eu.requireRows(observer.query(isAppliedQuery), isAppliedQuery)
		}
	})
}
