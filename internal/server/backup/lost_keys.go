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
	// restoredTime is the time of the restored backup.
	restoredTime txn.Time
	// identities is keyed by the IDs of the restored catalog.
	identities     map[txn.RelationID]catalog.TableIdentity
	restoredHashes []uint64
	// restoredLostKeys holds the lost keys of earlier restores that the restored backup has.
	restoredLostKeys map[string]table.LostKey
}

func (a *Agent) newLostKeyFinder(request *Request, restored *catalog.Catalog, restoredTime txn.Time) *lostKeyFinder {
	f := &lostKeyFinder{
		backups: a.listNewerBackups(request), restored: restored, restoredTime: restoredTime,
		identities: map[txn.RelationID]catalog.TableIdentity{}, restoredLostKeys: map[string]table.LostKey{},
	}
	for _, newer := range f.backups {
		for _, summary := range newer.tables {
			if t := restored.FindTableByIdentity(summary.TableIdentity); t != nil {
				f.identities[t.ID] = summary.TableIdentity
			}
		}
	}
	return f
}

// observeRestoredRow reports whether the row is a table.LostKey, which only importLostKeys may write.
func (f *lostKeyFinder) observeRestoredRow(key txn.Key, stored row.Row) bool {
	lost, isLostKey := table.DecodeLostKey(key, stored)
	if isLostKey {
		f.restoredLostKeys[string(key)] = lost
	}
	if f.backups != nil && table.IsKeyDeletion(key, stored) {
		f.restoredHashes = append(f.restoredHashes, xxhash.Sum64(key))
	}
	if identity, exists := f.identities[key.GetRelation()]; exists {
		f.restoredHashes = append(f.restoredHashes, xxhash.Sum64(table.BuildLostKey(identity, key)))
	}
	return isLostKey
}

func (f *lostKeyFinder) isRestored(lostKey txn.Key) bool {
	_, exists := slices.BinarySearch(f.restoredHashes, xxhash.Sum64(lostKey))
	return exists
}

// hasLostTruncation reports whether the cluster of newer has truncated the table with identity since the restored backup.
func (f *lostKeyFinder) hasLostTruncation(newer newerBackup, identity catalog.TableIdentity) bool {
	return !slices.Equal(newer.catalog.ListEventTimes(catalog.TableTruncated, identity), f.restored.ListEventTimes(catalog.TableTruncated, identity))
}

// lostHistory is what a newer backup records about the earlier holders of its keys.
type lostHistory struct {
	// deleted holds the subjects whose deletion the restored backup lacks, by the IDs of their tables in the newer one.
	deleted map[txn.RelationID]table.DeletedKeySet
	// reuses holds its lost keys that are marked as reused.
	reuses map[string]table.LostKey
}

// appendHolder appends the result of table.EncodeLostHolder for rowKey, a subject of newer, if there is one.
func (h lostHistory) appendHolder(writes []workspace.Write, newer newerBackup, rowKey txn.Key) []workspace.Write {
	identity := newer.tables[rowKey.GetRelation()].TableIdentity
	reuse := h.reuses[string(table.BuildLostKey(identity, rowKey))]
	if holder, exists := table.EncodeLostHolder(identity, rowKey, newer.time, h.deleted[rowKey.GetRelation()], reuse); exists {
		return append(writes, workspace.Write{Key: holder.Key, Row: holder.Row})
	}
	return writes
}

func (m *importer) readLostHistory(ctx context.Context, f *lostKeyFinder, newer newerBackup) lostHistory {
	deleted, reuses := map[txn.RelationID]table.DeletedKeySet{}, map[string]table.LostKey{}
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
			} else if lost, _ := table.DecodeLostKey(found.Key, found.Row); lost.IsReused {
				reuses[string(found.Key)] = lost
			}
			return nil
		})
	})
	return lostHistory{deleted, reuses}
}

// isKeyReplaced reports whether the cluster of newer has inserted a restored key again, possibly for another person. rowKey is
// that of a subject in newer.
func (f *lostKeyFinder) isKeyReplaced(newer newerBackup, history lostHistory, rowKey txn.Key) bool {
	identity := newer.tables[rowKey.GetRelation()].TableIdentity
	return f.isRestored(table.BuildLostKey(identity, rowKey)) && (history.deleted[rowKey.GetRelation()].ContainsKey(rowKey) || f.hasLostTruncation(newer, identity))
}

// hasLostRestoredHolder reports whether the cluster of newer had lost the restored subject of key, which it has marked with reuse.
// The mark may instead concern a third backup, whose holder differs from the one that newer and the restored backup share.
func (f *lostKeyFinder) hasLostRestoredHolder(newer newerBackup, key string, reuse table.LostKey) bool {
	if !f.isRestored(txn.Key(key)) {
		return false
	} else if reuse.ListsBackup(f.restoredTime) {
		return true
	}
	// The mark cannot list a backup whose keys that cluster has never read.
	return !newer.catalog.TracksHoldersOf(f.restored, f.restoredTime) && !f.restoredLostKeys[key].IsReused
}

// importLostKeys follows observeRestoredRow of every homed row. It extends the restored lost keys, whose backups may remain.
func (m *importer) importLostKeys(ctx context.Context, f *lostKeyFinder) error {
	slices.Sort(f.restoredHashes)
	lostKeys := maps.Clone(f.restoredLostKeys)
	for _, newer := range f.backups {
		addBackup := func(key string, isReused bool) {
			lost := lostKeys[key]
			if lost.IsReused = lost.IsReused || isReused; !slices.Contains(lost.BackupTimes, newer.time) {
				lost.BackupTimes = append(lost.BackupTimes, newer.time)
			}
			lostKeys[key] = lost
		}
		history := m.readLostHistory(ctx, f, newer)
		for key, reuse := range history.reuses {
			if f.hasLostRestoredHolder(newer, key, reuse) {
				addBackup(key, true)
			}
		}
		var holders []workspace.Write
		// findSequenceBounds has logged any error.
		_ = m.useBackup(newer.request, func(b *archive.Backup) error {
			return visitRows(ctx, b, func(home txn.Home) bool { return home == m.region }, func(found *archive.Row) error {
				if summary, exists := newer.tables[found.Key.GetRelation()]; exists {
					key := table.BuildLostKey(summary.TableIdentity, found.Key)
					if isReplaced := f.isKeyReplaced(newer, history, found.Key); isReplaced || !f.isRestored(key) {
						addBackup(string(key), isReplaced)
					}
					holders = history.appendHolder(holders, newer, found.Key)
				}
				return nil
			})
		})
		for _, holder := range holders {
			if err := m.prepareBatch(ctx, m.region); err != nil {
				return err
			}
			m.Put(holder.Key, holder.Row)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(lostKeys)) {
		if err := m.prepareBatch(ctx, txn.Key(key).GetHome()); err != nil {
			return err
		}
		m.Put(txn.Key(key), lostKeys[key].Encode())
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
	var comparedTimes []txn.Time
	for _, newer := range a.listNewerBackups(request) {
		if newer.catalog.TracksHoldersOf(restored, backupTime) {
			comparedTimes = append(comparedTimes, newer.time)
		}
		for _, summary := range newer.tables {
			backupTimes[summary] = append(backupTimes[summary], newer.time)
		}
	}
	for summary, times := range backupTimes {
		addEvent(catalog.HistoryEvent{Kind: catalog.KeysLost, Time: request.Token.Time, Table: summary, BackupTimes: times})
	}
	if comparedTimes != nil && restored.HasKeyLosses() {
		addEvent(catalog.HistoryEvent{Kind: catalog.HoldersCompared, Time: request.Token.Time, BackupTimes: comparedTimes})
	}
	if writes != nil || len(restored.ListTables()) > 0 {
		addEvent(restored.NewRestoreEvent(catalog.RestorePoint{RestoredAt: request.Token.Time, BackupTime: backupTime}))
	}
	return writes
}
