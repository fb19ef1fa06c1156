package legacy

import (
	"cmp"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A backup that is older than a link may lack the column that names the owners of its rows. An erasure then finds those
// rows through the live ones. So while such a backup exists, a row that first leaves its owner writes the first two rows of
// formerOwnerRelation. Tables are given by their original IDs:
//
//	(owner's ID, ownedRowElement, owner's table, row's table, row's ID, detachedAt)   (row's table, its CreatedAt, row's ID, detachedAt, time of the write)
//	(row's ID, detachedRowElement, row's table)                                       (time of the link's declaration, time of the first write, last truncation before it, encodeKeyDeletion at the last write)
//	(row's ID, movedRowElement, row's table)                                          (MovedRow.DeclaredAt)
//	(row's ID, rewrittenRowElement, row's table)                                      (MovedRow.DeclaredAt)
//	(row's ID, ownerlessDeletionElement, row's table)                                 (encodeKeyDeletion, time of the last retained index)
//
// detachedAt is the result of findDetachment before that write.
const formerOwnerRelation txn.RelationID = 36

const (
	ownedRowElement = iota
	detachedRowElement
	movedRowElement
	rewrittenRowElement
	ownerlessDeletionElement
)

// maxDeclarationDelay exceeds the time from the start of a transaction until its DDL is committed or staged.
const maxDeclarationDelay = 10 * time.Minute

// unrecordedDeclarationTime stands for the time of a declaration that the catalog's history lacks.
const unrecordedDeclarationTime txn.Time = 1

// Partition names the rows of a table that have one partition value.
type Partition struct {
	Table catalog.TableIdentity
	// Value is a key element.
	Value string
}

func (p Partition) buildKey(home txn.Home, element int64) txn.Key {
	return append(txn.NewKey(home, formerOwnerRelation), p.Value...).AppendInt(element).AppendInt(int64(p.Table.OriginalID))
}

func newPartition(t *catalog.Table, id value.Value) Partition {
	return Partition{t.GetIdentity(), string(id.AppendKey(nil))}
}

// findLateDeclaration returns when t, or a table that belongs to it, last got a link. It returns 0 if no backup is older.
func findLateDeclaration(ctx *eval.Context, c *catalog.Catalog, t *catalog.Table) (txn.Time, error) {
	if ctx.IsBeforeVersion3 {
		return 0, nil
	}
	erased := c.ListErasedTables(t)
	history := c.GetHistory()
	for i := len(history) - 1; i >= 0; i-- {
		event := &history[i]
		if event.Kind != catalog.LinkAdded {
			continue
		}
		if !slices.ContainsFunc(erased, func(other *catalog.Table) bool { return other.GetIdentity() == event.Link.Child }) {
			continue
		}
		if exists, err := hasOlderBackup(ctx, event.Time); !exists || err != nil {
			return 0, err
		}
		return event.Time, nil
	}
	return findUnrecordedDeclaration(ctx, c, erased)
}

// hasOlderBackup reports whether a backup may precede the DDL of a transaction that started at startedAt.
func hasOlderBackup(ctx *eval.Context, startedAt txn.Time) (bool, error) {
	backups, err := catalog.ListBackups(ctx.Store)
	return slices.ContainsFunc(backups, func(b catalog.BackupSummary) bool { return b.StartedAt < startedAt.Add(maxDeclarationDelay) }), err
}

// findUnrecordedDeclaration is findLateDeclaration for the owner links of tables that a program before version 3 declared,
// and for those that the successor of another table has had since its creation.
func findUnrecordedDeclaration(ctx *eval.Context, c *catalog.Catalog, tables []*catalog.Table) (txn.Time, error) {
	for _, t := range tables {
		if owner, _ := c.FindOwner(t); owner == nil || !c.PredatesHistory(t.GetIdentity()) && len(c.FindPossiblePredecessors(t.GetSummary())) == 1 {
			continue
		}
		backups, err := catalog.ListBackups(ctx.Store)
		if err != nil || slices.ContainsFunc(backups, func(b catalog.BackupSummary) bool { return b.StartedAt == 0 || c.LacksOwnerColumn(b, t) }) {
			return unrecordedDeclarationTime, err
		}
	}
	return 0, nil
}

// findDetachment returns the result of findLateDeclaration when the row of p last left an owner. It returns 0 if the row
// has left none since its own link was declared.
func findDetachment(ctx *eval.Context, c *catalog.Catalog, home txn.Home, p Partition, flags kv.Flags) (txn.Time, error) {
	stored, err := table.GetRow(ctx, p.buildKey(home, detachedRowElement), flags)
	if stored == nil || txn.Time(table.GetField(stored, 0).Int) < c.FindDeclarationTime(p.Table) {
		return 0, err
	}
	return txn.Time(table.GetField(stored, 0).Int), err
}

// recordFormerOwner precedes the deletion of old, or a change of its key or owner.
func recordFormerOwner(ctx *eval.Context, t *catalog.Table, old workspace.Write) error {
	owner, ownerColumn := ctx.Catalog.FindOwner(t)
	return recordOwnerColumn(ctx, t, old, owner.GetIdentity(), ownerColumn)
}

// recordOwnerColumn is recordFormerOwner for the link from ownerColumn to owner, which may have ended.
func recordOwnerColumn(ctx *eval.Context, t *catalog.Table, old workspace.Write, owner catalog.TableIdentity, ownerColumn int) error {
	declaredAt, err := findLateDeclaration(ctx, ctx.Catalog, t)
	if declaredAt == 0 || err != nil {
		return err
	}
	ownerID, home := t.Columns[ownerColumn].DecodeValue(old.Row), old.Key.GetHome()
	child := newPartition(t, decodePartitionValue(t, old.Row))
	detachedAt, err := findDetachment(ctx, ctx.Catalog, home, child, kv.ForWrite)
	if detachedAt == declaredAt || err != nil || ownerID.IsNull() {
		return err
	}
	detachmentKey, firstWriteTime := child.buildKey(home, detachedRowElement), int64(ctx.Now)
	truncatedAt := int64(slices.Max(append(ctx.Catalog.ListEventTimes(catalog.TableTruncated, child.Table), 0)))
	if previous, err := table.GetRow(ctx, detachmentKey, kv.ForWrite); err != nil {
		return err
	} else if previous != nil {
		firstWriteTime, truncatedAt = table.GetField(previous, 1).Int, table.GetField(previous, 2).Int
	}
	backups, err := catalog.ListBackups(ctx.Store)
	if err != nil {
		return err
	}
	setLastBackup(ctx, backups)
	detachment := row.Row{}.AppendInt(int64(declaredAt)).AppendInt(firstWriteTime).AppendInt(truncatedAt)
	if err := ctx.Store.Put(detachmentKey, append(detachment, encodeKeyDeletion(ctx)...)); err != nil {
		return err
	}
	key := append(Partition{owner, string(ownerID.AppendKey(nil))}.buildKey(home, ownedRowElement).AppendInt(int64(child.Table.OriginalID)), child.Value...)
	stored := row.Row{}.AppendInt(int64(child.Table.OriginalID)).AppendInt(int64(child.Table.CreatedAt)).AppendString(child.Value)
	return ctx.Store.Put(key.AppendInt(int64(detachedAt)), stored.AppendInt(int64(detachedAt)).AppendInt(int64(ctx.Now)))
}

// ownedRowCollector lists the rows that belong to a subject through owner links, as older backups have them.
type ownedRowCollector struct {
	ctx     *eval.Context
	catalog *catalog.Catalog
	home    txn.Home
	// declarationTimes caches findLateDeclaration.
	declarationTimes map[txn.RelationID]txn.Time
	rows             []Partition
	// maxWriteTime, unless 0, omits the rows that have left their owner later.
	maxWriteTime txn.Time
}

func (o *ownedRowCollector) findDeclaration(t *catalog.Table) (declaredAt txn.Time, err error) {
	declaredAt, isCached := o.declarationTimes[t.ID]
	if !isCached {
		declaredAt, err = findLateDeclaration(o.ctx, o.catalog, t)
		o.declarationTimes[t.ID] = declaredAt
	}
	return declaredAt, err
}

// addPartition takes a partition that the erasure clears. isOwned means that an owner link has led to it.
func (o *ownedRowCollector) addPartition(t *catalog.Table, id value.Value, isOwned bool) error {
	p, detachedAt := newPartition(t, id), txn.Time(0)
	declaredAt, err := o.findDeclaration(t)
	if err == nil && declaredAt != 0 && isOwned {
		detachedAt, err = findDetachment(o.ctx, o.catalog, o.home, p, 0)
	}
	if err != nil || detachedAt != 0 && detachedAt == declaredAt {
		return err
	}
	if isOwned {
		o.addOwnedRow(p, detachedAt)
	}
	if declaredAt == 0 {
		return nil
	}
	return o.addFormerRows(o.listOwnerPartitions(t, p.Value))
}

// addOwnedRow adds p. If p had an earlier owner, it adds only the rows of the tables that were linked to it after detachedAt.
func (o *ownedRowCollector) addOwnedRow(p Partition, detachedAt txn.Time) {
	if detachedAt == 0 {
		o.rows = append(o.rows, p)
		return
	}
	parents := []catalog.TableIdentity{p.Table}
	if t := o.catalog.FindTableByIdentity(p.Table); t != nil {
		for _, owned := range o.catalog.ListOwnedTables(t) {
			parents = append(parents, owned.GetIdentity())
		}
	}
	for _, event := range o.catalog.GetHistory() {
		if link := event.Link; event.Kind == catalog.LinkAdded && event.Time > detachedAt && link.OwnerField < 0 && slices.Contains(parents, link.Parent) {
			o.rows, parents = append(o.rows, Partition{link.Child, p.Value}), append(parents, link.Child)
		}
	}
}

// listOwnerPartitions returns the partitions under which the rows that have left the row of t with id are recorded.
func (o *ownedRowCollector) listOwnerPartitions(t *catalog.Table, id string) (owners []Partition) {
	if len(o.catalog.ListChildren(t.ID)) == 0 {
		return nil
	}
	summary := t.GetSummary()
	for _, owner := range o.catalog.AppendPredecessors(append(o.catalog.ListDroppedTables(summary.Name), summary)) {
		owners = append(owners, Partition{owner.TableIdentity, id})
	}
	return owners
}

// addFormerRows adds the rows that have left owners, and those that have left them.
func (o *ownedRowCollector) addFormerRows(owners []Partition) (err error) {
	isListed := map[Partition]bool{}
	for i := 0; i < len(owners) && err == nil; i++ {
		err = o.ctx.Store.Scan(txn.NewPrefixSpan(owners[i].buildKey(o.home, ownedRowElement)), 0, func(_ txn.Key, stored row.Row) (bool, error) {
			if o.maxWriteTime != 0 && txn.Time(table.GetField(stored, 4).Int) > o.maxWriteTime {
				return true, o.ctx.ChargeRow()
			}
			identity := catalog.TableIdentity{OriginalID: txn.RelationID(table.GetField(stored, 0).Int), CreatedAt: txn.Time(table.GetField(stored, 1).Int)}
			former := Partition{identity, string(table.GetField(stored, 2).Bytes)}
			if t := o.catalog.FindTableByIdentity(identity); t != nil && !isListed[former] {
				for _, owned := range o.catalog.ListOwnedTables(t) {
					owners = append(owners, o.listOwnerPartitions(owned, former.Value)...)
				}
			}
			isListed[former] = true
			o.addOwnedRow(former, txn.Time(table.GetField(stored, 3).Int))
			return true, o.ctx.ChargeRow()
		})
	}
	return err
}

// ListFormerRows returns the rows of home that have left owner while a backup lacked their link, up to maxWriteTime unless that is 0.
func ListFormerRows(ctx *eval.Context, home txn.Home, owner Partition, maxWriteTime txn.Time) ([]Partition, error) {
	collector := &ownedRowCollector{ctx: ctx, catalog: ctx.Catalog, home: home, maxWriteTime: maxWriteTime}
	err := collector.addFormerRows([]Partition{owner})
	return collector.rows, err
}

// eraseAndListOwnedRows is table.Erase. It returns the rows that belong to the subject through owner links, for the backups that lack those links.
func eraseAndListOwnedRows(ctx *eval.Context, subject *catalog.Table, home, id value.Value) ([]Partition, error) {
	collector := &ownedRowCollector{ctx: ctx, catalog: ctx.Catalog, declarationTimes: map[txn.RelationID]txn.Time{}}
	err := table.Erase(ctx, ctx.Catalog, subject, home, id, func(t, root *catalog.Table, home txn.Home, id value.Value) error {
		collector.home = home
		return collector.addPartition(t, id, t == root && root != subject)
	})
	return collector.rows, err
}

// erasePartition is eraseAndListOwnedRows for the rows of subject whose partition value is the key element partitionValue.
func erasePartition(ctx *eval.Context, subject *catalog.Table, home txn.Home, partitionValue string) ([]Partition, error) {
	rows, err := table.CollectRows(ctx, txn.NewPrefixSpan(append(txn.NewKey(home, subject.ID), partitionValue...)), 0, 1)
	if rows == nil || err != nil {
		return nil, cmp.Or(err, subject.CheckUnlocked())
	}
	return eraseAndListOwnedRows(ctx, subject, value.NewText(ctx.GetHomeName(home)), decodePartitionValue(subject, rows[0].Row))
}

func decodePartitionValue(t *catalog.Table, stored row.Row) value.Value {
	return t.Columns[t.GetKeyColumns()[0]].DecodeValue(stored)
}
