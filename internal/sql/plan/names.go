package plan

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const anonymousColumn = "?column?"

const ambiguousAlias sqlerr.Code = "42P09"

// namedExpr is a column as SQL text refers to it, or an element of a target list.
type namedExpr struct {
	name string
	expr *expr
}

// rangeEntry is a relation as a qualified name refers to it.
type rangeEntry struct {
	// schema is set for a table without an alias.
	schema, name string
	columns      []namedExpr
	// systemColumns are not part of * or of the whole row.
	systemColumns []namedExpr
	// isScalar is set for a function with one column, whose name stands for that column and not for a row.
	isScalar bool
	// isNullable is set on the side of an outer join that may have no row, and isJoin for the alias of a join.
	isNullable, isJoin bool
	// input is set in a traced query.
	input *tracedInput
}

// nameList is the names that a FROM item defines.
type nameList struct {
	entries []rangeEntry
	// columns is what * and unqualified names refer to.
	columns []namedExpr
}

// namespace is the names of one query, inside those of the queries around it.
type namespace struct {
	nameList
	parent       *namespace
	commonTables []*commonTable
	// laterCommonTables holds the queries of WITH RECURSIVE after the one that is being bound.
	laterCommonTables []*pg_query.Node
	level             *queryLevel
	// xmax is insertion.xmax in the RETURNING clause of an INSERT, and else nil.
	xmax *column
}

// queryLevel is the binding state that the clauses of one query share.
type queryLevel struct {
	// query is nil outside a SELECT.
	query *query
	// clause names the clause being bound if it allows no aggregates, and is "" otherwise.
	clause string
	// allowsSet is set while a set-returning function is allowed.
	allowsSet bool
}

// enterNamespace starts the names of a query, and returns the function that ends them.
func (b *compiler) enterNamespace(level *queryLevel) func() {
	outer := b.names
	b.names = &namespace{parent: outer, level: level}
	return func() { b.names = outer }
}

// withNames calls bind with names instead of the current query's own names.
func (b *compiler) withNames(names nameList, bind func()) {
	saved := b.names.nameList
	b.names.nameList = names
	bind()
	b.names.nameList = saved
}

// bindInClause binds an expression of a clause that allows no aggregates.
func (b *compiler) bindInClause(clause string, node *pg_query.Node) *expr {
	level := b.names.level
	saved := *level
	level.clause, level.allowsSet = clause, false
	e := b.bindExpr(node)
	*level = saved
	return e
}

// nameRelation returns the names of r, with alias applied if it is not nil.
func nameRelation(r *relation, alias *pg_query.Alias) nameList {
	entry := rangeEntry{name: r.name}
	if r.definition != nil && alias == nil {
		entry.schema = r.definition.Schema
	} else if alias == nil {
		entry.schema = r.schema
	}
	for _, register := range r.columns {
		if register.Name != catalog.RowIDColumn {
			entry.columns = append(entry.columns, namedExpr{register.Name, register.newRead()})
		}
	}
	if last := len(entry.columns) - 1; r.hasTableOID {
		entry.columns, entry.systemColumns = entry.columns[:last:last], entry.columns[last:]
	}
	if alias != nil {
		r.name = alias.Aliasname
	}
	return nameEntry(entry, alias)
}

func nameEntry(entry rangeEntry, alias *pg_query.Alias) nameList {
	if alias != nil {
		if len(alias.Colnames) > len(entry.columns) {
			abort(sqlerr.InvalidColumnReference, `table "%s" has %d columns available but %d columns specified`,
				alias.Aliasname, len(entry.columns), len(alias.Colnames))
		}
		entry.name, entry.columns = alias.Aliasname, slices.Clone(entry.columns)
		for i, name := range listStrings(alias.Colnames) {
			entry.columns[i].name = name
		}
	}
	return nameList{entries: []rangeEntry{entry}, columns: entry.columns}
}

// mergeNames returns the names of two FROM items together.
func mergeNames(left, right nameList) nameList {
	for _, entry := range right.entries {
		if slices.ContainsFunc(left.entries, func(other rangeEntry) bool {
			return other.name == entry.name && (other.schema == entry.schema || other.schema == "" || entry.schema == "")
		}) {
			abort(sqlerr.DuplicateAlias, `table name "%s" specified more than once`, entry.name)
		}
	}
	return concatenateNames(left, right)
}

func concatenateNames(left, right nameList) nameList {
	return nameList{slices.Concat(left.entries, right.entries), slices.Concat(left.columns, right.columns)}
}

// extendLateralNames returns the names that the right side of a join may refer to. They may conflict, since an alias of
// the join hides those of left. Only a reference to such a name is an error.
func (b *compiler) extendLateralNames(lateral, left nameList) nameList {
	if b.scope.IsBeforeVersion4 {
		return mergeNames(lateral, left)
	}
	return concatenateNames(lateral, left)
}

// findNamed returns the column name of columns, or nil.
func findNamed(columns []namedExpr, name string) *expr {
	var found *expr
	for _, candidate := range columns {
		if candidate.name != name {
			continue
		}
		if found != nil {
			abort(sqlerr.AmbiguousColumn, `column reference "%s" is ambiguous`, name)
		}
		found = candidate.expr
	}
	return found
}

// findEntry returns the relation that qualifier, [name] or [schema, name], refers to, or nil.
func (b *compiler) findEntry(qualifier []string) *rangeEntry {
	for names := b.names; names != nil && len(qualifier) <= 2; names = names.parent {
		var found *rangeEntry
		for i, entry := range names.entries {
			if entry.name != qualifier[len(qualifier)-1] || len(qualifier) > 1 && entry.schema != qualifier[0] {
				continue
			}
			if found != nil && !b.scope.IsBeforeVersion4 {
				abort(ambiguousAlias, `table reference "%s" is ambiguous`, entry.name)
			}
			found = cmp.Or(found, &names.entries[i])
		}
		if found != nil {
			return found
		}
	}
	return nil
}

func (b *compiler) findColumn(path []string) *expr {
	qualifier, name := path[:len(path)-1], path[len(path)-1]
	if len(qualifier) > 0 {
		if entry := b.findEntry(qualifier); entry != nil {
			return cmp.Or(findNamed(entry.columns, name), findNamed(entry.systemColumns, name))
		}
		return nil
	}
	for names := b.names; names != nil; names = names.parent {
		var systemColumns []namedExpr
		for _, entry := range names.entries {
			systemColumns = append(systemColumns, entry.systemColumns...)
		}
		if found := cmp.Or(findNamed(names.columns, name), findNamed(systemColumns, name)); found != nil {
			return found
		}
	}
	return nil
}

func (b *compiler) findVariable(path []string) (*Variable, error) {
	if b.scope.ResolveVariable == nil {
		return nil, nil
	}
	return b.scope.ResolveVariable(path)
}

func endsWithStar(node *pg_query.Node) bool {
	fields := node.GetColumnRef().GetFields()
	return len(fields) > 0 && fields[len(fields)-1].GetAStar() != nil
}

func (b *compiler) bindColumnReference(node *pg_query.Node) *expr {
	if endsWithStar(node) {
		if fields := node.GetColumnRef().Fields; len(fields) > 1 {
			if entry := b.findEntry(listStrings(fields[:len(fields)-1])); entry != nil {
				return b.bindWholeRow(node, entry)
			}
		}
		return b.newNamedRecord(b.findStarColumns(node))
	}
	path := listStrings(node.GetColumnRef().Fields)
	found := b.findColumn(path)
	variable, err := b.findVariable(path)
	switch {
	case found != nil && variable != nil && !b.scope.PrefersColumns:
		abortWith(sqlerr.New(sqlerr.AmbiguousColumn, `column reference "%s" is ambiguous`, strings.Join(path, ".")).
			WithDetail("It could refer to either a PL/pgSQL variable or a table column."))
	case found != nil:
		return b.recordNamedUse(found)
	case err != nil:
		abortWith(err)
	case variable != nil:
		return b.readVariable(variable)
	}
	if entry := b.findEntry(path); entry != nil && entry.isScalar {
		return b.recordUse(entry.columns[0].expr)
	} else if entry != nil {
		return b.bindWholeRow(node, entry)
	}
	b.refuseSystemColumn(path[len(path)-1])
	b.refuseMissingColumn(path[len(path)-1])
	if len(path) == 1 {
		abort(sqlerr.UndefinedColumn, `column "%s" does not exist`, path[0])
	}
	if b.findEntry(path[:len(path)-1]) == nil {
		abortMissingEntry(path[len(path)-2])
	}
	abort(sqlerr.UndefinedColumn, "column %s does not exist", strings.Join(path[len(path)-2:], "."))
	return nil
}

func abortMissingEntry(name string) {
	abort(sqlerr.UndefinedTable, `missing FROM-clause entry for table "%s"`, name)
}

// findStarColumns returns the columns of * or name.*.
func (b *compiler) findStarColumns(node *pg_query.Node) []namedExpr {
	fields := node.GetColumnRef().Fields
	qualifier := listStrings(fields[:len(fields)-1])
	if len(qualifier) == 0 {
		if len(b.names.entries) == 0 {
			abort(sqlerr.SyntaxError, "SELECT * with no tables specified is not valid")
		}
		b.traceStar(node, b.names.nameList)
		return b.names.columns
	}
	if entry := b.findEntry(qualifier); entry != nil {
		b.traceStar(node, nameList{[]rangeEntry{*entry}, entry.columns})
		return entry.columns
	}
	variable := abortOnError(b.findVariable(qualifier))
	if variable == nil || variable.Type.Kind != value.Record {
		abortMissingEntry(qualifier[len(qualifier)-1])
	}
	return b.readFields(variable)
}

// expandNames returns the expressions of columns, and marks them as used.
func (b *compiler) expandNames(columns []namedExpr) []*expr {
	exprs := make([]*expr, len(columns))
	for i, named := range columns {
		exprs[i] = b.recordNamedUse(named.expr)
	}
	return exprs
}

func (b *compiler) readFields(record *Variable) []namedExpr {
	fields := make([]namedExpr, len(record.Fields))
	for i := range fields {
		fields[i] = namedExpr{record.Fields[i].Name, b.readVariable(&record.Fields[i])}
	}
	return fields
}

// nullableRecordName is the expr.name of the CASE that reads a Variable with IsNullable.
const nullableRecordName = "nullable record"

func (b *compiler) readVariable(variable *Variable) *expr {
	if len(variable.Fields) == 0 {
		return newNode(expr{op: opVariable, typ: variable.Type, name: variable.Name, slot: variable.Slot, isColumnValue: variable.IsColumnValue})
	}
	record := b.newNamedRecord(b.readFields(variable))
	if !variable.IsNullable || b.scope.IsNullTest {
		return record
	}
	isAssigned := newNode(expr{op: opVariable, typ: boolType, name: variable.Name, slot: variable.Slot})
	return newNode(expr{op: opCase, typ: record.typ, name: nullableRecordName, args: []*expr{isAssigned, record, newConstant(value.Null, record.typ)}})
}

func (b *compiler) bindParameter(number int) *expr {
	if number >= 1 && number <= len(b.scope.Parameters) {
		b.parameterUses[number-1].readCount++
		typ := b.scope.Parameters[number-1]
		if typ.Kind.HasEnum() {
			return b.readEnumParameter(number - 1)
		} else if b.scope.LiteralKinds[number-1] != nil {
			typ.Kind = value.Unknown
		}
		return newNode(expr{op: opParameter, typ: typ, slot: number - 1})
	}
	var variable *Variable
	if b.scope.Parameters == nil {
		variable = abortOnError(b.findVariable([]string{"$" + strconv.Itoa(number)}))
	}
	if variable == nil {
		abort(sqlerr.UndefinedParameter, "there is no parameter $%d", number)
	}
	return b.readVariable(variable)
}
