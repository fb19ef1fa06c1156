package plan

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const (
	// minHashedElementCount is the length from which a written list is hashed.
	minHashedElementCount = 16
	// unhashedTestCount is the number of tests of a statement that search a list linearly, since hashing costs more than one search.
	unhashedTestCount = 2
)

// hashedList tests whether some values equal a row of a list that is constant within a statement. It has the results and the
// errors of linear, to which it leaves every case but a plain match or mismatch.
type hashedList struct {
	linear eval.Expr
	tested []eval.Expr
	// The list is source's rows if that is set, or else rows, or the elements of rows[0][0] if isArray is set.
	source     *operator
	rows       [][]eval.Expr
	isArray    bool
	isNegated  bool
	cacheIndex int
}

// isStatementConstant reports whether e has one value throughout a statement.
func (e *expr) isStatementConstant() bool {
	return e.isRepeatable() && !e.contains(func(node *expr) bool { return node.op == opColumn })
}

// hashLists returns conjuncts with a hashedList for each long IN, NOT IN or OR of equalities, and for each = ANY or <> ALL.
func hashLists(b *compiler, conjuncts []*expr) []*expr {
	return replaceNodes(conjuncts, func(e *expr) *expr {
		if e.isPersonal() {
			return e
		}
		isArray := e.isCall(inArrayName) || e.isCall("<> ALL array")
		tested, rows := splitList(e, isArray)
		if rows == nil || slices.ContainsFunc(tested, isNotRepeatable) {
			return nil
		}
		h := &hashedList{
			linear: b.generate(e), tested: b.generateAll(tested), isArray: isArray, isNegated: e.op == opFunction && e.name[0] == '<', cacheIndex: b.newCacheIndex(),
		}
		for _, row := range rows {
			h.rows = append(h.rows, b.generateAll(row))
		}
		hashed := *e
		hashed.generated = h.evaluate
		return &hashed
	})
}

// splitList returns the tested values of e and the rows that it compares them with, or nil if e is not such a list.
func splitList(e *expr, isArray bool) (tested []*expr, rows [][]*expr) {
	switch {
	case isArray:
		if !e.args[1].isStatementConstant() || !haveSameEncoding(e.args[0].typ.Kind, e.args[1].typ.Kind.GetElement()) {
			return nil, nil
		}
		return e.args[:1], [][]*expr{e.args[1:]}
	case len(e.args) < minHashedElementCount:
		return nil, nil
	case e.isCall(inListName), e.isCall("<> ALL"):
		tested = e.args[:1]
		for i := range e.args[1:] {
			rows = append(rows, e.args[i+1:i+2])
		}
	case e.op == opOr:
		for _, branch := range e.args {
			left, right := splitEqualities(branch)
			if left == nil || tested != nil && !slices.EqualFunc(left, tested, areEqual) {
				return nil, nil
			}
			tested, rows = left, append(rows, right)
		}
	}
	for _, row := range rows {
		for i, element := range row {
			if !element.isStatementConstant() || !haveSameEncoding(tested[i].typ.Kind, element.typ.Kind) {
				return nil, nil
			}
		}
	}
	return tested, rows
}

// splitEqualities returns the sides of e, a conjunction of equalities between values with the same encoding, or nil.
func splitEqualities(e *expr) (left, right []*expr) {
	for _, conjunct := range splitConjuncts(nil, e) {
		if !conjunct.isCall("=") || !haveSameEncoding(conjunct.args[0].typ.Kind, conjunct.args[1].typ.Kind) {
			return nil, nil
		}
		left, right = append(left, conjunct.args[0]), append(right, conjunct.args[1])
	}
	return left, right
}

// hashRowSubquery returns the test of `(x, y) IN (s)`, which is not correlated and whose other test is linear.
func hashRowSubquery(b *compiler, s *subquery, linear eval.Expr) eval.Expr {
	left, right := splitEqualities(s.result)
	if left == nil || s.kind != anySubquery {
		return linear
	}
	h := &hashedList{linear: linear, tested: b.generateAll(left), source: s.source, rows: [][]eval.Expr{b.generateAll(right)}, cacheIndex: s.cacheIndex}
	return h.evaluate
}

// fillCache sets cached.keys. cached.value becomes true if the list has a NULL.
func (h *hashedList) fillCache(c *eval.Context, cached *cache) error {
	addKey := func(key []byte, hasNull bool, err error) error {
		if hasNull {
			cached.value = value.NewBool(true)
		} else if err == nil {
			_, _, err = cached.keys.add(c, key)
		}
		return err
	}
	if h.source != nil {
		return h.source.run(c, func(c *eval.Context) error { return addKey(cached.keys.encodeKey(c, h.rows[0])) })
	}
	if !h.isArray {
		for _, row := range h.rows {
			if err := addKey(cached.keys.encodeKey(c, row)); err != nil {
				return err
			}
		}
		return c.ChargeSteps(len(h.rows))
	}
	array, err := h.rows[0][0](c)
	elements := array.ListElements()
	for i := 0; err == nil && i < len(elements); i++ {
		err = addKey(elements[i].AppendKey(nil), elements[i].IsNull(), nil)
	}
	if err != nil {
		return err
	}
	return c.ChargeSteps(len(elements))
}

func (h *hashedList) evaluate(c *eval.Context) (value.Value, error) {
	cached := getCache(c, h.cacheIndex)
	if cached.runCount++; cached.runCount == unhashedTestCount+1 {
		err := h.fillCache(c, cached)
		if cached.isFilled = err == nil; err != nil && eval.FindRecoverableError(err) == nil {
			return value.Null, err
		}
	}
	if !cached.isFilled || len(cached.keys.indexes) == 0 {
		return h.linear(c)
	}
	key, hasNull, err := cached.keys.encodeKey(c, h.tested)
	if err != nil {
		return h.linear(c)
	}
	_, isMember := cached.keys.indexes[string(key)]
	switch {
	case isMember || !hasNull && !cached.value.GetBool():
		return value.NewBool(isMember != h.isNegated), nil
	case len(h.tested) == 1:
		return value.Null, nil
	}
	return h.linear(c) // a row with a NULL may still differ in another field
}
