package plpgsql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/principal"
)

// addRequirement records something that the code being compiled needs.
func (l *Linker) addRequirement(requirement catalog.Requirement) {
	if l.requirements == nil {
		l.requirements = map[*catalog.Routine][]catalog.Requirement{}
	}
	l.requirements[l.current] = append(l.requirements[l.current], requirement)
}

// requireSystemRoutine records what a use of system needs. An internal routine is refused to clients anyway.
func (l *Linker) requireSystemRoutine(system *SystemRoutine) {
	if definition := system.Definition; definition.Schema == "domicile" && !system.IsInternal && system.Group != catalog.PublicGrantee {
		l.addRequirement(catalog.Requirement{Action: "use domicile." + definition.Name, Group: system.Group})
	}
}

// ListRequirements returns what the statement's role needs, on every branch of every routine that runs
// with that role's privileges.
func (l *Linker) ListRequirements() []catalog.Requirement {
	var all []catalog.Requirement
	for pending := []*catalog.Routine{nil}; len(pending) > 0; pending = pending[1:] {
		for _, requirement := range l.requirements[pending[0]] {
			if slices.Contains(all, requirement) {
				continue
			}
			if all = append(all, requirement); requirement.Routine != nil && !requirement.Routine.IsSecurityDefiner {
				pending = append(pending, requirement.Routine)
			}
		}
	}
	return all
}

// wrapSecurityDefiner returns body, run as the owner of every routine.
func wrapSecurityDefiner(body statement) statement {
	return func(c *eval.Context) (flow, error) {
		caller := c.Role
		c.Role = principal.Principal{User: principal.Decode(caller).User, Role: catalog.AdminRole, IsDefiner: true}.Encode()
		next, err := body(c)
		c.Role = caller
		return next, err
	}
}
