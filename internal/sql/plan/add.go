package plan

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"sync"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// deltaBytes is what one delta counts against the write budget. The size of the row would depend on
// the interval, which differs between replicas.
const deltaBytes = 16

// boundedAdd is a point UPDATE that runs through kv.Store.Add, so it need not wait for the exact row.
//
// Every guard, sum and CHECK is monotonic in one integer column. If it has the same outcome at the
// lowest and at the highest value of that column, it has that outcome for every value between.
type boundedAdd struct {
	table *table.Table
	scan  *tableScan
	// reader decodes the lowest row into low and the highest into high.
	reader    *table.Reader
	low, high *relation
	// operands evaluates the terms and the limits, which are independent of the row, into registers.
	operands projection
	sums     []columnSum
	guards   []threshold
	checks   []threshold
	// ordinary is the same UPDATE as a read and a write.
	ordinary func(*eval.Context, Emit) (int64, error)
}

// columnSum is `column ± term ± term ...`.
type columnSum struct {
	ordinal int
	field   int
	kind    value.Kind
	terms   []sumTerm
}

type sumTerm struct {
	register     int
	isSubtracted bool
	// kind is the type in which the sum up to this term is computed.
	kind value.Kind
}

// threshold is `column comparison limit`, with a comparison other than equality.
type threshold struct {
	ordinal int
	// direction is 1 for > and >=, and -1 for < and <=.
	direction   int
	isInclusive bool
	register    int
	// checkIndex identifies the CHECK constraint that the threshold is part of.
	checkIndex int
}

// generateBoundedAdd returns nil unless m, which reads one key through path, qualifies.
func (b *compiler) generateBoundedAdd(m *modification, path *accessPath, scan *tableScan, ordinary func(*eval.Context, Emit) (int64, error)) *boundedAdd {
	if m.update == nil || m.returning != nil || path.index != nil || m.target.table.HasTriggers() {
		return nil
	}
	if b.volatileCount > 0 && !b.scope.IsBeforeVersion3 {
		return nil // the operands, with their subqueries, are evaluated before the row is known to match
	}
	a := &boundedAdd{table: m.target.table, scan: scan, low: m.target.row, high: m.update.row, ordinary: ordinary}
	for i, ordinal := range m.update.ordinals {
		column, e := a.table.Definition.Columns[ordinal], m.update.exprs[i]
		if e.isCall(castName) && e.function.Result.Kind == column.Type.Kind {
			e = e.args[0]
		}
		sum := columnSum{ordinal: ordinal, field: column.Field, kind: column.Type.Kind}
		if !a.table.IsAddable(ordinal) || e.isVolatile || !b.collectTerms(a, &sum, e) {
			return nil
		}
		a.sums = append(a.sums, sum)
	}
	var isMonotonic bool
	if a.guards, isMonotonic = b.collectThresholds(a, nil, path.listResidualConjuncts(), a.low, 0); !isMonotonic {
		return nil
	}
	for i, condition := range m.checks.conditions {
		if a.checks, isMonotonic = b.collectThresholds(a, a.checks, splitConjuncts(nil, condition), m.checks.row, i); !isMonotonic {
			return nil
		}
	}
	ordinals := slices.Clone(m.update.ordinals)
	for _, t := range slices.Concat(a.guards, a.checks) {
		ordinals = append(ordinals, t.ordinal)
	}
	a.reader = a.table.NewReader(nil, ordinals)
	return a
}

// addOperand returns the register that will hold the value of operand.
func (b *compiler) addOperand(a *boundedAdd, operand *expr) int {
	register := b.newTemporary(operand.typ).register
	a.operands = append(a.operands, assignment{register, b.generate(operand)})
	return register
}

// collectTerms appends the terms of e to sum, and returns false if e is not a sum on its column.
func (b *compiler) collectTerms(a *boundedAdd, sum *columnSum, e *expr) bool {
	if e.op == opColumn {
		return e.column == a.low.columns[sum.ordinal]
	}
	if !e.isCall("+") && !e.isCall("-") || len(e.args) != 2 || !e.function.Result.Kind.IsInteger() {
		return false
	}
	target := []*relation{a.low}
	partial, term := e.args[0], e.args[1]
	if e.name == "+" && term.readsAny(target) {
		partial, term = term, partial
	}
	if !term.typ.Kind.IsInteger() || term.readsAny(target) || !b.collectTerms(a, sum, partial) {
		return false
	}
	sum.terms = append(sum.terms, sumTerm{b.addOperand(a, term), e.name == "-", e.function.Result.Kind})
	return true
}

// collectThresholds appends conjuncts over r to list, and returns false if one is not a threshold.
func (b *compiler) collectThresholds(a *boundedAdd, list []threshold, conjuncts []*expr, r *relation, checkIndex int) ([]threshold, bool) {
	for _, conjunct := range conjuncts {
		k := extractConstraint(conjunct, r, []*relation{r})
		if k != nil && k.isRounded && b.scope.ClusterVersion >= 6 {
			k.narrowOperand()
		}
		if k == nil || !k.isSingleValue() || k.isRounded || conjunct.isPersonal() || !r.columns[k.ordinal].Type.Kind.IsInteger() {
			return nil, false
		}
		t := threshold{ordinal: k.ordinal, isInclusive: k.comparison != "<" && k.comparison != ">", register: b.addOperand(a, k.operands[0]), checkIndex: checkIndex}
		if k.comparison[0] != '<' {
			t.direction = 1
			list = append(list, t)
		}
		if k.comparison[0] != '>' {
			t.direction = -1
			list = append(list, t)
		}
	}
	return list, true
}

// narrowOperand makes the operand of k an integer if it is a numeric constant without a fraction, as in the check of a converted column.
func (k *constraint) narrowOperand() {
	if !k.isSingleValue() || k.operands[0].op != opConstant || k.operands[0].isNullConstant() {
		return
	}
	if integer, err := strconv.ParseInt(k.operands[0].constant.FormatText(nil), 10, 64); err == nil {
		k.operands, k.isRounded = []*expr{newConstant(value.NewInt(integer), value.NewType(value.Int8))}, false
	}
}

// addCall is the state of one execution of a boundedAdd. It is pooled, because all of it escapes
// through Store.Add.
type addCall struct {
	add      *boundedAdd
	context  *eval.Context
	key      txn.Key
	decision kv.Decision
	deltas   []row.Delta
	// decide is recordDecision, bound once.
	decide func(low, high row.Row) (kv.Decision, error)
}

var addCalls = sync.Pool{New: func() any {
	call := &addCall{}
	call.decide = call.recordDecision
	return call
}}

func (call *addCall) recordDecision(low, high row.Row) (_ kv.Decision, err error) {
	call.decision, err = call.add.decide(call.context, call.key, low, high)
	return call.decision, err
}

func (call *addCall) release() {
	call.add, call.context, call.key = nil, nil, nil
	addCalls.Put(call)
}

func (a *boundedAdd) execute(c *eval.Context, emit Emit) (int64, error) {
	if c.RowChanges.ListsAdds && c.RowChanges.ListsTable(c.Catalog, a.table.Definition.ID) {
		return a.ordinary(c, emit)
	}
	call := addCalls.Get().(*addCall)
	defer call.release()
	call.deltas = slices.Grow(call.deltas[:0], len(a.sums))
	deltas, err := a.evaluateDeltas(c, call.deltas)
	if err != nil && !isDataError(err) {
		return 0, err
	}
	if deltas == nil {
		// Whether the failure or the NULL matters depends on the row.
		return a.ordinary(c, emit)
	}
	key, err := a.evaluateKey(c)
	if key == nil {
		return 0, err
	}
	if err := c.ChargeWrite(len(key) + deltaBytes*len(deltas)); err != nil {
		return 0, err
	}
	call.add, call.context, call.key, call.decision = a, c, key, kv.Skip
	if err := c.Store.Add(key, deltas, call.decide); err != nil || call.decision != kv.Apply {
		return 0, err
	}
	c.Modifications.AddKey(key)
	return 1, nil
}

// isDataError reports whether err comes from evaluating an expression, and not from the Store.
func isDataError(err error) bool {
	failure := sqlerr.Convert(err)
	switch failure.Code[:2] {
	case "21", "22", "42", "P0":
		return true
	}
	return failure.IsRaised
}

// evaluateDeltas appends to the empty list deltas. It returns nil if an operand fails or is NULL, or
// if a delta or its inverse, which eval.UndoLog needs, overflows.
func (a *boundedAdd) evaluateDeltas(c *eval.Context, deltas []row.Delta) ([]row.Delta, error) {
	if err := a.operands.apply(c); err != nil {
		return nil, err
	}
	for _, operand := range a.operands {
		if c.Row[operand.register].IsNull() {
			return nil, nil
		}
	}
	for i, sum := range a.sums {
		deltas = append(deltas, row.Delta{Field: sum.field})
		for _, term := range sum.terms {
			var fits bool
			if deltas[i].Amount, fits = term.apply(c, deltas[i].Amount); !fits || deltas[i].Amount == math.MinInt64 {
				return nil, nil
			}
		}
	}
	return deltas, nil
}

func (a *boundedAdd) evaluateKey(c *eval.Context) (key txn.Key, err error) {
	values := c.PushValues(len(a.scan.equalities))
	home, elements, err := a.scan.evaluatePoint(c, values)
	if err == nil {
		key = a.table.BuildKey(c, home, elements)
	}
	c.PopValues(values)
	return key, err
}

// apply returns partial with the term added or subtracted, and false if that overflows int64.
func (t sumTerm) apply(c *eval.Context, partial int64) (int64, bool) {
	amount := c.Row[t.register].GetInt()
	if !t.isSubtracted {
		return row.AddChecked(partial, amount)
	}
	difference := partial - amount
	return difference, (difference < partial) == (amount > 0)
}

func (a *boundedAdd) decide(c *eval.Context, key txn.Key, lowRow, highRow row.Row) (kv.Decision, error) {
	if lowRow == nil {
		return kv.Skip, nil
	} else if c.IgnoresGuards {
		return kv.Apply, nil
	}
	low, high := a.low.getValues(c), a.high.getValues(c)
	a.reader.Decode(c, table.Stored{Key: key, Row: lowRow}, low)
	a.reader.Decode(c, table.Stored{Key: key, Row: highRow}, high)

	isAmbiguous := false
	for _, guard := range a.guards {
		holdsAtLow, holdsAtHigh := guard.holds(c, low, false), guard.holds(c, high, false)
		if !holdsAtLow && !holdsAtHigh {
			return kv.Skip, nil
		}
		isAmbiguous = isAmbiguous || holdsAtLow != holdsAtHigh
	}
	if isAmbiguous {
		return kv.Ambiguous, nil
	}
	for i := range a.sums {
		lowErr, highErr := a.sums[i].apply(c, low), a.sums[i].apply(c, high)
		if lowErr == nil && highErr == nil {
			continue
		}
		// The ends may overflow in opposite directions, or in different types.
		if !bytes.Equal(lowRow, highRow) {
			return kv.Ambiguous, nil
		}
		return kv.Skip, lowErr
	}
	for _, check := range a.checks {
		switch holdsAtLow := check.holds(c, low, true); {
		case holdsAtLow != check.holds(c, high, true):
			return kv.Ambiguous, nil
		case !holdsAtLow:
			// The detail would show the row, and replicas know different intervals for it.
			violation := sqlerr.Convert(a.table.NewCheckViolation(c, check.checkIndex, low))
			violation.Detail = ""
			return kv.Skip, violation
		}
	}
	return kv.Apply, nil
}

// holds tests t on values, and returns ifNull for a NULL column.
func (t *threshold) holds(c *eval.Context, values []value.Value, ifNull bool) bool {
	v := values[t.ordinal]
	if v.IsNull() {
		return ifNull
	}
	order := t.direction * value.Compare(v, c.Row[t.register])
	return order > 0 || order == 0 && t.isInclusive
}

// apply replaces the column in values by its new value.
func (s *columnSum) apply(c *eval.Context, values []value.Value) error {
	if values[s.ordinal].IsNull() {
		return nil
	}
	partial := values[s.ordinal].GetInt()
	for _, term := range s.terms {
		var fits bool
		if partial, fits = term.apply(c, partial); !fits || !fitsKind(partial, term.kind) {
			return newOverflowError(term.kind)
		}
	}
	if !fitsKind(partial, s.kind) {
		return newOverflowError(s.kind)
	}
	values[s.ordinal] = value.NewInt(partial)
	return nil
}

func fitsKind(v int64, kind value.Kind) bool {
	switch kind {
	case value.Int2:
		return v >= math.MinInt16 && v <= math.MaxInt16
	case value.Int4:
		return v >= math.MinInt32 && v <= math.MaxInt32
	}
	return true
}

func newOverflowError(kind value.Kind) error {
	return sqlerr.New(sqlerr.NumericValueOutOfRange, "%s out of range", kind)
}
