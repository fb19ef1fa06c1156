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
// so the cluster knows of a backup that it cannot reach. A cluster purges no other backup: to a new cluster,
// every value in the backup that it is about to restore would look deleted.
type registration struct {
	name, id string
	// restoredAt is zero unless the backup is of an earlier cluster, and then covers the restore of this one.
	restoredAt txn.Seal
}

func buildRegistrationKey(name string) txn.Key {
	return txn.NewKey(txn.Global, sql.BackupRelation).AppendString(name)
}

func (r registration) encode() row.Row {
	return row.Row{}.AppendString(r.name).AppendString(r.id).AppendInt(int64(r.restoredAt.Era)).AppendInt(int64(r.restoredAt.Time))
}

func decodeRegistration(stored row.Row) registration {
	var name, id, era, time row.Field
	stored.DecodeNext(&name).DecodeNext(&id).DecodeNext(&era).DecodeNext(&time)
	return registration{string(name.Bytes), string(id.Bytes), txn.Seal{Era: txn.Era(era.Int), Time: txn.Time(time.Int)}}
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
	stored, position, err := a.insertGlobalRow(buildRegistrationKey(name), registration{name: name, id: id}.encode())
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
