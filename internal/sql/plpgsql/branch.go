package plpgsql

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// subjectName is the variable that holds the subject of a CASE. No identifier can contain a NUL.
const subjectName = "\x00case"

// arm is one alternative of IF or CASE. The condition of ELSE is nil.
type arm struct {
	condition eval.Expr
	body      statement
}

type branch []arm

func (b *bodyCompiler) compileBranch(syntax *branchSyntax) statement {
	if syntax.subject == nil {
		return b.compileArms(syntax).run
	}
	subjectType := value.NewType(value.Text)
	subject, err := plan.CompileExpression(b.scope, syntax.subject)
	if err == nil && subject.Type.Kind != value.Unknown {
		subjectType = subject.Type
	}
	if subjectType.Kind == value.Record {
		return b.fail(sqlerr.NewUnsupported("CASE over a record"))
	}
	evaluate := b.finishExpression(subject, err)
	b.pushNamespace("", false)
	defer b.popNamespace()
	store := newStore(target{Variable: b.declareScalar(subjectName, subjectType).Variable}, evaluate)
	return sequence{store, b.compileArms(syntax).run}.run
}

func (b *bodyCompiler) compileArms(syntax *branchSyntax) branch {
	var arms branch
	for _, alternative := range syntax.arms {
		test := alternative.tests[0]
		if syntax.subject != nil {
			subject := pg_query.MakeColumnRefNode([]*pg_query.Node{pg_query.MakeStrNode(subjectName)}, -1)
			test = pg_query.MakeAExprNode(pg_query.A_Expr_Kind_AEXPR_IN, []*pg_query.Node{pg_query.MakeStrNode("=")},
				subject, pg_query.MakeListNode(alternative.tests), -1)
		}
		arms = append(arms, arm{condition: b.compileCondition(test), body: b.compileStatements(alternative.body).run})
	}
	if syntax.requiresMatch {
		arms = append(arms, arm{body: func(*eval.Context) (flow, error) {
			return flowNext, sqlerr.New(sqlerr.CaseNotFound, "case not found").WithHint("CASE statement is missing ELSE part.")
		}})
	} else if len(syntax.otherwise) > 0 {
		arms = append(arms, arm{body: b.compileStatements(syntax.otherwise).run})
	}
	return arms
}

func (arms branch) run(c *eval.Context) (flow, error) {
	taken := 0
	for ; taken < len(arms) && arms[taken].condition != nil; taken++ {
		isTrue, err := arms[taken].condition(c)
		if err != nil {
			return flowNext, err
		}
		if isTrue.GetBool() {
			break
		}
	}
	if GetState(c).ProbesBranches {
		if err := arms.probeOthers(c, taken); err != nil {
			return flowNext, err
		}
	}
	if taken == len(arms) {
		return flowNext, nil
	}
	return arms[taken].body(c)
}

// probeOthers probes every arm but taken, and the conditions after it, which may read rows too.
func (arms branch) probeOthers(c *eval.Context, taken int) error {
	for i := range arms {
		if i == taken {
			continue
		}
		other := &arms[i]
		err := probeOnce(c, &other.body, func(c *eval.Context) (flow, error) {
			if i > taken && other.condition != nil {
				if _, err := other.condition(c); err != nil {
					return flowNext, err
				}
			}
			return other.body(c)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
