package legacy

import (
	"math"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A key that is inserted again after a KeyRelease has a former holder in the backups that precede that release. A backup
// precedes it exactly if it lacks the release's row or event, so no clock decides whose values an erasure removes.

// keyReuse describes the former holders of an erasure's key that are not erased yet.
type keyReuse struct {
	releases []KeyRelease
	// backups may have those holders.
	backups []catalog.BackupSummary
	// erasedThrough is the greatest KeyHistory.ErasedThrough.
	erasedThrough txn.Time
	// keys holds the key in each table that was searched.
	keys []searchedKey
	// isLastHolderUnknown means that a truncation or drop may have removed a holder that followed the one of a backup.
	// backups then includes those that may have the last holder.
	isLastHolderUnknown bool
}

type searchedKey struct {
	table  catalog.TableIdentity
	rowKey txn.Key
	// drops is nil if the table is live, or a copy has replaced it.
	drops []KeyRelease
}

// findKeyReuse searches tables, which are erasedTables.certain, and the table of the first one's data subjects.
func findKeyReuse(c *eval.Context, backups []catalog.BackupSummary, tables []catalog.TableSummary, home txn.Home, id value.Value) (keyReuse, error) {
	reuse, linked := keyReuse{erasedThrough: -1}, []catalog.TableSummary{tables[0]}
	if backups == nil || tables[0].KeyKind == value.UUID {
		return reuse, nil
	}
	if t := c.Catalog.FindTableByIdentity(tables[0].TableIdentity); t != nil {
		linked = catalog.AppendNewSummary(linked, c.Catalog.GetTable(t.Subject).GetSummary())
		for _, owned := range c.Catalog.ListOwnedTables(c.Catalog.GetTable(t.Subject)) {
			// Until it got its link, it had subjects of its own.
			if c.Catalog.FindDeclarationTime(owned.GetIdentity()) != 0 {
				linked = catalog.AppendNewSummary(linked, owned.GetSummary())
			}
		}
	}
	// A foreign key has declared that these tables give a key to the same subject.
	linked = c.Catalog.AppendPredecessors(linked)
	// A table that takes the name of a dropped one by a rename is its copy.
	isCopy := c.Catalog.ListEventTimes(catalog.TableRenamed, tables[0].TableIdentity) != nil
	searched := slices.Clone(linked)
	for _, t := range tables {
		searched = catalog.AppendNewSummary(searched, t)
	}
	for _, t := range c.Catalog.ListDroppedTables(tables[0].Name) {
		// A table that no backup has may have had the last holder.
		if !isCopy && selectEarlierBackups(c.Catalog, backups, ListTableReleases(c.Catalog, catalog.TableDropped, t.TableIdentity)...) == nil {
			searched = catalog.AppendNewSummary(searched, t)
		}
	}
	var histories []KeyHistory
	// heldUntil is when the last known holder was deleted.
	var heldUntil txn.Time
	for index, t := range searched {
		converted, isKey := erasure.ConvertKey(id, t)
		if live := c.Catalog.FindTableByIdentity(t.TableIdentity); !isKey || live != nil && live.Subject != live.ID && c.Catalog.FindDeclarationTime(t.TableIdentity) == 0 {
			continue
		}
		key := searchedKey{table: t.TableIdentity, rowKey: converted.AppendKey(txn.NewKey(home, t.OriginalID))}
		if index == 0 || index >= len(linked) && !isCopy {
			key.drops = ListTableReleases(c.Catalog, catalog.TableDropped, key.table)
		}
		history, err := ReadKeyHistory(c, key.table, key.rowKey)
		if err != nil {
			return reuse, err
		}
		reuse.keys, histories, reuse.erasedThrough = append(reuse.keys, key), append(histories, history), max(reuse.erasedThrough, history.ErasedThrough)
		if history.HasHolder && history.LaterReleases == nil {
			heldUntil = math.MaxInt64
		} else if history.HasHolder {
			heldUntil = max(heldUntil, history.LaterReleases[0].Time)
		}
	}
	var releases, laterReleases []KeyRelease
	for index, key := range reuse.keys {
		if release := histories[index].Release; release.Time != 0 {
			releases = append(releases, release)
		}
		remaining := slices.Concat(histories[index].LaterReleases, key.drops)
		// A table records no deletion after its drop, or once it belongs to another.
		endTimes := c.Catalog.ListEventTimes(catalog.TableDropped, key.table)
		if live := c.Catalog.FindTableByIdentity(key.table); live != nil && live.Subject != live.ID {
			endTimes = append(endTimes, c.Catalog.FindDeclarationTime(key.table))
		}
		if endTimes != nil && endTimes[0] < heldUntil {
			releases = append(releases, remaining...)
		} else {
			laterReleases = append(laterReleases, remaining...)
		}
	}
	uncertain := selectUncertainReleases(laterReleases)
	backups = slices.DeleteFunc(slices.Clone(backups), func(b catalog.BackupSummary) bool {
		return b.StartedAt <= reuse.erasedThrough || c.Catalog.FindHistoryTime(b) <= reuse.erasedThrough && !mayStartBefore(b, slices.Concat(releases, uncertain)...)
	})
	reuse.isLastHolderUnknown = heldUntil != math.MaxInt64 && selectEarlierBackups(c.Catalog, backups, uncertain...) != nil
	if reuse.isLastHolderUnknown {
		releases = append(releases, laterReleases...)
	}
	if reuse.backups = selectEarlierBackups(c.Catalog, backups, releases...); reuse.backups != nil {
		reuse.releases = releases
	}
	return reuse, nil
}

// mayStartBefore reports whether b may precede one of releases by its StartedAt, and not only by catalog.Catalog.FindHistoryTime.
func mayStartBefore(b catalog.BackupSummary, releases ...KeyRelease) bool {
	return slices.ContainsFunc(releases, func(release KeyRelease) bool {
		return release.Kind != "" || b.StartedAt <= release.MaxBackupStart
	})
}

// selectUncertainReleases returns those of releases that a truncation or drop among them has followed.
func selectUncertainReleases(releases []KeyRelease) []KeyRelease {
	var emptiedAt txn.Time
	for _, release := range releases {
		if release.Kind != "" {
			emptiedAt = max(emptiedAt, release.Time)
		}
	}
	return slices.DeleteFunc(slices.Clone(releases), func(release KeyRelease) bool { return release.Time >= emptiedAt })
}

// selectEarlierBackups returns those of backups that may have the holder before one of releases.
func selectEarlierBackups(c *catalog.Catalog, backups []catalog.BackupSummary, releases ...KeyRelease) (earlier []catalog.BackupSummary) {
	for _, b := range backups {
		if slices.ContainsFunc(releases, func(release KeyRelease) bool { return mayHaveFormerHolder(c, b, release) }) {
			earlier = append(earlier, b)
		}
	}
	return earlier
}

// maxComparedDeletionCount bounds the deletions of one key that hasSeveralFormerHolders reads.
const maxComparedDeletionCount = 1000

// hasSeveralFormerHolders reports whether a release or a restore may separate two of r.backups and lostBackups, which have a lost key.
// hasAmbiguousTable means that a backup may have a further holder in one of erasedTables.ambiguous.
func (r keyReuse) hasSeveralFormerHolders(c *eval.Context, lostBackups []catalog.BackupSummary, hasAmbiguousTable bool) (bool, error) {
	if lostBackups != nil && len(catalog.ListBackupNames(slices.Concat(lostBackups, r.backups))) > len(lostBackups) {
		return true, nil
	}
	older := slices.DeleteFunc(slices.Clone(r.backups), func(b catalog.BackupSummary) bool { return !mayStartBefore(b, r.releases...) })
	if hasAmbiguousTable && lostBackups == nil && r.backups != nil && len(older) == 0 {
		return true, nil
	}
	for i := 0; i < len(r.keys) && len(r.backups) > 1; i++ {
		key := r.keys[i]
		deletions, err := ListKeyDeletions(c, key.table, key.rowKey, maxComparedDeletionCount)
		if len(deletions) == maxComparedDeletionCount || err != nil {
			return true, err
		}
		for _, release := range slices.Concat(deletions, ListTableReleases(c.Catalog, catalog.TableTruncated, key.table), key.drops) {
			if earlier := selectEarlierBackups(c.Catalog, r.backups, release); earlier != nil && len(earlier) < len(r.backups) {
				return true, nil
			}
			// An adopted backup that started after release may have another holder than one that started before it.
			if later := slices.DeleteFunc(slices.Clone(older), func(b catalog.BackupSummary) bool { return mayStartBefore(b, release) }); len(later) > 0 && len(later) < len(older) {
				return true, nil
			}
		}
	}
	return false, nil
}

// mayHaveFormerHolder reports whether b may precede release, and have values that belong to the rows of its table.
func mayHaveFormerHolder(c *catalog.Catalog, b catalog.BackupSummary, release KeyRelease) bool {
	if release.Kind == "" && c.FindHistoryTime(b) > release.MaxBackupStart {
		return false
	}
	for _, t := range c.ListCachedTables(b) {
		if t.TableIdentity == release.Table {
			return release.Kind != catalog.TableTruncated || t.TruncatedAt < release.Time
		}
	}
	live := c.FindTableByIdentity(release.Table)
	return b.StartedAt == 0 || live != nil && c.HasBackedUpValues(b, live)
}

// markErased spares later erasures of id in named the question about the holders that this one erases.
func (r keyReuse) markErased(c *eval.Context, backups []catalog.BackupSummary, named catalog.TableSummary, home txn.Home, id value.Value, holder keyHolder) error {
	if backups == nil || named.KeyKind == value.UUID || home == c.GetWorld() || holder == currentHolder && r.releases != nil || holder == formerHolder && r.releases == nil {
		return nil
	}
	erasedThrough := catalog.FindMaxBackupStart(backups, c.Now)
	if holder == formerHolder {
		erasedThrough = r.erasedThrough
		for _, b := range r.backups {
			erasedThrough = max(erasedThrough, r.findErasedTime(c.Catalog, backups, b))
		}
	}
	return MarkKeyErased(c, named.TableIdentity, id.AppendKey(txn.NewKey(home, named.OriginalID)), erasedThrough)
}

// findErasedTime returns the StartedAt of erased, one of r.backups. It returns its history time instead if another of backups,
// which may have the current holder, has started between those two.
func (r keyReuse) findErasedTime(c *catalog.Catalog, backups []catalog.BackupSummary, erased catalog.BackupSummary) txn.Time {
	historyTime := c.FindHistoryTime(erased)
	for _, b := range backups {
		if historyTime < b.StartedAt && b.StartedAt < erased.StartedAt && catalog.SelectBackups(r.backups, []txn.Time{b.StartedAt}) == nil {
			return historyTime
		}
	}
	return erased.StartedAt
}

// listFormerHolderRows returns the rows that have left the key's former holders while a backup lacked their link.
func (r keyReuse) listFormerHolderRows(c *eval.Context, home txn.Home, roots []Partition) (rows []Partition, err error) {
	for _, release := range r.releases {
		if index := slices.IndexFunc(roots, func(root Partition) bool { return root.Table == release.Table }); index >= 0 {
			found, err := ListFormerRows(c, home, roots[index], release.Time)
			if err != nil {
				return nil, err
			}
			retained, _, err := ListRetainedRows(c, home, append(found, roots[index]), release.Time)
			if err != nil {
				return nil, err
			}
			rows = slices.Concat(rows, found, retained)
		}
	}
	return rows, nil
}

// SelectHolderRoots returns those of roots, a result of ListRoots, that name the erased holder of the key in the backup with backupID,
// the catalog c and a position at backupTime. isApplied is false if the erasure removes nothing there. hasRow searches that backup.
func (e ErasureReach) SelectHolderRoots(backupID string, c *catalog.Catalog, backupTime txn.Time, roots []Partition, hasRow func(txn.Key) (bool, error)) (_ []Partition, isApplied bool, err error) {
	if isListed := slices.Contains(e.listedBackupIDs, backupID); isListed {
		return roots, true, nil
	} else if e.holder == listedHolder || slices.Contains(e.sparedBackupIDs, backupID) {
		return nil, false, nil
	} else if e.holder != currentHolder && e.holder != formerHolder {
		return roots, true, nil
	} else if e.hasLostHolder(c, backupTime) {
		return roots, e.holder == formerHolder, nil
	}
	hasFormerHolder := false
	for _, release := range e.releases {
		isBackedUp := slices.Contains(c.ListEventTimes(release.Kind, release.Table), release.Time)
		if release.Kind == "" {
			if isBackedUp, err = hasRow(release.RowKey); err != nil {
				return nil, false, err
			}
		}
		hasFormerHolder = hasFormerHolder || !isBackedUp
	}
	if hasFormerHolder == (e.holder == formerHolder) {
		return roots, true, nil
	}
	// The current holder may own rows that are older than its key.
	return nil, e.holder == currentHolder, nil
}

// maxSweptReleaseCount bounds the rows that one call of SweepKeyReleases reads.
const maxSweptReleaseCount = 1000

// SweepKeyReleases implements domicile.sweep_key_releases.
func SweepKeyReleases(c *eval.Context, arguments []value.Value) (value.Value, error) {
	next, err := DeleteObsoleteKeyReleases(c, txn.Key(arguments[0].GetText()), maxSweptReleaseCount)
	return value.NewBytea(next), err
}
