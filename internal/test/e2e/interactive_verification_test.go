package e2e

import (
	"testing"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestInteractiveVerification(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, RTT: devcluster.RTTNone}})

	t.Run("a row that a called function has changed fails the statement", func(t *testing.T) {
		c := connect(t, cluster, "eu-a")
		c.query(`CREATE TABLE trips (id int PRIMARY KEY, fare int); INSERT INTO trips VALUES (1, 1);
			CREATE FUNCTION raise_fare() RETURNS int LANGUAGE sql AS $$ UPDATE trips SET fare = fare + 1 RETURNING fare $$;
			CREATE FUNCTION delete_trip() RETURNS int LANGUAGE sql AS $$ DELETE FROM trips RETURNING fare $$`)
		for _, function := range []string{"raise_fare", "delete_trip"} {
			c.query("BEGIN; UPDATE trips SET fare = 2 * fare; UPDATE trips SET fare = 2 * fare")
			c.requireCode("27000", "UPDATE trips SET fare = "+function+"()")
			c.query("ROLLBACK")
		}
	})

	t.Run("a primary key commits after ROLLBACK TO", func(t *testing.T) {
		c := connect(t, cluster, "eu-a")
		c.query("CREATE TABLE unkeyed (id int); INSERT INTO unkeyed VALUES (1)")
		c.query("BEGIN; ALTER TABLE unkeyed ADD PRIMARY KEY (id); SAVEPOINT probe; SELECT * FROM unkeyed; ROLLBACK TO probe")
		c.query("COMMIT")
		c.requireRows("1", "SELECT id FROM unkeyed")
		c.requireCode("23505", "INSERT INTO unkeyed VALUES (1)")
	})
}
