package pgcatalog

import (
	"strings"

	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// FormatSearchPath returns the schemas of the option SET search_path of r, or "" if it has none. A routine can set nothing else.
func FormatSearchPath(r *catalog.Routine) string {
	var schemas []string
	node, _ := parser.ParseTree(r.Source) // a predefined routine has no source
	for _, option := range node.GetCreateFunctionStmt().GetOptions() {
		for _, argument := range option.GetDefElem().GetArg().GetVariableSetStmt().GetArgs() {
			schemas = append(schemas, builtin.QuoteIdentifier(argument.GetAConst().GetSval().GetSval()))
		}
	}
	return strings.Join(schemas, ", ")
}
