package plan

import (
	"iter"
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// maxExpressionSize bounds expr.size. BETWEEN and similar forms use an operand twice, so nesting them
// gives a tree that is exponential in the length of the text.
const maxExpressionSize = 1 << 18

var (
	boolType = value.NewType(value.Bool)
	int8Type = value.NewType(value.Int8)
	textType = value.NewType(value.Text)
)

// operation is the kind of an expr.
type operation uint8

const (
	opConstant operation = iota
	opParameter
	opVariable
	opColumn

	// These are pure functions of plain values. With a personal type they are part of a personal computation.
	opFunction
	opAnd
	opOr
	opNot

	// These accept references, and never look at the values behind them.
	opIsNull
	opCase // condition, result, ..., default
	opCoalesce
	opLet // stores its first argument in column, and returns its second
	opRoutine
	opSubquery

	// These end a personal computation with a public result. opBranch maps NULL to false.
	opDisclose
	opBranch
	// opPlain is the plain value of a reference, in a statement that is not sequenced.
	opPlain
)

// expr is a typed expression. The value of an expr with a personal type is NULL or a reference.
// Parents may share a node, so a node does not change once it has been returned.
type expr struct {
	op   operation
	typ  value.Type
	args []*expr
	// name is that of an operator, function, routine or variable.
	name string

	constant value.Value
	// isLiteral marks a constant that is written in the statement, or was computed from one that is.
	isLiteral bool
	// isColumnValue is Variable.IsColumnValue.
	isColumnValue bool
	slot          int
	column        *column
	function      *builtin.Function
	routine       *Routine
	subquery      *subquery
	// argumentTypes tells the overloads of function apart, since a widened integer is otherwise equal to its operand.
	argumentTypes []value.Type
	// fieldNames is parallel to the args of a row constructor, if its fields have names.
	fieldNames []string
	// hasCast marks a parameter that is the operand of a cast, as in 'name'::text.
	hasCast bool
	// collation is that of a COLLATE clause on the node, or on an operand that was folded into it.
	collation collation
	// drawNumber identifies a shared draw among the draws of its statement. It is 0 for any other node.
	drawNumber int
	// randomDefaultColumn names the column, if the node is the whole of its random default.
	randomDefaultColumn string

	// size is the number of nodes in the tree, with a shared node counted for each use.
	size int
	// depth bounds the stack of its evaluation, in nodes.
	depth int
	// isVolatile means that the number of evaluations is observable.
	isVolatile bool
	generated  eval.Expr
	// unchargedOperationCount counts the operations of generated for which its parent must charge.
	unchargedOperationCount int
}

// newNode completes e from its arguments.
func newNode(e expr) *expr {
	e.size, e.depth = 1, 1
	if e.subquery != nil {
		e.depth += e.subquery.query.depth + len(e.args)
	}
	for _, arg := range e.args {
		e.size, e.depth = e.size+arg.size, max(e.depth, arg.depth+1)
		e.isVolatile = e.isVolatile || arg.isVolatile
	}
	if e.size > maxExpressionSize {
		abort(sqlerr.ProgramLimitExceeded, "expression has more than %d terms", maxExpressionSize)
	}
	return &e
}

func newConstant(v value.Value, typ value.Type) *expr {
	return newNode(expr{op: opConstant, typ: typ, constant: v})
}

// withType returns e as a value of typ, which has the same representation.
func (e *expr) withType(typ value.Type) *expr {
	if e.typ == typ {
		return e
	}
	retyped := *e
	retyped.typ, retyped.generated = typ, nil
	return &retyped
}

// withArguments returns a copy of e with other arguments.
func (e *expr) withArguments(args ...*expr) *expr {
	changed := *e
	changed.args, changed.generated = args, nil
	return newNode(changed)
}

// replaceNodes returns exprs with each node for which findReplacement returns an expression replaced by it.
// It does not enter subqueries.
func replaceNodes(exprs []*expr, findReplacement func(*expr) *expr) []*expr {
	replaced := slices.Clone(exprs)
	for i, e := range exprs {
		if replacement := findReplacement(e); replacement != nil {
			replaced[i] = replacement
		} else if args := replaceNodes(e.args, findReplacement); !slices.Equal(args, e.args) {
			replaced[i] = e.withArguments(args...)
		}
	}
	return replaced
}

func (e *expr) isPersonal() bool { return e.typ.IsPersonal }

func (e *expr) isNullConstant() bool { return e.op == opConstant && e.constant.IsNull() }

// isComputation reports whether e computes on personal values.
func (e *expr) isComputation() bool { return e.isPersonal() && e.op >= opFunction && e.op <= opNot }

// isCall reports whether e applies the operator or function name.
func (e *expr) isCall(name string) bool { return e.op == opFunction && e.name == name }

// contains reports whether matches accepts a node of e. It does not enter subqueries.
func (e *expr) contains(matches func(*expr) bool) bool {
	return matches(e) || slices.ContainsFunc(e.args, func(arg *expr) bool { return arg.contains(matches) })
}

func (e *expr) hasSubquery() bool {
	return e.contains(func(node *expr) bool { return node.op == opSubquery })
}

// iterateColumns yields the columns that e reads, those that its subqueries read from outside included.
func (e *expr) iterateColumns() iter.Seq[*column] {
	return func(yield func(*column) bool) {
		e.contains(func(node *expr) bool {
			if node.op == opSubquery {
				return slices.ContainsFunc(node.subquery.query.outer, func(outer *column) bool { return !yield(outer) })
			}
			return node.op == opColumn && !yield(node.column)
		})
	}
}

// readsAny reports whether e reads a column of one of relations.
func (e *expr) readsAny(relations []*relation) bool {
	for read := range e.iterateColumns() {
		if slices.Contains(relations, read.relation) {
			return true
		}
	}
	return false
}

// areEqual reports whether a and b are the same expression.
func areEqual(a, b *expr) bool {
	if a == b {
		return true
	}
	if a.op != b.op || a.size != b.size || a.name != b.name || a.slot != b.slot || a.column != b.column ||
		a.constant != b.constant || a.subquery != b.subquery {
		return false
	}
	if a.op == opFunction && (a.function.Result != b.function.Result || a.function.HasCollationC != b.function.HasCollationC ||
		a.function.PinnedVersion != b.function.PinnedVersion) || a.op == opConstant && a.typ != b.typ {
		return false
	}
	return haveSameKinds(a.argumentTypes, b.argumentTypes) && slices.EqualFunc(a.args, b.args, areEqual)
}

func haveSameKinds(a, b []value.Type) bool {
	return slices.EqualFunc(a, b, func(x, y value.Type) bool { return x.Kind == y.Kind })
}

// splitConjuncts appends the operands of the top-level ANDs of e, which may be nil, to list.
func splitConjuncts(list []*expr, e *expr) []*expr {
	switch {
	case e == nil:
		return list
	case e.op != opAnd:
		return append(list, e)
	}
	for _, arg := range e.args {
		list = splitConjuncts(list, arg)
	}
	return list
}

func listTypes(exprs []*expr) []value.Type {
	types := make([]value.Type, len(exprs))
	for i, e := range exprs {
		types[i] = e.typ.GetBase()
	}
	return types
}

func hasPersonal(exprs []*expr) bool { return slices.ContainsFunc(exprs, (*expr).isPersonal) }

// haveSameEncoding reports whether equal values of kinds a and b have equal key elements.
func haveSameEncoding(a, b value.Kind) bool {
	isPlainText := func(kind value.Kind) bool { return kind.IsText() && kind != value.Char }
	return a == b || a.IsInteger() && b.IsInteger() || a.IsFloat() && b.IsFloat() || isPlainText(a) && isPlainText(b)
}
