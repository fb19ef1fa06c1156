package difftest

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const maxExpressionDepth = 3

// source is a table in a FROM clause.
type source struct {
	*table
	alias string
}

func (s source) String() string { return s.name + " AS " + s.alias }

func (s source) qualifyColumns(columns []column) (qualified []column) {
	for _, c := range columns {
		qualified = append(qualified, column{s.alias + "." + c.name, c.typeName})
	}
	return qualified
}

// addSource brings the columns of t into scope under a new alias.
func (b *builder) addSource(t *table) source {
	b.aliases++
	s := source{t, "t" + strconv.Itoa(b.aliases)}
	b.columns = append(b.columns, s.qualifyColumns(t.listColumns())...)
	return s
}

func (b *builder) selectTable() *table {
	return selectOne(b, kindsTable, settingsTable, itemsTable, itemsTable, itemsTable, partsTable, partsTable)
}

// generateKeyConstant draws from few values, so that statements often name the same row.
func (b *builder) generateKeyConstant(t *table, key column) string {
	switch {
	case key.typeName == "region":
		return b.formatUntypedConstant(b.selectValue("region"))
	case t == partsTable && key.name == "id":
		return b.formatInteger(b.IntN(4))
	default:
		return b.formatInteger(b.IntN(14) - 2)
	}
}

// generateKeyPredicate matches the first length columns of the primary key.
func (b *builder) generateKeyPredicate(s source, length int) []string {
	var terms []string
	for _, key := range s.key[:length] {
		terms = append(terms, fmt.Sprintf("%s.%s = %s", s.alias, key.name, b.generateKeyConstant(s.table, key)))
	}
	return terms
}

// generateRangePredicate matches a prefix of the key, and restricts the next key column or another column,
// which may be indexed. The constant sometimes has another numeric type than the column.
func (b *builder) generateRangePredicate(s source) string {
	length := b.IntN(len(s.key))
	terms := b.generateKeyPredicate(s, length)
	restricted := s.key[length]
	if b.sampleChance(50) {
		restricted = selectOne(b, s.values...)
		if s.table == itemsTable && b.sampleChance(70) {
			restricted = selectOne(b, column{"quantity", "int4"}, column{"title", "text"}, column{"price", "numeric"}, column{"code", "varchar"})
		}
	}
	constant := "{=" + restricted.typeName + "}"
	if restricted.isInteger() && b.sampleChance(30) {
		constant = "{number}"
	}
	form := selectOne(b, "C = V", "C = V", "C < V", "C <= V", "V < C", "C >= V", "C <> V", "C BETWEEN V AND V", "C IN (V, V, V)",
		"C > V AND C < V", "(C = V OR C > V)", "C IS NULL", "C IS NOT NULL")
	form = strings.NewReplacer("C ", s.alias+"."+restricted.name+" ", " C", " "+s.alias+"."+restricted.name, "V", constant).Replace(form)
	columns := b.columns
	b.columns = nil
	defer func() { b.columns = columns }()
	return strings.Join(append(terms, b.expandTemplate(form, 0)), " AND ")
}

func (b *builder) generatePredicate(s source, allowsSubquery bool) string {
	switch percentile := b.IntN(100); {
	case percentile < 15:
		return strings.Join(b.generateKeyPredicate(s, len(s.key)), " AND ")
	case percentile < 50:
		return b.generateRangePredicate(s)
	case percentile < 60:
		return b.generateRangePredicate(s) + " AND " + b.generateExpression("bool", 1)
	case percentile < 80 && allowsSubquery:
		return b.generateSubqueryPredicate(s)
	default:
		return b.generateExpression("bool", 2)
	}
}

// generateJoinCondition follows the keys where the tables have a relationship, and else compares integers.
func (b *builder) generateJoinCondition(left, right source) string {
	if left.table == partsTable && right.table == itemsTable {
		left, right = right, left
	}
	switch {
	case left.table == itemsTable && right.table == partsTable:
		return fmt.Sprintf("%[1]s.home = %[2]s.home AND %[1]s.id = %[2]s.item_id", left.alias, right.alias)
	case left.table == itemsTable && right.table == kindsTable:
		return left.alias + ".kind_id = " + right.alias + ".id"
	default:
		return b.selectIntegerColumn(left) + " = " + b.selectIntegerColumn(right)
	}
}

func (b *builder) selectIntegerColumn(s source) string {
	columns := slices.DeleteFunc(s.qualifyColumns(s.listColumns()), func(c column) bool { return !c.isInteger() })
	return selectOne(b, columns...).name
}

// generateSubquery returns a subquery, usually correlated with outer. generateOutput gives its select list.
func (b *builder) generateSubquery(outer source, generateOutput func(inner source) string) string {
	columns := slices.Clone(b.columns)
	defer func() { b.columns = columns }()
	inner := b.addSource(b.selectTable())
	output := generateOutput(inner)
	if b.sampleChance(60) {
		return fmt.Sprintf("SELECT %s FROM %v WHERE %s", output, inner, b.generateJoinCondition(outer, inner))
	}
	return fmt.Sprintf("SELECT %s FROM %v WHERE %s", output, inner, b.generatePredicate(inner, false))
}

func (b *builder) generateScalarSubquery(outer source) string {
	return "(" + b.generateSubquery(outer, func(inner source) string {
		return selectOne(b, "count", "max", "min", "sum") + "(" + b.selectIntegerColumn(inner) + ")"
	}) + ")"
}

func (b *builder) generateSubqueryPredicate(outer source) string {
	switch b.IntN(3) {
	case 0:
		return selectOne(b, "EXISTS (", "NOT EXISTS (") + b.generateSubquery(outer, func(source) string { return "1" }) + ")"
	case 1:
		return b.selectIntegerColumn(outer) + selectOne(b, " IN (", " NOT IN (", " > ANY (", " <= ALL (") + b.generateSubquery(outer, b.selectIntegerColumn) + ")"
	default:
		return b.selectIntegerColumn(outer) + selectOne(b, " = ", " < ") + b.generateScalarSubquery(outer)
	}
}

// generateFrom returns the FROM and WHERE clauses over one to three tables.
func (b *builder) generateFrom() (string, []source) {
	sources := []source{b.addSource(b.selectTable())}
	clauses := "FROM " + sources[0].String()
	for len(sources) < 3 && b.sampleChance(35) {
		left, right := selectOne(b, sources...), b.addSource(b.selectTable())
		kind := selectOne(b, "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN")
		clauses += fmt.Sprintf(" %s %v ON %s", kind, right, b.generateJoinCondition(left, right))
		// PostgreSQL refuses a FULL JOIN whose condition is not hashable or mergeable.
		if kind != "FULL JOIN" && b.sampleChance(30) {
			clauses += " AND " + b.generatePredicate(right, false)
		}
		sources = append(sources, right)
	}
	if b.sampleChance(80) {
		clauses += " WHERE " + b.generatePredicate(selectOne(b, sources...), true)
	}
	return clauses, sources
}

func (b *builder) generateOutputs() (outputs []string) {
	for i := range 1 + b.IntN(3) {
		output := selectOne(b, b.columns...).name
		if b.sampleChance(60) {
			output = b.generateExpression(selectOne(b, outputFamilies...), 1+b.IntN(2))
		}
		if b.sampleChance(20) {
			output += " AS output" + strconv.Itoa(i)
		}
		outputs = append(outputs, output)
	}
	return outputs
}

// generateOrdering orders by all of terms, which must identify a row, and sometimes limits the rows.
func (b *builder) generateOrdering(terms []string) string {
	direction := selectOne(b, "", " DESC")
	for i := range terms {
		if b.sampleChance(25) {
			terms[i] += selectOne(b, "", " DESC", " NULLS FIRST", " DESC NULLS LAST")
		} else {
			terms[i] += direction
		}
	}
	clause := " ORDER BY " + joinList(terms)
	if b.sampleChance(60) {
		clause += " LIMIT " + b.formatInteger(b.IntN(6))
	}
	if b.sampleChance(20) {
		clause += " OFFSET " + b.formatInteger(b.IntN(3))
	}
	return clause
}

func listPositions(count int) (positions []string) {
	for i := range count {
		positions = append(positions, strconv.Itoa(i+1))
	}
	return positions
}

func (b *builder) generateQuery() statement {
	return selectOne(b, b.generateRowQuery, b.generateRowQuery, b.generateRowQuery, b.generateGroupQuery, b.generateGroupQuery, b.generateNestedQuery)()
}

func (b *builder) generateRowQuery() statement {
	clauses, sources := b.generateFrom()
	outputs := b.generateOutputs()
	if b.sampleChance(15) {
		outputs = append(outputs, b.generateScalarSubquery(sources[0]))
	}
	if b.sampleChance(10) {
		outputs = append(outputs, selectOne(b, "*", sources[0].alias+".*"))
	}
	s := statement{sql: "SELECT " + joinList(outputs) + " " + clauses, isOrdered: b.sampleChance(60)}
	if s.isOrdered {
		var terms []string
		if b.sampleChance(50) {
			terms = append(terms, selectOne(b, "1", selectOne(b, b.columns...).name))
		}
		for _, source := range sources {
			terms = append(terms, listNames(source.qualifyColumns(source.key))...)
		}
		s.sql += b.generateOrdering(terms)
	}
	return s
}

// generateGroupingKey returns a column, or an expression of a type in which equal values have equal text.
func (b *builder) generateGroupingKey() string {
	if b.sampleChance(70) {
		return selectOne(b, b.columns...).name
	}
	return b.expandTemplate(selectOne(b, "({int} % 3)", "lower({string})", "({int} > {int})", "date_trunc('year', {timestamp})"), 0)
}

// aggregateTemplates take columns or constants. Float sums are exact, and min and max see no equal values of different text.
var aggregateTemplates = []string{"count(*)", "count({string})", "count(DISTINCT {int})", "count(*) FILTER (WHERE {bool})",
	"sum({int})", "sum({int} * {int})", "sum({numeric})", "sum({float})", "sum(DISTINCT {int})", "sum({interval})", "avg({int})", "avg({numeric})",
	"avg({float8})", "min({int})", "max({numeric})", "min({string})", "max({float})", "max({date})", "min({timestamptz})", "max({interval})",
	"bool_and({bool})", "bool_or({bool})", "COALESCE(sum({int}), 0) + count(*)"}

func (b *builder) generateGroupQuery() statement {
	clauses, _ := b.generateFrom()
	var keys []string
	for range b.IntN(3) {
		keys = append(keys, b.generateGroupingKey())
	}
	outputs, prefix := slices.Clone(keys), "SELECT "
	if len(keys) > 0 && b.sampleChance(20) {
		prefix = "SELECT DISTINCT "
	} else {
		for range 1 + b.IntN(3) {
			outputs = append(outputs, b.expandTemplate(selectOne(b, aggregateTemplates...), 0))
		}
		if len(keys) > 0 {
			clauses += " GROUP BY " + joinList(selectOne(b, keys, listPositions(len(keys))))
		}
		if b.sampleChance(20) {
			clauses += b.expandTemplate(selectOne(b, " HAVING count(*) > 1", " HAVING sum({int}) >= {=int4}"), 0)
		}
	}
	s := statement{sql: prefix + joinList(outputs) + " " + clauses, isOrdered: b.sampleChance(50)}
	if s.isOrdered {
		s.sql += b.generateOrdering(listPositions(len(outputs)))
	}
	return s
}

// generateNestedQuery combines queries that each return an integer and a string.
func (b *builder) generateNestedQuery() statement {
	generatePairs := func() string {
		b.columns = nil
		clauses, _ := b.generateFrom()
		return b.expandTemplate("SELECT {int} AS n, {string} AS s ", 1) + clauses
	}
	switch b.IntN(3) {
	case 0:
		return statement{sql: generatePairs() + selectOne(b, " UNION ", " UNION ALL ", " INTERSECT ", " EXCEPT ") + generatePairs() +
			b.generateOrdering(listPositions(2)), isOrdered: true}
	case 1:
		return statement{sql: "SELECT s, sum(n), string_agg(n::text, ',' ORDER BY n) FROM (" + generatePairs() + ") AS pairs GROUP BY s"}
	default:
		return statement{sql: "WITH pairs AS (" + generatePairs() + b.generateOrdering(listPositions(2)) +
			") SELECT pairs.*, k.label FROM pairs LEFT JOIN global.kinds AS k ON k.id = pairs.n"}
	}
}
