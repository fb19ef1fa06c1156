package e2e

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestSetvalCommitsWithItsTransaction(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	openSession := func(t *testing.T) client {
		session := connect(t, cluster, "eu-a")
		session.query("DROP TABLE IF EXISTS seeds, global.seeds; DROP SEQUENCE IF EXISTS numbers")
		session.query("CREATE SEQUENCE numbers; CREATE TABLE seeds (id int PRIMARY KEY); CREATE TABLE global.seeds (id int PRIMARY KEY)")
		session.query("SELECT nextval('numbers') FROM generate_series(1, 3)")
		return session
	}

	for _, table := range []string{"seeds", "global.seeds"} {
		for _, arguments := range []string{"100000", "2", "1, false"} {
			t.Run(fmt.Sprintf("no session sees setval(%s) of a discarded attempt on %s", arguments, table), func(t *testing.T) {
				session, insert := openSession(t), "INSERT INTO "+table+" VALUES (-1)"
				_, err := session.queryAcrossWrite(cluster, insert+"; SELECT setval('numbers', "+arguments+"), nextval('numbers');"+barrierStatement,
					insert+", (nextval('numbers'))")
				require.Equal(t, "23505", getCode(err))
				session.requireRows("4|5", "SELECT max(id), nextval('numbers') FROM "+table)
			})
		}
	}

	t.Run("the draws of a discarded attempt do not make a forward call rewind", func(t *testing.T) {
		session, insert := openSession(t), "INSERT INTO seeds VALUES (-1)"
		_, err := session.queryAcrossWrite(cluster, insert+"; SELECT setval('numbers', 100000), nextval('numbers');"+barrierStatement, insert)
		require.Equal(t, "23505", getCode(err))
		_, err = session.queryAcrossWrite(cluster, "SELECT setval('numbers', 10); INSERT INTO seeds VALUES (nextval('numbers'));"+barrierStatement,
			"INSERT INTO seeds SELECT nextval('numbers') FROM generate_series(1, 20)")
		require.NoError(t, err)
		session.requireRows("21|t", "SELECT count(*), max(id) < nextval('numbers') FROM seeds WHERE id > 0")
		session.requireRows("100000|100001", "SELECT setval('numbers', 100000), nextval('numbers')")
	})

	t.Run("a skip within the gateway's reservation leaves no further gap", func(t *testing.T) {
		session := openSession(t)
		for range 2 {
			session.requireRows("-1", `SELECT nextval('numbers') FROM generate_series(1, 100);
				SELECT setval('numbers', nextval('numbers') + 1) - nextval('numbers')`)
			session.requireRows("-1", "SELECT currval('numbers') - nextval('numbers')")
		}
	})

	t.Run("neither a second call nor an error leaves a gap", func(t *testing.T) {
		const draws = "SELECT nextval('numbers') FROM generate_series(1, 100);"
		session := openSession(t)
		session.requireRows("1102|1103", "SELECT setval('numbers', 1000);"+draws+"SELECT setval('numbers', nextval('numbers') + 1), nextval('numbers')")
		session.requireCode("23505", "SELECT setval('numbers', 9000);"+draws+"INSERT INTO seeds VALUES (1), (1)")
		session.requireRows("9101", "SELECT nextval('numbers')")
	})

	t.Run("values stay consecutive after a load", func(t *testing.T) {
		session := openSession(t)
		for _, base := range []int{5000, 2000} {
			session.query(fmt.Sprintf(`DELETE FROM seeds; INSERT INTO seeds VALUES (%d); SELECT setval('numbers', max(id)) FROM seeds;
				INSERT INTO seeds SELECT nextval('numbers') FROM generate_series(1, 300)`, base))
			session.requireRows(fmt.Sprintf("%d|%d", base+300, base+301), "SELECT max(id), nextval('numbers') FROM seeds")
		}
	})

	t.Run("the gateway dies between the commit and the publication", func(t *testing.T) {
		session, observer, us := openSession(t), connect(t, cluster, "eu-b"), connect(t, cluster, "us-a")
		session.query("CREATE SEQUENCE rewound; SELECT setval('rewound', 500)")
		require.NoError(t, cluster.Delay(t.Context(), "us", 400*time.Millisecond))
		var group sync.WaitGroup
		group.Go(func() {
			// The gateway publishes the calls only after the schema change, which leaves time to kill it.
			_, _ = session.queryAvailable(`CREATE TABLE migrated (id int); SELECT setval('numbers', 1000000500), setval('rewound', 7);
				INSERT INTO seeds VALUES (1)`)
		})
		waitUntil(t, "the homed record has committed", func() bool { return observer.query("SELECT nextval('numbers') > 1000000500") == "t" })
		_, err := cluster.Kill("eu-a")
		require.NoError(t, err)
		group.Wait()
		require.NoError(t, cluster.Heal(t.Context()))
		observer.requireRows("8", "SELECT nextval('rewound')")
		waitUntil(t, "another gateway has published the call", func() bool { return us.query("SELECT nextval('numbers'), pg_sleep(0.2)") == "1000000501|" })
		observer.requireRows("1|9", "SELECT id, nextval('rewound') FROM seeds")
	})
}
