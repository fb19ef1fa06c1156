package sql

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
)

const viewInputSchema = `CREATE SCHEMA other;
	CREATE TABLE riders (id int PRIMARY KEY, city text); CREATE TABLE cards (card_id int PRIMARY KEY, id int);
	CREATE TABLE trips (id int NOT NULL, fare int); CREATE TABLE other.riders (id int PRIMARY KEY, tier text);
	CREATE VIEW cities AS SELECT id FROM riders`

const viewInputRows = `INSERT INTO riders VALUES (1, 'Paris'), (2, 'Rome'), (3, NULL); INSERT INTO cards VALUES (7, 1), (8, 1), (9, NULL);
	INSERT INTO trips VALUES (1, 500), (1, 500), (4, 600); INSERT INTO other.riders VALUES (2, 'gold')`

// The later columns have the names of other columns and of inputs.
const viewInputGrowth = `ALTER TABLE riders ADD fare int DEFAULT 11, ADD r0 int DEFAULT 12; ALTER TABLE cards ADD city text DEFAULT 'Oslo', ADD phone personal.text;
	ALTER TABLE trips ADD card_id int DEFAULT 13, ADD dumped_row int; ALTER TABLE other.riders ADD city text DEFAULT 'Bern';
	CREATE OR REPLACE VIEW cities AS SELECT id, city FROM riders`

func newViewInputDatabase(t *testing.T) *testDatabase {
	d := newTestDatabase(t)
	d.mustExecute(viewInputSchema)
	d.mustExecute(viewInputRows)
	return d
}

func (d *testDatabase) listViewRows(name string) []string {
	return slices.Sorted(strings.Lines(d.executeScript("SELECT * FROM "+name) + "\n"))
}

// checkExportedViews defines each of queries that is valid as a view, and adds columns to its inputs. It compares the view with one
// that has the exported query, and returns the number of views.
func checkExportedViews(t *testing.T, queries []string) (viewCount int) {
	for batch := range slices.Chunk(queries, 10) {
		d := newViewInputDatabase(t)
		for index, query := range batch {
			d.executeScript(fmt.Sprintf("CREATE VIEW original_%d AS %s", index, query))
		}
		d.mustExecute(viewInputGrowth)
		for index, query := range batch {
			original, restored := fmt.Sprint("original_", index), fmt.Sprint("restored_", index)
			object := d.loadCatalog().FindObject(catalog.ViewObject, "", original)
			if object == nil {
				continue
			}
			viewCount++
			if exported, err := pgcatalog.FormatViewQuery(d.loadCatalog(), object); assert.NoError(t, err, query) {
				d.mustExecute("CREATE VIEW " + restored + " AS " + exported)
				assert.Equal(t, d.listViewRows(original), d.listViewRows(restored), "%s\n%s", query, exported)
			}
		}
	}
	return viewCount
}

func TestExportedViewsIgnoreLaterColumns(t *testing.T) {
	for _, query := range []string{
		"SELECT to_jsonb(s) FROM (SELECT DISTINCT(r.*) FROM riders r) s",
		"SELECT to_jsonb(s) FROM (SELECT r.* AS rider FROM riders r) s",
		"SELECT DISTINCT(r.*) FROM riders r",
		"SELECT r.* AS rider FROM riders r",
		"SELECT DISTINCT r::text FROM riders r ORDER BY r::text",
		"SELECT to_jsonb(t), count(*) FROM trips t GROUP BY to_jsonb(t)",
		"SELECT trips::text AS label FROM trips GROUP BY trips",
		"SELECT (c).id, (c.*).card_id FROM cards c",
		"SELECT (rider).city FROM (SELECT r AS rider FROM riders r) s",
		"SELECT r.*::text FROM riders r",
		`SELECT * FROM"riders"`,
		`SELECT *, count(*) OVER "byCity", rank() OVER ("byCity" ORDER BY id) FROM riders WINDOW "byCity" AS (PARTITION BY city)`,
		"SELECT city::pg_catalog.bpchar FROM riders",
		"SELECT to_jsonb(s) FROM (SELECT * FROM riders, (SELECT 1 AS n, 2 AS n) d) s",
		"SELECT j::text FROM (riders JOIN cards ON true) j",
		"SELECT * FROM (riders JOIN cards ON true) j (a, b, c, d)",
		"SELECT s::text FROM (SELECT * FROM public.riders, other.riders WHERE city <> tier) s",
		"SELECT s::text FROM (SELECT * FROM riders JOIN cards USING (id), trips) s",
		"SELECT coalesce(t.*) FROM trips t",
		"SELECT *, (coalesce(ARRAY[id], '{}'))[1] AS first, 't'::boolean, (id IN (SELECT 1)) = (id IN (SELECT 2)) AS is_third FROM riders",
		"SELECT v.* FROM riders r, LATERAL (VALUES (r.*)) v",
		"SELECT city FROM riders r WHERE (id = 1 OR id = 2) IS NOT NULL FOR UPDATE OF r",
	} {
		assert.Equal(t, 1, checkExportedViews(t, []string{query}), query)
	}
}

// viewGenerator returns random queries, not all of which are valid.
type viewGenerator struct {
	*rand.Rand
	aliasCount int
}

func (g *viewGenerator) chooseText(texts ...string) string { return texts[g.IntN(len(texts))] }

func (g *viewGenerator) generateAlias() string {
	g.aliasCount++
	return fmt.Sprint("r", g.aliasCount-1)
}

// generateInput returns a FROM item and the qualifiers that it defines.
func (g *viewGenerator) generateInput(depth int) (string, []string) {
	switch choice := g.IntN(10); {
	case choice < 2 && depth > 0:
		query, alias := g.generateQuery(depth-1, nil), g.generateAlias()
		return "(" + query + ") " + alias, []string{alias}
	case choice < 5 && depth > 0:
		left, leftNames := g.generateInput(depth - 1)
		right, rightNames := g.generateInput(0)
		form := g.chooseText("%s %s JOIN %s USING (id)", "%s NATURAL %s JOIN %s", "%s %s JOIN %s ON "+leftNames[0]+".id = "+rightNames[0]+".id")
		join := fmt.Sprintf(form, left, g.chooseText("", "", "LEFT", "RIGHT", "FULL"), right)
		if g.IntN(3) > 0 {
			return join, append(leftNames, rightNames...)
		}
		alias := g.generateAlias()
		return "(" + join + ") " + alias + g.chooseText("", "", " (id, b, c)"), []string{alias}
	}
	name := g.chooseText("riders", "cards", "trips", "cities", "other.riders", "public.riders")
	if g.IntN(3) == 0 {
		return name, []string{name}
	}
	alias := g.generateAlias()
	return name + " " + alias + g.chooseText("", "", "", " (id)", " (id, b)"), []string{alias}
}

func (g *viewGenerator) generateExpression(qualifiers []string) string {
	return strings.ReplaceAll(g.chooseText("#.id", "city", "fare", "card_id", "#", "#::text", "#.*::text", "to_jsonb(#)", "to_jsonb(#.*)", "ROW(#.*)::text",
		"(#.*, 1)::text", "(#).id", "(#.*).id", "# IS NULL", "#.* IS NOT NULL", "(#.id = 1 OR #.id = 2) IS NULL"), "#", g.chooseText(qualifiers...))
}

func (g *viewGenerator) generateQuery(depth int, outerQualifiers []string) string {
	from, qualifiers := g.generateInput(depth)
	qualifiers = append(qualifiers, outerQualifiers...)
	key, qualifier := g.generateExpression(qualifiers), g.chooseText(qualifiers...)
	if depth > 0 && g.IntN(4) == 0 {
		from += " WHERE EXISTS (" + g.generateQuery(depth-1, qualifiers) + ")"
	} else if g.IntN(4) == 0 {
		from += " WHERE (" + g.generateExpression(qualifiers) + ")::text < 'P'"
	}
	other := g.generateExpression(qualifiers) + g.chooseText("", " AS first", " AS r0")
	return strings.NewReplacer("$from", from, "$key", key, "$other", other, "#", qualifier).Replace(g.chooseText(
		"SELECT * FROM $from", "SELECT #.* FROM $from", "SELECT DISTINCT(#.*) FROM $from", "SELECT #.* AS renamed, $key FROM $from", "SELECT $key, * FROM $from",
		"SELECT $key, $other FROM $from", "SELECT DISTINCT $key FROM $from ORDER BY $key", "SELECT $key, count(#) FROM $from GROUP BY $key",
		"SELECT DISTINCT ON ($key) $key FROM $from ORDER BY $key", "SELECT #.*, count(*) FROM $from GROUP BY #.id", "SELECT rank() OVER (ORDER BY $key), $other FROM $from",
		"WITH riders AS (SELECT * FROM $from) SELECT riders::text FROM riders", "SELECT $key FROM $from UNION SELECT $key FROM $from",
	))
}

func TestGeneratedViewsKeepTheirRowsInAnExport(t *testing.T) {
	g := &viewGenerator{Rand: rand.New(rand.NewPCG(1431, 0))}
	queries := make([]string, 400)
	for i := range queries {
		g.aliasCount = 0
		if queries[i] = g.generateQuery(2, nil); g.IntN(2) == 0 {
			queries[i] = "SELECT s::text AS fields, to_jsonb(s) AS document FROM (" + queries[i] + ") s"
		}
	}
	require.Greater(t, checkExportedViews(t, queries), len(queries)/3)
}
