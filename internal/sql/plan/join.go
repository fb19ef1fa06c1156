package plan

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

var joinLabels = [...]string{innerJoin: "Join", leftJoin: "Left Join", fullJoin: "Full Join"}

// buildNestedLoop runs right for each row of left. right applies the join's conditions itself.
func buildNestedLoop(kind joinKind, left, right *operator, rightRegisters []int) *operator {
	label := "Nested Loop " + joinLabels[kind]
	if kind == innerJoin && left.fetch != nil && right.fetch != nil {
		return newChainedLookup(label, &left.fetch, &right.fetch, left, right)
	}
	return newOperator(label, func(c *eval.Context, next consumer) error {
		if kind == innerJoin {
			return left.run(c, func(c *eval.Context) error { return right.run(c, next) })
		}
		hasMatch := false
		recordMatch := func(c *eval.Context) error {
			hasMatch = true
			return next(c)
		}
		return left.run(c, func(c *eval.Context) error {
			hasMatch = false
			if err := right.run(c, recordMatch); err != nil || hasMatch {
				return err
			}
			setNull(c, rightRegisters)
			return next(c)
		})
	}, left, right)
}

// splitJoinKey returns the sides of an equality that a hash table can test between left and right.
func splitJoinKey(conjunct *expr, left, right []*relation) (leftKey, rightKey *expr, isKey bool) {
	if !conjunct.isCall("=") || conjunct.isVolatile {
		return nil, nil, false
	}
	if leftKey, rightKey = conjunct.args[0], conjunct.args[1]; leftKey.readsAny(right) {
		leftKey, rightKey = rightKey, leftKey
	}
	return leftKey, rightKey, haveSameEncoding(leftKey.typ.Kind, rightKey.typ.Kind) &&
		leftKey.readsAny(left) && !leftKey.readsAny(right) && rightKey.readsAny(right) && !rightKey.readsAny(left)
}

// hasSelectiveKey reports whether conjuncts has a shared join key other than a home column.
func hasSelectiveKey(conjuncts []*expr, left, right []*relation) bool {
	return slices.ContainsFunc(conjuncts, func(conjunct *expr) bool {
		key, _, isKey := splitJoinKey(conjunct, left, right)
		return isKey && !conjunct.isPersonal() && (key.op != opColumn || key.column.Type.Kind != value.Region)
	})
}

// hashJoin holds the right rows in memory and streams the left ones, whose order it keeps. Without
// keys it is a nested loop that reads its right side once.
type hashJoin struct {
	kind                          joinKind
	left, right                   *operator
	leftKeys, rightKeys           []eval.Expr
	conditions                    filter
	leftRegisters, rightRegisters []int
}

func (b *compiler) buildHashJoin(kind joinKind, left, right *operator, leftRelations, rightRelations []*relation, conditions []*expr) *operator {
	if kind == innerJoin && len(conditions) == 0 && left.fetch != nil && right.fetch != nil {
		// right runs at most once, so materializing it saves nothing.
		return buildNestedLoop(kind, left, right, nil)
	}
	usesPersonalKeys := !hasSelectiveKey(conditions, leftRelations, rightRelations)
	var leftKeys, rightKeys, rest []*expr
	for _, conjunct := range conditions {
		if leftKey, rightKey, isKey := splitJoinKey(conjunct, leftRelations, rightRelations); isKey && (usesPersonalKeys || !conjunct.isPersonal()) {
			leftKeys, rightKeys = append(leftKeys, leftKey), append(rightKeys, rightKey)
		} else {
			rest = append(rest, conjunct)
		}
	}
	j := &hashJoin{
		kind: kind, left: left, right: right, leftKeys: b.generateKeys(leftKeys), rightKeys: b.generateKeys(rightKeys),
		conditions: b.generateFilter(rest), leftRegisters: listUsedRegisters(leftRelations...), rightRegisters: listUsedRegisters(rightRelations...),
	}
	if len(leftKeys) == 0 {
		return newOperator("Nested Loop "+joinLabels[kind], j.run, left, newOperator("Materialize", nil, right))
	}
	return newOperator("Hash "+joinLabels[kind], j.run, left, right)
}

// hashTable is the right side of one run of a hashJoin.
type hashTable struct {
	isFilled bool
	rows     rowBuffer
	keys     keyTable
	// rowIndexes lists the rows of each key.
	rowIndexes [][]int32
	isMatched  []bool
}

func (t *hashTable) release(c *eval.Context) {
	t.rows.release(c)
	t.keys.release(c)
}

// addRow stores the current row under the values of keys.
func (t *hashTable) addRow(c *eval.Context, keys []eval.Expr) error {
	index, isNew, err := t.keys.addValues(c, keys)
	if err != nil {
		return err
	}
	if isNew {
		t.rowIndexes = append(t.rowIndexes, nil)
	}
	t.rowIndexes[index] = append(t.rowIndexes[index], int32(t.rows.rowCount))
	return t.rows.saveRow(c)
}

// findRows returns the ascending indexes of the rows whose keys equal the values of keys.
func (t *hashTable) findRows(c *eval.Context, keys []eval.Expr) ([]int32, error) {
	key, hasNull, err := t.keys.encodeKey(c, keys)
	if index, exists := t.keys.indexes[string(key)]; exists && !hasNull && err == nil {
		return t.rowIndexes[index], nil
	}
	return nil, err
}

func (j *hashJoin) run(c *eval.Context, next consumer) error {
	t := &hashTable{rows: rowBuffer{registers: j.rightRegisters}}
	defer t.release(c)
	err := j.left.run(c, func(c *eval.Context) error { return j.joinRow(c, t, next) })
	if err != nil || j.kind != fullJoin {
		return err
	}
	if err := j.fillTable(c, t); err != nil {
		return err
	}
	setNull(c, j.leftRegisters)
	for index, isMatched := range t.isMatched {
		if isMatched {
			continue
		}
		t.rows.restoreRow(c, index)
		if err := produceRow(c, next); err != nil {
			return err
		}
	}
	return nil
}

// fillTable reads the right side when it is first needed, so an empty left side adds nothing to the footprint.
func (j *hashJoin) fillTable(c *eval.Context, t *hashTable) error {
	if t.isFilled {
		return nil
	}
	t.isFilled = true
	err := j.right.run(c, func(c *eval.Context) error { return t.addRow(c, j.rightKeys) })
	t.isMatched = make([]bool, t.rows.rowCount)
	return err
}

func (j *hashJoin) joinRow(c *eval.Context, t *hashTable, next consumer) error {
	if err := j.fillTable(c, t); err != nil {
		return err
	}
	candidates, err := t.findRows(c, j.leftKeys)
	if err != nil {
		return err
	}
	hasMatch := false
	for _, index := range candidates {
		if err := c.ChargeStep(); err != nil {
			return err
		}
		t.rows.restoreRow(c, int(index))
		isAccepted, err := j.conditions.accepts(c)
		if isAccepted {
			hasMatch, t.isMatched[index] = true, true
			err = next(c)
		}
		if err != nil {
			return err
		}
	}
	if hasMatch || j.kind == innerJoin {
		return nil
	}
	setNull(c, j.rightRegisters)
	return next(c)
}
