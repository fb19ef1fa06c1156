package legacy

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// KeyReleaseRelation records the deletions and erasures of subjects while the cluster has backups. A backup keeps a deleted
// subject, whose key a later transaction may give to the same person or to another. Tables are given by their original IDs:
//
//	(subject's ID, table, start time of the deleting transaction)   (upper bound of StartedAt of the earlier backups, that start time, hash of the last one's ID)
//	(subject's ID, table, erasureElement)                           (upper bound of StartedAt of the backups that have lost the key's values)
const KeyReleaseRelation txn.RelationID = 38

// erasureElement sorts before every start time.
const erasureElement = -1

// KeyRelease is a statement after which a subject's key was free.
type KeyRelease struct {
	Table catalog.TableIdentity
	// Time is the start of its transaction.
	Time txn.Time
	// Kind is catalog.TableTruncated, catalog.TableDropped, or "" for a deletion.
	Kind catalog.EventKind
	// RowKey and MaxBackupStart are the key and the first field of a deletion's row.
	RowKey         txn.Key
	MaxBackupStart txn.Time
	lastBackupHash int64
}

func hashBackupID(b catalog.BackupSummary) int64 { return int64(xxhash.Sum64String(b.ID)) }

// findMaxBackupStart is r.MaxBackupStart for backups, whose StartedAt a restore raises to their positions.
func (r KeyRelease) findMaxBackupStart(backups []catalog.BackupSummary) txn.Time {
	if index := slices.IndexFunc(backups, func(b catalog.BackupSummary) bool { return hashBackupID(b) == r.lastBackupHash }); index >= 0 {
		return max(r.MaxBackupStart, backups[index].StartedAt)
	}
	return r.MaxBackupStart
}

// KeyHistory is what the cluster has recorded about one key of a table.
type KeyHistory struct {
	// HasHolder means that the table has the key, or is known to have had it.
	HasHolder bool
	// Release is the last one before the insertion of the last known holder, or zero.
	Release KeyRelease
	// LaterReleases holds those that no known holder has followed. A truncation leaves no record of the keys that it removes.
	LaterReleases []KeyRelease
	// ErasedThrough is the last argument of MarkKeyErased, or -1.
	ErasedThrough txn.Time
}

// BuildReleasePrefix returns the prefix of the rows about the partition value of rowKey in the table with identity.
func BuildReleasePrefix(identity catalog.TableIdentity, rowKey txn.Key) txn.Key {
	return slices.Clip(append(txn.NewKey(rowKey.GetHome(), KeyReleaseRelation), rowKey.PartitionValue()...).AppendInt(int64(identity.OriginalID)))
}

// hasReusableKeys reports whether the rows of t may be data subjects whose keys are not UUIDs.
func hasReusableKeys(ctx *eval.Context, t *catalog.Table) bool {
	return t.Subject == t.ID && t.Kind != catalog.Global && t.PrimaryKeyName != "" &&
		len(t.GetKeyColumns()) == 1 && t.Columns[t.GetKeyColumns()[0]].Type.Kind != value.UUID &&
		(t.MayHoldValues() || len(ctx.Catalog.ListChildren(t.ID)) > 0 && slices.ContainsFunc(ctx.Catalog.ListErasedTables(t), (*catalog.Table).MayHoldValues))
}

// recordKeyRelease precedes the removal of old from its key. It does not count toward eval.MaxWrittenBytes.
func (w *statementObserver) recordKeyRelease(t *catalog.Table, old workspace.Write) error {
	ctx := w.ctx
	if w.hasNoBackups || !hasReusableKeys(ctx, t) || old.Key.GetHome() == ctx.GetWorld() {
		return nil
	}
	if ctx.ReleasedKeyBytes == 0 {
		backups, err := catalog.ListBackups(ctx.Store)
		if backups == nil || err != nil {
			w.hasNoBackups = err == nil
			return err
		}
		setLastBackup(ctx, backups)
	}
	if err := preserveKeyReuse(ctx, t, old.Key); err != nil {
		return err
	}
	return w.writeKeyRelease(t, old.Key, false)
}

// setLastBackup sets the fields of ctx that encodeKeyDeletion reads. backups must not be empty.
func setLastBackup(ctx *eval.Context, backups []catalog.BackupSummary) {
	last := slices.MaxFunc(backups, func(a, b catalog.BackupSummary) int { return cmp.Compare(a.StartedAt, b.StartedAt) })
	ctx.MaxBackupStart, ctx.LastBackupHash = max(last.StartedAt, ctx.Now), hashBackupID(last)
}

// cancelKeyRelease precedes the insertion of a row at key. A transaction that deletes and inserts a key has updated its subject.
func (w *statementObserver) cancelKeyRelease(t *catalog.Table, key txn.Key) error {
	if w.ctx.ReleasedKeyBytes == 0 || !hasReusableKeys(w.ctx, t) {
		return nil
	}
	return w.writeKeyRelease(t, key, true)
}

// ReadKeyHistory returns the history of the partition value of rowKey in the table with identity, which may be dropped.
func ReadKeyHistory(ctx *eval.Context, identity catalog.TableIdentity, rowKey txn.Key) (KeyHistory, error) {
	history, prefix := KeyHistory{ErasedThrough: -1}, BuildReleasePrefix(identity, rowKey)
	if t := ctx.Catalog.FindTableByIdentity(identity); t != nil {
		live, err := table.GetRow(ctx, append(txn.NewKey(rowKey.GetHome(), t.ID), rowKey.PartitionValue()...), 0)
		if history.HasHolder = live != nil; err != nil {
			return history, err
		}
	}
	deletions, err := ListKeyDeletions(ctx, identity, rowKey, 2)
	if err != nil {
		return history, err
	}
	isLive := history.HasHolder
	if !isLive && deletions != nil {
		history.HasHolder, history.LaterReleases, deletions = true, []KeyRelease{deletions[0]}, deletions[1:]
	}
	if len(deletions) > 0 {
		history.Release = deletions[0]
	}
	for _, truncation := range ListTableReleases(ctx.Catalog, catalog.TableTruncated, identity) {
		if !history.HasHolder || !isLive && truncation.Time >= history.LaterReleases[0].Time {
			history.LaterReleases = append(history.LaterReleases, truncation)
		} else if truncation.Time > history.Release.Time {
			history.Release = truncation
		}
	}
	erasure, err := table.GetRow(ctx, prefix.AppendInt(erasureElement), 0)
	if erasure != nil {
		history.ErasedThrough = txn.Time(table.GetField(erasure, 0).Int)
	}
	return history, err
}

// maxOverlappingDeletionCount bounds the further rows that ListKeyDeletions reads.
const maxOverlappingDeletionCount = 10_000

// ListKeyDeletions returns the last maxCount deletions of the partition value of rowKey in the table with identity, newest first.
func ListKeyDeletions(ctx *eval.Context, identity catalog.TableIdentity, rowKey txn.Key, maxCount int) (deletions []KeyRelease, err error) {
	backups, err := catalog.ListBackups(ctx.Store)
	if err != nil {
		return nil, err
	}
	batched, err := findBatchedReleases(ctx, identity, rowKey)
	if err != nil {
		return nil, err
	}
	err = ctx.Store.Scan(txn.NewPrefixSpan(BuildReleasePrefix(identity, rowKey)), kv.Reverse, func(key txn.Key, stored row.Row) (bool, error) {
		deletion := decodeKeyDeletion(identity, key, stored)
		if _, isSuperseded := batched[deletion.Time]; IsKeyDeletion(key, stored) && !isSuperseded {
			deletions = append(deletions, deletion)
		}
		// A transaction that has started earlier may have committed later.
		return len(deletions) < maxCount || len(deletions) < maxCount+maxOverlappingDeletionCount && deletion.Time.Add(maxDeclarationDelay) > deletions[maxCount-1].Time, ctx.ChargeRow()
	})
	for _, release := range batched {
		if release.RowKey != nil {
			deletions = append(deletions, release)
		}
	}
	for i := range deletions {
		deletions[i].MaxBackupStart = deletions[i].findMaxBackupStart(backups)
	}
	// MaxBackupStart is in the order of two commits if a backup has started between them.
	slices.SortFunc(deletions, func(a, b KeyRelease) int {
		return cmp.Or(cmp.Compare(b.MaxBackupStart, a.MaxBackupStart), cmp.Compare(b.Time, a.Time))
	})
	return deletions[:min(len(deletions), maxCount)], err
}

func decodeKeyDeletion(identity catalog.TableIdentity, key txn.Key, stored row.Row) KeyRelease {
	return KeyRelease{
		Table: identity, Time: txn.Time(table.GetField(stored, 1).Int), RowKey: key, MaxBackupStart: txn.Time(table.GetField(stored, 0).Int), lastBackupHash: table.GetField(stored, 2).Int,
	}
}

// ListTableReleases returns the events of kind in the history of the table with identity.
func ListTableReleases(c *catalog.Catalog, kind catalog.EventKind, identity catalog.TableIdentity) (releases []KeyRelease) {
	for _, time := range c.ListEventTimes(kind, identity) {
		releases = append(releases, KeyRelease{Table: identity, Time: time, Kind: kind})
	}
	return releases
}

// IsKeyDeletion reports whether stored, the row at key, records the deletion of a subject, or is a batch.
func IsKeyDeletion(key txn.Key, stored row.Row) bool {
	return key.GetRelation() == KeyReleaseRelation && table.GetField(stored, 1).Tag != row.TagNull
}

// MarkKeyErased records that no backup with a StartedAt up to erasedThrough has values of the partition value of rowKey.
func MarkKeyErased(ctx *eval.Context, identity catalog.TableIdentity, rowKey txn.Key, erasedThrough txn.Time) error {
	return ctx.Store.Put(BuildReleasePrefix(identity, rowKey).AppendInt(erasureElement), row.Row{}.AppendInt(int64(erasedThrough)))
}

// DeleteObsoleteKeyReleases deletes the rows of KeyReleaseRelation that concern only deleted backups, among the first
// maxRowCount from start. It returns the next start, or nil at the end of the relation.
func DeleteObsoleteKeyReleases(ctx *eval.Context, start txn.Key, maxRowCount int) (txn.Key, error) {
	backups, err := catalog.ListBackups(ctx.Store)
	if err != nil {
		return nil, err
	}
	rows, err := table.CollectRows(ctx, txn.Span{Start: start, End: txn.NewPrefixSpan(txn.NewKey(start.GetHome(), KeyReleaseRelation)).End}, 0, maxRowCount)
	for i := 0; i < len(rows) && err == nil; i++ {
		maxBackupStart := decodeKeyDeletion(catalog.TableIdentity{}, rows[i].Key, rows[i].Row).findMaxBackupStart(backups)
		if !slices.ContainsFunc(backups, func(b catalog.BackupSummary) bool { return ctx.Catalog.FindHistoryTime(b) <= maxBackupStart }) {
			err = ctx.PutSystemRow(rows[i].Key, nil)
		}
	}
	if len(rows) < maxRowCount || err != nil {
		return nil, err
	}
	return rows[len(rows)-1].Key.GetSuccessor(), nil
}

// MayFollowBackup reports whether b may precede the deletion in stored, a row of KeyReleaseRelation.
func MayFollowBackup(c *catalog.Catalog, stored row.Row, b catalog.BackupSummary) bool {
	return c.FindHistoryTime(b) <= decodeKeyDeletion(catalog.TableIdentity{}, nil, stored).findMaxBackupStart([]catalog.BackupSummary{b})
}
