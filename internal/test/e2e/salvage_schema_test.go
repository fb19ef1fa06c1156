package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/audit"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestSalvageLoadsNoRowsIntoTheSchemaOfALaterExport(t *testing.T) {
	t.Parallel()
	regions := []string{"eu", "us", "br"}
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: regions}})
	eu, us := connect(t, cluster, "eu"), connect(t, cluster, "us")
	eu.query("CREATE TABLE riders (home region, id int, name personal.text, phone personal.text, PRIMARY KEY (home, id))")
	eu.query("CREATE TABLE cities (home region, name text, PRIMARY KEY (home, name))")
	eu.query("INSERT INTO riders VALUES ('eu', 1, 'canary-name', 'canary-phone'); INSERT INTO cities VALUES ('eu', 'control-city')")
	us.continueSession(eu)
	us.requireRows("1", "SELECT count(*) FROM riders")
	applyFault(t, cluster.Kill, "eu")
	waitUntil(t, "us commits the migration", func() bool {
		_, err := us.tryQuery("ALTER TABLE riders DROP IF EXISTS phone; ALTER TABLE riders ADD IF NOT EXISTS tier text")
		return err == nil
	})
	us.query("INSERT INTO riders VALUES ('us', 2, NULL, 'basic')")
	applyFault(t, cluster.Kill, "us")
	applyFault(t, cluster.Kill, "br")
	newest, outdated := runSalvage(t, cluster, "us", listDataDirectories(cluster, "us-")), runSalvage(t, cluster, "eu", listDataDirectories(cluster, "eu-"))

	target := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: regions, Capture: true}})
	newest.runScript(target, "eu", "schema.sql")
	output, err := outdated.buildCommand(target, "eu", "eu/load.sql").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "table public.riders differs from that of this export")
	eu = connect(t, target, "eu")
	eu.requireRows("0|0", "SELECT (SELECT count(*) FROM riders), (SELECT count(*) FROM cities)")

	runSalvage(t, cluster, "eu", listDataDirectories(cluster, "eu-", "us-")).runScript(target, "eu", "eu/load.sql")
	require.NotContains(t, newest.runScript(target, "eu", "post-data.sql"), "ERROR")
	eu = connect(t, target, "eu")
	eu.requireRows("canary-name|NULL|NULL", "SELECT name, tier, obj_description('riders'::regclass, 'pg_class') FROM riders")
	us = connect(t, target, "us")
	us.continueSession(eu)
	us.requireRows("control-city", "SELECT name FROM cities")
	require.NoError(t, target.Down())
	for _, directory := range []string{target.GetNode("us").DataDirectory, target.CaptureDirectory()} {
		for text, isShared := range map[string]bool{"canary": false, "control-city": true} {
			paths, err := audit.ListFilesWith(directory, text)
			require.NoError(t, err)
			require.Equal(t, isShared, len(paths) > 0, "%s: %v", text, paths)
		}
	}
}

func TestSalvageKeepsAnIntactCounterBelowAnExplicitKey(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}}
	cluster := devtest.Start(t, devtest.Options{Settings: settings})
	c := connect(t, cluster, "eu")
	c.query("CREATE TABLE products (id serial PRIMARY KEY)")
	c.query("INSERT INTO products VALUES (DEFAULT), (2147483647)")
	applyFault(t, cluster.Kill, "eu")
	export, target := runSalvage(t, cluster, "eu", listDataDirectories(cluster, "eu-")), devtest.Start(t, devtest.Options{Settings: settings})
	require.Contains(t, export.report, "holds 2147483647, which is past its counter")
	for _, script := range []string{"schema.sql", "eu/load.sql", "post-data.sql"} {
		require.NotContains(t, export.runScript(target, "eu", script), "ERROR")
	}
	connect(t, target, "eu").requireRows("t", "INSERT INTO products DEFAULT VALUES RETURNING id > 1")
}

func TestSalvageLoadsPersonalValuesWithoutADataSubject(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}}
	cluster := devtest.Start(t, devtest.Options{Settings: settings})
	c := connect(t, cluster, "eu")
	c.query(`CREATE TABLE riders (home region, id int, name personal.text, PRIMARY KEY (home, id)); CREATE TABLE cities (id int PRIMARY KEY);
		CREATE TABLE trips (home region, rider_id int, id serial, city_id int REFERENCES cities, PRIMARY KEY (home, rider_id, id));
		CREATE TABLE drivers (id int PRIMARY KEY); CREATE TABLE shifts (driver_id int REFERENCES drivers, id int, note personal.text, PRIMARY KEY (driver_id, id))`)
	c.query(`INSERT INTO riders VALUES ('eu', 1, 'Ada Lovelace'); INSERT INTO trips VALUES ('eu', 1), ('eu', 2); INSERT INTO drivers VALUES (1); INSERT INTO shifts VALUES (1, 1, 'shift-note')`)
	c.query("ALTER TABLE trips ADD FOREIGN KEY (home, rider_id) REFERENCES riders NOT VALID")
	c.query("ALTER TABLE trips ADD note personal.text; DROP TABLE drivers CASCADE")
	c.query(`CREATE TABLE stops (home region, rider_id int, trip_id int, address personal.text, PRIMARY KEY (home, rider_id, trip_id), FOREIGN KEY (home, rider_id, trip_id) REFERENCES trips)`)
	c.query("UPDATE trips SET note = 'trip-note' WHERE home = 'eu'; INSERT INTO stops VALUES ('eu', 1, 1, 'first-address'), ('eu', 2, 2, 'second-address')")
	const selectConstraints = "SELECT conname, convalidated FROM pg_constraint WHERE contype = 'f' ORDER BY 1"
	expected := c.query(selectConstraints)
	applyFault(t, cluster.Kill, "eu")
	export, target := runSalvage(t, cluster, "eu", listDataDirectories(cluster, "eu-")), devtest.Start(t, devtest.Options{Settings: settings})
	for _, script := range []string{"schema.sql", "eu/load.sql", "post-data.sql"} {
		require.NotContains(t, export.runScript(target, "eu", script), "ERROR")
	}
	c = connect(t, target, "eu")
	c.requireRows(expected, selectConstraints)
	c.requireRows("shift-note", "SELECT note FROM shifts")
	c.requireCode("23503", "INSERT INTO trips VALUES ('eu', 3)")
	c.query("CALL domicile.erase('riders', 'eu', 1)")
	c.requireRows("1||;2|trip-note|second-address", "SELECT rider_id, coalesce(note, ''), coalesce(address, '') FROM trips JOIN stops USING (home, rider_id) WHERE home = 'eu' ORDER BY 1")
}

func TestSalvageLoadsTheRowsThatPrecedeALinkThatIsNotValid(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}}
	cluster := devtest.Start(t, devtest.Options{Settings: settings})
	c := connect(t, cluster, "eu")
	c.query(`CREATE TABLE riders (id int PRIMARY KEY, name personal.text); CREATE TABLE trips (rider_id int, id int, PRIMARY KEY (rider_id, id));
		CREATE TABLE profiles (id int PRIMARY KEY, phone personal.text)`)
	c.query("INSERT INTO riders VALUES (1, 'Ada Lovelace'); INSERT INTO trips VALUES (1, 1), (2, 1); INSERT INTO profiles VALUES (1, 'phone-one'), (2, 'phone-two')")
	c.query("ALTER TABLE trips ADD FOREIGN KEY (rider_id) REFERENCES riders NOT VALID")
	c.query("ALTER TABLE profiles ADD FOREIGN KEY (id) REFERENCES riders NOT VALID")
	const notes = "\"rider.\nnotes\""
	c.query(`CREATE TABLE stops (rider_id int REFERENCES riders, trip_id int, address personal.text, PRIMARY KEY (rider_id, trip_id),
		FOREIGN KEY (rider_id, trip_id) REFERENCES trips); CREATE TABLE ` + notes + ` (id int PRIMARY KEY, author personal.text NOT NULL, body text)`)
	c.query("INSERT INTO stops VALUES (1, 1, 'Baker Street'); INSERT INTO " + notes + " VALUES (1, 'Grace Hopper', repeat('x', 2000000))")
	c.query("CALL domicile.erase('" + notes + "', 'eu', 1)")
	applyFault(t, cluster.Kill, "eu")
	export, target := runSalvage(t, cluster, "eu", listDataDirectories(cluster, "eu-")), devtest.Start(t, devtest.Options{Settings: settings})
	for _, script := range []string{"schema.sql", "eu/load.sql", "post-data.sql"} {
		require.NotContains(t, export.runScript(target, "eu", script), "ERROR")
	}
	c = connect(t, target, "eu")
	c.requireRows("1|1;2|1", "SELECT * FROM trips ORDER BY 1")
	c.requireCode("23503", "INSERT INTO trips VALUES (3, 1)")
	c.requireRows("Baker Street", "SELECT address FROM stops")
	c.requireCode("23503", "INSERT INTO stops VALUES (1, 2)")
	c.requireRows("NULL|2000000", "SELECT author, length(body) FROM "+notes)
	c.requireCode("23502", "INSERT INTO "+notes+" VALUES (2)")
	c.query("CALL domicile.erase('riders', 'eu', 1)")
	c.requireRows("NULL", "SELECT address FROM stops")
	c.requireRows("1|;2|phone-two", "SELECT id, coalesce(phone, '') FROM profiles ORDER BY 1")
}

func TestSalvageLoadsARowWhoseTextExceedsTheLimitOfCopy(t *testing.T) {
	t.Parallel()
	const selectDocuments = "SELECT id, md5(body), state, coalesce(note, 'none'), author, history, signature FROM documents ORDER BY id"
	settings := devcluster.Settings{Regions: []string{"eu"}}
	cluster := devtest.Start(t, devtest.Options{Settings: settings})
	c := connect(t, cluster, "eu")
	// The enum gets another OID in the target.
	c.query("CREATE TABLE dropped (id int PRIMARY KEY); DROP TABLE dropped")
	c.query(`CREATE TYPE state AS ENUM ('open', 'signed');
		CREATE TABLE documents (home region, id int, body bytea, state state, note text, author personal.text, history state[], signature text, PRIMARY KEY (home, id))`)
	c.query("INSERT INTO documents VALUES ('eu', 1, 'small', 'open', '', 'Ada Lovelace'), ('eu', 2, repeat('x', 34000000)::bytea, 'signed', NULL, 'Grace Hopper')")
	c.query("UPDATE documents SET history = '{open,signed}', signature = domicile.disclose(author) WHERE home = 'eu' AND id = 2")
	c.query("CREATE TABLE scans (body bytea, history state[]); INSERT INTO scans SELECT body, history FROM documents WHERE id = 2")
	c.query("CREATE TABLE drivers (id int PRIMARY KEY, email personal.text, public_email text, scan personal.bytea)")
	c.query("INSERT INTO drivers VALUES (1, 'carol.cook@example.com', NULL, repeat('z', 5000000)::bytea)")
	c.query("UPDATE drivers SET public_email = domicile.disclose(email)")
	expected := c.query(selectDocuments)
	applyFault(t, cluster.Kill, "eu")
	export, target := runSalvage(t, cluster, "eu", listDataDirectories(cluster, "eu-")), devtest.Start(t, devtest.Options{Settings: settings})
	for _, script := range []string{"schema.sql", "eu/load.sql", "post-data.sql"} {
		require.NotContains(t, export.runScript(target, "eu", script), "ERROR")
	}
	c = connect(t, target, "eu")
	c.requireRows(expected, selectDocuments)
	c.requireRows("carol.cook@example.com|carol.cook@example.com|5000000", "SELECT email, public_email, length(scan) FROM drivers")
	c.requireRows("34000000|{open,signed}", "SELECT length(body), history::text FROM scans")
}

// Only the export of us knows that psql cannot read the row.
func TestSalvageImportsAnErasedRowIntoTheSchemaOfAnotherRegion(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu", "us"}}
	cluster := devtest.Start(t, devtest.Options{Settings: settings})
	c := connect(t, cluster, "us")
	c.query("CREATE TABLE riders (home region, id int, name personal.text NOT NULL, note personal.text, copy text, PRIMARY KEY (home, id))")
	c.query("INSERT INTO riders VALUES ('us', 1, 'Alan Turing', NULL)")
	c.query("CALL domicile.erase('riders', 'us', 1)")
	c.query(`UPDATE riders SET note = E'first line\n\\.\r\n\nit''s :last' WHERE home = 'us'`)
	c.query("UPDATE riders SET copy = domicile.disclose(note) WHERE home = 'us'")
	// This row exceeds the limit of a statement's text.
	c.query(`INSERT INTO riders VALUES ('us', 3, 'Grace Hopper', NULL, repeat('x', 9000000) || E'\n\\.\n')`)
	c.query("CALL domicile.erase('riders', 'us', 3)")
	// The child needs its parent before load.sql ends. The keys of trips start at the range of the second region.
	c.query(`CREATE TABLE drivers (home region, id int, note text, PRIMARY KEY (home, id));
		CREATE TABLE trips (home region, driver_id int, id bigserial, PRIMARY KEY (home, driver_id, id), FOREIGN KEY (home, driver_id) REFERENCES drivers)`)
	c.query(`INSERT INTO drivers VALUES ('us', 1, E'\n\\.\n'); INSERT INTO trips VALUES ('us', 1, 1), ('us', 1, 1000000001), ('us', 1, 1000000002)`)
	reader := connect(t, cluster, "eu")
	reader.continueSession(c)
	reader.requireRows("2", "SELECT count(*) FROM riders")
	applyFaultToAll(t, cluster.Kill, "eu", "us")
	eu, us := runSalvage(t, cluster, "eu", listDataDirectories(cluster, "eu-")), runSalvage(t, cluster, "us", listDataDirectories(cluster, "us-"))
	require.NotContains(t, us.report, "loses NOT NULL")
	target := devtest.Start(t, devtest.Options{Settings: settings})
	eu.runScript(target, "us", "schema.sql")
	us.runScript(target, "us", "us/load.sql")
	require.NotContains(t, eu.runScript(target, "us", "post-data.sql"), "ERROR")
	c = connect(t, target, "us")
	c.requireRows("1|t|first line\n\\.\r\n\nit's :last", "SELECT id, name IS NULL, note FROM riders WHERE home = 'us' AND copy = note")
	c.requireRows("3", "SELECT count(*) FROM trips WHERE home = 'us'")
	c.requireRows("t", "SELECT nextval('trips_id_seq') > 1000000002")
	c.requireRows("t|9000004", "SELECT name IS NULL, length(copy) FROM riders WHERE home = 'us' AND id = 3")
	c.requireCode("23502", "INSERT INTO riders VALUES ('us', 2, NULL, NULL)")
}

func TestSalvageSkipsTheKeysThatALostSetvalMayHaveSkipped(t *testing.T) {
	t.Parallel()
	settings := devcluster.Settings{Regions: []string{"eu"}}
	cluster := devtest.Start(t, devtest.Options{Settings: settings})
	c := connect(t, cluster, "eu")
	c.query(`CREATE SEQUENCE codes INCREMENT -1; CREATE TABLE products (home region, id serial, code int DEFAULT nextval('codes'), PRIMARY KEY (home, id))`)
	c.query("INSERT INTO products SELECT 'eu', id, -id FROM generate_series(1, 100) id; INSERT INTO products VALUES ('world', 200, NULL), ('eu', 2147483647, NULL)")
	// These keys are near the limit of their type, computed, of another stride, and of another range.
	c.query(`CREATE SEQUENCE narrow; CREATE SEQUENCE shifted; CREATE SEQUENCE odd INCREMENT 2; CREATE SEQUENCE low;
		CREATE TABLE entries (a smallint DEFAULT nextval('narrow'), b int DEFAULT 100 + nextval('shifted'), c int DEFAULT nextval('odd'), d bigint DEFAULT nextval('low'))`)
	c.query("INSERT INTO entries VALUES (32767, 100, 2, 1000000)")
	c.query("CREATE TABLE vouchers (id smallserial PRIMARY KEY); INSERT INTO vouchers SELECT generate_series(2, 32000, 100)")
	applyFault(t, cluster.Kill, "eu")
	export, target := runSalvage(t, cluster, "eu", listDataDirectories(cluster, "eu-")), devtest.Start(t, devtest.Options{Settings: settings})
	for _, script := range []string{"schema.sql", "world/load.sql", "eu/load.sql", "post-data.sql"} {
		require.NotContains(t, export.runScript(target, "eu", script), "ERROR")
	}
	c = connect(t, target, "eu")
	c.requireRows("201|-101", "INSERT INTO products VALUES ('eu') RETURNING id, code")
	c.requireRows("1", "INSERT INTO vouchers DEFAULT VALUES RETURNING id")
	c.requireRows("1|101|1|1", "INSERT INTO entries DEFAULT VALUES RETURNING *")
}
