package plan_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const personalSchema = `
CREATE TABLE people (
    home region, id bigint, name personal.text, phone personal.text, low personal.float8, high personal.float8, note text,
    PRIMARY KEY (home, id), UNIQUE (home, phone)
);
CREATE TABLE visits (
    home region, person_id bigint, id bigint, address personal.text,
    PRIMARY KEY (home, person_id, id), FOREIGN KEY (home, person_id) REFERENCES people (home, id)
);
INSERT INTO people VALUES ('eu', 1, 'canary b', 'canary 1', 1.5, 2, 'x'), ('eu', 2, 'canary a', 'canary 2', 3, 4, 'y'),
    ('eu', 3, 'canary a', NULL, NULL, NULL, NULL), ('us', 1, NULL, NULL, NULL, NULL, 'z')`

// Each pattern has one character for each literal: P if it must be personal, and - if it must not.
func TestPersonalParameterInference(t *testing.T) {
	d := newDatabase(t, personalSchema)
	for text, expected := range map[string]string{
		"SELECT 1 FROM people WHERE id = 1 AND name = 'a'":                                                           "--P",
		"SELECT id = 1 OR name = 'a' FROM people":                                                                    "-P",
		"SELECT name = 'a' || upper('b'), low + 1 > 2 FROM people":                                                   "PPPP",
		"SELECT coalesce(name, 'a'), CASE WHEN id = 1 THEN name ELSE 'b' END FROM people":                            "P-P",
		"SELECT CASE name WHEN 'a' THEN 1 ELSE 2 END FROM people":                                                    "P--",
		"SELECT name IN ('a', 'b'), name LIKE 'c', 'd' IN (SELECT name) FROM people":                                 "PPPP",
		"SELECT name = (SELECT 'a' || note FROM people WHERE id = 1) FROM people":                                    "P-",
		"SELECT name FROM people UNION ALL SELECT 'a'":                                                               "P",
		"SELECT domicile.disclose(length(name) + 1) + 2 FROM people":                                                 "P-",
		"SELECT name = ANY ('{a}'), (ARRAY[name, 'b'])[1], id = ANY ('{1}') FROM people":                             "PPP-",
		"SELECT name = ANY (ARRAY(SELECT note FROM people WHERE id = 1)) FROM people":                                "-",
		"SELECT lag(name, 1, 'a') OVER (), string_agg(name, 'b') OVER (ROWS 2 PRECEDING) FROM people":                "-PP-",
		"SELECT name = s FROM people, (SELECT lag(note, NULL, 'a') OVER () FROM people) t (s)":                       "P",
		"WITH RECURSIVE t (s) AS (SELECT 'a' UNION SELECT 'b' FROM t, people WHERE name = s) SELECT 1":               "PP-",
		"WITH RECURSIVE t (s) AS (SELECT 'a' UNION SELECT 'b' FROM t) SELECT name = s FROM people, t":                "PP",
		"SELECT string_agg(name, 'a') FROM people":                                                                   "P",
		"SELECT 'a'::personal.text":                                                                                  "P",
		"INSERT INTO visits SELECT 'eu', 1, n, s FROM (VALUES (1, 'a'), (2, 'b')) v (n, s)":                          "---P-P",
		"WITH t AS (SELECT 'a'::text AS s) UPDATE people SET name = s, note = 'b' FROM t":                            "P-",
		"UPDATE people SET (note, name) = (SELECT 'a', 'b')":                                                         "-P",
		"UPDATE people SET name = (SELECT max(s) FROM (VALUES ('a')) v (s))":                                         "P",
		"INSERT INTO people (home, id, name) VALUES ('eu', 1, 'a') ON CONFLICT (home, id) DO UPDATE SET phone = 'b'": "--PP",
	} {
		var actual strings.Builder
		for _, parameter := range d.mustCompile(text).parameters {
			actual.WriteString(map[bool]string{true: "P", false: "-"}[parameter.IsPersonal])
		}
		assert.Equal(t, expected, actual.String(), text)
	}
}

func TestPersonalTypeCheck(t *testing.T) {
	d := newDatabase(t, personalSchema)
	for _, text := range []string{
		"UPDATE people SET note = name",
		"UPDATE people SET note = length(name)::text",
		"UPDATE people SET note = coalesce(note, name)",
		"UPDATE people SET note = (SELECT name)",
		"UPDATE people SET note = (note IN (SELECT name))::text",
		"UPDATE people SET note = s FROM (SELECT name FROM people UNION ALL SELECT NULL) t (s)",
		"UPDATE people SET name = t.s, note = t.s FROM (SELECT 'a') t (s)",
		"UPDATE people SET note = (ARRAY[name])[1]",
		"UPDATE people SET note = (ARRAY[note])[length(name)]",
		"UPDATE people SET note = (ROW(name, note)).f1",
		"UPDATE people SET note = (SELECT array_agg(name)::text FROM people)",
		"UPDATE people SET note = (SELECT lead(note, 1, name) OVER () FROM people)",
		"UPDATE people SET note = (SELECT max(name) OVER () FROM people)",
		"UPDATE people SET note = (WITH RECURSIVE t (s) AS (SELECT name UNION ALL SELECT s FROM t) SELECT s FROM t)",
		"WITH RECURSIVE t (s) AS (SELECT note FROM people UNION ALL SELECT name FROM t, people) SELECT s FROM t",
		"SELECT lag(id, length(name)) OVER () FROM people",
		"SELECT unnest(ARRAY[name]) FROM people",
		"SELECT name = s FROM people, unnest(string_to_array('a', ',')) WITH ORDINALITY t (s, n)",
		"SELECT to_regclass(name) FROM people",
		"INSERT INTO visits SELECT home, id, low FROM people",
		"SELECT 1 FROM people p, LATERAL (SELECT 1 LIMIT p.low) t",
		"SELECT 1 FROM people, generate_series(1, length(name))",
	} {
		_, err := d.compile(text)
		assert.True(t, sqlerr.HasCode(err, sqlerr.InsufficientPrivilege), "%s: %v", text, err)
	}
}

func TestDefinitionsKeepPublicTextFromPersonalValues(t *testing.T) {
	d := newDatabase(t, personalSchema)
	scope := &plan.Scope{Catalog: d.catalog, ProgramVersion: d.getProgramVersion(), IsDefinition: true, ResolveVariable: func(names []string) (*plan.Variable, error) {
		return map[string]*plan.Variable{
			"shared":   {Name: "shared", Type: value.NewType(value.Text)},
			"declared": {Name: "declared", Slot: 1, Type: value.Type{Kind: value.Text, IsPersonal: true}},
		}[names[0]], nil
	}}
	for text, isAllowed := range map[string]bool{
		"UPDATE people SET name = declared WHERE id = 1 AND phone = declared":   true,
		"UPDATE people SET name = NULL, phone = note":                           true,
		"SELECT CASE WHEN name = declared THEN 'a' ELSE shared END FROM people": true,
		"UPDATE people SET name = shared":                                       false,
		"UPDATE people SET name = upper('a')":                                   false,
		"SELECT 1 FROM people WHERE name = 'a'":                                 false,
		"SELECT name || shared FROM people":                                     false,
	} {
		node, err := parser.ParseTree(text)
		require.NoError(t, err)
		_, err = plan.Compile(scope, node)
		assert.True(t, isAllowed && err == nil || !isAllowed && sqlerr.HasCode(err, sqlerr.InsufficientPrivilege), "%s: %v", text, err)
	}
	for _, column := range []string{"name personal.text DEFAULT 'a'", "name personal.text CHECK (name <> 'a')"} {
		err := d.define("CREATE TABLE refused (home region, id bigint, " + column + ", PRIMARY KEY (home, id))")
		assert.True(t, sqlerr.HasCode(err, sqlerr.InsufficientPrivilege), "%s: %v", column, err)
	}
}

func TestPersonalValuesAtHome(t *testing.T) {
	newDatabase(t, personalSchema).checkOutcomes(
		"SELECT id, upper(name), low * 2 FROM people WHERE name LIKE 'canary%' AND low < 2", "1|CANARY B|3",
		"SELECT id FROM people WHERE home = 'eu' AND phone = 'canary 2'", "2",
		"SELECT id FROM people ORDER BY name DESC, id DESC", "1; 1; 3; 2",
		"SELECT name, count(*), sum(low) FROM people WHERE home = 'eu' GROUP BY name ORDER BY 1", "canary a|2|3; canary b|1|1.5",
		"SELECT DISTINCT name FROM people WHERE home = 'eu'", "canary b; canary a",
		"SELECT x.id, y.id FROM people x JOIN people y ON x.name = y.name AND x.id < y.id", "2|3",
		"SELECT y.id FROM people x JOIN people y USING (home, phone) WHERE x.home = 'eu' AND x.id = 2", "2",
		"SELECT name::int FROM people", "22P02",
		"UPDATE people SET low = name::float8", "22P02",
		"UPDATE people SET name = name || '!', note = domicile.disclose(length(name)) WHERE low > 2 RETURNING name, note", "canary a!|8",
		"UPDATE people SET phone = note WHERE home = 'eu' AND id = 2 RETURNING phone", "8",
		"UPDATE people SET phone = 'canary 1' WHERE home = 'eu' AND id = 2", "23505",
		"INSERT INTO visits SELECT home, id, 1, lower(name) FROM people WHERE home = 'eu' AND id = 1 RETURNING address", "canary b",
		"INSERT INTO visits SELECT home, 2, 1, name FROM people WHERE home = 'eu' AND id = 1", "42501",
		"INSERT INTO visits SELECT home, 2, 1, lower(name) FROM people WHERE home = 'eu' AND id = 1", "42501",
		"UPDATE people SET name = people.name || other.name FROM people other WHERE people.id = 1 AND other.id = 2 AND people.home = 'eu'", "42501",
		"INSERT INTO visits SELECT home, id, 2, name FROM people ORDER BY name", "0A000",
		"UPDATE people SET note = domicile.disclose((SELECT max(name) FROM people))", "0A000",
		"DELETE FROM visits WHERE address IN (SELECT name FROM people) RETURNING address", "canary b",
	)
}

func TestPersonalValuesAbroad(t *testing.T) {
	d := newDatabase(t, personalSchema)
	d.home = homeUS
	d.checkOutcomes(
		"SELECT count(name), count(*) FILTER (WHERE coalesce(phone, name) IS NULL) FROM people", "3|1",
		"SELECT id FROM people WHERE name = 'canary a'", "42501",
		"SELECT id FROM people WHERE name = 'canary a' AND note = 'z'", "",
		"SELECT x.id FROM people x JOIN people y ON x.note = y.note WHERE y.home = 'us' AND x.name <> 'canary'", "",
		"SELECT id FROM people ORDER BY name", "42501",
		"SELECT domicile.disclose(name) FROM people", "42501",
		"UPDATE people SET name = 'canary c' WHERE home = 'eu' AND id = 1", "42501",
		"UPDATE people SET note = 'w' WHERE home = 'eu' AND id = 1 RETURNING id", "1",
		"INSERT INTO visits SELECT home, id, 1, name FROM people WHERE home = 'eu' AND id = 1 RETURNING address IS NULL", "f",
		"UPDATE people SET name = NULL WHERE home = 'eu' AND id = 1 RETURNING name", "NULL",
	)
}

func TestResolveReference(t *testing.T) {
	d := newDatabase(t, personalSchema)
	d.home = homeUS
	reference := d.execute("SELECT domicile.ref(low) FROM people WHERE home = 'eu' AND id = 1").String()
	require.True(t, strings.HasPrefix(reference, "ref:eu:"), reference)
	resolve := "SELECT domicile.resolve('" + reference + "')"
	d.checkOutcomes(resolve, "42501", "SELECT domicile.ref(note) FROM people", "42804")
	d.home = homeEU
	d.checkOutcomes(
		resolve, "1.5",
		strings.Replace(resolve, "ref:eu:", "ref:us:", 1), "22P02",
		"SELECT domicile.resolve('ref:eu:')", "22P02",
		"UPDATE people SET name = ("+resolve+") WHERE home = 'eu' AND id = 2", "42501",
		"UPDATE people SET low = 0 WHERE home = 'eu' AND id = 1", "",
		resolve, "NULL",
	)
}

func TestEffects(t *testing.T) {
	d := newDatabase(t, personalSchema+"; CREATE TABLE global.rules (id integer PRIMARY KEY)")
	for text, expected := range map[string]plan.Effects{
		"SELECT name IS NULL, domicile.ref(name) FROM people": {},
		"SELECT name FROM people":                             {UsesPersonal: true},
		"SELECT 1 FROM people WHERE name = phone":             {UsesPersonal: true, Branches: true},
		"SELECT domicile.disclose(name) FROM people":          {UsesPersonal: true, Discloses: true},
		"SELECT 1 FROM people ORDER BY name":                  {UsesPersonal: true, ResolvesPersonal: true},
		"UPDATE people SET note = 'a'":                        {WritesHomed: true},
		"DELETE FROM global.rules":                            {WritesGlobal: true},
	} {
		assert.Equal(t, expected, d.mustCompile(text).Effects, text)
	}
}
