package sql

import (
	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// clusterVersionRoutine does not compare its argument with clusterversion.Max, since its result must be equal in every build.
var clusterVersionRoutine = defineInternalRoutine("raise_cluster_version", value.Void, globalEffects,
	func(c *eval.Context, arguments []value.Value) (value.Value, error) {
		return value.Null, c.Catalog.RaiseClusterVersion(c.Store, clusterversion.Version(arguments[0].GetInt()))
	}, "version")

// NewClusterVersionRaise returns the call that gives all later eras version, unless the cluster has a higher one.
func NewClusterVersionRaise(version clusterversion.Version) InternalCall {
	return newIntegerCall("CALL domicile.raise_cluster_version($1)", int64(version))
}

// IsOutdatedByUpgrade reports whether c has another cluster version than p, but the same definitions.
func (p *Prepared) IsOutdatedByUpgrade(c *catalog.Catalog) bool {
	d := &p.compiled.dependencies
	return d.clusterVersion != c.ClusterVersion && d.areDefinitionsCurrent(c)
}
