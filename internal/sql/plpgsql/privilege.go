package plpgsql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// addRequirement records something that the role of the statement needs.
func (l *Linker) addRequirement(requirement catalog.Requirement) {
	if !slices.Contains(l.Requirements, requirement) {
		l.Requirements = append(l.Requirements, requirement)
	}
}

// requireSystemRoutine records what a use of system needs. An internal routine is refused to clients anyway.
func (l *Linker) requireSystemRoutine(system *SystemRoutine) {
	if definition := system.Definition; definition.Schema == "domicile" && !system.IsInternal && system.Group != catalog.PublicGrantee {
		l.addRequirement(catalog.Requirement{Action: "use domicile." + definition.Name, Group: system.Group})
	}
}
