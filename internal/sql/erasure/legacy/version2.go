package legacy

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// This file is domicile.erase of the programs before version 3, whose rows remain in ledgers.

// erasedKeyCollector is a kv.Store that collects the starts of the erased spans.
type erasedKeyCollector struct {
	kv.Store
	keys []txn.Key
}

// Erase implements kv.Store.
func (s *erasedKeyCollector) Erase(span txn.Span) error {
	s.keys = append(s.keys, slices.Clone(span.Start))
	return s.Store.Erase(span)
}

func eraseBeforeVersion3(c *eval.Context, schema, name string, home, id value.Value) error {
	subject, err := c.Catalog.ResolveTable(schema, name)
	if err != nil && !c.IsVersion1 {
		return eraseFromDroppedTable(c, catalog.FormatName(schema, name), home, id, err)
	} else if err != nil {
		return err
	}
	collector := &erasedKeyCollector{Store: c.Store}
	c.Store = collector
	defer func() { c.Store = collector.Store }()
	if _, err := eraseAndListOwnedRows(c, subject, home, id); err != nil {
		return err
	}
	reached := slices.DeleteFunc(collector.keys, func(key txn.Key) bool { return c.Catalog.GetTable(key.GetRelation()) == nil })
	return newErasure(subject.GetSummary().Name, encodeReach(c.Catalog, subject, reached)).putPendingRow(c, home, id)
}

// eraseFromDroppedTable erases a subject that only backups hold. It returns undefinedErr unless one of them has the table.
func eraseFromDroppedTable(c *eval.Context, name string, home, id value.Value, undefinedErr error) error {
	switch tables, _, err := erasure.ListBackedUpTables(c, func(t catalog.TableSummary) bool { return t.Name == name }); {
	case err != nil || tables == nil:
		return cmp.Or(err, undefinedErr)
	case home.IsNull() || id.IsNull():
		return sqlerr.New(sqlerr.NullValueNotAllowed, "subject_home and subject_id must not be null")
	}
	return newErasure(name, "").putPendingRow(c, home, id)
}

// The reach of version 2 has three lists: the tables that the erasure reached, starting with the subject's, the links
// between those, and the partition prefixes that it cleared.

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
	codec.PutList(&w, clearedKeys, func(key txn.Key, w *codec.Writer) { w.PutBytes(key) })
	return string(w)
}

// decodeVersion2Reach decodes the result of encodeReach. The root has no partition value.
func decodeVersion2Reach(r *codec.Reader) (reach ErasureReach) {
	identities := map[uint64]catalog.TableIdentity{}
	for number := range r.GetCount() {
		id := r.GetUint()
		if identities[id] = decodeIdentity(r); number == 0 {
			reach.roots = []Partition{{Table: identities[id]}}
		}
	}
	reach.links = codec.GetList(r, func(r *codec.Reader) reachedLink {
		return reachedLink{DroppedLink: catalog.DroppedLink{Child: identities[r.GetUint()], Parent: identities[r.GetUint()], OwnerField: int(r.GetInt())}}
	})
	for _, key := range codec.GetList(r, txn.DecodeKey) {
		reach.OwnedRows = append(reach.OwnedRows, Partition{Table: identities[uint64(key.GetRelation())], Value: string(key.PartitionValue())})
	}
	return reach
}
