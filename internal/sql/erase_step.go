package sql

import (
	"strings"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

var erasureStepRoutine = plpgsql.SystemRoutine{
	Definition: defineSystemRoutine("erase_step", value.Bool, eraseDefinition.Parameters...), Effects: homedEffects, IsInternal: true, Group: catalog.EraseRole,
	Run: func(c *eval.Context, arguments []value.Value) (value.Value, error) {
		subject, err := c.Catalog.ResolveTable(parser.SplitQualifiedName(arguments[0].GetText()))
		if err != nil {
			return value.Null, err
		}
		hasCleared, err := table.ClearFirstRows(c, subject, arguments[1], arguments[2])
		return value.NewBool(hasCleared), err
	},
}

// NewErasureStep returns the query for table.ClearFirstRows, or false unless s calls domicile.erase with three literals.
func NewErasureStep(s *parser.Statement) (InternalCall, bool) {
	step := InternalCall{Text: "SELECT domicile.erase_step($1, $2, $3)"}
	for _, literal := range s.Literals {
		step.Arguments = append(step.Arguments, value.NewText(literal.Text))
	}
	name := s.Node.GetCallStmt().GetFunccall().GetFuncname()
	return step, len(step.Arguments) == 3 && len(name) == 2 && strings.EqualFold(name[1].GetString_().GetSval(), "erase")
}
