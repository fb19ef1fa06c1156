package sql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
)

// CREATE FUNCTION does not name the table of a trigger function, and under check_function_bodies = off it accepts a body that
// precedes its tables. The text would reach every region before its literals are checked. So the gateway checks them with the
// tables that exist at the end of the transaction, before it submits that. A replay does not.

// recordUncheckedRoutine sets call.uncheckedRoutine after x has run call on the catalog previous.
func (t *Transaction) recordUncheckedRoutine(x *execution, call *Call, previous *catalog.Catalog) {
	if call.uncheckedRoutine = nil; x.definition.tag != "CREATE FUNCTION" && x.definition.tag != "CREATE PROCEDURE" || t.isLoadingOwnDump() {
		return
	}
	isCheckOff := t.environment.GetSetting != nil && t.environment.GetSetting("check_function_bodies") == "off"
	for _, routine := range x.Catalog.ListRoutines() {
		if existing := previous.FindRoutine(routine.Schema, routine.Name); (routine.IsTrigger || isCheckOff) && (existing == nil || existing.Body != routine.Body) {
			call.uncheckedRoutine = routine
		}
	}
}

// checkRoutineLiterals returns 42501 if a literal of call.uncheckedRoutine may meet a personal value, and no trigger has checked it.
func (t *Transaction) checkRoutineLiterals(call *Call) error {
	routine, c := call.uncheckedRoutine, t.attempt.catalog
	if routine == nil || c == nil {
		return nil
	}
	if current := c.FindRoutine(routine.Schema, routine.Name); current != nil && current.Body == routine.Body {
		for _, table := range c.ListTables() {
			if slices.ContainsFunc(table.Triggers, func(trigger catalog.Trigger) bool { return trigger.IsCalling(routine) }) {
				return nil
			}
		}
	}
	return plpgsql.CheckLiterals(c, systemRoutines, routine, t.engine.version.WithClusterVersion(c.ClusterVersion))
}
