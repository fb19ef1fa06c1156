package table

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A backup that is older than a link may lack the column that names the owners of its rows. An erasure then finds those
// rows through the live ones. So while such a backup exists, a row that first leaves its owner writes two rows to
// formerOwnerRelation. Tables are given by their original IDs:
//
//	(owner's ID, ownedRowElement, owner's table, row's table, row's ID)   (row's table, its CreatedAt, row's ID)
//	(row's ID, detachedRowElement, row's table)                           (time of the link's declaration)
const formerOwnerRelation txn.RelationID = 36

const (
	ownedRowElement = iota
	detachedRowElement
)

// maxDeclarationDelay exceeds the time from the start of a transaction until its DDL is committed or staged.
const maxDeclarationDelay = 10 * time.Minute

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
	var erased []*catalog.Table
	history := c.GetHistory()
	for i := len(history) - 1; i >= 0 && !ctx.IsBeforeVersion3; i-- {
		event := &history[i]
		if event.Kind != catalog.LinkAdded {
			continue
		} else if erased == nil {
			erased = c.ListErasedTables(t)
		}
		if !slices.ContainsFunc(erased, func(other *catalog.Table) bool { return other.GetIdentity() == event.Link.Child }) {
			continue
		}
		backups, err := catalog.ListBackups(ctx.Store)
		if slices.ContainsFunc(backups, func(b catalog.BackupSummary) bool { return b.StartedAt < event.Time.Add(maxDeclarationDelay) }) {
			return event.Time, err
		}
		return 0, err
	}
	return 0, nil
}

// isDetached reports whether the row of p has left an owner since declaredAt.
func isDetached(ctx *eval.Context, home txn.Home, p Partition, declaredAt txn.Time, flags kv.Flags) (bool, error) {
	stored, err := getRow(ctx, p.buildKey(home, detachedRowElement), flags)
	return stored != nil && getField(stored, 0).Int == int64(declaredAt), err
}

// recordFormerOwner precedes the deletion of old, or a change of its key or owner.
func (t *Table) recordFormerOwner(ctx *eval.Context, old image) error {
	owner, ownerColumn := ctx.Catalog.FindOwner(t.Definition)
	declaredAt, err := findLateDeclaration(ctx, ctx.Catalog, t.Definition)
	if declaredAt == 0 || err != nil {
		return err
	}
	values, home := t.decodeAll(ctx, old.Stored), old.Key.GetHome()
	child := newPartition(t.Definition, values[t.keyColumns[0]])
	if isRecorded, err := isDetached(ctx, home, child, declaredAt, kv.ForWrite); isRecorded || err != nil || values[ownerColumn].IsNull() {
		return err
	}
	if err := ctx.Store.Put(child.buildKey(home, detachedRowElement), row.Row{}.AppendInt(int64(declaredAt))); err != nil {
		return err
	}
	key := append(newPartition(owner, values[ownerColumn]).buildKey(home, ownedRowElement).AppendInt(int64(child.Table.OriginalID)), child.Value...)
	return ctx.Store.Put(key, row.Row{}.AppendInt(int64(child.Table.OriginalID)).AppendInt(int64(child.Table.CreatedAt)).AppendString(child.Value))
}

// ownedRowCollector lists the rows that belong to a subject through owner links, as older backups have them.
type ownedRowCollector struct {
	ctx     *eval.Context
	catalog *catalog.Catalog
	subject *catalog.Table
	home    txn.Home
	// declarationTimes caches findLateDeclaration.
	declarationTimes map[txn.RelationID]txn.Time
	rows             []Partition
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
	p, hadOtherOwner := newPartition(t, id), false
	declaredAt, err := o.findDeclaration(t)
	if err == nil && declaredAt != 0 && isOwned {
		hadOtherOwner, err = isDetached(o.ctx, o.home, p, declaredAt, 0)
	}
	if err != nil || hadOtherOwner {
		return err
	}
	if isOwned {
		o.rows = append(o.rows, p)
	}
	if declaredAt == 0 || len(o.catalog.ListChildren(t.ID)) == 0 {
		return nil
	}
	return o.addFormerRows(p)
}

// addFormerRows adds the rows that have left owner, and those that have left them.
func (o *ownedRowCollector) addFormerRows(owner Partition) (err error) {
	owners, isListed := []Partition{owner}, map[Partition]bool{}
	for i := 0; i < len(owners) && err == nil; i++ {
		err = o.ctx.Store.Scan(txn.NewPrefixSpan(owners[i].buildKey(o.home, ownedRowElement)), 0, func(_ txn.Key, stored row.Row) (bool, error) {
			identity := catalog.TableIdentity{OriginalID: txn.RelationID(getField(stored, 0).Int), CreatedAt: txn.Time(getField(stored, 1).Int)}
			former := Partition{identity, string(getField(stored, 2).Bytes)}
			if t := o.catalog.FindTableByIdentity(identity); t != nil && !isListed[former] {
				for _, owned := range o.catalog.ListOwnedTables(t) {
					if len(o.catalog.ListChildren(owned.ID)) > 0 {
						owners = append(owners, Partition{owned.GetIdentity(), former.Value})
					}
				}
			}
			o.rows, isListed[former] = append(o.rows, former), true
			return true, o.ctx.ChargeRow()
		})
	}
	return err
}
