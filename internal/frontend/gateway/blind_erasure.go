package gateway

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql"
)

// trySwitchToBlindErasures reports whether t, whose attempt has ended with failure and changed nothing, should be repeated
// with erasures that leave their rows to the shards.
func (t *transaction) trySwitchToBlindErasures(failure error) bool {
	isTooLarge := sqlerr.HasCode(failure, sqlerr.OutOfMemory) || sqlerr.HasCode(failure, sqlerr.ProgramLimitExceeded)
	if !isTooLarge && !sqlerr.HasCode(failure, sqlerr.LockNotAvailable) || t.blindPolicy != nil || t.isGlobal || t.isStaged ||
		!slices.ContainsFunc(t.bound, func(call *sql.Call) bool { return call != nil && call.Prepared.Erases }) {
		return false
	}
	t.blindPolicy = &workspace.BlindPolicy{}
	return true
}
