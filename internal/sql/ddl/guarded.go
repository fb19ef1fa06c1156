package ddl

import (
	"cmp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// executeGuarded is Execute for a block that parser.SplitGuardedDefinition accepts.
func executeGuarded(ctx *eval.Context, request Request, block *pg_query.DoStmt) (*Result, error) {
	var ignoredCode sqlerr.Code
	request.Text, ignoredCode = parser.SplitGuardedDefinition(block)
	node, parseErr := parser.ParseTree(request.Text)
	tokens, err := parser.ScanTokens(request.Text)
	if err = cmp.Or(parseErr, err); err != nil {
		return nil, err
	}
	undo := &eval.UndoLog{Store: ctx.Store}
	undo.PushMark(ctx)
	ctx.Store = undo
	result, err := Execute(ctx, request)
	switch ctx.Store = undo.Store; {
	case err == nil:
		return &Result{Catalog: result.Catalog, Tag: "DO"}, nil
	case !sqlerr.HasCode(err, ignoredCode):
		return nil, err
	case node.GetCreateEnumStmt() == nil && slices.ContainsFunc(tokens, isStringLiteral):
		// A skipped statement is logged, and no type check may have seen its literals.
		return nil, sqlerr.Convert(err).WithHint("A handler cannot skip DDL that has a string literal.")
	}
	return &Result{Catalog: request.Catalog, Tag: "DO"}, undo.RollBack(ctx, 0)
}
