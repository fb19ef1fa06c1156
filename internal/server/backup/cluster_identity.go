package backup

import (
	"cmp"
	"crypto/rand"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
)

var (
	// lineageKey has archive.Header.Lineage, which the cluster's first backup creates and a restore copies.
	lineageKey = catalog.LineageKey
	// restoreKey has the era and the time of a seal that covers the restore of the cluster. From cluster version 5, restorePoint.era follows.
	restoreKey = txn.NewKey(txn.Global, catalog.LineageRelation).AppendInt(1)
	// drillRow is the row at erasure.DrillKey.
	drillRow = row.Row{}.AppendInt(1)
)

func hasDrillRow(global *globallog.Snapshot) bool {
	stored, _ := global.Get(erasure.DrillKey, 0) // a snapshot is in memory
	return len(stored) > 0
}

// buildCursorKey returns the key of the ledger number through which a restored cluster has applied the erasures of region.
func buildCursorKey(region string) txn.Key {
	return txn.NewKey(txn.Global, catalog.LineageRelation).AppendInt(4).AppendString(region)
}

func encodeCursor(number uint64) row.Row { return row.Row{}.AppendInt(int64(number)) }

func readCursor(global *globallog.Snapshot, region string) uint64 {
	return uint64(readInt(global, buildCursorKey(region)))
}

// readInt returns the first field of the row at key, or 0.
func readInt(global *globallog.Snapshot, key txn.Key) int64 {
	stored, _ := global.Get(key, 0) // a snapshot is in memory
	var number row.Field
	stored.DecodeNext(&number)
	return number.Int
}

// buildAbandonedLedgerKey returns the key of the time of the last recovery of region whose checks have ended without the ledger.
// No node repeats an earlier erasure.
func buildAbandonedLedgerKey(region string) txn.Key {
	return txn.NewKey(txn.Global, catalog.LineageRelation).AppendInt(9).AppendString(region)
}

// buildForgottenKey returns the key that has the owner's cluster ID once that has unregistered the backup id despite its files.
func buildForgottenKey(id string) txn.Key {
	return txn.NewKey(txn.Global, catalog.LineageRelation).AppendInt(2).AppendString(id)
}

// readRestoreSeal returns the zero seal unless the cluster is known to be restored.
func readRestoreSeal(global *globallog.Snapshot) txn.Seal {
	stored, _ := global.Get(restoreKey, 0) // a snapshot is in memory
	var era, time row.Field
	stored.DecodeNext(&era).DecodeNext(&time)
	seal := txn.Seal{Era: txn.Era(era.Int), Time: txn.Time(time.Int)}
	// Before protocol version 3, a restore recorded its position only in the registrations.
	for _, entry := range listRegistrations(global) {
		if entry.restoredAt.Era > 0 {
			seal = txn.MaxSeal(seal, entry.restoredAt)
		}
	}
	return seal
}

// readRestoredEra returns the restorePoint.era of the cluster's restore, or 0 if that is unknown.
func readRestoredEra(global *globallog.Snapshot) txn.Era {
	stored, _ := global.Get(restoreKey, 0) // a snapshot is in memory
	var skipped, era row.Field
	stored.DecodeNext(&skipped).DecodeNext(&skipped).DecodeNext(&era)
	return txn.Era(era.Int)
}

// findRestoredTime returns Response.RestoredTime.
func findRestoredTime(global *globallog.Snapshot, c *catalog.Catalog) txn.Time {
	for _, event := range c.GetHistory() {
		if event.Kind == catalog.BackupRestored && event.Time == readRestoreSeal(global).Time && event.BackupTimes[0] != txn.NoDeadline {
			return event.BackupTimes[0]
		}
	}
	return 0
}

// readID returns the first field of the row at key, or "".
func readID(global *globallog.Snapshot, key txn.Key) string {
	stored, _ := global.Get(key, 0) // a snapshot is in memory
	return decodeID(stored)
}

func decodeID(stored row.Row) string {
	var id row.Field
	stored.DecodeNext(&id)
	return string(id.Bytes)
}

// loadOrInsertID returns the ID at key, which becomes id if there is none.
func (a *Agent) loadOrInsertID(key txn.Key, id string) (string, error) {
	global, _, err := a.loadFreshEra()
	if err != nil {
		return "", err
	}
	if stored := readID(global, key); stored != "" {
		return stored, nil
	}
	stored, _, err := a.insertGlobalRow(key, row.Row{}.AppendString(id))
	return decodeID(stored), err
}

// findLineage returns "" if the cluster has had neither a backup nor a restore.
func (a *Agent) findLineage(global *globallog.Snapshot) string {
	return cmp.Or(readID(global, lineageKey), *a.ownLineage.Load())
}

func (a *Agent) loadLineage() (string, error) {
	return a.loadOrInsertID(lineageKey, cmp.Or(*a.ownLineage.Load(), rand.Text()))
}
