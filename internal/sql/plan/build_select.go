package plan

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// minTruncatedRowCount is how many rows beyond its limit a sort collects before it discards any.
const minTruncatedRowCount = 1024

// buildQuery returns the operator that produces the rows of q in q.outputs.
func (b *compiler) buildQuery(q *query) *operator {
	defer func(saved bool) { b.isCorrelated = saved }(b.isCorrelated)
	b.isCorrelated = b.isCorrelated || len(q.outer) > 0
	if b.isChunkedQuery(q) {
		b.isInChunkedQuery = true
		defer func() { b.isInChunkedQuery = false }()
	}
	if b.scope.ClusterVersion >= 6 {
		q.moveHavingToWhere()
	}
	input, isSorted := b.buildQueryInput(q)
	input = buildSkipFilter(q, input)
	if q.isGrouped {
		input = b.buildFilter(b.buildGrouping(q, input), q.having)
	}
	for _, w := range q.windows {
		input = b.buildWindow(q, w, input)
	}
	// As in PostgreSQL, sets that no key reads are expanded after ORDER BY and DISTINCT ON.
	isOrdered := len(q.order) > 0 && !b.scope.IsVersion1
	var lateSets []*fromItem
	if isOrdered && !q.hasSetInKey() {
		lateSets = q.targetSets
	} else {
		input = buildTargetSets(input, q.targetSets)
	}
	needsSort := len(q.order) > 0 && !isSorted

	// A target that has effects or needs a personal value is evaluated only for the rows that LIMIT keeps.
	var early, late projection
	for i, target := range q.targets {
		isLate := target.expr.mustEvaluate() && isOrdered || target.expr.readsAny(listRelations(lateSets...)) ||
			needsSort && (target.expr.isVolatile || target.expr.contains((*expr).isComputation))
		if isLate && !q.isKeyTarget(i) {
			late = append(late, b.generateAssignment(q.outputs.columns[i], b.reuseKeyValues(q, target.expr)))
		} else {
			early = append(early, b.generateAssignment(q.outputs.columns[i], target.expr))
		}
	}
	input = buildProjection(input, early)

	var window *rowWindow
	if q.limit != nil || q.offset != nil {
		window = b.generateWindow(q)
	}
	if needsSort {
		// The sets read their arguments after the sort, and any number of its rows may give no output.
		registers, expandsLater := q.outputs.listRegisters(), len(lateSets) > 0 && !b.scope.IsBeforeVersion3
		if len(late) > 0 || expandsLater {
			registers = append(registers, listUsedRegisters(q.listResultRelations()...)...)
		} else {
			registers = append(registers, listUsedRegisters(q.lockedKeys...)...)
		}
		if expandsLater || len(q.distinctTargets) > 0 || b.maySkipLockedRows(q) && !b.isChunkedQuery(q) {
			input = b.buildSort(q, input, registers, nil)
		} else {
			input = b.buildSort(q, input, registers, window)
		}
	}
	if len(q.distinctTargets) > 0 {
		keys := make([]*expr, len(q.distinctTargets))
		for i, target := range q.distinctTargets {
			keys[i] = q.outputs.columns[target].newRead()
		}
		input = buildDistinct(input, b.generateKeys(keys))
	}
	input = buildLockReport(q, b.buildLocking(q, buildProjection(buildTargetSets(input, lateSets), late), window))
	if window != nil {
		input = buildLimit(input, window)
	}
	return buildCacheReset(input, q.commonTables)
}

// reuseKeyValues returns target, which is evaluated after the keys of q, with a read in place of each shared key with
// a volatile call of a routine. As in PostgreSQL, that call then runs once for a row.
func (b *compiler) reuseKeyValues(q *query, target *expr) *expr {
	if b.scope.IsBeforeVersion3 || !target.isVolatile || target.contains((*expr).isPersonal) {
		return target
	}
	keyIndexes := slices.Clone(q.distinctTargets)
	for _, key := range q.order {
		keyIndexes = append(keyIndexes, key.target)
	}
	return replaceNodes([]*expr{target}, func(node *expr) *expr {
		for _, index := range keyIndexes {
			if areEqual(node, q.targets[index].expr) && node.isVolatile && node.contains(isRoutineCall) {
				return q.outputs.columns[index].newRead().withType(node.typ)
			}
		}
		return nil
	})[0]
}

func (q *query) isKeyTarget(target int) bool {
	return slices.Contains(q.distinctTargets, target) || slices.ContainsFunc(q.order, func(key sortKey) bool { return key.target == target })
}

// hasSetInKey reports whether ORDER BY or DISTINCT reads a set-returning function of the target list.
func (q *query) hasSetInKey() bool {
	sets := listRelations(q.targetSets...)
	for i, target := range q.targets {
		if q.isKeyTarget(i) && target.expr.readsAny(sets) {
			return true
		}
	}
	return false
}

// describeOrder returns the ORDER BY of q if the order of a table's key could satisfy it, or nil.
func (q *query) describeOrder() *ordering {
	if q.isGrouped || len(q.targetSets) > 0 || len(q.windows) > 0 || len(q.order) == 0 {
		return nil
	}
	order := &ordering{keys: q.order, isLimited: q.limit != nil}
	for _, key := range q.order {
		target := q.targets[key.target].expr
		if target.op != opColumn || target.isPersonal() {
			return nil
		}
		order.columns = append(order.columns, target.column)
	}
	return order
}

// describeDemand is describeOrder from cluster version 6. It also describes sort keys that are expressions, and a limit without an order.
func (q *query) describeDemand() *ordering {
	order := &ordering{keys: q.order, isLimited: q.limit != nil || q.isExistenceTest, needsOneRow: q.isExistenceTest, demand: &q.demand}
	if q.isGrouped || len(q.targetSets) > 0 || len(q.windows) > 0 || len(q.order) == 0 && !order.isLimited {
		return nil
	}
	for _, key := range q.order {
		target := q.targets[key.target].expr
		if !target.isRepeatable() {
			return nil
		}
		if order.exprs, order.columns = append(order.exprs, target), append(order.columns, nil); target.op == opColumn {
			order.columns[len(order.columns)-1] = target.column
		}
	}
	return order
}

// rowWindow is a LIMIT and an OFFSET. The limit operator evaluates them before it runs its input.
type rowWindow struct {
	limit, offset eval.Expr
	// endRegister receives offset + limit, which is the number of rows that a sort must retain.
	endRegister int
}

func (b *compiler) generateWindow(q *query) *rowWindow {
	null := newConstant(value.Null, int8Type)
	window := &rowWindow{limit: b.generate(cmp.Or(q.limit, null)), offset: b.generate(cmp.Or(q.offset, null)), endRegister: q.demand.endRegister}
	if !q.demand.isAllocated {
		window.endRegister = b.newTemporary(int8Type).register
	}
	return window
}

// evaluate returns the numbers of the first row in the window and of the first row after it.
func (w *rowWindow) evaluate(c *eval.Context) (start, end int64, err error) {
	offset, err := w.offset(c)
	if err != nil {
		return 0, 0, err
	}
	if start = offset.GetInt(); start < 0 {
		return 0, 0, sqlerr.New(sqlerr.InvalidRowCountInOffset, "OFFSET must not be negative")
	}
	switch limit, err := w.limit(c); {
	case err != nil:
		return 0, 0, err
	case limit.GetInt() < 0:
		return 0, 0, sqlerr.New(sqlerr.InvalidRowCountInLimit, "LIMIT must not be negative")
	case limit.IsNull() || limit.GetInt() > math.MaxInt64-start:
		return start, math.MaxInt64, nil
	default:
		return start, start + limit.GetInt(), nil
	}
}

func buildLimit(input *operator, window *rowWindow) *operator {
	return newOperator("Limit", func(c *eval.Context, next consumer) error {
		start, end, err := window.evaluate(c)
		if err != nil || start == end {
			return err
		}
		c.Row[window.endRegister] = value.NewInt(end)
		var rowCount int64
		isComplete := false
		err = input.run(c, func(c *eval.Context) error {
			if rowCount++; rowCount <= start {
				return nil
			}
			if err := next(c); err != nil || rowCount < end {
				return err
			}
			isComplete = true
			return errEnoughRows
		})
		if isComplete && errors.Is(err, errEnoughRows) {
			return nil
		}
		return err
	}, input)
}

// compareByKeys orders two rows whose elements keys refers to.
func compareByKeys(keys []sortKey, x, y []value.Value) int {
	for _, key := range keys {
		left, right := x[key.target], y[key.target]
		order := value.Compare(left, right)
		if order == 0 {
			continue
		}
		// Compare puts NULL last.
		if hasNull := left.IsNull() || right.IsNull(); hasNull && key.isNullsFirst || !hasNull && key.isDescending {
			return -order
		}
		return order
	}
	return 0
}

// buildSort sorts the given registers, which begin with q.outputs. Equal rows keep their order. It discards the
// rows after window, unless that is nil.
func (b *compiler) buildSort(q *query, input *operator, registers []int, window *rowWindow) *operator {
	keys := slices.Clone(q.order)
	var resolution projection
	for i, key := range keys {
		if output := q.outputs.columns[key.target]; output.Type.IsPersonal {
			plain := b.newTemporary(output.Type.GetBase())
			resolution = append(resolution, assignment{plain.register, b.generate(b.newPlain(output.newRead()))})
			keys[i].target, registers = len(registers), append(registers, plain.register)
		}
	}
	input = buildProjection(input, resolution)
	demand := q.demand
	return newOperator("Sort", func(c *eval.Context, next consumer) error {
		rows := &rowBuffer{registers: registers}
		defer rows.release(c)
		retainedCount := math.MaxInt32
		if window != nil {
			retainedCount = int(min(c.Row[window.endRegister].GetInt(), math.MaxInt32))
		}
		demand.startRun(c)
		err := input.run(c, func(c *eval.Context) error {
			if demand.isSorted(c) {
				return next(c)
			} else if window != nil {
				demand.countReceivedRow(c)
			}
			if rows.rowCount >= 2*retainedCount+minTruncatedRowCount {
				if err := rows.sort(c, keys, retainedCount); err != nil {
					return err
				}
			}
			return rows.saveRow(c)
		})
		if err == nil {
			err = rows.sort(c, keys, retainedCount)
		}
		if err != nil {
			return err
		}
		return rows.produceRows(c, next)
	}, input)
}

// sort orders the rows of r, and discards all but the first retainedCount.
func (r *rowBuffer) sort(c *eval.Context, keys []sortKey, retainedCount int) error {
	indexes := make([]int, r.rowCount)
	for i := range indexes {
		indexes[i] = i
	}
	if isSorted, err := sortSkewedRows(c, keys, indexes, r.getRow); err != nil {
		return err
	} else if !isSorted {
		slices.SortFunc(indexes, func(i, j int) int { return cmp.Or(compareByKeys(keys, r.getRow(i), r.getRow(j)), i-j) })
	}
	indexes = indexes[:min(len(indexes), retainedCount)]
	unsorted, byteCount := *r, 0
	r.fullChunks, r.values, r.rowCount = nil, make([]value.Value, 0, min(len(indexes), chunkRowCount)*len(r.registers)), 0
	for _, index := range indexes {
		r.startRow()
		r.values = append(r.values, unsorted.getRow(index)...)
		byteCount += MeasureRow(unsorted.getRow(index))
	}
	r.release(c)
	return r.reserve(c, byteCount)
}
