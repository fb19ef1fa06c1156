package sql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// systemRoutines holds the routines and views of schema domicile. It has no initializer, because
// disclosuresView refers to it.
var systemRoutines []plpgsql.SystemRoutine

func init() {
	systemRoutines = slices.Concat(tableRoutines, backupRoutines, erasureRoutines, idempotencyRoutines, deferralRoutines, schemaChangeRoutines, sequenceRoutines, savepointRoutines, residencyRoutines,
		[]plpgsql.SystemRoutine{erasureStepRoutine, deleteExpiredRoutine, advisoryLockRoutine, lockExpiryRoutine, lockWaitRoutine, lockFenceRoutine, lockFenceCheckRoutine, roleQueryRoutine, placementRoutine, transactionStatusRoutine, deferredCallsView, disclosuresView})
}

// These routines find their table when they run, in the catalog of the transaction's
// era, so a statement that calls one has no dependency on it. If a child table was added after the
// reconnaissance, the replay leaves its footprint and the gateway retries.
var tableRoutines = []plpgsql.SystemRoutine{
	{Definition: eraseDefinition, Effects: plan.Effects{WritesHomed: true, Erases: true}, Run: eraseSubject, Group: catalog.EraseRole},
	{Definition: eraseReusedKeyDefinition, Effects: plan.Effects{WritesHomed: true, Erases: true}, Run: eraseReusedKey, Group: catalog.EraseRole},
}

var eraseDefinition = defineSystemRoutine("erase", value.Void,
	defineInput("subject_table", value.Text), defineInput("subject_home", value.Text), defineInput("subject_id", value.Unknown))

// defineSystemRoutine returns the signature of a function, or of a procedure if result is Void.
func defineSystemRoutine(name string, result value.Kind, parameters ...catalog.Parameter) *catalog.Routine {
	return &catalog.Routine{
		Schema: "domicile", Name: name, IsProcedure: result == value.Void, Parameters: parameters, ReturnType: value.NewType(result),
	}
}

func defineInput(name string, kind value.Kind) catalog.Parameter {
	return catalog.Parameter{Name: name, Mode: catalog.In, Type: value.NewType(kind)}
}
