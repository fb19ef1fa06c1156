package gateway

import (
	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
)

// RaiseClusterVersion runs sql.NewClusterVersionRaise. Every member must support version.
func (g *Gateway) RaiseClusterVersion(version clusterversion.Version) error {
	_, _, err := g.queryInternal(txn.Position{}, internalTimeout, sql.NewClusterVersionRaise(version))
	return err
}

// UpgradeFromVersion3 runs sql.NewVersion3Upgrade.
func (g *Gateway) UpgradeFromVersion3(version clusterversion.Version) error {
	_, _, err := g.queryInternal(txn.Position{}, internalTimeout, sql.NewVersion3Upgrade(version))
	return err
}

// rebindAfterUpgrade compiles t.bound[index], a call of an interactive transaction, for the cluster version of era. The
// call keeps its expected result, so t gets 40001 only if the new evaluator changes that.
func (w *writeCoordinator) rebindAfterUpgrade(t *transaction, era *eraState, index int) error {
	prepared, err := w.prepareInTransaction(t, era, t.calls[index].Statement)
	if err != nil {
		return newConflictError()
	}
	rebound, err := t.bound[index].Rebind(prepared)
	if err != nil {
		return newConflictError()
	}
	t.bound[index] = rebound
	return nil
}
