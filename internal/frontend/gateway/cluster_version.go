package gateway

import (
	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
)

// RaiseClusterVersion runs sql.NewClusterVersionRaise. Every member must support version.
func (g *Gateway) RaiseClusterVersion(version clusterversion.Version) error {
	_, _, err := g.queryInternal(txn.Position{}, internalTimeout, sql.NewClusterVersionRaise(version))
	return err
}

// RaiseMinProgramVersion runs sql.NewMinProgramVersionRaise.
func (g *Gateway) RaiseMinProgramVersion(version clusterversion.Version) error {
	_, _, err := g.queryInternal(txn.Position{}, internalTimeout, sql.NewMinProgramVersionRaise(version))
	return err
}

// CommitInitialVersion is RaiseClusterVersion for a new cluster, which has no program of an earlier version.
func (g *Gateway) CommitInitialVersion(version clusterversion.Version) error {
	calls := []sql.InternalCall{sql.NewClusterVersionRaise(version)}
	if version >= 6 {
		calls = append(calls, sql.NewMinProgramVersionRaise(version))
	}
	_, _, err := g.queryInternal(txn.Position{}, internalTimeout, calls...)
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

// checkUpgraded returns 57P03 until the upgrade from a release without a cluster version has reached this region. Version 4 would
// give its checks and calls another meaning.
func (g *Gateway) checkUpgraded() error {
	if g.SkipsVersion4 == nil || !g.SkipsVersion4() || g.isUpgraded.Load() {
		return nil
	}
	if _, c, err := g.LoadEra(g.Executor.GetHomeEra()); err == nil && c.ClusterVersion > clusterversion.First {
		g.isUpgraded.Store(true)
		return nil
	}
	return sqlerr.New(sqlerr.CannotConnectNow, "the upgrade from a release without a cluster version is being finalized").
		WithHint("That needs a majority of the nodes and of the regions.")
}
