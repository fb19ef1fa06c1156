package plan

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/catalog"
)

var (
	readPersonalRequirement = catalog.Requirement{Action: "read personal values", Group: catalog.ReadPersonalRole}
	discloseRequirement     = catalog.Requirement{Action: "call domicile.disclose", Group: catalog.DiscloseRole}
)

// tableUse is a table that the statement's own text names, as opposed to one that a constraint reads.
type tableUse struct {
	row *relation
	// privileges lacks Select for the target of a write, which needs it only if a column is read.
	privileges catalog.Privileges
}

func (b *compiler) recordTableUse(row *relation, privileges catalog.Privileges) {
	b.tableUses = append(b.tableUses, tableUse{row, privileges})
}

// reportRequirements passes what the bound statement needs to Scope.Require.
func (b *compiler) reportRequirements() {
	for _, use := range b.tableUses {
		if slices.ContainsFunc(use.row.columns, func(read *column) bool { return read.isNamed }) {
			use.privileges |= catalog.Select
		}
		b.addRequirement(catalog.Requirement{Table: use.row.definition, Privileges: use.privileges})
		if slices.ContainsFunc(use.row.columns, func(read *column) bool { return read.Type.IsPersonal && read.valueUseCount > read.indexUseCount }) {
			b.addRequirement(readPersonalRequirement)
		}
	}
}

func (b *compiler) addRequirement(requirement catalog.Requirement) {
	if b.scope.Require != nil {
		b.scope.Require(requirement)
	}
}
