package backup

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// registration is a row of catalog.BackupRelation. It exists before any personal value is written to the backup,
// so the cluster knows of a backup that it cannot reach. A cluster changes no other backup.
type registration struct {
	name, id string
	// restoredAt is zero unless the backup is of an earlier cluster, and then covers the restore of this one. If the
	// registration replaces a lost one, it has era 0 and the time of the backup's position.
	restoredAt txn.Seal
	// isReadOnly marks such a backup until this cluster takes it over. A restore drill never does.
	isReadOnly bool
	// isDeleted means that the nodes delete the backup's files instead of purging them. The row stays until every region has.
	isDeleted bool
	// isContinuous means that the nodes append the cluster's changes to the backup.
	isContinuous bool
	// startedAt is catalog.BackupSummary.StartedAt. Only decodeRegistration sets it.
	startedAt txn.Time
}

// The values of the field that holds the flags of a registration.
const (
	readOnlyState = 1 + iota
	deletedState
	continuousState = catalog.ContinuousBackupState
)

func (r registration) isInherited() bool { return r.restoredAt != txn.Seal{} }

func buildRegistrationKey(name string) txn.Key {
	return txn.NewKey(txn.Global, catalog.BackupRelation).AppendString(name)
}

// encode returns the row without its catalog.BackupSummary.
func (r registration) encode() row.Row {
	var state int64
	if r.isReadOnly {
		state = readOnlyState
	} else if r.isDeleted {
		state = deletedState
	} else if r.isContinuous {
		state = continuousState
	}
	return row.Row{}.AppendString(r.name).AppendString(r.id).AppendInt(int64(r.restoredAt.Era)).AppendInt(int64(r.restoredAt.Time)).AppendInt(state)
}

// encodeInherited returns a row with the summary of the backup's own catalog, or without one if that cannot be read.
func (a *Agent) encodeInherited(entry registration) row.Row {
	stored := entry.encode()
	_ = a.useBackup(&Request{Name: entry.name, ID: entry.id}, func(b *archive.Backup) error {
		c, seal, err := loadCatalog(b)
		if err == nil {
			stored = catalog.AppendBackupSummary(stored, seal.Time, c.ListBackupTables())
		}
		return err
	})
	return stored
}

// decodeRegistration also accepts a row that ends after restoredAt.
func decodeRegistration(stored row.Row) registration {
	var fields [catalog.BackupSummaryField]row.Field
	startedAt := catalog.DecodeBackupSummary(stored).StartedAt
	for i := 0; i < len(fields) && len(stored) > 0; i++ {
		stored = stored.DecodeNext(&fields[i])
	}
	return registration{
		name: string(fields[0].Bytes), id: string(fields[1].Bytes), restoredAt: txn.Seal{Era: txn.Era(fields[2].Int), Time: txn.Time(fields[3].Int)},
		isReadOnly: fields[4].Int == readOnlyState, isDeleted: fields[4].Int == deletedState, isContinuous: fields[4].Int == continuousState, startedAt: startedAt,
	}
}

func listRegistrations(global *globallog.Snapshot) map[string]registration {
	found := map[string]registration{}
	// Only the visitor could fail.
	_ = global.Scan(txn.NewPrefixSpan(txn.NewKey(txn.Global, catalog.BackupRelation)), 0, func(_ txn.Key, stored row.Row) (bool, error) {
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

// insertGlobalRow returns the row that key has afterwards.
func (a *Agent) insertGlobalRow(key txn.Key, stored row.Row) (row.Row, txn.Position, error) {
	result, position, err := a.Gateway.WriteWithValues(txn.Position{}, sql.NewGlobalInsertion(key, stored), nil)
	if err != nil {
		return nil, position, err
	}
	return result.GetBytes(), position, nil
}

func (a *Agent) registerBackup(entry registration) (txn.Position, error) {
	if err := archive.ValidateName(entry.name); err != nil {
		return txn.Position{}, err
	}
	_, c, err := a.loadFreshEra()
	if err != nil {
		return txn.Position{}, err
	}
	stored, position, err := a.insertGlobalRow(buildRegistrationKey(entry.name), catalog.AppendBackupSummary(entry.encode(), executor.ReadClock(), c.ListBackupTables()))
	if err == nil && decodeRegistration(stored).id != entry.id {
		err = fmt.Errorf("the cluster already has a backup %q", entry.name)
	}
	return position, err
}

func (a *Agent) updateRegistration(name string, update func(row.Row) row.Row) (txn.Position, error) {
	return a.updateGlobalRow(buildRegistrationKey(name), update)
}

// updateGlobalRow atomically replaces the row at key, which is empty if it is absent, by the result of update.
// It always writes to the global log, because this region's era may be outdated.
func (a *Agent) updateGlobalRow(key txn.Key, update func(row.Row) row.Row) (position txn.Position, err error) {
	global, _, err := a.loadFreshEra()
	if err != nil {
		return position, err
	}
	expected, err := global.Get(key, 0)
	for err == nil {
		var previous value.Value
		previous, position, err = a.Gateway.WriteWithValues(position, sql.NewGlobalSwap(key, expected, update(expected)), nil)
		if bytes.Equal(previous.GetBytes(), expected) {
			break
		}
		expected = previous.GetBytes()
	}
	return position, err
}

// markDeleted also marks a backup that is not registered, so that a delayed Register has no effect.
func (a *Agent) markDeleted(name, id string) (txn.Position, error) {
	return a.updateRegistration(name, func(stored row.Row) row.Row {
		if entry := decodeRegistration(stored); len(stored) > 0 && (entry.id != id || entry.isReadOnly) {
			return stored
		}
		return registration{name: name, id: id, isDeleted: true}.encode()
	})
}

// unregisterBackup does nothing if id differs from the registered one.
func (a *Agent) unregisterBackup(name, id string) (txn.Position, error) {
	return a.updateRegistration(name, func(stored row.Row) row.Row {
		if decodeRegistration(stored).id != id {
			return stored
		}
		return nil
	})
}

// forgetBackup unregisters a backup whose files may remain. If the cluster owns it, the nodes then destroy its secrets.
func (a *Agent) forgetBackup(name, id string) (txn.Position, error) {
	view, err := a.loadFreshView()
	if err == nil && view.Repository != nil && !view.isDrill && !view.GetOwnership().IsSuperseded {
		_, err = a.updateGlobalRow(buildForgottenKey(id), func(row.Row) row.Row { return row.Row{}.AppendString(a.GetClusterID()) })
	}
	if err != nil {
		return txn.Position{}, err
	}
	return a.unregisterBackup(name, id)
}

// takeOverBackups ends the drill. It makes the read-only backups this cluster's, and registers adopted, which maps names to IDs.
func (a *Agent) takeOverBackups(adopted map[string]string) (position txn.Position, err error) {
	global, _, err := a.loadFreshEra()
	if err != nil {
		return position, err
	}
	entries := slices.DeleteFunc(slices.Collect(maps.Values(listRegistrations(global))), func(entry registration) bool { return !entry.isReadOnly })
	for name, id := range adopted {
		entries = append(entries, registration{name: name, id: id, restoredAt: readRestoreSeal(global)})
	}
	for i := 0; i < len(entries) && err == nil; i++ {
		entry := entries[i]
		entry.isReadOnly = false
		position, err = a.updateRegistration(entry.name, func(stored row.Row) row.Row {
			if current := decodeRegistration(stored); current.id == entry.id && !current.isReadOnly {
				return stored
			}
			return a.encodeInherited(entry)
		})
	}
	if err != nil {
		return position, err
	}
	return a.updateGlobalRow(erasure.DrillKey, func(row.Row) row.Row { return nil })
}
