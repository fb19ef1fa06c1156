package catalog

import (
	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// A restore writes its rows while the catalog is empty, so that no statement can see them, and then
// installs the backup's catalog in one transaction. Meanwhile Catalog.RestoreID is set.

func newRestoringError() error {
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "a restore of this cluster is in progress or was interrupted").
		WithHint("If it was interrupted, delete the data directories of all nodes and restore again.")
}

// CheckEmpty fails unless c is the catalog of a new database.
func (c *Catalog) CheckEmpty() error {
	switch {
	case c.RestoreID != "":
		return newRestoringError()
	case c.Version != 0:
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "the cluster is not empty: a restore needs a new cluster, on which no DDL has run")
	}
	return nil
}

// BeginRestore sets the RestoreID of c, which store holds. Repeating it changes nothing.
func (c *Catalog) BeginRestore(store kv.Store, id string) error {
	if c.RestoreID == id {
		return nil
	}
	if err := c.CheckEmpty(); err != nil {
		return err
	}
	// The change counter stays 0, below that of every catalog that a backup can hold.
	version := Version(xxhash.Sum64String(id))&(1<<versionHashBits-1) | 1
	return store.Put(headerKey, encodeRow(version, encodeDefinition(header{NextID: c.nextID, RestoreID: id})))
}

// EndRestore empties the catalog in store again. The caller then writes the rows of the restored one.
func EndRestore(store kv.Store) error { return store.Put(headerKey, nil) }
