package sql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
)

// CREATE FUNCTION does not name the table of a trigger function, and its text reaches every region before CREATE TRIGGER checks
// its literals. So the gateway checks them before it submits the transaction. A replay does not.

// recordTriggerFunction sets call.triggerFunction after x has run call on the catalog previous.
func (t *Transaction) recordTriggerFunction(x *execution, call *Call, previous *catalog.Catalog) {
	if call.triggerFunction = nil; x.definition.tag != "CREATE FUNCTION" {
		return
	}
	// A dump or a salvage export has only bodies that all regions of their cluster have stored.
	if getSetting := t.environment.GetSetting; getSetting != nil && getSetting("check_function_bodies") == "off" {
		return
	}
	for _, routine := range x.Catalog.ListRoutines() {
		if existing := previous.FindRoutine(routine.Schema, routine.Name); routine.IsTrigger && (existing == nil || existing.Body != routine.Body) {
			call.triggerFunction = routine
		}
	}
}

// checkTriggerFunction returns 42501 if a literal of call.triggerFunction may meet a personal value, and no trigger has checked it.
func (t *Transaction) checkTriggerFunction(call *Call) error {
	function, c := call.triggerFunction, t.attempt.catalog
	if function == nil || c == nil {
		return nil
	}
	if current := c.FindRoutine(function.Schema, function.Name); current != nil && current.Body == function.Body {
		for _, table := range c.ListTables() {
			if slices.ContainsFunc(table.Triggers, func(trigger catalog.Trigger) bool { return trigger.IsCalling(function) }) {
				return nil
			}
		}
	}
	return plpgsql.CheckTriggerLiterals(c, systemRoutines, function, t.engine.version.WithClusterVersion(c.ClusterVersion))
}
