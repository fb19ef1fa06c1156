package parser

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// MaxNestingDepth bounds estimateDepth. The C code that serializes a tree recurses without a check,
// and overflows its stack at about 30,000 levels.
const MaxNestingDepth = 1000

// maxStoredNestingDepth bounds text that may come from the log or the catalog. Earlier releases did not count the
// joins next to a keyword that is a name, and so stored as many as the decoder of trees accepts, which is under 10,000.
const maxStoredNestingDepth = 10_000 + MaxNestingDepth

// checkDepth returns 54000 if tokens are nested too deeply.
func checkDepth(tokens []Token, mayBeStored bool) error {
	depth := estimateDepth(tokens, true)
	if depth <= MaxNestingDepth || mayBeStored && depth <= maxStoredNestingDepth && estimateDepth(tokens, false) <= MaxNestingDepth {
		return nil
	}
	return sqlerr.New(sqlerr.ProgramLimitExceeded, "statement is nested %d levels deep, above the limit of %d", depth, MaxNestingDepth)
}

// bracket is an open parenthesis, square bracket or CASE. Its contents are a flat list of items, each
// of which is at worst a chain of operators above its deepest bracket.
type bracket struct {
	isCase, mayBeLabel bool
	// joinCount counts joins and set operations, which nest across item separators.
	joinCount    int
	maxItemDepth int
	// The remaining fields describe the current item.
	operatorCount int
	maxChildDepth int
	// pendingAndCount counts the BETWEENs whose AND, which is not a separator, is still to come.
	pendingAndCount int
}

func (b *bracket) finishItem() {
	b.maxItemDepth = max(b.maxItemDepth, b.operatorCount+b.maxChildDepth)
	b.operatorCount, b.maxChildDepth, b.pendingAndCount = 0, 0, 0
}

type bracketStack []bracket

// closeBracket pops the innermost bracket and accounts for it in its parent.
func (s *bracketStack) closeBracket() {
	last := len(*s) - 1
	closed, parent := &(*s)[last], &(*s)[last-1]
	closed.finishItem()
	if closed.mayBeLabel {
		// A CASE expression has no join of its own, so this CASE was a column label.
		parent.joinCount, closed.joinCount = parent.joinCount+closed.joinCount, 0
	}
	parent.maxChildDepth = max(parent.maxChildDepth, 1+closed.joinCount+closed.maxItemDepth)
	*s = (*s)[:last]
}

// estimateDepth returns an upper bound, up to a small constant factor, on the depth of the trees that
// tokens parse to. Lists, AND and OR chains and CASE arms are flat in the tree, and do not count. Without
// countsAllJoins it returns the estimate of earlier releases, which is no bound.
func estimateDepth(tokens []Token, countsAllJoins bool) int {
	// The bottom element collects the depths of the statements, and the next is the current statement.
	stack := make(bracketStack, 2, 16)
	var previous pg_query.Token
	for _, current := range tokens {
		kind := current.Kind
		if (previous == '.' || previous == pg_query.Token_AS) && current.IsKeyword {
			kind = pg_query.Token_IDENT // any keyword is a name in these positions
		}
		if previous = current.Kind; countsAllJoins {
			previous = kind
		}
		top := &stack[len(stack)-1]
		switch kind {
		case pg_query.Token_IDENT, pg_query.Token_UIDENT, pg_query.Token_PARAM, pg_query.Token_ICONST,
			pg_query.Token_FCONST, pg_query.Token_SCONST, pg_query.Token_USCONST, '.':
		case '(', '[', pg_query.Token_CASE:
			if len(stack) > MaxNestingDepth+1 {
				return len(stack)
			}
			stack = append(stack, bracket{isCase: kind == pg_query.Token_CASE, mayBeLabel: kind == pg_query.Token_CASE && countsAllJoins})
		case ')', ']':
			for stack[len(stack)-1].isCase {
				stack.closeBracket()
			}
			if len(stack) > 2 {
				stack.closeBracket()
			}
		case pg_query.Token_END_P:
			if top.isCase {
				stack.closeBracket()
			}
		case ';':
			if len(stack) == 2 {
				stack.closeBracket()
				stack = append(stack, bracket{})
			}
		case pg_query.Token_JOIN, pg_query.Token_UNION, pg_query.Token_INTERSECT, pg_query.Token_EXCEPT:
			top.joinCount++
			top.finishItem()
		case pg_query.Token_BETWEEN:
			top.operatorCount++
			top.pendingAndCount++
		case pg_query.Token_AND:
			if top.pendingAndCount > 0 {
				top.pendingAndCount--
			} else {
				top.finishItem()
			}
		case ',', pg_query.Token_OR, pg_query.Token_WHEN, pg_query.Token_THEN, pg_query.Token_ELSE:
			top.finishItem()
		default:
			top.operatorCount++
		}
	}
	for len(stack) > 1 {
		stack.closeBracket()
	}
	return stack[0].maxChildDepth
}
