package plan

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// bindSetFunction returns the rows of a built-in set-returning function, or nil if call is not one.
// outer lists the columns that its arguments read.
func (b *compiler) bindSetFunction(call *functionCall, outer []*column) *fromItem {
	switch {
	case call.isSeries():
		return b.newSeriesItem(call, outer)
	case builtin.IsJSONSetFunction(call.name) && b.isVersion4Builtin(call.schema, call.name) && !call.hasNamedArgument():
	case !isBuiltinSchema(call.schema) && call.schema != "information_schema" || !builtin.IsSetFunction(call.name) || call.hasNamedArgument():
		return nil
	}
	function := abortOnError(builtin.ResolveSetFunction(call.name, listTypes(call.args)))
	args, columns := make([]*expr, len(call.args)), make([]Column, len(function.ColumnNames))
	for i, arg := range call.args {
		if call.name == "unnest" && isPersonalArrayParameter(arg) {
			args[i], function.ColumnTypes[i].IsPersonal, b.summary.UsesPersonal = arg, true, true
			continue
		}
		// The number of rows would disclose the length of a personal array.
		args[i] = b.assign(arg, "parameter", Column{call.name, function.Parameters[i]}, builtin.Implicit)
	}
	for i, name := range function.ColumnNames {
		columns[i] = Column{name, function.ColumnTypes[i]}
	}
	r := b.newRelation(call.name, columns)
	for i, output := range r.columns {
		if output.origins = args; call.name == "unnest" {
			output.origins = args[i : i+1]
		}
	}
	return &fromItem{relation: r, outer: outer, build: func() *operator {
		evaluators := b.generateAll(args)
		return newOperator("Function Scan on "+call.name, func(c *eval.Context, next consumer) error {
			arguments := make([]value.Value, len(evaluators))
			if err := evaluateAll(c, evaluators, arguments); err != nil {
				return err
			}
			// A row has at most one copy of each argument.
			var totalSize, largestSize int
			for _, argument := range arguments {
				totalSize, largestSize = totalSize+len(argument.GetText()), max(largestSize, argument.GetSize())
			}
			if err := c.CheckBufferSize(totalSize); err != nil {
				return err
			}
			emit := func(row ...value.Value) error {
				for i, v := range row {
					c.Row[r.base+i] = detachResult(v, largestSize)
				}
				return produceRow(c, next)
			}
			if slices.ContainsFunc(arguments, value.Value.IsReference) {
				return producePersonalElements(c, arguments, emit)
			}
			return function.Produce(&c.Environment, arguments, emit)
		})
	}}
}

// addOrdinality returns item with a last column that numbers its rows.
func (b *compiler) addOrdinality(item *fromItem) *fromItem {
	var columns []Column
	for _, source := range item.relation.columns {
		columns = append(columns, source.Column)
	}
	r := b.newRelation(item.relation.name, append(columns, Column{"ordinality", int8Type}))
	for i, source := range item.relation.columns {
		r.columns[i].origins = []*expr{source.newRead()}
	}
	return &fromItem{relation: r, outer: item.outer, isSeries: item.isSeries, build: func() *operator {
		input := item.build()
		return newOperator("", func(c *eval.Context, next consumer) error {
			var rowCount int64
			return input.run(c, func(c *eval.Context) error {
				rowCount++
				row := r.getValues(c)
				row[copy(row, item.relation.getValues(c))] = value.NewInt(rowCount)
				return next(c)
			})
		}, input)
	}}
}

// addTargetSet joins the rows of a set-returning function in a target list to the current query.
func (b *compiler) addTargetSet(item *fromItem) *expr {
	level := b.names.level
	if !level.allowsSet {
		abort(sqlerr.FeatureNotSupported, "set-returning functions are not allowed in %s", cmp.Or(level.clause, "this clause"))
	}
	q := level.query
	if slices.ContainsFunc(item.relation.columns[0].origins, func(arg *expr) bool { return arg.readsAny(listRelations(q.targetSets...)) }) {
		abortUnsupported("a set-returning function in the arguments of another")
	}
	q.targetSets = append(q.targetSets, item)
	checkJoinedCount(q.targetSets...)
	columns := nameRelation(item.relation, nil).columns
	if len(columns) == 1 {
		return b.recordUse(columns[0].expr)
	}
	return b.newNamedRecord(columns)
}

// buildTargetSets advances the functions together for each row of input, and pads the shorter ones with NULL.
func buildTargetSets(input *operator, items []*fromItem) *operator {
	sources := make([]*operator, len(items))
	for i, item := range items {
		sources[i] = item.build()
	}
	switch len(items) {
	case 0:
		return input
	case 1:
		return buildNestedLoop(innerJoin, input, sources[0], nil)
	}
	return buildNestedLoop(innerJoin, input, newOperator("ProjectSet", func(c *eval.Context, next consumer) (err error) {
		buffers := make([]rowBuffer, len(items))
		defer func() {
			for i := range buffers {
				buffers[i].release(c)
			}
		}()
		for i := 0; err == nil && i < len(items); i++ {
			buffers[i].registers = items[i].relation.listRegisters()
			err = sources[i].run(c, buffers[i].saveRow)
		}
		for index := 0; err == nil && slices.ContainsFunc(buffers, func(rows rowBuffer) bool { return index < rows.rowCount }); index++ {
			for i := range buffers {
				if setNull(c, buffers[i].registers); index < buffers[i].rowCount {
					buffers[i].restoreRow(c, index)
				}
			}
			err = produceRow(c, next)
		}
		return err
	}, sources...), nil)
}
