package plan

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// FlatRead is the operators of a SELECT that computes nothing, fused into one: inner joins of lookups, of which the last may be a
// scan in key order, and a LIMIT. It is a few arrays instead of a tree of closures, and a run allocates nothing
// (journal/direct-reads.md).
type FlatRead struct {
	steps   []flatStep
	outputs []leaf
	// limit is NULL if there is none.
	limit         leaf
	registerCount int
}

// flatStep is a tableScan without a residual filter, whose operands are leaves.
type flatStep struct {
	reader           table.FlatReader
	flags            kv.Flags
	hasHome, isPoint bool
	// base is the first register of the table's row.
	base       int
	equalities []leaf
	// Each bound may be nil.
	lower, upper *flatBound
}

type flatBound struct {
	operand     leaf
	isInclusive bool
}

// generatedScan is an accessPath with its tableScan.
type generatedScan struct {
	path *accessPath
	scan *tableScan
}

// flatReadBuilder checks and converts the parts of a query.
type flatReadBuilder struct {
	// relations is the tables so far, and appliedConjuncts the conditions that their keys imply.
	relations        []*relation
	appliedConjuncts []*expr
	hasFailed        bool
}

// buildFlatRead returns nil unless q, which has been built with scans, can be a FlatRead.
func buildFlatRead(q *query, scans []generatedScan) *FlatRead {
	if len(scans) == 0 || q.isGrouped || len(q.commonTables)+len(q.targetSets)+len(q.windows)+len(q.distinctTargets)+len(q.lockedKeys) > 0 || q.offset != nil {
		return nil
	}
	var builder flatReadBuilder
	flat := &FlatRead{}
	if q.limit != nil {
		flat.limit = builder.convertOperand(q.limit)
	}
	for index, generated := range scans {
		if generated.path.candidates != nil || !generated.scan.isPoint && (index < len(scans)-1 || len(q.order) > 0 && !generated.path.isSorted) {
			return nil
		}
		flat.steps = append(flat.steps, builder.convertScan(generated.path, generated.scan))
		flat.registerCount = max(flat.registerCount, generated.scan.relation.base+len(generated.scan.relation.columns))
	}
	for _, target := range q.targets {
		flat.outputs = append(flat.outputs, builder.convertLeaf(target.expr))
	}
	flat.outputs = flat.outputs[:q.columnCount]
	if builder.hasFailed || len(q.order) > 0 && q.describeOrder() == nil || !builder.coversItems(q.from, q.where) {
		return nil
	}
	return flat
}

func (b *flatReadBuilder) convertLeaf(e *expr) leaf {
	converted, isLeaf := newLeaf(e)
	b.hasFailed = b.hasFailed || !isLeaf || e.op == opColumn && !slices.Contains(b.relations, e.column.relation)
	return converted
}

func (b *flatReadBuilder) convertOperand(e *expr) leaf {
	b.hasFailed = b.hasFailed || e.isPersonal()
	return b.convertLeaf(e)
}

func (b *flatReadBuilder) convertConstraint(k *constraint) leaf {
	b.hasFailed = b.hasFailed || !k.isSingleValue() || k.isRounded || k.conjunct.isPersonal()
	b.appliedConjuncts = append(b.appliedConjuncts, k.conjunct)
	return b.convertOperand(k.operands[0])
}

func (b *flatReadBuilder) convertScan(path *accessPath, scan *tableScan) flatStep {
	reader, isFlat := scan.reader.Flatten()
	b.hasFailed = b.hasFailed || !isFlat || len(scan.residual) > 0 || path.visitsAllHomes()
	step := flatStep{reader: reader, flags: scan.flags, hasHome: scan.hasHome, isPoint: scan.isPoint, base: scan.relation.base}
	for _, k := range path.listEqualities() {
		step.equalities = append(step.equalities, b.convertConstraint(k))
	}
	if path.lower != nil {
		step.lower = &flatBound{b.convertConstraint(path.lower), scan.lower.isInclusive}
	}
	if path.upper != nil {
		step.upper = &flatBound{b.convertConstraint(path.upper), scan.upper.isInclusive}
	}
	b.relations = append(b.relations, scan.relation)
	return step
}

// coversItems reports whether items are inner joins of the converted tables, whose keys imply conjuncts and all join conditions.
func (b *flatReadBuilder) coversItems(items []*fromItem, conjuncts []*expr) bool {
	for _, item := range items {
		if item.relation == nil && (item.kind != innerJoin || !b.coversItems([]*fromItem{item.left, item.right}, item.conditions)) ||
			item.relation != nil && (item.table == nil || !slices.Contains(b.relations, item.relation)) {
			return false
		}
	}
	return !slices.ContainsFunc(conjuncts, func(conjunct *expr) bool { return !slices.Contains(b.appliedConjuncts, conjunct) })
}

// FlatRunner runs one FlatRead at a time.
type FlatRunner struct {
	context *eval.Context
	emit    Emit
	// onScannedRow is emitScannedRow, bound once.
	onScannedRow    func(txn.Key, row.Row) (bool, error)
	read            *FlatRead
	rowCount, limit int64
	// operands holds the equalities of a step, or a result row.
	operands []value.Value
}

// NewFlatRunner returns a FlatRunner in c. The rows that emit receives may have plain personal values of c.Home.
func NewFlatRunner(c *eval.Context, emit Emit) *FlatRunner {
	r := &FlatRunner{context: c, emit: emit}
	r.onScannedRow = r.emitScannedRow
	return r
}

// Run is Plan.Run. It returns false, and reads nothing, if the LIMIT is not positive.
func (r *FlatRunner) Run(read *FlatRead) (rowCount int64, hasRun bool, err error) {
	c := r.context
	limit := read.limit.read(c)
	if !limit.IsNull() && limit.GetInt() <= 0 {
		return 0, false, nil
	}
	r.read, r.rowCount, r.limit, c.Row = read, 0, limit.GetInt(), c.PushValues(read.registerCount)
	for index, hasRow := 0, true; hasRow && err == nil; index++ {
		if index == len(read.steps) {
			err = r.emitRow()
			break
		}
		hasRow, err = r.runStep(&read.steps[index])
	}
	c.PopValues(c.Row)
	clear(r.operands)
	return r.rowCount, true, err
}

// runStep reports whether step is a lookup that has found its row. A scan emits its rows itself.
func (r *FlatRunner) runStep(step *flatStep) (hasRow bool, err error) {
	c := r.context
	keys := table.Range{Prefix: r.readLeaves(step.equalities), Lower: step.lower.evaluate(c), Upper: step.upper.evaluate(c)}
	if step.hasHome {
		keys.Home, keys.Prefix = keys.Prefix[0], keys.Prefix[1:]
	}
	span, mayHaveRows := step.reader.BuildSpan(c, &keys)
	if !mayHaveRows {
		return false, nil
	}
	if !step.isPoint {
		if pager, isPager := c.Store.(kv.Pager); isPager && r.limit > 0 {
			pager.ExpectRowCount(r.limit)
		}
		return false, c.Store.Scan(span, step.flags, r.onScannedRow)
	}
	stored, err := c.Store.Get(span.Start, step.flags&^kv.Reverse)
	if stored == nil || err != nil {
		return false, err
	}
	step.reader.Decode(c, span.Start, stored, c.Row[step.base:])
	return true, nil
}

func (b *flatBound) evaluate(c *eval.Context) table.Bound {
	if b == nil {
		return table.Bound{}
	}
	return table.Bound{Value: b.operand.read(c), IsSet: true, IsInclusive: b.isInclusive}
}

// readLeaves returns values that are valid until its next call.
func (r *FlatRunner) readLeaves(leaves []leaf) []value.Value {
	r.operands = r.operands[:0]
	for index := range leaves {
		r.operands = append(r.operands, leaves[index].read(r.context))
	}
	return r.operands
}

func (r *FlatRunner) emitScannedRow(key txn.Key, stored row.Row) (proceed bool, err error) {
	step := &r.read.steps[len(r.read.steps)-1]
	step.reader.Decode(r.context, key, stored, r.context.Row[step.base:])
	err = r.emitRow()
	return err == nil && r.rowCount != r.limit, err
}

func (r *FlatRunner) emitRow() error {
	r.rowCount++
	if err := r.context.ChargeRow(); err != nil {
		return err
	}
	return r.emit(r.readLeaves(r.read.outputs))
}
