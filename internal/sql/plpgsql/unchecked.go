package plpgsql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// recordUncheckedInputs notes that a statement of r failed to compile with err. The personal type check
// has then not seen where r's shared parameters flow.
func (l *Linker) recordUncheckedInputs(r *routine, err error) {
	isMissingName := sqlerr.HasCode(err, sqlerr.UndefinedTable) || sqlerr.HasCode(err, sqlerr.UndefinedColumn) || sqlerr.HasCode(err, sqlerr.UndefinedFunction)
	hasSharedInput := slices.ContainsFunc(r.definition.ListInputs(), func(input catalog.Parameter) bool { return !input.Type.IsPersonal })
	if l.UncheckedInputError == nil && (isMissingName || !l.IsBeforeVersion3) && hasSharedInput {
		l.UncheckedInputError = dropPosition(err).WithHint(`Routine "%s" must compile completely, to check that no argument is personal. `+
			"Create the tables and routines that it uses first.", r.definition.Name)
	}
}
