package difftest

import (
	_ "embed"
	"fmt"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
)

//go:embed testdata/schema.sql
var schemaSQL string

// table mirrors a table of schemaSQL.
type table struct {
	name string
	key  []column
	// values are the other columns.
	values []column
	// uniqueColumn is assigned only by single-row statements: with several rows, a conflict would depend on their order.
	uniqueColumn string
	notNull      []string
}

var (
	kindsTable = &table{name: "global.kinds", key: []column{{"id", "int4"}}, notNull: []string{"label"},
		values: []column{{"label", "text"}, {"weight", "numeric"}}}
	settingsTable = &table{name: "settings", key: []column{{"id", "int4"}}, uniqueColumn: "name",
		values: []column{{"name", "varchar"}, {"amount", "int8"}, {"note", "text"}}}
	itemsTable = &table{name: "items", key: []column{{"home", "region"}, {"id", "int8"}}, uniqueColumn: "code",
		notNull: []string{"is_active", "quantity"},
		values: []column{{"is_active", "bool"}, {"rank", "int2"}, {"quantity", "int4"}, {"kind_id", "int4"}, {"total", "int8"},
			{"price", "numeric"}, {"ratio", "float4"}, {"score", "float8"}, {"title", "text"}, {"code", "varchar"}, {"grade", "bpchar"},
			{"payload", "bytea"}, {"token", "uuid"}, {"due_on", "date"}, {"seen_at", "timestamp"}, {"made_at", "timestamptz"},
			{"lifetime", "interval"}, {"document", "jsonb"}}}
	partsTable = &table{name: "parts", key: []column{{"home", "region"}, {"item_id", "int8"}, {"id", "int4"}}, notNull: []string{"cost"},
		values: []column{{"quantity", "int4"}, {"cost", "numeric"}, {"label", "text"}, {"made_at", "timestamptz"}}}
	allTables = []*table{kindsTable, settingsTable, itemsTable, partsTable}
)

func (t *table) listColumns() []column { return slices.Concat(t.key, t.values) }

func listNames(columns []column) []string {
	names := make([]string, len(columns))
	for i, c := range columns {
		names[i] = c.name
	}
	return names
}

func joinList(items []string) string { return strings.Join(items, ", ") }

// invalidStatements each have exactly one defect.
var invalidStatements = []string{
	"SELECT missing FROM items", "SELECT 1 FROM missing", "SELECT missing({int4})", "SELECT id FROM items, parts", "SELEC 1",
	"SELECT title, count(*) FROM items", "SELECT 1 FROM items WHERE count(*) > 1", "SELECT 1 FROM items WHERE quantity",
	"SELECT title + 1 FROM items", "SELECT token::int4 FROM items", "SELECT 1 FROM items a, parts a", "SELECT id FROM items ORDER BY 3",
	"SELECT id FROM items LIMIT -1", "SELECT (SELECT id FROM global.kinds)", "SELECT 1 UNION SELECT 1, 2", "SELECT COALESCE(id, title) FROM items",
	"INSERT INTO settings (id, id) VALUES (1, 2)", "INSERT INTO settings (id) VALUES (1, 2)", "INSERT INTO settings (id, amount) VALUES (900, true)",
	"INSERT INTO settings (id, name) VALUES (900, 'too long a name')", "INSERT INTO settings (id, amount) VALUES (900, 'x')",
	"INSERT INTO settings (name) VALUES ('no key')", "INSERT INTO items (home, id, price) VALUES ({=region}, 900, 12345.6)",
	"INSERT INTO items (home, id, rank) VALUES ({=region}, 900, 40000)", "INSERT INTO items (home, id, quantity) VALUES ({=region}, 900, -51)",
	"INSERT INTO items (home, id, is_active) VALUES ({=region}, 900, NULL)", "INSERT INTO parts (home, item_id, id) VALUES ({=region}, 900, 1)",
	"INSERT INTO settings (id) VALUES (900), (900) ON CONFLICT (id) DO UPDATE SET amount = 1",
	"INSERT INTO settings (id) VALUES (900) ON CONFLICT (amount) DO NOTHING", "UPDATE settings SET missing = 1",
	"UPDATE settings SET amount = 1, amount = 2", "CREATE TABLE items (id int PRIMARY KEY)",
}

func compareStatements(c *comparison) {
	b := newBuilder(1)
	c.runSetup(schemaSQL)
	c.runSetup("INSERT INTO global.kinds VALUES (0, 'a', 0.5), (1, 'ab', NULL), (2, 'Hello', 2.5), (3, 'a', 99.99), (7, '', -0.01)")
	for range 8 {
		for _, t := range allTables[1:] {
			c.compare(b.buildRequest(func() statement { return b.generateSeedInsert(t) }))
		}
	}
	for round := range 400 * *scale {
		if b.sampleChance(10) {
			c.moveSession(selectOne(b, regions...))
		}
		compareRandomRequest(c, b)
		// Writes to a global table take an era each, so they are rare.
		if round%200 == 100 {
			c.compare(b.buildRequest(func() statement { return b.generateWrite(kindsTable) }))
		}
		if round%50 == 49 {
			compareTables(c)
		}
	}
	for code, count := range c.errorCounts {
		require.Contains(c.t, []string{"23502", "23503", "23505", "23514", "25P02"}, code, "%d generated statements are invalid", count)
	}
	for _, template := range invalidStatements {
		require.NotEmpty(c.t, c.compare(b.buildRequest(b.newTemplateGenerator(template))).errorCode, template)
	}
	// An index on existing rows must give the same answers as the scans before it.
	c.runSetup("CREATE INDEX items_by_total ON items (home, total)")
	for _, region := range regions {
		c.moveSession(region)
		c.compare(b.buildRequest(b.newTemplateGenerator("SELECT id FROM items WHERE home = {=region} AND total >= {=int8}")))
		compareTables(c)
	}
	c.requireCoverage("23503", "23505")
}

func compareRandomRequest(c *comparison, b *builder) {
	generateWrite := func() statement {
		return b.generateWrite(selectOne(b, settingsTable, itemsTable, itemsTable, partsTable, partsTable))
	}
	selectGenerator := func() func() statement { return selectOne(b, b.generateQuery, generateWrite) }
	switch percentile := b.IntN(100); {
	case percentile < 65:
		c.compare(b.buildRequest(b.generateQuery))
	case percentile < 88:
		c.compare(b.buildRequest(generateWrite))
	case percentile < 94:
		c.compare(b.buildRequest(selectGenerator(), generateWrite, selectGenerator()))
	default:
		c.compare(newSimpleRequest("BEGIN"))
		for range 1 + b.IntN(4) {
			c.compare(b.buildRequest(selectGenerator()))
		}
		c.compare(newSimpleRequest(selectOne(b, "COMMIT", "COMMIT", "ROLLBACK")))
	}
}

// compareTables ends the test at a difference, since all later results would differ too.
func compareTables(c *comparison) {
	previousCount := c.mismatchCount
	for _, t := range allTables {
		sql := fmt.Sprintf("SELECT * FROM %s ORDER BY %s", t.name, joinList(listNames(t.key)))
		c.compare(request{simpleQuery, []statement{{sql: sql, isOrdered: true}}})
	}
	if c.mismatchCount > previousCount {
		c.t.FailNow()
	}
}

// compareEdgeCases needs no table: it compares single operations at the limits of their types, and nested expressions.
func compareEdgeCases(c *comparison) {
	b := newBuilder(2)
	for range 12 * *scale {
		for _, template := range edgeCaseTemplates {
			c.compare(b.buildRequest(b.newTemplateGenerator("SELECT " + template)))
		}
	}
	for range 1000 * *scale {
		result := c.compare(b.buildRequest(func() statement {
			return statement{sql: "SELECT " + b.generateExpression(selectOne(b, outputFamilies...), 1+b.IntN(maxExpressionDepth))}
		}))
		require.Empty(c.t, result.errorCode, "an expression that must not fail raised: %s", result.errorMessage)
	}
	c.requireCoverage("22003", "22012", "22P02", "22007")
}
