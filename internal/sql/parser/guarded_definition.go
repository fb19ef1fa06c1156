package parser

import (
	"regexp"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// guardedDefinitionPattern matches the block with which frameworks make one DDL statement idempotent.
var guardedDefinitionPattern = regexp.MustCompile(`(?is)^\s*BEGIN\s+((?:CREATE|ALTER)\s.*?)\s*;\s*EXCEPTION\s+WHEN\s+duplicate_(object|table|column)\s+THEN\s+NULL\s*;\s*END[\s;]*$`)

var duplicateCodes = map[string]sqlerr.Code{"object": sqlerr.DuplicateObject, "table": sqlerr.DuplicateTable, "column": sqlerr.DuplicateColumn}

// SplitGuardedDefinition returns the canonical text of the only statement of block, and the error that its only handler ignores.
// The text is "" unless block matches guardedDefinitionPattern, and that statement is DDL.
func SplitGuardedDefinition(block *pg_query.DoStmt) (string, sqlerr.Code) {
	body, _ := GetBlockBody(block) // it is empty after an error
	match := guardedDefinitionPattern.FindStringSubmatch(body)
	if match == nil {
		return "", ""
	}
	tokens, trees, err := parseBounded(match[1], false)
	if err != nil || len(trees) != 1 || ClassifyNode(trees[0].Stmt) != DDL || trees[0].Stmt.GetCreateRoleStmt() != nil || trees[0].Stmt.GetAlterRoleStmt() != nil {
		return "", ""
	}
	own, _ := splitTokens(tokens, trees[0])
	return renderTokens(match[1], own, nil), duplicateCodes[strings.ToLower(match[2])]
}
