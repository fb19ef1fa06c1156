package plan

import (
	"cmp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const windowingError sqlerr.Code = "42P20"

// Bits of WindowDef.FrameOptions.
const (
	frameIsExplicit      = 0x1
	frameRows            = 0x4
	frameStartUnbounded  = 0x20
	frameEndUnbounded    = 0x100
	frameStartPreceding  = 0x800
	frameEndPreceding    = 0x1000
	frameGroupsOrExclude = 0x8 | 0x8000 | 0x10000 | 0x20000
)

// window is the calls that share a PARTITION BY and an ORDER BY, and so one sort.
type window struct {
	// keys holds partitionKeyCount keys of PARTITION BY, and then those of ORDER BY. order is parallel to it.
	keys              []*expr
	order             []sortKey
	partitionKeyCount int
	calls             []*windowCall
}

// windowCall is a call with OVER. Expressions read its result from a register.
type windowCall struct {
	name string
	// aggregate is nil for a function that is only a window function.
	aggregate *builtin.Aggregate
	args      []*expr
	// filter is nil if there is no FILTER.
	filter       *expr
	frameOptions int32
	// frameOffsets has the offsets of the frame's start and end, each nil if that bound has none.
	frameOffsets [2]*expr
	result       *column
}

// rankingResults has the result kind of each window function without arguments.
var rankingResults = map[string]value.Kind{
	"row_number": value.Int8, "rank": value.Int8, "dense_rank": value.Int8, "percent_rank": value.Float8, "cume_dist": value.Float8,
}

func isWindowFunction(name string) bool {
	return rankingResults[name] != value.Unknown || slices.Contains([]string{"ntile", "lag", "lead", "first_value", "last_value", "nth_value"}, name)
}

func (b *compiler) bindWindowCall(node *pg_query.FuncCall) *expr {
	schema, name := splitQualifiedName(node.Funcname)
	level := b.names.level
	b.refuseUnsupportedFunction(schema, name, node)
	switch {
	case name == "count" && len(node.Args) == 0 && !node.AggStar && !b.scope.IsVersion1:
		abortMissingStar()
	case !isBuiltinSchema(schema) || !isWindowFunction(name) && !b.isAggregate(schema, name):
		abort(sqlerr.WrongObjectType, "OVER specified, but %s is not a window function nor an aggregate function", name)
	case level.clause != "":
		abort(windowingError, "window functions are not allowed in %s", level.clause)
	case node.AggDistinct || len(node.AggOrder) > 0 || node.FuncVariadic || isPresent(node.AggFilter) && isWindowFunction(name):
		abortUnsupported("DISTINCT, ORDER BY, VARIADIC or FILTER in a call of this window function")
	}
	defer func(allowsSet bool) { level.allowsSet = allowsSet }(level.allowsSet)
	level.allowsSet = false

	call := &windowCall{name: name}
	for _, argument := range node.Args {
		call.args = append(call.args, b.bindExpr(argument))
	}
	if isPresent(node.AggFilter) {
		call.filter = b.newBranch(b.coerceForClause(b.bindExpr(node.AggFilter), boolType, "FILTER"))
	}
	call.result = b.newTemporary(b.resolveWindowFunction(call))
	call.result.origins = call.args
	definition := level.query.expandWindowDefinition(node.Over, len(level.query.windowDefinitions))
	b.bindFrame(call, definition)
	w := b.findWindow(level.query, definition)
	w.calls = append(w.calls, call)
	return b.recordUse(call.result.newRead())
}

// resolveWindowFunction converts the arguments of call, and returns the type of its result.
func (b *compiler) resolveWindowFunction(call *windowCall) value.Type {
	name, args := call.name, call.args
	convertCount := func(count *expr) *expr {
		if !builtin.CanCast(count.typ.GetBase(), int4Type, builtin.Implicit) {
			abortUndefinedFunction("", name, args)
		}
		return b.assign(count, "parameter", Column{name, int4Type}, builtin.Implicit)
	}
	switch {
	case !isWindowFunction(name):
		return b.resolveWindowAggregate(call)
	case rankingResults[name] != value.Unknown && len(args) == 0:
		return value.NewType(rankingResults[name])
	case name == "ntile" && len(args) == 1:
		args[0] = convertCount(args[0])
		return int4Type
	case (name == "lag" || name == "lead") && len(args) >= 1 && len(args) <= 3:
		defaults := []*expr{nil, newConstant(value.NewInt(1), int4Type), newConstant(value.Null, value.Type{})}
		args = append(args, defaults[len(args):]...)
		results, typ := b.unify(name, []*expr{args[0], args[2]})
		call.args = []*expr{results[0], convertCount(args[1]), results[1]}
		return typ
	case name == "nth_value" && len(args) == 2:
		args[1] = convertCount(args[1])
	case name != "first_value" && name != "last_value" || len(args) != 1:
		abortUndefinedFunction("", name, args)
	}
	args[0] = b.resolveUnknown(args[0])
	return args[0].typ
}

func (b *compiler) resolveWindowAggregate(call *windowCall) value.Type {
	call.aggregate = b.resolveAggregate(call.name, call.args)
	call.args = b.coerceArguments(call.args, call.aggregate.Parameters)
	typ := call.aggregate.Result
	// Counting needs only the nullness of a personal value.
	if typ.IsPersonal = call.name != "count" && hasPersonal(call.args); typ.IsPersonal {
		for _, arg := range call.args {
			b.markPersonal(arg)
		}
	}
	return typ
}

// expandWindowDefinition replaces the name in over by one of the first visibleCount definitions of q's WINDOW clause.
func (q *query) expandWindowDefinition(over *pg_query.WindowDef, visibleCount int) *pg_query.WindowDef {
	name := over.Refname
	isDefinition := visibleCount < len(q.windowDefinitions)
	if !isDefinition {
		name = cmp.Or(over.Name, name)
	}
	if name == "" {
		return over
	}
	index := slices.IndexFunc(q.windowDefinitions[:visibleCount], func(node *pg_query.Node) bool { return node.GetWindowDef().Name == name })
	if index < 0 {
		abort(sqlerr.UndefinedObject, `window "%s" does not exist`, name)
	}
	base := q.expandWindowDefinition(q.windowDefinitions[index].GetWindowDef(), index)
	if over.Refname == "" {
		return base
	}
	if len(over.PartitionClause) > 0 || len(over.OrderClause) > 0 && len(base.OrderClause) > 0 || base.FrameOptions&frameIsExplicit != 0 {
		abort(windowingError, `cannot override the PARTITION BY, ORDER BY or frame of window "%s"`, name)
	}
	return &pg_query.WindowDef{
		PartitionClause: base.PartitionClause, OrderClause: slices.Concat(base.OrderClause, over.OrderClause),
		FrameOptions: over.FrameOptions, StartOffset: over.StartOffset, EndOffset: over.EndOffset,
	}
}

func (b *compiler) bindFrame(call *windowCall, definition *pg_query.WindowDef) {
	call.frameOptions = definition.FrameOptions
	hasOffset := isPresent(definition.StartOffset) || isPresent(definition.EndOffset)
	if call.frameOptions&frameGroupsOrExclude != 0 || hasOffset && call.frameOptions&frameRows == 0 {
		abortUnsupported("a window frame with GROUPS, EXCLUDE or a RANGE offset")
	}
	for i, node := range []*pg_query.Node{definition.StartOffset, definition.EndOffset} {
		call.frameOffsets[i] = b.bindRowCount(b.names.level.query, "ROWS", node)
	}
}

// findWindow returns the window of q that has the keys of definition, which it adds if it is new.
func (b *compiler) findWindow(q *query, definition *pg_query.WindowDef) *window {
	w := &window{partitionKeyCount: len(definition.PartitionClause)}
	addKey := func(node *pg_query.Node, key sortKey) {
		key.target = len(w.keys)
		w.keys, w.order = append(w.keys, b.resolveUnknown(b.bindExpr(node))), append(w.order, key)
	}
	for _, node := range definition.PartitionClause {
		addKey(node, sortKey{})
	}
	for _, node := range definition.OrderClause {
		addKey(node.GetSortBy().Node, bindSortDirection(node.GetSortBy()))
	}
	for _, other := range q.windows {
		if other.partitionKeyCount == w.partitionKeyCount && slices.Equal(other.order, w.order) && slices.EqualFunc(other.keys, w.keys, areEqual) {
			return other
		}
	}
	if q.windows = append(q.windows, w); len(q.windows) > maxWindowCount {
		abort(sqlerr.ProgramLimitExceeded, "query has more than %d windows", maxWindowCount)
	}
	return w
}

// maxWindowCount bounds both the distinct windows and the WINDOW clause of one query.
const maxWindowCount = 64

// listWindowInputs returns the expressions that the windows of q evaluate.
func (q *query) listWindowInputs() (inputs []*expr) {
	for _, w := range q.windows {
		inputs = append(inputs, w.keys...)
		for _, call := range w.calls {
			if inputs = append(inputs, call.args...); call.filter != nil {
				inputs = append(inputs, call.filter)
			}
		}
	}
	return inputs
}

func (q *query) listWindowResults() (results []*relation) {
	for _, w := range q.windows {
		for _, call := range w.calls {
			results = append(results, call.result.relation)
		}
	}
	return results
}

// checkWindowNames verifies the names in the WINDOW clause of q, in definitions that no call uses too.
func (q *query) checkWindowNames() {
	for i, node := range q.windowDefinitions {
		name := node.GetWindowDef().Name
		if slices.ContainsFunc(q.windowDefinitions[:i], func(earlier *pg_query.Node) bool { return earlier.GetWindowDef().Name == name }) {
			abort(windowingError, `window "%s" is already defined`, name)
		}
		q.expandWindowDefinition(node.GetWindowDef(), i)
	}
}

// checkWindows verifies that nothing that is evaluated before the windows reads their results.
func (q *query) checkWindows() {
	results := q.listWindowResults()
	if len(results) > maxColumnCount {
		abort(sqlerr.ProgramLimitExceeded, "query has more than %d calls of window functions", maxColumnCount)
	}
	for _, e := range slices.Concat(q.listWindowInputs(), q.having, q.groupKeys) {
		if e.readsAny(results) {
			abort(windowingError, "window functions are not allowed in GROUP BY, HAVING or another window function")
		}
	}
}
