package backup

import (
	"crypto/rand"
	"fmt"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// registration is a row of sql.BackupRelation. It exists before any personal value is written to the backup,
// so the cluster knows of a backup that it cannot reach. A cluster changes no other backup.
type registration struct {
	name, id string
	// restoredAt is zero unless the backup is of an earlier cluster, and then covers the restore of this one.
	restoredAt txn.Seal
	// isReadOnly marks such a backup until this cluster takes it over. A restore drill never does.
	isReadOnly bool
}

func (r registration) isInherited() bool { return r.restoredAt != txn.Seal{} }

func buildRegistrationKey(name string) txn.Key {
	return txn.NewKey(txn.Global, sql.BackupRelation).AppendString(name)
}

// encode lists the tables of c, which may be nil, from sql.FirstBackupTableField on.
func (r registration) encode(c *catalog.Catalog) row.Row {
	var readOnlyFlag int64
	if r.isReadOnly {
		readOnlyFlag = 1
	}
	stored := row.Row{}.AppendString(r.name).AppendString(r.id).AppendInt(int64(r.restoredAt.Era)).AppendInt(int64(r.restoredAt.Time)).AppendInt(readOnlyFlag)
	if c != nil {
		for _, t := range c.ListTables() {
			stored = stored.AppendString(sql.FormatTableName(t))
		}
	}
	return stored
}

// encodeInherited lists no table if the backup is incomplete or damaged.
func (a *Agent) encodeInherited(entry registration) row.Row {
	var c *catalog.Catalog
	_ = a.useBackup(&Request{Name: entry.name, ID: entry.id}, func(b *archive.Backup) (err error) {
		c, _, err = loadCatalog(b)
		return err
	})
	return entry.encode(c)
}

// decodeRegistration also accepts a row that ends after restoredAt.
func decodeRegistration(stored row.Row) registration {
	var fields [sql.FirstBackupTableField]row.Field
	for i := 0; i < len(fields) && len(stored) > 0; i++ {
		stored = stored.DecodeNext(&fields[i])
	}
	return registration{string(fields[0].Bytes), string(fields[1].Bytes), txn.Seal{Era: txn.Era(fields[2].Int), Time: txn.Time(fields[3].Int)}, fields[4].Int != 0}
}

func listRegistrations(global *globallog.Snapshot) map[string]registration {
	found := map[string]registration{}
	// Only the visitor could fail.
	_ = global.Scan(txn.NewPrefixSpan(txn.NewKey(txn.Global, sql.BackupRelation)), 0, func(_ txn.Key, stored row.Row) (bool, error) {
		entry := decodeRegistration(stored)
		found[entry.name] = entry
		return true, nil
	})
	return found
}

// loadFreshEra returns an era with every global write that this region has acknowledged.
func (a *Agent) loadFreshEra() (*globallog.Snapshot, *catalog.Catalog, error) {
	index, err := a.Gateway.FetchReadIndex(txn.NewHomeSet(a.region))
	if err != nil {
		return nil, nil, err
	}
	return a.Gateway.LoadEra(index[a.region].Era)
}

// loadLineage returns the cluster's archive.Header.Lineage, which its first backup creates.
func (a *Agent) loadLineage() (string, error) {
	global, _, err := a.loadFreshEra()
	if err != nil {
		return "", err
	}
	key := txn.NewKey(txn.Global, sql.LineageRelation).AppendInt(0)
	stored, err := global.Get(key, 0)
	if stored == nil && err == nil {
		stored, _, err = a.insertGlobalRow(key, row.Row{}.AppendString(rand.Text()))
	}
	var lineage row.Field
	stored.DecodeNext(&lineage)
	return string(lineage.Bytes), err
}

// insertGlobalRow returns the row that key has afterwards.
func (a *Agent) insertGlobalRow(key txn.Key, stored row.Row) (row.Row, txn.Position, error) {
	result, position, err := a.Gateway.WriteWithValues(txn.Position{}, sql.NewGlobalInsertion(key, stored), nil)
	if err != nil {
		return nil, position, err
	}
	return result.GetBytes(), position, nil
}

func (a *Agent) registerBackup(name, id string) (txn.Position, error) {
	if err := archive.ValidateName(name); err != nil {
		return txn.Position{}, err
	}
	_, c, err := a.loadFreshEra()
	if err != nil {
		return txn.Position{}, err
	}
	stored, position, err := a.insertGlobalRow(buildRegistrationKey(name), registration{name: name, id: id}.encode(c))
	if err == nil && decodeRegistration(stored).id != id {
		err = fmt.Errorf("the cluster already has a backup %q", name)
	}
	return position, err
}

// unregisterBackup does nothing if id is set and differs from the registered one.
func (a *Agent) unregisterBackup(name, id string) error {
	global, _, err := a.loadFreshEra()
	if err != nil {
		return err
	}
	if entry, exists := listRegistrations(global)[name]; exists && (id == "" || entry.id == id) {
		_, _, err = a.Gateway.WriteWithValues(txn.Position{}, sql.NewGlobalDeletion(buildRegistrationKey(name)), nil)
	}
	return err
}

func (a *Agent) takeOverBackups() (position txn.Position, err error) {
	global, _, err := a.loadFreshEra()
	if err != nil {
		return position, err
	}
	for name, entry := range listRegistrations(global) {
		if entry.isReadOnly && err == nil {
			entry.isReadOnly = false
			_, position, err = a.Gateway.WriteWithValues(position, sql.NewGlobalPut(buildRegistrationKey(name), a.encodeInherited(entry)), nil)
		}
	}
	return position, err
}
