package plan

import (
	"math"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/sql/builtin"
)

// PostgreSQL tests the cheapest condition first. These estimates decide which conditions precede a routine with side effects.
// Their unit is that of CREATE FUNCTION ... COST, and they leave out built-in functions.

// maxRepeatedArgumentCost is the highest cost of an argument that PostgreSQL evaluates more than once to inline a function.
const maxRepeatedArgumentCost = 10

// Declaration is what PostgreSQL's planner knows of a call of a user's routine.
type Declaration struct {
	Cost       float64
	Volatility builtin.Volatility
	IsStrict   bool
	// Body is nil unless the routine is an SQL function without SECURITY DEFINER, whose only statement has a Plan.InlineBody.
	Body *InlineBody
	// ArgumentSlots has the slot of each argument in Body.
	ArgumentSlots []int
}

// InlineBody describes a SELECT that consists of one expression, without subqueries.
type InlineBody struct {
	cost       float64
	volatility builtin.Volatility
	isStrict   bool
	// useCounts counts the reads of each slot.
	useCounts map[int]int
	// conjunction is the expression if it is an AND that isPortable, and else nil.
	conjunction *expr
}

// describeInlineBody returns the InlineBody of statement, which is bound as q, or nil if it has another form.
func describeInlineBody(statement *pg_query.SelectStmt, q *query) *InlineBody {
	withoutClauses := &pg_query.SelectStmt{TargetList: statement.TargetList, LimitOption: statement.LimitOption, Op: statement.Op}
	if len(q.targets) != 1 || q.isGrouped || len(q.targetSets)+len(q.windows) > 0 || q.targets[0].expr.hasSubquery() || !proto.Equal(statement, withoutClauses) {
		return nil
	}
	body := &InlineBody{cost: estimateRowCost(q.targets[0].expr), isStrict: true, useCounts: map[int]int{}}
	q.targets[0].expr.contains(func(e *expr) bool {
		if e.op == opVariable {
			body.useCounts[e.slot]++
		}
		body.volatility, body.isStrict = max(body.volatility, getDeclaredVolatility(e)), body.isStrict && isStrictOperation(e)
		return false
	})
	return body
}

// getDeclaredVolatility returns PostgreSQL's volatility of e itself, without its arguments.
func getDeclaredVolatility(e *expr) builtin.Volatility {
	switch {
	case e.op == opFunction:
		return e.function.Volatility
	case e.op != opRoutine:
		return builtin.Immutable
	case e.routine.Declaration != nil:
		return e.routine.Declaration.Volatility
	case e.isVolatile && e.name != "current_setting":
		return builtin.Volatile
	}
	return builtin.Stable
}

// isStrictOperation reports whether e is NULL whenever one of its arguments is.
func isStrictOperation(e *expr) bool {
	switch e.op {
	case opFunction:
		return e.function.IsStrict
	case opRoutine:
		return e.routine.Declaration == nil || e.routine.Declaration.IsStrict
	case opAnd, opOr, opIsNull, opCase, opCoalesce:
		return false
	}
	return true
}

// estimateRowCost returns the cost of the routines that PostgreSQL runs for each evaluation of e. It is infinite if a subquery
// runs for each. PostgreSQL evaluates or hashes the other subqueries once.
func estimateRowCost(e *expr) (cost float64) {
	if e.op == opSubquery && (len(e.subquery.query.outer) > 0 || e.subquery.kind == allSubquery) {
		return math.Inf(1)
	}
	argumentCosts := make([]float64, len(e.args))
	for i, arg := range e.args {
		argumentCosts[i] = estimateRowCost(arg)
		cost += argumentCosts[i]
	}
	if e.op != opRoutine || e.routine.Declaration == nil {
		return cost
	}
	if inlinedCost, isInlined := e.routine.Declaration.estimateInlinedCost(e.args, argumentCosts); isInlined {
		return inlinedCost
	}
	return cost + e.routine.Declaration.Cost
}

// estimateInlinedCost returns the cost of a call with args, or false if PostgreSQL does not replace it by the body.
func (d *Declaration) estimateInlinedCost(args []*expr, argumentCosts []float64) (float64, bool) {
	if d.Body == nil || d.Body.volatility > d.Volatility || d.IsStrict && !d.Body.isStrict {
		return 0, false
	}
	isUnrepeatable := func(e *expr) bool { return e.op == opSubquery || getDeclaredVolatility(e) == builtin.Volatile }
	cost := d.Body.cost
	for i, arg := range args {
		switch useCount := d.Body.useCounts[d.ArgumentSlots[i]]; {
		case useCount == 0 && d.IsStrict, useCount > 1 && (argumentCosts[i] > maxRepeatedArgumentCost || arg.contains(isUnrepeatable)):
			return 0, false
		case useCount > 0:
			cost += float64(float64(useCount) * argumentCosts[i]) // the conversion excludes a fused multiply-add, which only some processors have
		}
	}
	return cost, true
}

// isCheaperConjunct reports whether PostgreSQL tests conjunct before an earlier one whose estimateRowCost is cost.
func isCheaperConjunct(conjunct *expr, cost float64) bool {
	isSemiJoin := conjunct.op == opSubquery && conjunct.subquery.kind == anySubquery && len(conjunct.args) > 0
	ownCost := estimateRowCost(conjunct)
	return !isSemiJoin && (ownCost == 0 || ownCost < cost)
}
