package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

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

	t.Run("a rolled-back error of the schema is verified", func(t *testing.T) {
		c, other := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-a")
		c.query("CREATE TABLE probes (id int)")
		for i, probe := range []func(){
			func() { c.requireCode("42P01", "SELECT * FROM created_0") },
			func() { c.requireCode("42P01", "DROP TABLE created_1") },
			func() {
				_, err := c.Prepare(t.Context(), "", "SELECT * FROM created_2")
				require.Equal(t, "42P01", getCode(err))
			},
			func() { c.requireCode("22P02", "INSERT INTO probes VALUES ('text')") },
		} {
			for _, expectedCode := range []string{"<nil>", "40001"} {
				c.query("BEGIN; SAVEPOINT probe")
				probe()
				c.query("ROLLBACK TO probe; INSERT INTO probes VALUES (1)")
				if expectedCode == "40001" {
					other.query(fmt.Sprintf("CREATE TABLE created_%d (id int)", i))
				}
				c.requireCode(expectedCode, "COMMIT")
			}
		}
	})

	t.Run("a lock keeps the snapshot of an empty global table", func(t *testing.T) {
		c, other := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-a")
		c.query("CREATE TABLE global.flags (id int PRIMARY KEY)")
		c.requireRows("0", "BEGIN; SELECT count(*) FROM global.flags")
		other.query("INSERT INTO global.flags VALUES (1)")
		c.query("SELECT pg_advisory_xact_lock(1)")
		c.requireRows("0", "SELECT count(*) FROM global.flags")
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
