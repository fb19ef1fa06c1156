package sql

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A hash may be in a branch, as in CASE WHEN $1 <> '' THEN md5($1) END. The gateway also computes the conditions on arguments
// around it, which would otherwise log its input. They also tell whether the statement reaches a hash that has failed.

// hashGuard is an expression over arguments that decides whether its statement evaluates another.
type hashGuard struct {
	query argumentHash
	// isSkipped reports whether the result of query prevents that evaluation.
	isSkipped func(value.Value) bool
}

// branchOperand is an operand of a CASE, a COALESCE, an AND or an OR. A function is nil if no value of the operand has that effect.
type branchOperand struct {
	node *pg_query.Node
	// skipsNext applies to the following operand, and skipsRest to all after that.
	skipsNext, skipsRest func(value.Value) bool
	isCondition          bool
}

func isTrueValue(v value.Value) bool    { return !v.IsNull() && v.GetBool() }
func isNotTrueValue(v value.Value) bool { return !isTrueValue(v) }
func isFalseValue(v value.Value) bool   { return !v.IsNull() && !v.GetBool() }
func isNotNullValue(v value.Value) bool { return !v.IsNull() }

// listBranchOperands returns the operands of message in the order of evaluation, or nil if it has no branches.
func listBranchOperands(message proto.Message) (operands []branchOperand) {
	addOperands := func(nodes []*pg_query.Node, skips func(value.Value) bool, isCondition bool) {
		for _, node := range nodes {
			operands = append(operands, branchOperand{node, skips, skips, isCondition})
		}
	}
	switch node := message.(type) {
	case *pg_query.CoalesceExpr:
		addOperands(node.Args, isNotNullValue, false)
	case *pg_query.BoolExpr:
		if node.Boolop == pg_query.BoolExprType_AND_EXPR {
			addOperands(node.Args, isFalseValue, true)
		} else {
			addOperands(node.Args, isTrueValue, true)
		}
	case *pg_query.CaseExpr:
		for _, arm := range node.Args {
			when := arm.GetCaseWhen()
			condition := when.Expr
			if node.Arg != nil {
				condition = pg_query.MakeAExprNode(pg_query.A_Expr_Kind_AEXPR_OP, []*pg_query.Node{pg_query.MakeStrNode("=")}, node.Arg, when.Expr, when.Location)
			}
			operands = append(operands, branchOperand{condition, isNotTrueValue, isTrueValue, node.Arg == nil}, branchOperand{node: when.Result})
		}
		if node.Defresult != nil {
			operands = append(operands, branchOperand{node: node.Defresult})
		}
	}
	return operands
}

// hashBranches describes the branches around the hashes of a statement.
type hashBranches struct {
	// conditions has those that the gateway can compute.
	conditions map[*pg_query.Node]*argumentHash
	// guards has a list for each enclosing expression of a hash or of a key of conditions.
	guards map[*pg_query.Node][][]hashGuard
}

// analyzeHashBranches examines tree, which has the hashes in calls. compile returns nil unless its node reads only shared arguments.
func analyzeHashBranches(tree *pg_query.ParseResult, calls []*pg_query.Node, compile func(*pg_query.Node) *argumentHash) hashBranches {
	branches := hashBranches{map[*pg_query.Node]*argumentHash{}, map[*pg_query.Node][][]hashGuard{}}
	isCall := map[proto.Message]bool{}
	for _, call := range calls {
		isCall[call] = true
	}
	operandGuards := map[*pg_query.Node][]hashGuard{}
	parser.Walk(tree, func(message proto.Message) bool {
		operands, hasCall := listBranchOperands(message), false
		if operands == nil {
			return true
		}
		parser.Walk(message, func(nested proto.Message) bool {
			hasCall = hasCall || isCall[nested]
			return !hasCall
		})
		var earlier, next []hashGuard
		for i := 0; hasCall && i < len(operands); i++ {
			operand := operands[i]
			operandGuards[operand.node], next = next, earlier
			if operand.skipsNext == nil {
				continue
			}
			if query := compile(operand.node); query != nil {
				next, earlier = append(slices.Clip(earlier), hashGuard{*query, operand.skipsNext}), append(earlier, hashGuard{*query, operand.skipsRest})
				if operand.isCondition && query.inputIndexes != nil && query.query.columns[0].Type.Kind == value.Bool {
					branches.conditions[operand.node] = query
				}
			}
		}
		return hasCall
	})
	for operand, guards := range operandGuards {
		parser.Walk(operand, func(message proto.Message) bool {
			if node, _ := message.(*pg_query.Node); isCall[message] || branches.conditions[node] != nil {
				branches.guards[node] = append(branches.guards[node], guards)
			}
			return guards != nil
		})
	}
	return branches
}

// isHashSkipped reports whether each use of hash has a guard that prevents its evaluation with arguments.
func (t *Transaction) isHashSkipped(call *Call, hash argumentHash, arguments []value.Value) bool {
	preventsEvaluation := func(guard hashGuard) bool {
		result, err := t.computeHash(call, guard.query, arguments)
		return err == nil && guard.isSkipped(result)
	}
	return !slices.ContainsFunc(hash.uses, func(lists [][]hashGuard) bool {
		return !slices.ContainsFunc(lists, func(guards []hashGuard) bool { return slices.ContainsFunc(guards, preventsEvaluation) })
	})
}
