package plan

import (
	"errors"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

type subqueryKind uint8

const (
	existsSubquery subqueryKind = iota
	arraySubquery
	scalarSubquery
	// rowSubquery compares a row with the subquery's only row.
	rowSubquery
	anySubquery
	allSubquery
)

// subquery is a query in an expression. The arguments of its expr are the left side of a comparison.
type subquery struct {
	kind  subqueryKind
	query *query
	// left receives the arguments, so that they are evaluated once for all rows.
	left []*column
	// result is evaluated on a row of query: the value of a scalarSubquery, or else the comparison.
	result *expr
	// keepsRow means that the outputs of query are read after it has ended.
	keepsRow bool
	// isShared means that several scans apply the subquery, so none may change it.
	isShared bool
	// isKeyHint marks a copy of an EXISTS that only gives the keys of a scan, unless it has over maxHintRowCount rows. It rejects no row.
	isKeyHint bool
	source    *operator
	// cacheIndex holds the value or the hash set of a subquery that is not correlated.
	cacheIndex int
}

// errEnoughRows stops a query whose consumer needs no more rows. Whoever returns it first catches it.
var errEnoughRows = errors.New("enough rows")

func (b *compiler) bindSubLink(link *pg_query.SubLink) *expr {
	name := "="
	if len(link.OperName) > 0 {
		_, name = splitQualifiedName(link.OperName)
	}
	switch link.SubLinkType {
	case pg_query.SubLinkType_EXISTS_SUBLINK:
		q := b.bindSubquery(link.Subselect)
		b.recordCopies(q, nil)
		return b.newSubqueryNode(&subquery{kind: existsSubquery, query: b.simplifyExists(q)}, boolType, nil)
	case pg_query.SubLinkType_EXPR_SUBLINK, pg_query.SubLinkType_ARRAY_SUBLINK:
		q := b.bindSubquery(link.Subselect)
		if q.columnCount != 1 {
			abort(sqlerr.SyntaxError, "subquery must return only one column")
		}
		result := b.resolveUnknown(q.readOutput(0))
		if link.SubLinkType == pg_query.SubLinkType_ARRAY_SUBLINK {
			return b.bindArraySubquery(q, result)
		}
		return b.newSubqueryNode(&subquery{kind: scalarSubquery, query: q, result: result}, result.typ, nil)
	case pg_query.SubLinkType_ANY_SUBLINK:
		return b.bindComparingSubquery(anySubquery, name, link.Testexpr, link.Subselect)
	case pg_query.SubLinkType_ALL_SUBLINK:
		return b.bindComparingSubquery(allSubquery, name, link.Testexpr, link.Subselect)
	}
	abortUnsupported("this kind of subquery")
	return nil
}

func (b *compiler) bindSubquery(node *pg_query.Node) *query {
	if clause := b.names.level.clause; clause == checkClause || clause == defaultClause {
		abort(sqlerr.FeatureNotSupported, "cannot use subquery in %s", clause)
	}
	return b.bindExpressionQuery(node.GetSelectStmt())
}

func (b *compiler) newSubqueryNode(s *subquery, typ value.Type, args []*expr) *expr {
	// A subquery that is not correlated runs once, so its own volatile calls are not repeated.
	return newNode(expr{op: opSubquery, typ: typ, subquery: s, args: args, isVolatile: s.query.isVolatile && len(s.query.outer) > 0})
}

func (b *compiler) bindComparingSubquery(kind subqueryKind, name string, leftNode, queryNode *pg_query.Node) *expr {
	fields := b.bindOperand(leftNode).fields
	s := &subquery{kind: kind, query: b.bindSubquery(queryNode)}
	if len(fields) < s.query.columnCount {
		abort(sqlerr.SyntaxError, "subquery has too many columns")
	}
	if len(fields) > s.query.columnCount {
		abort(sqlerr.SyntaxError, "subquery has too few columns")
	}
	var args, outputs []*expr
	for i, field := range fields {
		outputs = append(outputs, b.resolveUnknown(s.query.readOutput(i)))
		if field.op != opConstant && field.op != opParameter {
			args, s.left = append(args, field), append(s.left, b.newTemporary(field.typ, field))
			fields[i] = s.left[len(s.left)-1].newRead()
		}
	}
	if s.result = b.compareRows(name, fields, outputs); !s.result.isPersonal() {
		return b.newSubqueryNode(s, boolType, args)
	}
	// The loop over the rows branches on each comparison.
	b.summary.Branches = true
	s.result = newDisclosure(s.result)
	return newConcealed(b.newSubqueryNode(s, boolType, args))
}

// buildSource returns the rows of s. Those of a comparison that is not correlated are cached.
func (b *compiler) buildSource(s *subquery) *operator {
	if s.source == nil {
		s.source = b.buildQuery(s.query)
		b.subplans = append(b.subplans, newOperator("SubPlan", nil, s.source))
		if s.keepsRow {
			s.source = buildRowRetention(s.source, s.query.outputs)
		}
		if len(s.query.outer) == 0 {
			if s.cacheIndex = b.newCacheIndex(); s.kind >= rowSubquery {
				s.source = buildCache(s.source, s.query.outputs.listRegisters(), b.newCacheIndex())
			}
		}
	}
	return s.source
}

// buildRowRetention returns source, after whose end outputs holds its last row. DISTINCT and OFFSET also compute there the
// rows that they discard.
func buildRowRetention(source *operator, outputs *relation) *operator {
	return &operator{run: func(c *eval.Context, next consumer) error {
		kept := c.PushValues(len(outputs.columns))
		err := source.run(c, func(c *eval.Context) error {
			copy(kept, outputs.getValues(c))
			return next(c)
		})
		if err == nil {
			copy(outputs.getValues(c), kept)
		}
		c.PopValues(kept)
		return err
	}}
}

// splitEquality returns the two sides of `x IN (subquery)` if equal values have equal key elements.
func (s *subquery) splitEquality() (left, right *expr, isEquality bool) {
	if s.kind != anySubquery || !s.result.isCall("=") {
		return nil, nil, false
	}
	left, right = s.result.args[0], s.result.args[1]
	return left, right, haveSameEncoding(left.typ.Kind, right.typ.Kind)
}

func (b *compiler) generateSubquery(e *expr) eval.Expr {
	s := e.subquery
	if s.isKeyHint {
		return b.generate(newConstant(value.NewBool(true), boolType))
	}
	source, isCorrelated := b.buildSource(s), len(s.query.outer) > 0
	var evaluate eval.Expr
	switch left, right, isEquality := s.splitEquality(); {
	case s.kind == existsSubquery:
		evaluate = generateExists(source)
	case s.kind == arraySubquery:
		evaluate = generateArray(source, b.generate(s.result))
	case s.kind <= rowSubquery:
		evaluate = generateSingleRow(source, b.generate(s.result))
	case isEquality && !isCorrelated:
		evaluate = generateMembership(source, b.generate(left), b.generate(right), s.cacheIndex)
	default:
		evaluate = generateQuantified(source, b.generate(s.result), s.kind == anySubquery)
		if !isCorrelated && b.scope.ClusterVersion >= 6 {
			evaluate = hashRowSubquery(b, s, evaluate)
		}
	}
	if !isCorrelated && s.kind <= scalarSubquery {
		return generateCachedValue(evaluate, s.cacheIndex)
	}
	for i, arg := range slices.Backward(e.args) {
		evaluate = generateLet(s.left[i].register, b.generate(arg), evaluate)
	}
	return evaluate
}

func generateCachedValue(evaluate eval.Expr, cacheIndex int) eval.Expr {
	return func(c *eval.Context) (value.Value, error) {
		cached := getCache(c, cacheIndex)
		if !cached.isFilled {
			var err error
			if cached.value, err = evaluate(c); err != nil {
				return value.Null, err
			}
			cached.isFilled = true
			if cached.value.IsLarge() && !c.IsVersion1 {
				return cached.value, cached.rows.reserve(c, cached.value.GetSize())
			}
		}
		return cached.value, nil
	}
}

// runUntilEnough is source.run for a consumer that may return errEnoughRows.
func runUntilEnough(c *eval.Context, source *operator, next consumer) error {
	if err := source.run(c, next); !errors.Is(err, errEnoughRows) {
		return err
	}
	return nil
}

func generateExists(source *operator) eval.Expr {
	return func(c *eval.Context) (value.Value, error) {
		err := source.run(c, func(*eval.Context) error { return errEnoughRows })
		if errors.Is(err, errEnoughRows) {
			return value.NewBool(true), nil
		}
		return value.NewBool(false), err
	}
}

func generateSingleRow(source *operator, evaluate eval.Expr) eval.Expr {
	return func(c *eval.Context) (value.Value, error) {
		var result value.Value
		hasRow := false
		err := source.run(c, func(c *eval.Context) (err error) {
			if hasRow {
				return sqlerr.New(sqlerr.CardinalityViolation, "more than one row returned by a subquery used as an expression")
			}
			hasRow = true
			result, err = evaluate(c)
			return err
		})
		return result, err
	}
}

// generateQuantified generates ANY if decisive is true, and ALL if it is false.
func generateQuantified(source *operator, compare eval.Expr, decisive bool) eval.Expr {
	return func(c *eval.Context) (value.Value, error) {
		result := value.NewBool(!decisive)
		err := runUntilEnough(c, source, func(c *eval.Context) error {
			switch outcome, err := compare(c); {
			case err != nil:
				return err
			case outcome.IsNull():
				result = outcome
			case outcome.GetBool() == decisive:
				result = outcome
				return errEnoughRows
			}
			return nil
		})
		return result, err
	}
}

// generateMembership generates `tested IN (subquery)` through a hash set of the values of element.
func generateMembership(source *operator, tested, element eval.Expr, cacheIndex int) eval.Expr {
	nullKey := string(value.Null.AppendKey(nil))
	return func(c *eval.Context) (value.Value, error) {
		cached := getCache(c, cacheIndex)
		if !cached.isFilled {
			err := source.run(c, func(c *eval.Context) error {
				v, err := element(c)
				if err == nil {
					_, _, err = cached.keys.add(c, v.AppendKey(nil))
				}
				return err
			})
			if err != nil {
				return value.Null, err
			}
			cached.isFilled = true
		}
		v, err := tested(c)
		if err != nil || len(cached.keys.indexes) == 0 {
			return value.NewBool(false), err
		}
		if v.IsNull() {
			return value.Null, nil
		}
		if _, isMember := cached.keys.indexes[string(v.AppendKey(make(txn.Key, 0, 32)))]; isMember {
			return value.NewBool(true), nil
		}
		if _, hasNull := cached.keys.indexes[nullKey]; hasNull {
			return value.Null, nil
		}
		return value.NewBool(false), nil
	}
}
