package e2e

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

var lockGateways = []string{"eu-a-1", "eu-a-2", "eu-b-1", "eu-c-2"}

// runConcurrentBlocks runs blockCount blocks at each of lockGateways. A block sends first, and then the result of buildLast for its last rows.
func runConcurrentBlocks(t *testing.T, cluster *devtest.Cluster, blockCount int, first string, buildLast func(rows string) string) {
	var workers errgroup.Group
	for _, name := range lockGateways {
		session := connect(t, cluster, name)
		workers.Go(func() error {
			for range blockCount {
				rows, err := session.tryQuery("BEGIN;" + first)
				if err == nil {
					_, err = session.tryQuery(buildLast(rows) + "; COMMIT")
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, workers.Wait())
}

func TestRowLocks(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, NodesPerZone: 2, Capture: true}})
	connect(t, cluster, "eu").query(`CREATE TABLE wallets (home region, id int, balance int, owner personal.text, PRIMARY KEY (home, id));
		CREATE TABLE jobs (id int PRIMARY KEY, priority int); CREATE TABLE events (id serial PRIMARY KEY, number int UNIQUE);
		CREATE FUNCTION deposit() RETURNS int LANGUAGE plpgsql AS $$ DECLARE total int; BEGIN
			SELECT balance + 1 INTO total FROM wallets WHERE home = 'eu' AND id = 1 FOR UPDATE;
			UPDATE wallets SET balance = total WHERE home = 'eu' AND id = 1; RETURN total; END $$`)
	const first, second = " FROM wallets WHERE home = 'eu' AND id = 1 ", " FROM wallets WHERE home = 'eu' AND id = 2 "
	run := func(name string, test func(t *testing.T, a, b client)) {
		t.Run(name, func(t *testing.T) {
			a := connect(t, cluster, "eu-a-2")
			a.query(`DELETE FROM wallets WHERE home = 'eu'; DELETE FROM jobs; DELETE FROM events;
				INSERT INTO wallets VALUES ('eu', 1, 0, 'canary of a wallet'), ('eu', 2, 0, NULL); INSERT INTO jobs SELECT id, id % 7 FROM generate_series(1, 40) id`)
			test(t, a, connect(t, cluster, "eu-b-2"))
		})
	}

	for name, earlier := range map[string]string{
		"first statement":    "",
		"after a write":      "INSERT INTO events DEFAULT VALUES RETURNING id; SELECT set_config('application_name', 'payments', true);",
		"inside a savepoint": "SELECT priority FROM jobs WHERE id = 1; SAVEPOINT a; INSERT INTO events DEFAULT VALUES; ROLLBACK TO a;",
	} {
		run("increments never conflict: "+name, func(t *testing.T, a, _ client) {
			runConcurrentBlocks(t, cluster, 10, earlier+"SELECT owner"+first+"FOR UPDATE; SELECT balance"+first, func(rows string) string {
				balance, _ := strconv.Atoi(rows)
				return fmt.Sprintf("UPDATE wallets SET balance = %d, owner = 'canary of block %[1]d' WHERE home = 'eu' AND id = 1", balance+1)
			})
			a.requireRows("40", "SELECT balance"+first)
			require.Empty(t, listFilesWith(t, cluster.CaptureDirectory(), "canary of"))
		})
	}

	run("a routine locks and writes", func(t *testing.T, a, _ client) {
		runConcurrentBlocks(t, cluster, 10, "SELECT deposit()", func(rows string) string { return "INSERT INTO events (number) VALUES (" + rows + ")" })
		a.requireRows("40|40", "SELECT count(*), max(number) FROM events")
	})

	for _, claim := range []string{
		"SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
		"SELECT id FROM jobs ORDER BY priority, id LIMIT 1 FOR UPDATE SKIP LOCKED",
		"DELETE FROM jobs WHERE id = (SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id",
		"SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE",
	} {
		run(claim, func(t *testing.T, a, _ client) {
			runConcurrentBlocks(t, cluster, 10, claim, func(id string) string {
				return "DELETE FROM jobs WHERE id = " + id + "; INSERT INTO events (number) VALUES (" + id + ")"
			})
			a.requireRows("40|0", "SELECT count(*), (SELECT count(*) FROM jobs) FROM events")
		})
	}

	run("every region replays the skipped rows", func(t *testing.T, a, b client) {
		a.query("BEGIN; SELECT FROM jobs WHERE id IN (1, 3) FOR UPDATE")
		b.query("BEGIN")
		b.query("INSERT INTO wallets (home, id) SELECT 'us', id FROM (SELECT id FROM jobs ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED) free")
		b.query("COMMIT")
		abroad := connect(t, cluster, "us")
		abroad.continueSession(b)
		abroad.requireRows("2|4", "SELECT min(id), max(id) FROM wallets WHERE home = 'us'")
		abroad.requireRows("1", "BEGIN; SELECT id FROM jobs WHERE id = 1 FOR UPDATE NOWAIT")
	})

	run("strengths conflict as in PostgreSQL", func(t *testing.T, a, b client) {
		strengths := []string{"KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"}
		for heldIndex, conflicts := range []string{"---X", "--XX", "-XXX", "XXXX"} {
			a.query("ROLLBACK; BEGIN; SELECT" + first + "FOR " + strengths[heldIndex])
			for index, strength := range strengths {
				_, err := b.tryQuery("ROLLBACK; BEGIN; SELECT" + first + "FOR " + strength + " NOWAIT")
				require.Equal(t, conflicts[index] == 'X', getCode(err) == "55P03", "%s, %s: %v", strengths[heldIndex], strength, err)
			}
			b.query("ROLLBACK")
		}
	})

	run("savepoints", func(_ *testing.T, a, b client) {
		a.query("BEGIN; SAVEPOINT kept; SELECT" + first + "FOR UPDATE; RELEASE kept; SAVEPOINT undone; SELECT" + second + "FOR UPDATE")
		b.query("BEGIN; SET lock_timeout = 50; UPDATE jobs SET priority = 9 WHERE id = 1; SAVEPOINT attempt")
		b.requireCode("55P03", "SELECT deposit()")
		a.query("ROLLBACK TO undone")
		b.query("ROLLBACK TO attempt; RESET lock_timeout; SELECT" + second + "FOR UPDATE")
		b.query("COMMIT")
		b.requireRows("0|9", "SELECT balance, (SELECT priority FROM jobs WHERE id = 1)"+first)
	})

	run("an earlier result differs", func(_ *testing.T, a, b client) {
		b.requireRows("0", "BEGIN; SELECT balance"+first)
		a.query("BEGIN; SELECT deposit()")
		a.query("COMMIT")
		b.requireCode("40001", "SAVEPOINT attempt; SELECT deposit()")
		b.requireRows("0", "ROLLBACK TO attempt; SELECT balance"+first)
	})

	run("a value that is erased during the wait is not returned", func(t *testing.T, a, b client) {
		a.query("BEGIN; SELECT" + first + "FOR SHARE")
		var waiter errgroup.Group
		var owner string
		waiter.Go(func() (err error) {
			owner, err = b.tryQuery("BEGIN; SELECT owner FROM wallets WHERE home = 'eu' AND id IN (1, 2) ORDER BY id DESC FOR UPDATE")
			return err
		})
		eraser := connect(t, cluster, "eu-c-1")
		eraser.waitUntilLocked("SELECT" + second)
		eraser.query("CALL domicile.erase('wallets', 'eu', 1)")
		a.query("ROLLBACK")
		require.Equal(t, "40001", getCode(waiter.Wait()), "the snapshot precedes the erasure")
		require.NotContains(t, owner, "canary")
	})

	run("deadlock", func(t *testing.T, a, b client) {
		a.query("BEGIN; SELECT" + first + "FOR UPDATE")
		b.query("BEGIN; SELECT" + second + "FOR UPDATE")
		codes := make(chan string)
		for index, session := range []client{a, b} {
			go func() {
				_, err := session.tryQuery("SELECT" + []string{second, first}[index] + "FOR UPDATE")
				codes <- getCode(err)
			}()
		}
		require.ElementsMatch(t, []string{getCode(nil), "40P01"}, []string{<-codes, <-codes})
	})

	run("locks end with their connection or gateway", func(t *testing.T, a, b client) {
		a.query("BEGIN; SELECT" + first + "FOR UPDATE")
		require.NoError(t, a.Close(t.Context()))
		connect(t, cluster, "eu-c-2").query("BEGIN; SELECT" + second + "FOR UPDATE")
		_, err := cluster.Kill("eu-c-2")
		require.NoError(t, err)
		b.requireRows("2", "BEGIN; SELECT count(*) FROM (SELECT FROM wallets WHERE home = 'eu' FOR UPDATE) locked")
	})
}
