package catalog

import (
	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// ClusterVersionKey has a row with one integer, once an upgrade has been finalized. Every release must keep that encoding. The
// row is in the catalog's relation, so that sessions and backups treat its change like DDL. It does not change
// Catalog.Version, so that a new cluster stays empty for a restore.
var ClusterVersionKey = newKey(-1)

// ReadClusterVersion returns the Catalog.ClusterVersion in store, which this build may not support.
func ReadClusterVersion(store kv.Store) (clusterversion.Version, error) {
	stored, err := store.Get(ClusterVersionKey, 0)
	if stored == nil || err != nil {
		return clusterversion.First, err
	}
	var field row.Field
	stored.DecodeNext(&field)
	return clusterversion.Version(field.Int), nil
}

func (c *Catalog) loadClusterVersion(store kv.Store) (err error) {
	if c.ClusterVersion, err = ReadClusterVersion(store); err == nil && c.ClusterVersion > clusterversion.Max {
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "the catalog has cluster version %d, and this release reads versions through %d", c.ClusterVersion, clusterversion.Max)
	}
	return err
}

// GetDefinitionVersion returns the version that a new check, index, view or WHEN clause records, so that it keeps the results of
// its functions. It is 0 for clusterversion.First, which recorded none.
func (c *Catalog) GetDefinitionVersion() clusterversion.Version {
	if c.ClusterVersion <= clusterversion.First {
		return 0
	}
	return c.ClusterVersion
}

// ResolveDefinitionVersion returns the cluster version of a definition that has recorded stored.
func ResolveDefinitionVersion(stored clusterversion.Version) clusterversion.Version {
	return max(stored, clusterversion.First)
}

// RaiseClusterVersion stores version in store, which holds c, unless c has that or a higher one. A staged change
// and a restore span several transactions, which must all have one version.
func (c *Catalog) RaiseClusterVersion(store kv.Store, version clusterversion.Version) error {
	if version <= c.ClusterVersion {
		return nil
	}
	if err := c.CheckUnstaged(); err != nil {
		return err
	}
	return store.Put(ClusterVersionKey, row.Row(nil).AppendInt(int64(version)))
}
