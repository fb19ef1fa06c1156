package sql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A key that is inserted again after a table.KeyRelease has a former holder in the backups that precede that release. A backup
// precedes it exactly if it lacks the release's row or event, so no clock decides whose values an erasure removes.

// keyReuse describes the former holders of an erasure's key that are not erased yet.
type keyReuse struct {
	releases []table.KeyRelease
	// backups may have those holders.
	backups []catalog.BackupSummary
	// erasedThrough is the greatest table.KeyHistory.ErasedThrough.
	erasedThrough txn.Time
}

// findKeyReuse searches tables, which are erasedTables.certain, and the table of the first one's data subjects.
func findKeyReuse(c *eval.Context, backups []catalog.BackupSummary, tables []catalog.TableSummary, home txn.Home, id value.Value) (keyReuse, error) {
	reuse, linked := keyReuse{erasedThrough: -1}, []catalog.TableSummary{tables[0]}
	if backups == nil || tables[0].KeyKind == value.UUID {
		return reuse, nil
	}
	if t := c.Catalog.FindTableByIdentity(tables[0].TableIdentity); t != nil {
		linked = appendNewTable(linked, c.Catalog.GetTable(t.Subject).GetSummary())
	}
	// A foreign key has declared that these tables give a key to the same subject.
	linked = c.Catalog.AppendPredecessors(linked)
	var releases []table.KeyRelease
	hasHolder := false
	for _, t := range linked {
		if live := c.Catalog.FindTableByIdentity(t.TableIdentity); live != nil && live.Subject != live.ID {
			continue
		}
		history, err := table.ReadKeyHistory(c, t.TableIdentity, id.AppendKey(txn.NewKey(home, t.OriginalID)))
		if err != nil {
			return reuse, err
		}
		hasHolder, reuse.erasedThrough = hasHolder || history.HasHolder, max(reuse.erasedThrough, history.ErasedThrough)
		if history.Release.Time != 0 {
			releases = append(releases, history.Release)
		}
	}
	// A table that takes the name of a dropped one by a rename is its copy.
	isCopy := c.Catalog.ListEventTimes(catalog.TableRenamed, tables[0].TableIdentity) != nil
	for _, t := range tables {
		if hasHolder && !isCopy && !containsTable(linked, t.TableIdentity) {
			for _, time := range c.Catalog.ListEventTimes(catalog.TableDropped, t.TableIdentity) {
				releases = append(releases, table.KeyRelease{Table: t.TableIdentity, Time: time, Kind: catalog.TableDropped})
			}
		}
	}
	for _, release := range releases {
		earlier := slices.DeleteFunc(slices.Clone(backups), func(b catalog.BackupSummary) bool {
			return b.StartedAt <= reuse.erasedThrough || !mayHaveFormerHolder(c.Catalog, b, release)
		})
		if len(earlier) > 0 {
			reuse.releases, reuse.backups = releases, append(reuse.backups, earlier...)
		}
	}
	return reuse, nil
}

// mayHaveFormerHolder reports whether b may precede release, and have values that belong to the rows of its table.
func mayHaveFormerHolder(c *catalog.Catalog, b catalog.BackupSummary, release table.KeyRelease) bool {
	if release.Kind == "" && b.StartedAt > release.MaxBackupStart {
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
		erasedThrough = catalog.FindMaxBackupStart(r.backups, r.erasedThrough)
	}
	return table.MarkKeyErased(c, named.TableIdentity, id.AppendKey(txn.NewKey(home, named.OriginalID)), erasedThrough)
}

// listFormerHolderRows returns the rows that have left the key's former holders while a backup lacked their link.
func (r keyReuse) listFormerHolderRows(c *eval.Context, home txn.Home, roots []table.Partition) (rows []table.Partition, err error) {
	for _, release := range r.releases {
		if index := slices.IndexFunc(roots, func(root table.Partition) bool { return root.Table == release.Table }); index >= 0 {
			found, err := table.ListFormerRows(c, home, roots[index], release.Time)
			if err != nil {
				return nil, err
			}
			retained, err := table.ListRetainedRows(c, home, append(found, roots[index]), release.Time)
			if err != nil {
				return nil, err
			}
			rows = slices.Concat(rows, found, retained)
		}
	}
	return rows, nil
}

// SelectHolderRoots returns those of roots, a result of ListRoots, that name the erased holder of the key in a backup with
// the catalog c and a position at backupTime. isApplied is false if the erasure removes nothing there. hasRow searches that backup.
func (e ErasureReach) SelectHolderRoots(c *catalog.Catalog, backupTime txn.Time, roots []table.Partition, hasRow func(txn.Key) (bool, error)) (_ []table.Partition, isApplied bool, err error) {
	if e.holder != currentHolder && e.holder != formerHolder {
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

// maxSweptReleaseCount bounds the rows that one call of NewKeyReleaseSweep reads.
const maxSweptReleaseCount = 1000

// NewKeyReleaseSweep returns the query of table.DeleteObsoleteKeyReleases.
func NewKeyReleaseSweep(start txn.Key) InternalCall {
	return InternalCall{"SELECT domicile.sweep_key_releases($1)", []value.Value{value.NewBytea(start)}}
}

func sweepKeyReleases(c *eval.Context, arguments []value.Value) (value.Value, error) {
	next, err := table.DeleteObsoleteKeyReleases(c, txn.Key(arguments[0].GetText()), maxSweptReleaseCount)
	return value.NewBytea(next), err
}
