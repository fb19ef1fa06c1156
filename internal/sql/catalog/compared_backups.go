package catalog

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// TracksHoldersOf reports whether a backup with the catalog c records every key whose holder differs from that in the earlier backup at
// backupTime, whose catalog is earlier. It does if it descends from that backup, or if a restore or take-over has read that backup's keys.
func (c *Catalog) TracksHoldersOf(earlier *Catalog, backupTime txn.Time) bool {
	return c.IsDescendantOf(earlier, backupTime) ||
		slices.ContainsFunc(c.keyLosses, func(event HistoryEvent) bool { return slices.Contains(event.BackupTimes, backupTime) })
}

// ListComparedTimes returns the times of those of backups that an event HoldersCompared has.
func (c *Catalog) ListComparedTimes(backups []BackupSummary) (times []txn.Time) {
	for _, event := range c.history {
		if event.Kind == HoldersCompared {
			for _, b := range SelectBackups(backups, event.BackupTimes) {
				times = append(times, b.StartedAt)
			}
		}
	}
	return times
}
