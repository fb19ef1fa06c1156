package plan_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// generator writes random statements over testdata/schema.sql. They favor the conditions that decide
// access paths and join methods, and no expression in them can fail.
type generator struct {
	*rand.Rand
	aliasCount int
}

// source is the columns of one or more relations, by kind.
type source struct{ integers, texts, homes, booleans []string }

var tableSources = map[string]source{
	"a": {[]string{"id", "n"}, []string{"s"}, []string{"home"}, []string{"ok"}},
	"b": {[]string{"a_id", "id", "n"}, []string{"s"}, []string{"home"}, nil},
	"k": {[]string{"id", "n", "m"}, []string{"s"}, nil, nil},
}

func (s source) merge(other source) source {
	return source{
		slices.Concat(s.integers, other.integers), slices.Concat(s.texts, other.texts),
		slices.Concat(s.homes, other.homes), slices.Concat(s.booleans, other.booleans),
	}
}

func (s source) listColumns() []string {
	return slices.Concat(s.homes, s.integers, s.texts, s.booleans)
}

func (g *generator) choose(options ...string) string { return options[g.IntN(len(options))] }

func (g *generator) newAlias() string {
	g.aliasCount++
	return fmt.Sprint("t", g.aliasCount)
}

func (g *generator) generateTable(name string) (string, source) {
	alias, s := g.newAlias(), source{}.merge(tableSources[name])
	for _, columns := range [][]string{s.integers, s.texts, s.homes, s.booleans} {
		for i := range columns {
			columns[i] = alias + "." + columns[i]
		}
	}
	return name + " AS " + alias, s
}

func (g *generator) generateNumber() string {
	return g.choose("0", "1", "1", "2", "2", "2", "3", "3", "4", "5", "6", "2.5", "3.0", "NULL::int", "4::bigint")
}

// generateConjunct restricts a column of s, possibly by a column of other.
func (g *generator) generateConjunct(s, other source, depth int) string {
	column, comparison := g.choose(s.integers...), g.choose("=", "=", "=", "<", "<=", ">", ">=", "<>")
	switch choice := g.IntN(16); {
	case choice < 2 && len(s.homes) > 0:
		return g.choose(s.homes...) + g.choose(" = 'eu'", " = 'us'", " IN ('us', 'br')", " < 'f'")
	case choice < 4 && len(s.homes) > 0 && len(other.homes) > 0:
		return g.choose(s.homes...) + " = " + g.choose(other.homes...)
	case choice < 7:
		return column + comparison + g.choose(other.integers...) + g.choose("", "", "", " + 1")
	case choice == 7:
		return fmt.Sprintf("%s %s (%s, %s, %s)", column, g.choose("IN", "IN", "NOT IN"), g.generateNumber(), g.generateNumber(), g.generateNumber())
	case choice == 8:
		return g.choose(s.texts...) + comparison + g.choose("'s1'", "'s3'", g.choose(other.texts...))
	case choice == 9 && len(s.booleans) > 0:
		return g.choose("", "NOT ") + g.choose(s.booleans...)
	case choice == 10:
		return column + g.choose(" IS NULL", " IS NOT NULL", " BETWEEN 1 AND 4")
	case choice == 11:
		return fmt.Sprintf("(%s OR %s)", g.generateConjunct(s, other, depth), g.generateConjunct(other, s, depth))
	case choice == 12 && depth > 0:
		from, inner := g.generateFrom(depth-1, g.IntN(2))
		body := fmt.Sprintf("FROM %s WHERE %s", from, g.generateCondition(inner, []source{inner, s}[g.IntN(2)], depth-1))
		return g.choose("EXISTS (SELECT "+body+")", "NOT EXISTS (SELECT "+body+")",
			fmt.Sprintf("%s %s (SELECT %s %s)", column, g.choose("IN", "IN", "NOT IN", "> ALL"), g.choose(inner.integers...), body),
			fmt.Sprintf("%s %s (SELECT max(%s) %s)", column, comparison, g.choose(inner.integers...), body))
	}
	return column + " " + comparison + " " + g.generateNumber()
}

func (g *generator) generateCondition(s, other source, depth int) string {
	conjuncts := make([]string, 1+g.IntN(3)*g.IntN(2))
	for i := range conjuncts {
		conjuncts[i] = g.generateConjunct(s, other, depth)
	}
	return strings.Join(conjuncts, " AND ")
}

func (g *generator) generateFrom(depth, joinCount int) (string, source) {
	if joinCount == 0 {
		from, s := g.generateTable(g.choose("a", "b", "k"))
		if depth == 0 || g.IntN(6) > 0 {
			return from, s
		}
		alias := g.newAlias()
		return fmt.Sprintf("(SELECT %s%s AS n, %s AS s FROM %s WHERE %s) AS %s", g.choose("", "DISTINCT "), g.choose(s.integers...),
			s.texts[0], from, g.generateCondition(s, s, depth-1), alias), source{integers: []string{alias + ".n"}, texts: []string{alias + ".s"}}
	}
	leftCount := g.IntN(joinCount)
	leftText, left := g.generateFrom(depth, leftCount)
	rightText, right := g.generateFrom(depth, joinCount-1-leftCount)
	kind, condition := g.choose("INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL"), g.generateCondition(right, left, 0)
	// PostgreSQL needs an equality for a full join.
	if kind == "FULL" || g.IntN(4) > 0 {
		condition = g.choose(left.integers...) + " = " + g.choose(right.integers...) + g.choose("", " AND "+condition)
	}
	return fmt.Sprintf("(%s %s JOIN %s ON %s)", leftText, kind, rightText, condition), left.merge(right)
}

func (g *generator) generateSelect() string {
	from, s := g.generateFrom(1, g.IntN(3)*g.IntN(2)+g.IntN(2))
	body := fmt.Sprintf("FROM %s WHERE %s", from, g.generateCondition(s, s, 1))
	columns := s.listColumns()
	switch g.IntN(4) {
	case 0:
		return "SELECT " + strings.Join(columns, ", ") + " " + body
	case 1:
		return fmt.Sprintf("SELECT %s, count(*), sum(%s), count(DISTINCT %s) %s GROUP BY 1", g.choose(columns...), g.choose(s.integers...), g.choose(columns...), body)
	}
	// Selecting only the sort keys makes the result of LIMIT unique. Keys in table order may need no sort.
	start := g.IntN(2)
	columns = columns[start:min(len(columns), start+1+g.IntN(4))]
	if len(columns) > 2 && g.IntN(2) == 0 {
		columns = slices.Delete(columns, 1, 2)
	}
	keys, direction := slices.Clone(columns), g.choose("", " DESC")
	for i := range keys {
		keys[i] += g.choose(direction, direction, direction, direction, direction, " DESC NULLS LAST", " NULLS FIRST", " DESC")
	}
	return fmt.Sprintf("SELECT %s%s %s ORDER BY %s%s", g.choose("", "", "DISTINCT "), strings.Join(columns, ", "), body,
		strings.Join(keys, ", "), g.choose("", " LIMIT 3", " LIMIT 5 OFFSET 1"))
}

func (g *generator) generateStatement() string {
	target, s := g.generateTable("b")
	switch g.IntN(20) {
	case 0:
		return fmt.Sprintf("UPDATE %s SET n = (coalesce(n, 0) + id) %% 6 WHERE %s RETURNING *", target, g.generateCondition(s, s, 1))
	case 1:
		from, other := g.generateFrom(0, 0)
		return fmt.Sprintf("DELETE FROM %s USING %s WHERE %s AND %s = %d RETURNING %s, (SELECT count(*) FROM b WHERE n = %s)", target, from,
			g.generateCondition(s, other, 0), s.integers[0], g.IntN(7), strings.Join(s.listColumns(), ", "), s.integers[1])
	case 2, 3:
		return fmt.Sprintf("INSERT INTO b SELECT home, id, %d, n, 's' || id FROM a WHERE id %% 3 = %d ON CONFLICT (home, a_id, id) DO %s", g.IntN(3), g.IntN(3),
			g.choose("NOTHING", "UPDATE SET n = (SELECT min(n) FROM b AS other WHERE other.home <> b.home AND other.a_id = b.a_id)"))
	case 4:
		return fmt.Sprintf("UPDATE k SET m = m %s %d WHERE id = %d AND %s", g.choose("+", "-"), g.IntN(3), g.IntN(8), g.choose("m < 4", "m >= 1", "n = 2", "true"))
	}
	return g.generateSelect()
}
