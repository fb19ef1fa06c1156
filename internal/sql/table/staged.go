package table

import (
	"errors"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// isStaged reports whether a constraint or an index belongs to a staged change of another transaction. isPending
// says whether it is being validated or built.
func isStaged(ctx *eval.Context, isPending bool) bool {
	return isPending && !ctx.IsBeforeVersion3 && ctx.Catalog.Stage != nil
}

// ConvertStagedError returns err, the result of enforcing a constraint or of maintaining an index of t, unless that
// is staged. The change may yet be discarded, so a write that conflicts with it gets the error that makes it wait
// for the outcome, and that no handler catches.
func ConvertStagedError(ctx *eval.Context, t *catalog.Table, isPending bool, err error) error {
	if err == nil || !isStaged(ctx, isPending) {
		return err
	}
	if eval.FindRecoverableError(err) != nil {
		return t.NewLockedError()
	}
	// A replay may be unable to meet any other error, so it keeps the code by which a gateway refuses the write.
	if failure, isSQL := errors.AsType[*sqlerr.Error](err); isSQL && failure.Constraint == "" {
		return catalog.MarkStagedError(failure)
	}
	return err
}
