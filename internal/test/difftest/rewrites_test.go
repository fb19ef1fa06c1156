package difftest

import (
	_ "embed"
	"strings"
)

// compareCursors checks that a cursor runs its query as it is written, with all parentheses.
func compareCursors(c *comparison) {
	b := newBuilder(22)
	for range 100 * *scale {
		template := selectOne(b, "{bool} IS NULL", "{bool} IS NOT TRUE", "{bool} IN (false)", "{bool} = ANY (ARRAY[false])",
			"{bool} BETWEEN false AND {bool}", "{bool} IS NOT DISTINCT FROM {bool}", "{timestamp} AT TIME ZONE ('Asia/' || 'Tokyo')")
		c.compare(newSimpleRequest("BEGIN; DECLARE results NO SCROLL CURSOR FOR SELECT " + b.expandTemplate(template, 1) + "; FETCH ALL results; COMMIT"))
	}
}

// compareRepeatedLiterals checks that a string literal gets a type for each comparison that it is a part of.
func compareRepeatedLiterals(c *comparison) {
	b := newBuilder(23)
	c.runSetup("CREATE TABLE offers (id int PRIMARY KEY, d date, ts timestamp, tz timestamptz, n numeric, f real, t text, c char(3))")
	c.runSetup(`INSERT INTO offers VALUES (1, '2024-06-01', '2024-06-01 09:00', '2024-06-01 07:00Z', 1.0, 16777216, '01', '1'),
		(16777217, '2024-06-02', '2024-06-01 12:00', NULL, 2, 1, '1 ', '2')`)
	for range 150 * *scale {
		literals, operands := []string{"'1'", "'01'", "'1 '", "'16777217'"}, []string{"id", "id::int8", "n", "f", "t", "c", "2"}
		if b.sampleChance(50) {
			literals, operands = []string{"'2024-06-01 12:00'", "'2024-06-01 09:00+02'"}, []string{"d", "ts", "tz", "t", "d + interval '6 hours'"}
		}
		condition := strings.NewReplacer("L", selectOne(b, literals...), "X", selectOne(b, operands...), "Y", selectOne(b, operands...)).Replace(
			selectOne(b, "L between X and Y", "L not between symmetric X and Y", "L in (X, Y)", "L not in (X, Y)", "(L, 1) in ((X, 1), (Y, 1))"))
		c.compare(newSimpleRequest(selectOne(b, "SELECT id FROM offers WHERE "+condition, "SELECT "+condition+" FROM offers GROUP BY "+condition)))
	}
}

//go:embed testdata/rewrites.sql
var rewritesSQL string

// compareRewrites covers statements that Domicile runs in another form than the written one.
func compareRewrites(c *comparison) { c.compareLines(rewritesSQL) }

//go:embed testdata/settings.sql
var settingsSQL string

// compareSettings covers settings that change within a transaction that is sent whole.
func compareSettings(c *comparison) {
	c.compareLines(settingsSQL)
	b := newBuilder(24)
	for range 150 * *scale {
		r := request{protocol: selectOne(b, simpleQuery, pipeline)}
		for range 2 + b.IntN(6) {
			r.statements = append(r.statements, statement{sql: selectOne(b,
				"BEGIN", "COMMIT", "SET TimeZone = 'Asia/Tokyo'", "SET LOCAL TimeZone = 'America/Lima'", "RESET TimeZone", "SHOW TimeZone",
				"SELECT *, seen_at::text FROM visits", "UPDATE visits SET day = seen_at RETURNING *", "DELETE FROM visits RETURNING *",
				"INSERT INTO visits VALUES (1, '2024-01-01 20:00') RETURNING *",
				"SELECT set_config('lock_timeout', '7s', false)", "SELECT current_setting('lock_timeout')", "SET lock_timeout = '8s'", "SHOW lock_timeout",
				selectOne(b, "ROLLBACK", "SET TRANSACTION READ ONLY", "SAVEPOINT s", "ROLLBACK TO s", "SELECT missing"),
			)})
		}
		if c.compare(r).errorCode != "" || b.sampleChance(50) {
			c.compare(newSimpleRequest("COMMIT"))
		}
	}
}
