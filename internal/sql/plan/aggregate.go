package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

var aggregateSite = eval.NewSite("aggregate")

// aggregate is a call of an aggregate function. Expressions read its result from a register.
type aggregate struct {
	function *builtin.Aggregate
	// inputs holds the arguments, and then the keys of the call's ORDER BY.
	inputs     []*expr
	order      []sortKey
	filter     []*expr
	isDistinct bool
	result     *column
}

func (a *aggregate) isEqual(other *aggregate) bool {
	return a.function.Name == other.function.Name && a.isDistinct == other.isDistinct && slices.Equal(a.order, other.order) &&
		slices.EqualFunc(a.inputs, other.inputs, areEqual) && slices.EqualFunc(a.filter, other.filter, areEqual)
}

func (b *compiler) bindAggregate(name string, node *pg_query.FuncCall) *expr {
	const clause = "the arguments of an aggregate function"
	switch {
	case node.AggWithinGroup || node.FuncVariadic:
		abortUnsupported("WITHIN GROUP or VARIADIC")
	case len(node.Args) == 0 && !node.AggStar && name == "count":
		abortMissingStar()
	}
	a, volatileCount := &aggregate{isDistinct: node.AggDistinct}, b.volatileCount
	for _, argument := range node.Args {
		a.inputs = append(a.inputs, b.bindInClause(clause, argument))
	}
	a.function = b.resolveAggregate(name, a.inputs)
	a.inputs = b.coerceArguments(a.inputs, a.function.Parameters)
	arguments := slices.Clip(a.inputs)
	for _, sortNode := range node.AggOrder {
		key, input := bindSortDirection(sortNode.GetSortBy()), b.resolveUnknown(b.bindInClause(clause, sortNode.GetSortBy().Node))
		if a.isDistinct && !slices.ContainsFunc(arguments, func(argument *expr) bool { return areEqual(argument, input) }) {
			abort(sqlerr.InvalidColumnReference, "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list")
		}
		key.target = len(a.inputs)
		a.inputs, a.order = append(a.inputs, input), append(a.order, key)
	}
	if a.isDistinct && a.function.CollectsInputs() && !b.scope.IsBeforeVersion3 {
		// PostgreSQL finds duplicates by sorting, and these results show the order.
		for i := range arguments {
			a.order = append(a.order, sortKey{target: i})
		}
	}
	a.filter = b.bindCondition("FILTER", node.AggFilter)
	q := b.findAggregatingQuery(a)

	typ := a.function.Result
	if name == "count" && !a.isDistinct && len(a.order) == 0 {
		// Counting needs only the nullness of a personal value.
		for _, argument := range arguments {
			discountValueUse(argument)
		}
		arguments = nil
	}
	if typ.IsPersonal = hasPersonal(arguments); typ.IsPersonal {
		for _, argument := range arguments {
			b.markPersonal(argument)
		}
	}
	isEqual := func(other *aggregate) bool {
		return a.isEqual(other) && b.deriveCollation(arguments...) == b.deriveCollation(other.result.origins...) && (b.scope.IsBeforeVersion3 || haveSameKinds(listTypes(a.inputs), listTypes(other.inputs)))
	}
	if index := slices.IndexFunc(q.aggregates, isEqual); index >= 0 && (b.volatileCount == volatileCount || b.scope.IsVersion1) {
		return b.recordUse(q.aggregates[index].result.newRead())
	}
	a.result = b.newTemporary(typ, arguments...)
	q.aggregates = append(q.aggregates, a)
	return b.recordUse(a.result.newRead())
}

func (b *compiler) resolveAggregate(name string, args []*expr) *builtin.Aggregate {
	if (name == "min" || name == "max") && len(args) == 1 && args[0].typ.Kind.IsArray() && !b.scope.IsVersion1 {
		abortUnsupported("%s of an array", name)
	}
	function := abortOnError(builtin.ResolveAggregate(name, listTypes(args)))
	if shapes := b.listRecordShapes(name, args); shapes != nil {
		function = function.WithRecordShapes(shapes)
		function.Name = formatShapedName(name, shapes)
	}
	return function
}

func abortMissingStar() {
	abort(sqlerr.WrongObjectType, "count(*) must be used to call a parameterless aggregate function")
}

// findAggregatingQuery returns the query whose rows a aggregates.
func (b *compiler) findAggregatingQuery(a *aggregate) *query {
	level := b.names.level
	if q := level.query; q != nil {
		readsOwn, readsOuter := false, false
		for _, input := range slices.Concat(a.inputs, a.filter) {
			for read := range input.iterateColumns() {
				readsOwn, readsOuter = readsOwn || q.defines(read), readsOuter || read.relation.id < q.firstRelationID
			}
		}
		if readsOuter && !readsOwn {
			abortUnsupported("an aggregate over the columns of an outer query")
		}
	}
	if level.clause != "" {
		abort(sqlerr.GroupingError, "aggregate functions are not allowed in %s", level.clause)
	}
	return level.query
}

func (q *query) readsAggregate(e *expr) bool {
	return slices.ContainsFunc(q.aggregates, func(a *aggregate) bool { return e.readsAny([]*relation{a.result.relation}) })
}

// checkGrouping verifies that every expression after the grouping has one value in each group. Such
// an expression is then evaluated on the group's first row.
func (q *query) checkGrouping() {
	if len(q.targetSets) > 0 {
		abortUnsupported("a set-returning function in the target list of a grouped query")
	}
	for _, target := range q.targets {
		q.checkGrouped(target.expr)
	}
	for _, conjunct := range slices.Concat(q.having, q.listWindowInputs()) {
		q.checkGrouped(conjunct)
	}
}

func (q *query) checkGrouped(e *expr) {
	if q.isGroupKey(e) {
		return
	}
	for _, arg := range e.args {
		q.checkGrouped(arg)
	}
	if e.op == opSubquery {
		for _, outer := range e.subquery.query.outer {
			q.checkGrouped(outer.newRead())
		}
	}
	if e.op != opColumn || !q.defines(e.column) {
		return
	}
	r := e.column.relation
	if r.definition == nil || slices.ContainsFunc(r.definition.PrimaryKey, func(ordinal int) bool {
		return !q.isGroupKey(r.columns[ordinal].newRead())
	}) {
		abort(sqlerr.GroupingError, `column "%s.%s" must appear in the GROUP BY clause or be used in an aggregate function`, r.name, e.column.Name)
	}
}

func (q *query) isGroupKey(e *expr) bool {
	return slices.ContainsFunc(q.groupKeys, func(key *expr) bool { return areEqual(key, e) })
}

// storeVolatileKeys makes the expressions after the grouping read the value that each volatile key had, since
// evaluating it again would give another.
func (b *compiler) storeVolatileKeys(q *query) {
	for i, key := range q.groupKeys {
		if !key.isVolatile {
			continue
		}
		stored := b.newTemporary(key.typ, key)
		replaceKey := func(exprs ...*expr) []*expr {
			return replaceNodes(exprs, func(node *expr) *expr {
				if !areEqual(node, key) {
					return nil
				}
				return stored.newRead().withType(node.typ)
			})
		}
		for j, target := range q.targets {
			q.targets[j].expr = replaceKey(target.expr)[0]
		}
		for _, w := range q.windows {
			w.keys = replaceKey(w.keys...)
			for _, call := range w.calls {
				call.args = replaceKey(call.args...)
			}
		}
		q.having, q.volatileKeys = replaceKey(q.having...), append(q.volatileKeys, stored.relation)
		q.groupKeys[i] = newNode(expr{op: opLet, typ: key.typ, column: stored, args: []*expr{key, stored.newRead()}})
	}
}

// aggregator is a generated aggregate.
type aggregator struct {
	function   *builtin.Aggregate
	inputs     []eval.Expr
	order      []sortKey
	filter     filter
	isDistinct bool
	isPersonal bool
	register   int
}

// aggregateState is the state of one aggregate in one group.
type aggregateState struct {
	accumulator builtin.Accumulator
	// unsorted holds the inputs of an aggregate with ORDER BY until the group is complete.
	unsorted [][]value.Value
	// origin is a reference with the data subject of the personal inputs so far, or NULL.
	origin value.Value
}

// resolveInputs replaces the references in inputs by their plain values.
func (state *aggregateState) resolveInputs(c *eval.Context, inputs []value.Value) (err error) {
	for i := 0; err == nil && i < len(inputs); i++ {
		if inputs[i].IsReference() {
			state.origin = eval.DeriveReference(txn.Reference{}, []value.Value{state.origin, inputs[i]})
			inputs[i], err = c.Resolve(inputs[i])
		}
	}
	return err
}

// groupTable is the state of one run of a grouping.
type groupTable struct {
	aggregators []aggregator
	groups      keyTable
	firstRows   rowBuffer
	// states has one element for each aggregator in each group.
	states []aggregateState
	// distinct holds the (state index, arguments) that DISTINCT aggregates have seen.
	distinct keyTable
}

// listResultRelations returns the registers that hold a row of q before its targets are evaluated.
func (q *query) listResultRelations() []*relation {
	relations := slices.Concat(listRelations(q.from...), listRelations(q.targetSets...), q.listWindowResults(), q.volatileKeys)
	for _, a := range q.aggregates {
		relations = append(relations, a.result.relation)
	}
	return relations
}

func (b *compiler) buildGrouping(q *query, input *operator) *operator {
	aggregators := make([]aggregator, len(q.aggregates))
	for i, a := range q.aggregates {
		aggregators[i] = aggregator{
			function: a.function, order: a.order, filter: b.generateFilter(a.filter), isDistinct: a.isDistinct,
			isPersonal: a.result.Type.IsPersonal, register: a.result.register,
		}
		if aggregators[i].isPersonal {
			b.recordResolution()
		}
		if !aggregators[i].isPersonal && len(a.order) > 0 {
			aggregators[i].inputs = b.generateKeys(a.inputs)
		} else {
			aggregators[i].inputs = b.generateAll(a.inputs)
		}
	}
	keys, label := b.generateKeys(q.groupKeys), "Aggregate"
	var registers []int
	if len(keys) > 0 {
		registers, label = listUsedRegisters(append(listRelations(q.from...), q.volatileKeys...)...), "HashAggregate"
	}
	return newOperator(label, func(c *eval.Context, next consumer) error {
		t := &groupTable{aggregators: aggregators, firstRows: rowBuffer{registers: registers}}
		defer t.release(c)
		if len(keys) == 0 {
			if err := t.addGroup(c); err != nil {
				return err
			}
		}
		if err := input.run(c, func(c *eval.Context) error { return t.addRow(c, keys) }); err != nil {
			return err
		}
		return t.produceGroups(c, next)
	}, input)
}

func (t *groupTable) release(c *eval.Context) {
	t.groups.release(c)
	t.firstRows.release(c)
	t.distinct.release(c)
}

func (t *groupTable) addGroup(c *eval.Context) error {
	for i := range t.aggregators {
		t.states = append(t.states, aggregateState{accumulator: t.aggregators[i].function.StartGroup(&c.Environment)})
	}
	if err := t.groups.reserve(c, len(t.aggregators)*2*entryOverheadBytes); err != nil {
		return err
	}
	return t.firstRows.saveRow(c)
}

func (t *groupTable) addRow(c *eval.Context, keys []eval.Expr) error {
	group := 0
	if len(keys) > 0 {
		index, isNew, err := t.groups.addValues(c, keys)
		if isNew && err == nil {
			err = t.addGroup(c)
		}
		if err != nil {
			return err
		}
		group = index
	}
	for i := range t.aggregators {
		a := &t.aggregators[i]
		isAccepted, err := a.filter.accepts(c)
		if isAccepted {
			inputs := c.PushValues(len(a.inputs))
			if err = evaluateAll(c, a.inputs, inputs); err == nil {
				err = t.accumulate(c, a, group*len(t.aggregators)+i, inputs)
			}
			c.PopValues(inputs)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *groupTable) accumulate(c *eval.Context, a *aggregator, stateIndex int, inputs []value.Value) error {
	state := &t.states[stateIndex]
	if a.isPersonal {
		if err := state.resolveInputs(c, inputs); err != nil {
			return err
		}
	}
	if a.isDistinct {
		key := t.distinct.scratch[:0].AppendInt(int64(stateIndex))
		for _, input := range inputs {
			key = input.AppendKey(key)
			if err := c.CheckBufferSize(len(key)); err != nil {
				return err
			}
		}
		t.distinct.scratch = key
		if _, isNew, err := t.distinct.add(c, key); !isNew || err != nil {
			return err
		}
	}
	if len(a.order) > 0 {
		state.unsorted = append(state.unsorted, slices.Clone(inputs))
		return t.groups.reserve(c, MeasureRow(inputs))
	}
	if a.function.CollectsInputs() {
		if err := t.groups.reserve(c, MeasureRow(inputs)); err != nil {
			return err
		}
	}
	return a.redactError(state.accumulator.Add(inputs))
}

func (a *aggregator) redactError(err error) error {
	if err != nil && a.isPersonal {
		return eval.RedactError(err)
	}
	return err
}

func (t *groupTable) produceGroups(c *eval.Context, next consumer) error {
	for group := range t.firstRows.rowCount {
		t.firstRows.restoreRow(c, group)
		for i := range t.aggregators {
			a := &t.aggregators[i]
			result, err := a.finish(c, &t.states[group*len(t.aggregators)+i])
			if err != nil {
				return err
			}
			c.Row[a.register] = result
		}
		if err := produceRow(c, next); err != nil {
			return err
		}
	}
	return nil
}

func (a *aggregator) finish(c *eval.Context, state *aggregateState) (value.Value, error) {
	if isSorted, err := sortSkewedRows(c, a.order, state.unsorted, func(row []value.Value) []value.Value { return row }); err != nil {
		return value.Null, err
	} else if !isSorted {
		slices.SortStableFunc(state.unsorted, func(x, y []value.Value) int { return compareByKeys(a.order, x, y) })
	}
	for _, inputs := range state.unsorted {
		if err := state.accumulator.Add(inputs[:len(a.function.Parameters)]); err != nil {
			return value.Null, a.redactError(err)
		}
	}
	result, err := state.accumulator.Finish()
	if err != nil || !a.isPersonal {
		return result, a.redactError(err)
	}
	// Only a read-only statement gets here, so the outcome enters no memo and the value no row.
	return c.Compute(aggregateSite, []value.Value{state.origin}, func() (eval.Outcome, error) { return newPersonalOutcome(result), nil })
}
