package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestLimitsOfPersonalValues(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "br"}, NodesPerZone: 2, MemoryMiB: 1024}})
	setup := connect(t, cluster, "eu")
	setup.query(`CREATE TABLE riders (id int PRIMARY KEY, name personal.text, picture personal.text);
		CREATE TABLE trips (rider_id int REFERENCES riders, id int, visits int, picture personal.text, PRIMARY KEY (rider_id, id));
		CREATE TABLE cards (id int PRIMARY KEY, rider_id int CONSTRAINT cards_data_subject REFERENCES riders, holder personal.text)`)
	setup.query(`INSERT INTO riders SELECT id FROM generate_series(1, 10000) id; UPDATE riders SET name = 'name-' || id;
		INSERT INTO trips SELECT 1, id, 0 FROM generate_series(1, 70) id`)
	picture := "'" + strings.Repeat("x", 1<<20) + "'"
	setup.query("UPDATE riders SET picture = " + picture + " WHERE id = 1")
	openSession := func(t *testing.T, region string) client {
		c := connect(t, cluster, region)
		c.continueSession(setup)
		return c
	}
	const copyPicture = "UPDATE trips SET picture = (SELECT picture FROM riders WHERE id = 1)"

	t.Run("a new value counts for each row", func(t *testing.T) {
		openSession(t, "eu").requireCode("54000", "UPDATE trips SET picture = "+picture)
		openSession(t, "eu").requireCode("54000", "CALL domicile.erase('riders', 'eu', 2); UPDATE trips SET picture = "+picture)
	})
	t.Run("a copied value counts for each row", func(t *testing.T) {
		for _, region := range []string{"eu", "br"} {
			openSession(t, region).requireCode("54000", copyPicture)
			openSession(t, region).requireCode("54000", "INSERT INTO cards SELECT -g, id, picture FROM riders, generate_series(1, 70) g WHERE id = 1")
		}
	})
	t.Run("a computed value takes session memory", func(t *testing.T) {
		openSession(t, "eu").requireCode("53200", "UPDATE riders SET name = name || "+picture+" WHERE id <= 600")
	})
	t.Run("a bulk copy commits from abroad", func(t *testing.T) {
		home, abroad := openSession(t, "eu"), openSession(t, "br")
		abroad.query("INSERT INTO cards SELECT id, id, name FROM riders")
		home.continueSession(abroad)
		home.requireRows("10000", "SELECT count(*) FROM cards WHERE holder = 'name-' || id")
	})

	for _, bounds := range []string{"1 AND 35", "36 AND 70"} {
		setup.query(fmt.Sprintf("%s WHERE id BETWEEN %s", copyPicture, bounds))
	}
	t.Run("a kept value counts for each row", func(t *testing.T) {
		for _, region := range []string{"eu", "br"} {
			c := openSession(t, region)
			c.requireCode("54000", "UPDATE trips SET visits = 1")
			c.requireCode("54000", "DO $$ BEGIN FOR i IN 1..70 LOOP UPDATE trips SET visits = visits + 1 WHERE rider_id = 1 AND id = i; END LOOP; END $$")
			c.query("UPDATE trips SET visits = 1 WHERE id <= 8")
		}
	})
	t.Run("the kept values of a few rows count", func(t *testing.T) {
		const columnCount = 18
		c, columns := openSession(t, "eu"), ""
		for i := range columnCount {
			columns += fmt.Sprintf(", picture_%d personal.text", i)
		}
		c.query("CREATE TABLE albums (id int PRIMARY KEY, visits int" + columns + ")")
		for id := range 4 {
			c.query(fmt.Sprintf("INSERT INTO albums VALUES (%d, 0%s)", id, strings.Repeat(", repeat('x', 1000000)", columnCount)))
		}
		abroad := connect(t, cluster, "br")
		abroad.continueSession(c)
		for _, c := range []client{c, abroad} {
			c.requireCode("54000", "UPDATE albums SET visits = 1")
			c.requireCode("54000", "UPDATE albums SET visits = 1 WHERE id IN (0, 1, 2, 3)")
			c.requireCode("54000", "DO $$ BEGIN FOR i IN 0..3 LOOP UPDATE albums SET visits = visits + 1 WHERE id = i; END LOOP; END $$")
			c.query("UPDATE albums SET visits = 1 WHERE id = 0")
			c.query("UPDATE albums SET visits = 2 WHERE id IN (0, 1)")
		}
	})
	t.Run("a backfill divides its rows by their values", func(t *testing.T) {
		c := openSession(t, "eu")
		c.query("ALTER TABLE trips ADD COLUMN rank float8 DEFAULT random()")
		c.requireRows("70|70", "SELECT count(rank), count(*) FILTER (WHERE picture IS NOT NULL) FROM trips")
		c.query("UPDATE trips SET picture = NULL")
	})
}
