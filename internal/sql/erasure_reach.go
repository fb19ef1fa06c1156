package sql

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// An erasure applies to backups, whose catalogs differ from its own. So its row has three lists: the tables that it
// reached, starting with the subject's, the links between those, and the partition prefixes that it cleared.

// reachedTable is an element of the first list. The other two refer to its id.
type reachedTable struct {
	id txn.RelationID
	catalog.TableIdentity
}

func encodeReach(c *catalog.Catalog, subject *catalog.Table, clearedKeys []txn.Key) string {
	var w codec.Writer
	tables := c.ListErasedTables(subject)
	var reached []reachedTable
	for _, t := range tables {
		reached = append(reached, reachedTable{t.ID, t.GetIdentity()})
	}
	// No other table has the original ID of a table, so it is unique in the list.
	addTable := func(identity catalog.TableIdentity) txn.RelationID {
		index := slices.IndexFunc(reached, func(t reachedTable) bool { return t.TableIdentity == identity })
		if index < 0 {
			index, reached = len(reached), append(reached, reachedTable{identity.OriginalID, identity})
		}
		return reached[index].id
	}
	links := c.ListLinks(tables)
	for _, t := range tables {
		for _, link := range t.DroppedLinks {
			links = append(links, catalog.Link{Child: addTable(link.Child), Parent: addTable(link.Parent), OwnerField: link.OwnerField})
		}
	}
	codec.PutList(&w, reached, func(t reachedTable, w *codec.Writer) {
		w.PutUint(uint64(t.id))
		w.PutUint(uint64(t.OriginalID))
		w.PutInt(int64(t.CreatedAt))
	})
	codec.PutList(&w, links, func(link catalog.Link, w *codec.Writer) {
		w.PutUint(uint64(link.Child))
		w.PutUint(uint64(link.Parent))
		w.PutInt(int64(link.OwnerField))
	})
	return string(w) + encodeKeyList(clearedKeys).GetText()
}

// TranslateReach returns the subject keys that e, an erasure of home, erases from a backup with the catalog c, and the
// links that e has followed and c lacks. If c lacks the erased table, the table that had its name stands for it.
func (e Erasure) TranslateReach(c *catalog.Catalog, home txn.Home) (keys []txn.Key, links []catalog.Link) {
	tables, r := c.ListTables(), codec.NewReader([]byte(e.reach))
	subjectIndex := slices.IndexFunc(tables, func(t *catalog.Table) bool { return FormatTableName(t) == e.SubjectTable })
	backupIDs := map[uint64]txn.RelationID{}
	for number := range r.GetCount() {
		id, identity := r.GetUint(), catalog.TableIdentity{OriginalID: txn.RelationID(r.GetUint()), CreatedAt: txn.Time(r.GetInt())}
		index := slices.IndexFunc(tables, func(t *catalog.Table) bool { return t.GetIdentity() == identity })
		if number == 0 && index < 0 {
			index = subjectIndex
		} else if number == 0 {
			subjectIndex = index
		}
		if index >= 0 {
			backupIDs[id] = tables[index].ID
		}
	}
	ownLinks := c.ListLinks(tables)
	for range r.GetCount() {
		link := catalog.Link{Child: backupIDs[r.GetUint()], Parent: backupIDs[r.GetUint()], OwnerField: int(r.GetInt())}
		if link.Child != 0 && link.Parent != 0 && !slices.Contains(ownLinks, link) {
			links = append(links, link)
		}
	}
	for _, key := range codec.GetList(&r, txn.DecodeKey) {
		if id, exists := backupIDs[uint64(key.GetRelation())]; exists {
			keys = append(keys, append(txn.NewKey(home, id), key.PartitionValue()...))
		}
	}
	if subjectIndex < 0 || len(tables[subjectIndex].GetKeyColumns()) == 0 {
		return keys, links
	}
	subject := tables[subjectIndex]
	id, err := value.ParseText(value.NewType(subject.Columns[subject.GetKeyColumns()[0]].Type.Kind), e.SubjectID, time.UTC)
	if err != nil {
		// No row of the backup has such an ID.
		return keys, links
	}
	return append(keys, id.AppendKey(txn.NewKey(home, subject.ID))), links
}
