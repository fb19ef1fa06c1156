package sql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// systemRoutines holds the routines and views of schema domicile. It has no initializer, because
// disclosuresView refers to it.
var systemRoutines []plpgsql.SystemRoutine

func init() {
	systemRoutines = slices.Concat(tableRoutines, backupRoutines, erasureRoutines, idempotencyRoutines, deferralRoutines, schemaChangeRoutines, sequenceRoutines, savepointRoutines, residencyRoutines, routingViews,
		[]plpgsql.SystemRoutine{deleteExpiredRoutine, advisoryLockRoutine, lockExpiryRoutine, lockWaitRoutine, lockFenceRoutine, lockFenceCheckRoutine, roleQueryRoutine, placementRoutine, clusterVersionRoutine, minProgramVersionRoutine, version3UpgradeRoutine, homedSwapRoutine, transactionStatusRoutine, deferredCallsView, disclosuresView})
}

// defineSystemRoutine returns the signature of a function, or of a procedure if result is Void.
func defineSystemRoutine(name string, result value.Kind, parameters ...catalog.Parameter) *catalog.Routine {
	return &catalog.Routine{
		Schema: "domicile", Name: name, IsProcedure: result == value.Void, Parameters: parameters, ReturnType: value.NewType(result),
	}
}

func defineInput(name string, kind value.Kind) catalog.Parameter {
	return catalog.Parameter{Name: name, Mode: catalog.In, Type: value.NewType(kind)}
}
