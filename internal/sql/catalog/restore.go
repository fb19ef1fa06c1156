package catalog

import (
	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A restore writes its rows while the catalog is empty, so that no statement can see them, and then
// installs the backup's catalog in one transaction. Meanwhile Catalog.RestoreID is set.

func newRestoringError() error {
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "a restore of this cluster is in progress or was interrupted").
		WithHint("If it was interrupted, delete the data directories of all nodes and restore again.")
}

// CheckNotRestoring fails while a restore is in progress.
func (c *Catalog) CheckNotRestoring() error {
	if c.RestoreID != "" {
		return newRestoringError()
	}
	return nil
}

// CheckEmpty fails unless c is the catalog of a new database.
func (c *Catalog) CheckEmpty() error {
	if c.RestoreID == "" && c.Version != 0 {
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "the cluster is not empty: a restore needs a new cluster, on which no DDL has run")
	}
	return c.CheckNotRestoring()
}

// CheckUnobserved fails if the database in store has had a backup, or has a replication slot. A restore replaces the lineage of the
// former, and neither could decode the rows that it writes.
func CheckUnobserved(store kv.Store) error {
	if lineage, err := store.Get(LineageKey, 0); err != nil {
		return err
	} else if lineage != nil {
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "the cluster has had a backup or a restore: a restore needs a new cluster, which takes its first backup afterwards")
	}
	return store.Scan(txn.NewPrefixSpan(txn.NewKey(txn.Global, SlotRelation)), 0, func(_ txn.Key, stored row.Row) (bool, error) {
		return false, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState,
			`the cluster has the replication slot "%s", which would miss the restored rows: drop it, and create it after the restore`, DecodeSlotRegistration(stored).Name)
	})
}

// BeginRestore sets the RestoreID of c, which store holds. Repeating it changes nothing.
func (c *Catalog) BeginRestore(store kv.Store, id string) error {
	if c.RestoreID == id {
		return nil
	}
	if err := c.CheckEmpty(); err != nil {
		return err
	}
	if c.ClusterVersion >= 5 {
		if err := CheckUnobserved(store); err != nil {
			return err
		}
	}
	// The change counter stays 0, below that of every catalog that a backup can hold.
	version := Version(xxhash.Sum64String(id))&(1<<versionHashBits-1) | 1
	return store.Put(headerKey, encodeRow(version, encodeDefinition(header{NextID: c.nextID, RestoreID: id})))
}

// EndRestore empties the catalog in store again. The caller then writes the rows of the restored one.
func EndRestore(store kv.Store) error { return store.Put(headerKey, nil) }
