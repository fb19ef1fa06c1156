package catalog

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// RestorePoint is where the history of a restored cluster diverges from that of the earlier one. After it, the two may
// give one key to different subjects, and one field number to different columns.
type RestorePoint struct {
	// RestoredAt is the time of the event BackupRestored.
	RestoredAt txn.Time
	// BackupTime is the time of the last backup that IsDiverged does not report. It is txn.NoDeadline if the release with
	// cluster version 4 has restored the end of an era, which leaves the time unknown.
	BackupTime txn.Time
}

// IsDiverged reports whether the backup at backupTime, whose catalog is c, follows p in another cluster's history.
func (p RestorePoint) IsDiverged(c *Catalog, backupTime txn.Time) bool {
	return backupTime > p.BackupTime &&
		!slices.ContainsFunc(c.history, func(event HistoryEvent) bool { return event.Kind == BackupRestored && event.Time == p.RestoredAt })
}

// NewRestoreEvent returns the event of restoring c at p.
func (c *Catalog) NewRestoreEvent(p RestorePoint) HistoryEvent {
	event := HistoryEvent{Kind: BackupRestored, Time: p.RestoredAt, BackupTimes: []txn.Time{p.BackupTime}, FieldCounts: map[txn.RelationID]int{}}
	for identity, t := range c.identities {
		event.FieldCounts[identity.OriginalID] = t.FieldCount
	}
	return event
}

// ListEarlierRestores returns the restores of c that precede the assignment of link.OwnerField.
func (c *Catalog) ListEarlierRestores(link DroppedLink) (points []RestorePoint) {
	for _, event := range c.history {
		if event.Kind == BackupRestored && link.OwnerField >= event.FieldCounts[link.Child.OriginalID] {
			point := RestorePoint{event.Time, event.BackupTimes[0]}
			if point.BackupTime == txn.NoDeadline && c.ClusterVersion >= 5 {
				// The backups that precede the unknown time lack the field, so all may count as diverged.
				point.BackupTime = 0
			}
			points = append(points, point)
		}
	}
	return points
}

// ListRestorePoints returns the restores of c, oldest first.
func (c *Catalog) ListRestorePoints() (points []RestorePoint) {
	for _, event := range c.history {
		if event.Kind == BackupRestored {
			points = append(points, RestorePoint{event.Time, event.BackupTimes[0]})
		}
	}
	return points
}

// IsDescendantOf reports whether the history of c, the catalog of a later backup, includes the backup at backupTime with the catalog ancestor.
func (c *Catalog) IsDescendantOf(ancestor *Catalog, backupTime txn.Time) bool {
	points, prefix := c.ListRestorePoints(), ancestor.ListRestorePoints()
	switch {
	case len(points) < len(prefix) || !slices.Equal(points[:len(prefix)], prefix):
		return false
	case len(points) == len(prefix):
		return true
	case points[len(prefix)].BackupTime == txn.NoDeadline:
		return !c.hasLostFieldsOf(ancestor, points[len(prefix)])
	}
	return points[len(prefix)].BackupTime >= backupTime
}

// hasLostFieldsOf reports whether other has a field number that the restore of c at p has left free for another column.
func (c *Catalog) hasLostFieldsOf(other *Catalog, p RestorePoint) bool {
	return slices.ContainsFunc(c.history, func(event HistoryEvent) bool {
		return event.Kind == BackupRestored && event.Time == p.RestoredAt && slices.ContainsFunc(other.sortedTables, func(t *Table) bool {
			restoredCount, exists := event.FieldCounts[t.GetIdentity().OriginalID]
			return exists && t.FieldCount > restoredCount
		})
	})
}

// ListRestoredTimes returns RestorePoint.BackupTime of each restore of c. c has the field numbers of the backups at those times.
func (c *Catalog) ListRestoredTimes() (times []txn.Time) {
	for _, point := range c.ListRestorePoints() {
		times = append(times, point.BackupTime)
	}
	return times
}

// FindHistoryTime returns the time that orders b among the transactions of c. That is b.StartedAt, unless another cluster took b
// after a restore of c. Such a backup lacks every transaction since that restore, so it gets the time of the restored backup.
func (c *Catalog) FindHistoryTime(b BackupSummary) txn.Time {
	if time, isAdopted := c.adoptedBackupTimes[b.StartedAt]; isAdopted {
		return time
	}
	return b.StartedAt
}

// indexAdoptedBackups returns the results of FindHistoryTime that differ from StartedAt, keyed by that.
func (c *Catalog) indexAdoptedBackups() map[txn.Time]txn.Time {
	times := map[txn.Time]txn.Time{}
	for _, point := range c.ListRestorePoints() {
		for _, event := range c.keyLosses {
			if backupTime := slices.Max(event.BackupTimes); event.Time == point.RestoredAt && backupTime > point.RestoredAt {
				times[backupTime] = point.BackupTime
			}
		}
	}
	return times
}

// AddDivergence records that c, which store holds, may have lost DDL that the backup at backupTime has. It is idempotent.
func (c *Catalog) AddDivergence(store kv.Store, backupTime, now txn.Time) error {
	point := RestorePoint{RestoredAt: now, BackupTime: backupTime - 1}
	if slices.Contains(c.ListRestoredTimes(), point.BackupTime) {
		return nil
	}
	change := c.NewChange()
	change.events = []HistoryEvent{c.NewRestoreEvent(point)}
	_, err := change.Save(store)
	return err
}

// AddKeyLoss adds an event KeysLost to the last restore of c, which store holds. It does nothing if the history has no restore.
func (c *Catalog) AddKeyLoss(store kv.Store, t TableSummary, backupTime txn.Time, isDescendant bool) error {
	change := c.NewChange()
	for _, event := range c.history {
		if event.Kind == BackupRestored {
			change.events = []HistoryEvent{{Kind: KeysLost, Time: event.Time, Table: t, BackupTimes: []txn.Time{backupTime}, IsDescendant: isDescendant}}
		}
	}
	_, err := change.Save(store)
	return err
}
