package difftest

import (
	"fmt"
	"strings"

	"github.com/stretchr/testify/require"
)

// parcels has an index of each kind, and enough rows that a probe of the larger candidates does not end in its first round.
const parcelsSchema = `
CREATE TABLE parcels (home region, depot int, id bigint, state text, weight int, price numeric(6, 2), code text, is_urgent boolean, data jsonb,
	note int NOT NULL DEFAULT 0, PRIMARY KEY (home, depot, id));
CREATE INDEX ON parcels (home, state);
CREATE INDEX ON parcels (weight DESC, price) INCLUDE (note);
CREATE INDEX ON parcels (home, is_urgent, weight DESC NULLS LAST, code NULLS FIRST);
CREATE INDEX ON parcels (home, price DESC NULLS LAST) WHERE state = 'open';
CREATE INDEX ON parcels (home, id) WHERE weight > 3 AND state IN ('open', 'held');
CREATE INDEX ON parcels (code) WHERE code IS NOT NULL;
CREATE UNIQUE INDEX ON parcels (home, id DESC, depot) WHERE is_urgent OR weight IS NULL;
CREATE INDEX ON parcels (home, lower(code));
CREATE INDEX ON parcels ((data->>'a'), (data->>'b') DESC);
CREATE TABLE parcel_keys (position int PRIMARY KEY, home text, depot bigint, id int);
CREATE VIEW parcel_totals AS SELECT home, depot, state, count(*) AS total, min(id) AS id FROM parcels GROUP BY home, depot, state;
INSERT INTO parcels
SELECT (ARRAY['eu', 'br', 'world'])[g % 3 + 1]::region, g / 3 % 5, g / 15, (ARRAY['open', 'held', 'done', 'done', 'done', NULL, 'done'])[g % 7 + 1],
	nullif(g * 7 % 11, 10), nullif(g * 5 % 13, 12) / 2.0, (ARRAY['a', 'ab', 'Ab', 'a%', 'a_c', 'b', '', NULL, 'é', 'éa', 'a\'])[g * 3 % 11 + 1],
	(ARRAY[true, false, false, NULL])[g % 4 + 1], jsonb_build_object('a', nullif(g % 8, 7), 'b', nullif(g % 17 % 4, 3))
FROM generate_series(0, 449) g;
INSERT INTO parcel_keys SELECT g, (ARRAY['eu', 'br', 'world', NULL, 'nowhere'])[g % 5 + 1], nullif(g % 7, 6), nullif(g % 11, 3) FROM generate_series(1, 60) g`

// parcelConstants has the constants that each operand is compared with. Some have another type than the operand, or match no row.
var parcelConstants = map[string][]string{
	"home":        {"'eu'", "'eu'", "'br'", "'world'"},
	"depot":       {"0", "1", "2", "4", "7", "2::bigint", "1.0", "1.5", "5000000000"},
	"id":          {"0", "1", "2", "3", "7", "29", "-1", "2::smallint", "2.5", "1e30"},
	"state":       {"'open'", "'open'", "'held'", "'done'", "'lost'", "'open'::varchar"},
	"weight":      {"0", "2", "3", "4", "5", "9", "3.5", "4::bigint"},
	"price":       {"0", "1", "1.5", "2.00", "5.5", "-1"},
	"code":        {"'a'", "'ab'", "'Ab'", "''", "'b'", "'é'"},
	"is_urgent":   {"true", "false"},
	"lower(code)": {"'a'", "'ab'", "'b'"},
	"data->>'a'":  {"'0'", "'1'", "'5'"},
	"data->>'b'":  {"'0'", "'1'", "'2'"},
	"data->>'c'":  {"'0'"},
}

var parcelOperands = []string{"home", "home", "depot", "depot", "id", "id", "state", "state", "weight", "weight", "price", "code", "is_urgent", "lower(code)", "data->>'a'", "data->>'b'", "data->>'c'"}

func (b *builder) generateParcelConstant(operand string) string {
	if b.sampleChance(4) {
		return "NULL"
	}
	return selectOne(b, parcelConstants[operand]...)
}

// joinGenerated joins the results of some calls of generate. A list of 20 is hashed.
func (b *builder) joinGenerated(separator string, generate func() string) string {
	elements := make([]string, selectOne(b, 1, 2, 2, 3, 3, 20))
	for i := range elements {
		elements[i] = generate()
	}
	return strings.Join(elements, separator)
}

func (b *builder) generateParcelRow(operands []string) string {
	fields := make([]string, len(operands))
	for i, operand := range operands {
		fields[i] = b.generateParcelConstant(operand)
	}
	return "(" + strings.Join(fields, ", ") + ")"
}

func (b *builder) generateParcelCondition(depth int) string {
	operand := selectOne(b, parcelOperands...)
	generateConstant := func() string { return b.generateParcelConstant(operand) }
	row := selectOne(b, []string{"home", "depot", "id"}, []string{"home", "depot"}, []string{"depot", "id"}, []string{"home", "state"}, []string{"weight", "price"}, []string{"home", "id", "code"})
	rowText, negation := "("+strings.Join(row, ", ")+")", selectOne(b, "", "", "", "", "NOT ")
	switch kind := b.IntN(20); {
	case depth > 0 && kind < 9:
		connective := selectOne(b, " AND ", " AND ", " OR ")
		return "(" + b.generateParcelCondition(depth-1) + connective + b.generateParcelCondition(depth-1) + ")"
	case kind < 10:
		return operand + " = " + generateConstant()
	case kind < 12:
		return operand + selectOne(b, " < ", " <= ", " > ", " >= ", " <> ") + generateConstant()
	case kind < 13:
		return fmt.Sprintf("%s %sIN (%s)", operand, negation, b.joinGenerated(", ", generateConstant))
	case kind < 15:
		return fmt.Sprintf("%s %sIN (%s)", rowText, negation, b.joinGenerated(", ", func() string { return b.generateParcelRow(row) }))
	case kind < 16:
		return rowText + selectOne(b, " < ", " > ", " >= ") + b.generateParcelRow(row)
	case kind < 17:
		return selectOne(b, "code", "lower(code)") + selectOne(b, " LIKE 'a%'", " LIKE 'a_'", " LIKE '%b'", ` LIKE 'a\%'`, ` LIKE 'a\_%'`, ` LIKE 'a\\'`, " LIKE 'é%'", " LIKE ''", " LIKE NULL", " LIKE 'a!%' ESCAPE '!'")
	case kind < 19:
		return selectOne(b, operand+" IS NULL", operand+" IS NOT NULL", "is_urgent", "NOT is_urgent", "is_urgent IS FALSE", "starts_with(code, 'a')",
			"id = ANY ('{}')", "id = ANY ('{3,1,3,NULL}')", "depot <> ALL ('{1,2}')", "depot <> ALL ('{1,NULL}')", "id = ANY (NULL::int[])", "state = ANY ('{open,held}')",
			"state = ANY ('{open,done}')", "weight = ANY ('{4,9}')", "weight = ANY ('{3,9}')", "home::text = ANY ('{eu,world}')", "1 = 1", "1 = 2", "(0 = 0 OR id = 1 / length(left(state, 0) || 'x'))")
	}
	position := b.IntN(40)
	return negation + selectOne(b,
		fmt.Sprintf("(home, depot, id) IN (SELECT home, depot, id FROM parcel_keys WHERE position < %d)", position),
		fmt.Sprintf("(home, depot) IN (SELECT home, depot FROM parcels WHERE id = %d ORDER BY 1, 2 LIMIT 4)", position),
		fmt.Sprintf("(home, id) IN (SELECT home, min(id) FROM parcels WHERE depot = 1 AND id > %d GROUP BY home)", position),
		"(home, depot, id) IN (VALUES ('eu', 1, 2), ('br', 0, 3), ('eu', 1, 2), (NULL, 1, 1))",
		"(home, depot) IN (SELECT * FROM unnest('{eu,br,eu}'::text[], '{1,2}'::int[]))",
		"('eu', depot) IN (SELECT home, depot FROM parcel_keys WHERE position > 50)",
		"id IN (SELECT id FROM parcel_keys WHERE position < 5)",
		"EXISTS (SELECT FROM (VALUES ('eu', 1), ('br', 2), ('br', 2), ('br', NULL)) v (h, d) WHERE v.h = p.home AND p.depot = v.d)",
		fmt.Sprintf("EXISTS (SELECT FROM parcel_keys k WHERE k.position < %d AND k.home = p.home AND k.depot = p.depot AND k.id = p.id)", position),
		"EXISTS (SELECT FROM parcels o WHERE o.home = p.home AND o.depot = 1 AND o.weight = p.id AND (o.id = 3 OR o.id = 5 OR o.id > 20))",
		"EXISTS (SELECT FROM parcels o WHERE o.price = p.price AND o.state = 'open' AND o.home = 'eu' AND o.id = p.weight)")
}

// generateParcelQuery returns a query with a defined order, in which %s stands for a condition.
func (b *builder) generateParcelQuery() string {
	var keys []string
	for range b.IntN(3) {
		keys = append(keys, selectOne(b, parcelOperands...)+selectOne(b, "", "", " DESC", " DESC", " DESC NULLS LAST", " NULLS FIRST"))
	}
	order := selectOne(b, strings.Join(append(keys, "1"), ", "), "home, depot, id", "depot DESC, id DESC", "weight DESC, price", "weight, price DESC", "price DESC NULLS LAST", "price NULLS FIRST",
		"is_urgent, weight DESC NULLS LAST, code NULLS FIRST", "weight NULLS FIRST", "id", "id DESC, depot", "lower(code)", "data->>'a', data->>'b' DESC")
	if strings.HasSuffix(order, "1") {
		order = strings.TrimSuffix(order, "1") + "id"
	}
	// The result has only the sort keys, so ties do not make it depend on the plan.
	sortKeys := strings.NewReplacer(" DESC", "", " NULLS FIRST", "", " NULLS LAST", "").Replace(order)
	limited := fmt.Sprintf("SELECT %s FROM parcels p WHERE %%s ORDER BY %s LIMIT %d OFFSET %d", sortKeys, order, selectOne(b, 1, 3, 10, 200), selectOne(b, 0, 0, 2))
	const allColumns, byKey = "home, depot, id, state, weight, price, code, is_urgent, data", " WHERE %s ORDER BY 1, 2, 3, 4"
	return selectOne(b, limited, limited, limited, limited, strings.Replace(limited, "SELECT", "SELECT DISTINCT", 1),
		"SELECT home, depot, id, note FROM parcels p"+byKey,
		"SELECT home, depot, id, note FROM parcels p"+byKey,
		"SELECT "+selectOne(b, "min", "max")+"("+selectOne(b, "id", "weight", "price", "depot", "code")+") FROM parcels p WHERE %s",
		"SELECT home, depot, id, rank FROM (SELECT *, rank() OVER (PARTITION BY home, depot ORDER BY weight) FROM parcels) p"+byKey,
		"SELECT home, depot, id, state FROM (SELECT DISTINCT ON (home, state) * FROM parcels ORDER BY home, state, depot, id) p"+byKey,
		"SELECT home, depot, id, total FROM (SELECT *, 4 AS weight, 1.5 AS price, 'a' AS code, true AS is_urgent, '{}'::jsonb AS data FROM parcel_totals) p"+byKey,
		"SELECT home, depot, id, state FROM (SELECT "+allColumns+" FROM parcels "+selectOne(b, "UNION ALL", "UNION", "EXCEPT", "INTERSECT")+" SELECT "+allColumns+" FROM parcels WHERE id < 9) p"+byKey,
		"SELECT p.home, p.depot, p.id, k.number FROM (SELECT position, home, id FROM parcel_keys) k (number, h, i) "+selectOne(b, "", "LEFT ")+
			"JOIN parcels p ON p.home = k.h AND p."+selectOne(b, "depot", "weight", "note", "id")+" = k.i AND %s ORDER BY 1, 2, 3, 4",
		"SELECT p.home, p.depot, p.id, t.total FROM parcels p "+selectOne(b, "", "LEFT ")+"JOIN (SELECT home, depot, total FROM parcel_totals "+selectOne(b, "", "UNION SELECT home, depot, id FROM parcels WHERE id < 2")+
			") t (h, d, total) ON h = p.home AND d = p.weight"+byKey,
		"SELECT home, depot, id, (SELECT max(total) FROM parcel_totals t WHERE t.home = p.home AND t.depot = p.weight) FROM parcels p"+byKey,
		"SELECT weight FROM parcels p JOIN (VALUES (1), (1), (3)) v (d) ON v.d = p.depot WHERE %s ORDER BY weight DESC LIMIT 7")
}

// compareKeyConditions compares random conditions with PostgreSQL, and with a scan of all rows. Writes move rows between the indexes.
func compareKeyConditions(c *comparison) {
	b := newBuilder(56)
	c.runSetup(parcelsSchema)
	for range 120 * *scale {
		condition := b.generateParcelCondition(2)
		for range b.IntN(3) {
			condition = b.generateParcelCondition(0) + " AND " + condition
		}
		if b.sampleChance(10) {
			operand := selectOne(b, "state", "weight", "price", "code", "is_urgent")
			assignment := selectOne(b, "note = note + 1", operand+" = "+b.generateParcelConstant(operand))
			c.compare(newSimpleRequest("UPDATE parcels p SET " + assignment + " WHERE (depot + id) % 3 = 0 AND " + condition))
			continue
		}
		template := b.generateParcelQuery()
		newQuery := func(condition string) request {
			return request{simpleQuery, []statement{{sql: strings.Replace(template, "%s", condition, 1), isOrdered: true}}}
		}
		expected := c.compare(newQuery(condition))
		// The planner looks into neither a CASE nor a subquery.
		scanned := c.send(c.subjects[c.region], newQuery("(SELECT CASE WHEN "+condition+" THEN true END)"))
		require.Empty(c.t, describeDifference(expected, scanned), "a full scan for %v", newQuery(condition))
	}
	c.requireCoverage()
	require.Empty(c.t, c.errorCounts)
}
