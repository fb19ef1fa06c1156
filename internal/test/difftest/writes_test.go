package difftest

import (
	"fmt"
	"slices"
	"strings"
)

// boundedAssignments compute a new value that stays within the range of valuesByType. Other types are assigned
// constants, so that stored values keep the properties that the aggregates rely on.
var boundedAssignments = map[string]string{
	"bool": "{bool}", "int2": "{int} % 20", "int4": "{int} % 50", "int8": "{int} % 100", "numeric": "{numeric} % 99", "text": "left({string}, 6)",
}

func (b *builder) generateWrite(t *table) statement {
	var sql string
	switch percentile := b.IntN(100); {
	case percentile < 40:
		sql = b.generateInsert(t)
	case percentile < 45 && t == settingsTable:
		return statement{sql: b.expandTemplate("INSERT INTO settings (id, amount) SELECT id, count(*) FROM items WHERE quantity > {=int4} "+
			"GROUP BY id ON CONFLICT (id) DO UPDATE SET amount = excluded.amount RETURNING *", 0)}
	case percentile < 88:
		sql = b.generateUpdate(t)
	default:
		s := b.addSource(t)
		sql = fmt.Sprintf("DELETE FROM %v WHERE %s", s, strings.Join(b.generateKeyPredicate(s, max(1, len(t.key)-b.IntN(2))), " AND "))
		if b.sampleChance(30) {
			sql += " AND " + b.generatePredicate(s, t.allowsSubqueryInWrite())
		}
	}
	if b.sampleChance(50) {
		sql += " RETURNING " + selectOne(b, func() string { return "*" }, func() string { return joinList(b.generateOutputs()) })()
	}
	return statement{sql: sql}
}

// generateColumnValue returns a constant that satisfies the column's NOT NULL and CHECK constraints.
func (b *builder) generateColumnValue(t *table, c column) string {
	value := b.selectValue(c.typeName)
	switch {
	case t == partsTable && value == "25":
		return "DEFAULT"
	case !slices.Contains(t.notNull, c.name) && (b.sampleChance(15) || c.name == t.uniqueColumn && b.sampleChance(60)):
		value = nullValue
	}
	return b.formatUntypedConstant(value)
}

func (b *builder) generateRows(t *table, columns []column, rowCount int) string {
	var rows []string
	for range rowCount {
		var fields []string
		for _, key := range t.key {
			fields = append(fields, b.generateKeyConstant(t, key))
		}
		for _, c := range columns {
			fields = append(fields, b.generateColumnValue(t, c))
		}
		rows = append(rows, "("+joinList(fields)+")")
	}
	return fmt.Sprintf("(%s) VALUES %s", joinList(listNames(slices.Concat(t.key, columns))), joinList(rows))
}

// generateSeedInsert fills a table without failing.
func (b *builder) generateSeedInsert(t *table) statement {
	if t == partsTable {
		return statement{sql: b.expandTemplate("INSERT INTO parts SELECT home, id, "+b.formatInteger(b.IntN(4))+
			", rank, COALESCE(price, 1), title, made_at FROM items WHERE home = {=region} AND id % 3 <> 0 ON CONFLICT DO NOTHING", 0)}
	}
	return statement{sql: "INSERT INTO " + t.name + " " + b.generateRows(t, t.values, 5) + " ON CONFLICT DO NOTHING"}
}

// generateInsert may violate unique and foreign keys. PostgreSQL checks the foreign keys last, after all rows.
func (b *builder) generateInsert(t *table) string {
	s := b.addSource(t)
	columns := slices.DeleteFunc(slices.Clone(t.values), func(c column) bool { return c.name != "label" && b.sampleChance(20) })
	prefix := fmt.Sprintf("INSERT INTO %v ", s)
	switch b.IntN(4) {
	case 0:
		return prefix + b.generateRows(t, columns, 1+b.IntN(2))
	case 1:
		return prefix + b.generateRows(t, columns, 1+b.IntN(4)) + " ON CONFLICT DO NOTHING"
	}
	sql := prefix + b.generateRows(t, columns, 1) + " ON CONFLICT (" + joinList(listNames(t.key)) + ") DO "
	if b.sampleChance(20) {
		return sql + "NOTHING"
	}
	scope := b.columns
	b.columns = slices.Concat(scope, source{t, "excluded"}.qualifyColumns(t.values))
	defer func() { b.columns = scope }()
	sql += "UPDATE SET " + b.generateAssignments(s, true)
	if b.sampleChance(30) {
		sql += " WHERE " + b.generateExpression("bool", 1)
	}
	return sql
}

func (b *builder) generateUpdate(t *table) string {
	s := b.addSource(t)
	if b.sampleChance(40) {
		return fmt.Sprintf("UPDATE %v SET %s WHERE %s", s, b.generateAssignments(s, false), b.generatePredicate(s, t.allowsSubqueryInWrite()))
	}
	var assignments, guard string
	counter := map[*table]string{itemsTable: "quantity", partsTable: "quantity", settingsTable: "amount"}[t]
	switch percentile := b.IntN(100); {
	case percentile < 25 && counter != "":
		// This is the form that the scheduler executes as a bounded add. Its CHECK may fail.
		assignments = fmt.Sprintf("%[1]s = %[1]s %[2]s %[3]s", counter, selectOne(b, "+", "-"), b.formatInteger(b.IntN(30)))
		if b.sampleChance(50) {
			guard = fmt.Sprintf(" AND %s >= %s", counter, b.formatInteger(b.IntN(5)))
		}
	case percentile < 35:
		assignments = "id = " + b.generateKeyConstant(t, t.key[len(t.key)-1])
	case percentile < 40 && len(t.notNull) > 0:
		assignments = selectOne(b, t.notNull...) + " = " + b.formatUntypedConstant(nullValue)
	default:
		assignments = b.generateAssignments(s, true)
	}
	return fmt.Sprintf("UPDATE %v SET %s WHERE %s%s", s, assignments, strings.Join(b.generateKeyPredicate(s, len(t.key)), " AND "), guard)
}

// generateAssignments never assigns NULL to a NOT NULL column, so several rows can only fail with the same SQLSTATE.
func (b *builder) generateAssignments(s source, isSingleRow bool) string {
	var assignments []string
	for _, index := range b.Perm(len(s.values)) {
		c := s.values[index]
		if c.name == s.uniqueColumn && !isSingleRow {
			continue
		}
		var value string
		if template := boundedAssignments[c.typeName]; template != "" && b.sampleChance(60) {
			value = b.expandTemplate(template, 1)
			if slices.Contains(s.notNull, c.name) {
				value = fmt.Sprintf("COALESCE(%s, %s.%s)", value, s.alias, c.name)
			}
		} else {
			value = b.generateColumnValue(s.table, c)
		}
		assignments = append(assignments, c.name+" = "+value)
		if len(assignments) == 3 || b.sampleChance(50) {
			break
		}
	}
	return joinList(assignments)
}

// allowsSubqueryInWrite is false for the global table, since a write to it may touch no homed table.
func (t *table) allowsSubqueryInWrite() bool { return t != kindsTable }
