package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// Each statement has a wrong result in a program of version 2, which a replay must reproduce.
func TestVersion2KeepsItsPlans(t *testing.T) {
	const schema = `CREATE TABLE items (id int PRIMARY KEY, n int, first_day date, expires_at timestamp);
		CREATE FUNCTION list_prices(price numeric) RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT price; END';
		CREATE FUNCTION clear_item() RETURNS int LANGUAGE sql AS 'UPDATE items SET n = 0 WHERE id = 3 RETURNING n'`
	const rows = "INSERT INTO items VALUES (1, 1, '2024-06-01', '2024-06-01 09:00'), (2, 0, NULL, NULL), (3, 2, NULL, NULL)"
	// probe, if it is set, reads the effect of text.
	for _, c := range []struct{ text, probe, version2, current string }{
		{"SELECT generate_series(1, n) FROM items ORDER BY n LIMIT 1", "", "SELECT 0", "SELECT 1"},
		{"SELECT count(*) FROM (SELECT generate_series(1, n) FROM items ORDER BY n) s", "", "> 6", "> 3"},
		{"SELECT id FROM items WHERE '2024-06-01 12:00' BETWEEN first_day AND expires_at", "", "SELECT 1", "SELECT 0"},
		{"SELECT array_agg(DISTINCT n) FROM items", "", "{1,0,2}", "{0,1,2}"},
		{"SELECT count(*) FROM (SELECT items FROM items) s WHERE items IS NOT NULL", "", "> 3", "> 1"},
		{"SELECT nullif(first_day, expires_at) FROM items", "", "nullif:timestamp", "nullif:date"},
		{"ALTER TABLE items ALTER n SET DEFAULT 7, ALTER n DROP DEFAULT", "INSERT INTO items VALUES (4) RETURNING n", "> NULL", "> 7"},
		{"SELECT sum(n), sum(n::bigint) / 2 FROM items", "", "3 | 1\n", "3 | 1.5"},
		{"DO 'DECLARE i int; BEGIN SELECT id INTO STRICT i FROM items; EXCEPTION WHEN others THEN RAISE ''%'', FOUND; END'", "", ": f", ": t"},
		{"UPDATE items SET (n) = (SELECT DISTINCT ON (id > 0) id FROM items ORDER BY id > 0, id DESC)", "SELECT sum(n) FROM items", "> 3", "> 9"},
		{"DO 'DECLARE i int; BEGIN FOR i IN SELECT id FROM items FOR UPDATE LOOP UPDATE items SET n = n + 1; END LOOP; END'", "SELECT sum(n) FROM items", "> 12", "> 6"},
		{"SELECT FROM (SELECT id + 1 AS k, clear_item() FROM items) s WHERE k = 0", "SELECT sum(n) FROM items", "> 1", "> 3"},
		{"SELECT * FROM list_prices(1.5)", "", "> 2", "42804"},
		{"UPDATE items SET n = n + (SELECT clear_item()) WHERE id = 9", "SELECT sum(n) FROM items", "> 1", "> 3"},
	} {
		for expected, run := range map[string]func(*testDatabase, string) string{
			c.version2: (*testDatabase).replayAsVersion2,
			c.current:  func(d *testDatabase, text string) string { return d.sequenceScript(text) },
		} {
			d := newTestDatabaseAt(t, 4)
			d.mustExecute(schema)
			d.mustExecute(rows)
			outcome := run(d, c.text)
			if c.probe != "" {
				outcome = d.mustExecute(c.probe)
			}
			assert.Contains(t, outcome, expected, c.text)
		}
	}
}

func TestLiteralOfSeveralTypesStaysPersonal(t *testing.T) {
	d := newTestDatabaseAt(t, 4)
	d.mustExecute("CREATE TABLE people (id int PRIMARY KEY, name personal.text, photo personal.bytea, n int)")
	d.mustExecute("INSERT INTO people VALUES (1, 'canary-name', 'canary-photo')")
	assert.Equal(t, "UPDATE 1", d.mustExecute("UPDATE people SET n = 1 WHERE 'canary-photo' IN (name, photo)"))
}
