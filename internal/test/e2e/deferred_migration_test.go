package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// Each call takes a lock and then sleeps in its first dry run, so the migration lands between that and the commit.
func TestDeferredCallFollowsANewSignatureOfItsRoutine(t *testing.T) {
	t.Parallel()
	c := connect(t, devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}}), "eu")
	const definition = `CREATE PROCEDURE credit(p_amount %s) LANGUAGE sql AS $$
		SELECT pg_advisory_lock(1); SELECT pg_sleep(%d); INSERT INTO credits VALUES (p_amount::text) $$`
	c.query("CREATE TABLE credits (amount text)")
	for _, types := range [][3]string{{"numeric", "bigint", "5"}, {"real", "float8", "0.1"}} {
		c.query(fmt.Sprintf(definition, types[0], 3))
		c.query("CALL domicile.defer('credit', '" + types[2] + "')")
		waitUntil(t, "an attempt sleeps", func() bool {
			return c.query("SELECT pg_try_advisory_xact_lock(1)") == "f"
		})
		c.query("DROP PROCEDURE credit; " + fmt.Sprintf(definition, types[1], 0))
		c.awaitEmptyQueues()
		c.requireRows("", "SELECT error_message FROM domicile.deferred_calls")
		c.requireRows(types[2], "DELETE FROM credits RETURNING amount")
		c.query("DROP PROCEDURE credit")
	}
}

func TestOnlyAnErasureThatRunsExcludesOtherHomes(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}}})
	c := connect(t, cluster, "eu")
	c.query(`CREATE TABLE riders (home region, id bigint, name personal.text, balance bigint, PRIMARY KEY (home, id));
		CREATE FUNCTION erase_rider() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN CALL domicile.erase('riders', NEW.home, NEW.id); RETURN NULL; END $$;
		CREATE TRIGGER erase_rider AFTER UPDATE OF balance ON riders FOR EACH ROW WHEN (NEW.balance = 0) EXECUTE FUNCTION erase_rider();
		CREATE PROCEDURE pay() LANGUAGE sql AS $$
			UPDATE riders SET balance = balance - 1 WHERE home = 'eu' AND id = 1; UPDATE riders SET balance = balance + 1 WHERE home = 'us' AND id = 1 $$`)
	c.query("INSERT INTO riders VALUES ('eu', 1, 'Ada', 30), ('us', 1, NULL, 30)")
	c.query("CALL domicile.defer('pay')")
	c.awaitEmptyQueues()
	c.requireRows("29;31", "SELECT balance FROM riders ORDER BY home")

	// The dry runs of concurrent payments miss the erasure that their replays reach.
	var payers errgroup.Group
	for range 8 {
		payer := connect(t, cluster, "eu")
		payers.Go(func() (err error) {
			for err == nil {
				_, err = payer.queryAvailable("CALL pay()")
			}
			if getCode(err) == "0A000" {
				return nil
			}
			return err
		})
	}
	require.NoError(t, payers.Wait())
	c.requireRows("1|Ada", "SELECT balance, name FROM riders WHERE home = 'eu'")
	c.query("UPDATE riders SET balance = 0 WHERE home = 'eu'")
	c.requireRows("0|NULL", "SELECT balance, name FROM riders WHERE home = 'eu'")
}

func TestSlowDeferredCallOutlastsTruncationsOfItsTable(t *testing.T) {
	t.Parallel()
	c := connect(t, devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}}), "eu")
	c.query(`CREATE TABLE staging (id int); CREATE TABLE reports (row_count bigint);
		CREATE PROCEDURE report() LANGUAGE sql AS $$ SELECT pg_sleep(3); INSERT INTO reports SELECT count(*) FROM staging $$`)
	c.query("CALL domicile.defer('report')")
	waitUntil(t, "the call has run", func() bool {
		c.query("TRUNCATE staging")
		time.Sleep(time.Second)
		return c.query("SELECT count(*) FROM reports") == "1"
	})
}
