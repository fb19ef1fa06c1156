package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const invalidRecursion sqlerr.Code = "42P19"

// recursion is a query of WITH RECURSIVE while it is being bound.
type recursion struct {
	statement *pg_query.SelectStmt
	// initial is the non-recursive term. It is set only while the recursive term is being bound.
	initial *query
	// iteration stands for the rows of the previous iteration. The queries that read them are correlated
	// through it, so that none of them is cached across iterations.
	iteration *column
	// working holds one of those rows, and initialOutputs fills it in the first iteration. Both are nil
	// unless the query refers to itself.
	working        *relation
	initialOutputs []*expr
	cacheIndex     int
}

// startRecursiveTerm lets the right side of statement refer to its WITH query. It returns nil unless
// statement is the UNION of a query of WITH RECURSIVE.
func (b *compiler) startRecursiveTerm(statement *pg_query.SelectStmt, initial *query) *recursion {
	if b.names.parent == nil || statement.Op != pg_query.SetOperation_SETOP_UNION {
		return nil
	}
	for _, common := range b.names.parent.commonTables {
		if r := common.recursion; r != nil && r.statement == statement {
			r.initial, r.iteration = initial, b.newTemporary(value.Type{})
			return r
		}
	}
	return nil
}

// newWorkingTableItem binds the reference of a recursive query to itself.
func (b *compiler) newWorkingTableItem(common *commonTable) *fromItem {
	r := common.recursion
	switch {
	case r.initial == nil:
		abort(invalidRecursion, `recursive query "%s" does not have the form non-recursive-term UNION [ALL] recursive-term`, common.name)
	case r.working != nil:
		abort(invalidRecursion, `recursive reference to query "%s" must not appear more than once`, common.name)
	}
	b.uses = append(b.uses, r.iteration)
	r.working, r.initialOutputs = b.newDerivedRelation(r.initial)
	r.cacheIndex = b.newCacheIndex()
	common.nameColumns(r.working)
	cacheIndex := r.cacheIndex
	return &fromItem{relation: r.working, build: func() *operator {
		return newOperator("WorkTable Scan on "+common.name, func(c *eval.Context, next consumer) error {
			return getCache(c, cacheIndex).rows.produceRows(c, next)
		})
	}}
}

// checkRecursiveTerm refuses the forms of r that PostgreSQL does.
func (r *recursion) checkRecursiveTerm(step *query) {
	if s := r.statement; len(s.SortClause) > 0 || isPresent(s.LimitCount) || isPresent(s.LimitOffset) {
		abortUnsupported("ORDER BY, LIMIT or OFFSET in a recursive query")
	}
	if !r.isReadMonotonically(step) {
		abort(invalidRecursion, "recursive reference must not appear within a subquery, an outer join, an aggregate, INTERSECT or EXCEPT")
	}
}

// isReadMonotonically reports whether q has the reference to r at a position where more rows of r give only more rows.
func (r *recursion) isReadMonotonically(q *query) bool {
	var hasReference func(*fromItem) bool
	hasReference = func(item *fromItem) bool {
		if item.relation == nil {
			return item.kind != fullJoin && hasReference(item.left) || item.kind == innerJoin && hasReference(item.right)
		}
		return item.relation == r.working && len(q.aggregates) == 0 || slices.ContainsFunc(item.inputs, r.isReadMonotonically)
	}
	return slices.ContainsFunc(q.from, hasReference)
}

// newRecursiveUnion returns the rows of r, whose columns have the types of its non-recursive term.
func (b *compiler) newRecursiveUnion(r *recursion, step *query) *fromItem {
	if !b.scope.IsVersion1 {
		r.checkRecursiveTerm(step)
	}
	if len(step.aggregates) > 0 {
		abort(invalidRecursion, "aggregate functions are not allowed in a recursive query's recursive term")
	}
	columns, stepOutputs := make([]Column, step.columnCount), make([]*expr, step.columnCount)
	for i, working := range r.working.columns {
		columns[i] = Column{r.initial.targets[i].name, working.Type}
		overall := abortOnError(builtin.SelectCommonType("UNION", listTypes([]*expr{r.initialOutputs[i], step.readOutput(i)})))
		isRelabelled := working.Type.Kind.IsText() && overall.Kind == value.Text && working.Type.Modifier == 0
		if overall != working.Type.GetBase() && !isRelabelled {
			abortWith(sqlerr.New(sqlerr.DatatypeMismatch, "recursive query column %d has type %s in non-recursive term but type %s overall",
				i+1, working.Type.GetBase(), overall).WithHint("Cast the output of the non-recursive term to the correct type."))
		}
		stepOutputs[i] = b.assign(step.readOutput(i), "column", working.Column, builtin.Implicit)
		working.origins = []*expr{r.initialOutputs[i], stepOutputs[i]}
	}
	result := b.newRelation("*SELECT*", columns)
	reads := make([]*expr, len(columns))
	for i, working := range r.working.columns {
		result.columns[i].origins, reads[i] = working.origins, result.columns[i].newRead()
		if working.meetsPersonal {
			// The second origin was not known when the recursive term read the column.
			b.markPersonal(stepOutputs[i])
		}
	}
	return &fromItem{relation: result, build: func() *operator {
		u := &recursiveUnion{
			initial:   buildProjection(b.buildQuery(r.initial), b.generateProjection(result, r.initialOutputs)),
			step:      buildProjection(b.buildQuery(step), b.generateProjection(result, stepOutputs)),
			registers: result.listRegisters(), workingRegisters: r.working.listRegisters(),
			cacheIndex: r.cacheIndex, isDistinct: !r.statement.All,
		}
		if u.isDistinct {
			u.keys = b.generateKeys(reads)
		}
		return newOperator("Recursive Union", u.run, u.initial, u.step)
	}}
}

// recursiveUnion produces each row as soon as it is found, so a LIMIT ends an infinite recursion.
type recursiveUnion struct {
	initial, step               *operator
	registers, workingRegisters []int
	keys                        []eval.Expr
	isDistinct                  bool
	cacheIndex                  int
}

func (u *recursiveUnion) run(c *eval.Context, next consumer) error {
	found, seen, working := &rowBuffer{registers: u.registers}, &keyTable{}, getCache(c, u.cacheIndex)
	defer found.release(c)
	defer seen.release(c)
	defer working.clear(c)
	addRow := func(c *eval.Context) error {
		if u.isDistinct {
			if _, isNew, err := seen.addValues(c, u.keys); !isNew || err != nil {
				return err
			}
		}
		if err := found.saveRow(c); err != nil {
			return err
		}
		return produceRow(c, next)
	}
	err := u.initial.run(c, addRow)
	for err == nil && found.rowCount > 0 {
		working.clear(c)
		working.rows, *found = *found, rowBuffer{registers: u.registers}
		working.rows.registers = u.workingRegisters
		err = u.step.run(c, addRow)
	}
	return err
}
