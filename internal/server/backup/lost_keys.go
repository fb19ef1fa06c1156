package backup

import (
	"context"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A restore lists the subjects that only newer backups have, unless their keys are UUIDs. See table.LostKey.

// newerBackup is a backup in Request.Newer.
type newerBackup struct {
	request *Request
	time    txn.Time
	catalog *catalog.Catalog
	// tables holds the tables whose keys the restored cluster may reuse, by their IDs in the backup.
	tables map[txn.RelationID]catalog.TableSummary
}

// listNewerBackups skips the backups without such tables, and those that cannot be read, which must not prevent a restore.
func (a *Agent) listNewerBackups(request *Request) (backups []newerBackup) {
	for _, name := range slices.Sorted(maps.Keys(request.Newer)) {
		newer := newerBackup{request: &Request{Name: name, ID: request.Newer[name]}, tables: map[txn.RelationID]catalog.TableSummary{}}
		err := a.useBackup(newer.request, func(b *archive.Backup) error {
			c, seal, err := loadCatalog(b)
			if err != nil {
				return err
			}
			for _, t := range c.ListTables() {
				if summary := t.GetSummary(); t.Subject == t.ID && c.ErasesPersonalColumn(t) && summary.KeyKind != value.UUID && summary.KeyKind != value.Unknown {
					newer.catalog, newer.time, newer.tables[t.ID] = c, seal.Time, summary
				}
			}
			return nil
		})
		if err == nil && len(newer.tables) > 0 {
			backups = append(backups, newer)
		}
	}
	return backups
}

// lostKeyFinder holds a hash of each restored subject of the tables of backups, and of each restored record of a deletion.
type lostKeyFinder struct {
	backups  []newerBackup
	restored *catalog.Catalog
	// restoredTime is the time of the restored backup. Only readRestoredKeys sets it.
	restoredTime txn.Time
	// identities is keyed by the IDs of the restored catalog.
	identities     map[txn.RelationID]catalog.TableIdentity
	restoredHashes []uint64
	// restoredReuses holds the lost keys that the restored backup has as reused.
	restoredReuses map[string]bool
}

func (a *Agent) newLostKeyFinder(request *Request, restored *catalog.Catalog) *lostKeyFinder {
	f := &lostKeyFinder{backups: a.listNewerBackups(request), restored: restored, identities: map[txn.RelationID]catalog.TableIdentity{}, restoredReuses: map[string]bool{}}
	for _, newer := range f.backups {
		for _, summary := range newer.tables {
			if t := restored.FindTableByIdentity(summary.TableIdentity); t != nil {
				f.identities[t.ID] = summary.TableIdentity
			}
		}
	}
	return f
}

func (f *lostKeyFinder) observeRestoredRow(key txn.Key, stored row.Row) {
	if table.IsReusedKey(key, stored) {
		f.restoredReuses[string(key)] = true
	}
	if f.backups != nil && table.IsKeyDeletion(key, stored) {
		f.restoredHashes = append(f.restoredHashes, xxhash.Sum64(key))
	}
	if identity, exists := f.identities[key.GetRelation()]; exists {
		f.restoredHashes = append(f.restoredHashes, xxhash.Sum64(table.BuildLostKey(identity, key)))
	}
}

func (f *lostKeyFinder) isRestored(lostKey txn.Key) bool {
	_, exists := slices.BinarySearch(f.restoredHashes, xxhash.Sum64(lostKey))
	return exists
}

// hasLostTruncation reports whether the cluster of newer has truncated the table with identity since the restored backup.
func (f *lostKeyFinder) hasLostTruncation(newer newerBackup, identity catalog.TableIdentity) bool {
	return !slices.Equal(newer.catalog.ListEventTimes(catalog.TableTruncated, identity), f.restored.ListEventTimes(catalog.TableTruncated, identity))
}

// findLostDeletions returns the subjects whose deletion only newer records, by the IDs of their tables in newer.
func (m *importer) findLostDeletions(ctx context.Context, f *lostKeyFinder, newer newerBackup) map[txn.RelationID]table.DeletedKeySet {
	deleted := map[txn.RelationID]table.DeletedKeySet{}
	for id := range newer.tables {
		deleted[id] = table.DeletedKeySet{}
	}
	// findSequenceBounds has logged any error.
	_ = m.useBackup(newer.request, func(b *archive.Backup) error {
		return visitRows(ctx, b, func(home txn.Home) bool { return home == m.region }, func(found *archive.Row) error {
			if table.IsKeyDeletion(found.Key, found.Row) && !f.isRestored(found.Key) {
				for id, t := range newer.tables {
					deleted[id].AddRow(t.TableIdentity, found.Key, found.Row)
				}
			}
			return nil
		})
	})
	return deleted
}

// isKeyReplaced reports whether the cluster of newer has inserted a restored key again, possibly for another person. rowKey is
// that of a subject in newer, and deleted the result of findLostDeletions.
func (f *lostKeyFinder) isKeyReplaced(newer newerBackup, deleted map[txn.RelationID]table.DeletedKeySet, rowKey txn.Key) bool {
	identity := newer.tables[rowKey.GetRelation()].TableIdentity
	return f.isRestored(table.BuildLostKey(identity, rowKey)) && (deleted[rowKey.GetRelation()].ContainsKey(rowKey) || f.hasLostTruncation(newer, identity))
}

// importLostKeys follows observeRestoredRow of every homed row.
func (m *importer) importLostKeys(ctx context.Context, f *lostKeyFinder) error {
	slices.Sort(f.restoredHashes)
	backupTimes, isReused := map[string][]txn.Time{}, map[string]bool{}
	for _, newer := range f.backups {
		deleted := m.findLostDeletions(ctx, f, newer)
		// findSequenceBounds has logged any error.
		_ = m.useBackup(newer.request, func(b *archive.Backup) error {
			return visitRows(ctx, b, func(home txn.Home) bool { return home == m.region }, func(found *archive.Row) error {
				if summary, exists := newer.tables[found.Key.GetRelation()]; exists {
					key := table.BuildLostKey(summary.TableIdentity, found.Key)
					isReplaced := f.isKeyReplaced(newer, deleted, found.Key)
					if isReplaced {
						isReused[string(key)] = true
					}
					if (isReplaced || !f.isRestored(key)) && !slices.Contains(backupTimes[string(key)], newer.time) {
						backupTimes[string(key)] = append(backupTimes[string(key)], newer.time)
					}
				} else if key := found.Key; table.IsReusedKey(key, found.Row) && f.isRestored(key) && !f.restoredReuses[string(key)] {
					// The cluster of newer had lost the restored subject, and has given its key to another row.
					backupTimes[string(key)], isReused[string(key)] = append(backupTimes[string(key)], newer.time), true
				}
				return nil
			})
		})
	}
	for _, key := range slices.Sorted(maps.Keys(backupTimes)) {
		if err := m.prepareBatch(ctx, m.region); err != nil {
			return err
		}
		m.Put(txn.Key(key), table.LostKey{IsReused: isReused[key], BackupTimes: backupTimes[key]}.Encode())
	}
	return context.Cause(ctx)
}

// buildHistoryRows returns the catalog rows that record the restore of the backup at backupTime, and make the cluster look
// up the lost keys.
func (a *Agent) buildHistoryRows(request *Request, restored *catalog.Catalog, backupTime txn.Time) (writes []workspace.Write) {
	addEvent := func(event catalog.HistoryEvent) {
		key, stored := restored.EncodeRestoreEvent(len(writes), event)
		writes = append(writes, workspace.Write{Key: key, Row: stored})
	}
	backupTimes := map[catalog.TableSummary][]txn.Time{}
	for _, newer := range a.listNewerBackups(request) {
		for _, summary := range newer.tables {
			backupTimes[summary] = append(backupTimes[summary], newer.time)
		}
	}
	for summary, times := range backupTimes {
		addEvent(catalog.HistoryEvent{Kind: catalog.KeysLost, Time: request.Token.Time, Table: summary, BackupTimes: times})
	}
	if writes != nil || len(restored.ListTables()) > 0 {
		addEvent(restored.NewRestoreEvent(catalog.RestorePoint{RestoredAt: request.Token.Time, BackupTime: backupTime}))
	}
	return writes
}
