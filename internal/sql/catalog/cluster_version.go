package catalog

import (
	"cmp"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// ClusterVersionKey has a row once an upgrade has been finalized. Its first integer is the cluster version, and its second one, which may be
// absent, is that of ReadMinProgramVersion. Every release must keep that encoding. The row is in the catalog's relation, so that sessions and backups treat its change like DDL. It does not change
// Catalog.Version, so that a new cluster stays empty for a restore.
var ClusterVersionKey = newKey(-1)

// ReadClusterVersion returns the Catalog.ClusterVersion in store, which this build may not support.
func ReadClusterVersion(store RowGetter) (clusterversion.Version, error) {
	version, _, err := readVersions(store)
	return version, err
}

// ReadMinProgramVersion returns the lowest version of a program that any member may still have to execute, or 0 if that is unknown.
// A release without the evaluators below it can run the cluster.
func ReadMinProgramVersion(store RowGetter) (clusterversion.Version, error) {
	_, minProgramVersion, err := readVersions(store)
	return minProgramVersion, err
}

// RowGetter is the part of kv.Store that reads one row.
type RowGetter interface {
	Get(key txn.Key, flags kv.Flags) (row.Row, error)
}

func readVersions(store RowGetter) (version, minProgramVersion clusterversion.Version, err error) {
	stored, err := store.Get(ClusterVersionKey, 0)
	if stored == nil || err != nil {
		return clusterversion.First, 0, err
	}
	var first, second row.Field
	if rest := stored.DecodeNext(&first); len(rest) > 0 {
		rest.DecodeNext(&second)
	}
	return clusterversion.Version(first.Int), clusterversion.Version(second.Int), nil
}

func writeVersions(store kv.Store, version, minProgramVersion clusterversion.Version) error {
	stored := row.Row(nil).AppendInt(int64(version))
	if minProgramVersion != 0 {
		stored = stored.AppendInt(int64(minProgramVersion))
	}
	return store.Put(ClusterVersionKey, stored)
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
	minProgramVersion, err := ReadMinProgramVersion(store)
	return cmp.Or(err, writeVersions(store, version, minProgramVersion))
}

// RaiseMinProgramVersion raises the result of ReadMinProgramVersion in store, which holds c, to at most the cluster version.
func (c *Catalog) RaiseMinProgramVersion(store kv.Store, raised clusterversion.Version) error {
	version, minProgramVersion, err := readVersions(store)
	if raised = min(raised, version); err != nil || raised <= minProgramVersion {
		return err
	}
	if err := c.CheckUnstaged(); err != nil {
		return err
	}
	return writeVersions(store, version, raised)
}
