package sql

import (
	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/ddl"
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

var minProgramVersionRoutine = defineInternalRoutine("raise_min_program_version", value.Void, globalEffects,
	func(c *eval.Context, arguments []value.Value) (value.Value, error) {
		return value.Null, c.Catalog.RaiseMinProgramVersion(c.Store, clusterversion.Version(arguments[0].GetInt()))
	}, "version")

// NewMinProgramVersionRaise returns the call that records that no member will execute a program below version again. Every member
// must support cluster version 6.
func NewMinProgramVersionRaise(version clusterversion.Version) InternalCall {
	return newIntegerCall("CALL domicile.raise_min_program_version($1)", int64(version))
}

// version3UpgradeRoutine is clusterVersionRoutine for a catalog that no program of version 4 has changed.
var version3UpgradeRoutine = defineInternalRoutine("upgrade_from_version3", value.Void, globalEffects,
	func(c *eval.Context, arguments []value.Value) (value.Value, error) {
		if c.Catalog.ClusterVersion == clusterversion.First {
			if _, err := ddl.CollateVersion3Checks(c.Catalog, c.Store); err != nil {
				return value.Null, err
			}
		}
		return clusterVersionRoutine.Run(c, arguments)
	}, "version")

// NewVersion3Upgrade is NewClusterVersionRaise for a cluster that comes from a release without a cluster version. Its CHECK
// constraints keep their meaning.
func NewVersion3Upgrade(version clusterversion.Version) InternalCall {
	return newIntegerCall("CALL domicile.upgrade_from_version3($1)", int64(version))
}

// IsOutdatedByUpgrade reports whether c has another cluster version than p, but the same definitions.
func (p *Prepared) IsOutdatedByUpgrade(c *catalog.Catalog) bool {
	d := &p.compiled.dependencies
	return d.clusterVersion != c.ClusterVersion && d.areDefinitionsCurrent(c)
}
