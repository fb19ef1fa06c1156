package catalog

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// NamesSubject reports whether an erasure follows k from the parent to the referencing rows.
func (k ForeignKey) NamesSubject() bool { return k.IsSubjectLink || k.IsOwnerLink }

// FindReferencingColumn returns the ordinal that k maps to the parent's parentOrdinal, or -1.
func (k ForeignKey) FindReferencingColumn(parentOrdinal int) int {
	if index := slices.Index(k.ParentColumns, parentOrdinal); index >= 0 {
		return k.Columns[index]
	}
	return -1
}

// FindOwner returns the parent of t's owner link, and the ordinal of t that holds the parent's partition
// value. It returns nil and -1 if t has no owner link.
func (c *Catalog) FindOwner(t *Table) (owner *Table, ownerColumn int) {
	for _, key := range t.ForeignKeys {
		if key.IsOwnerLink {
			owner = c.tables[key.Parent]
			return owner, key.FindReferencingColumn(owner.GetKeyColumns()[0])
		}
	}
	return nil, -1
}

// FindIndexByLeadingColumn returns the oldest index that finds the rows of one home by ordinal, or nil.
func (t *Table) FindIndexByLeadingColumn(ordinal int) *Index {
	for _, index := range t.Indexes {
		position := slices.Index(index.Columns, ordinal)
		if !index.IsPersonal && !index.IsComputed() && (position == 0 || position == 1 && index.Columns[0] == t.GetHomeColumn()) {
			return index
		}
	}
	return nil
}

// ListOwnedTables returns root and the tables that reach it through subject links, each once. Their rows
// with one partition value have one data subject, and are in one bucket.
func (c *Catalog) ListOwnedTables(root *Table) []*Table {
	return c.listDescendants(root, func(_ *Table, key ForeignKey) bool { return key.IsSubjectLink })
}

// ListErasedTables returns the tables that an erasure of a row of root reaches, each once.
func (c *Catalog) ListErasedTables(root *Table) []*Table {
	return c.listDescendants(root, func(_ *Table, key ForeignKey) bool { return key.NamesSubject() })
}

// listDescendants returns root and the tables that reach it through the foreign keys that isFollowed accepts.
func (c *Catalog) listDescendants(root *Table, isFollowed func(child *Table, key ForeignKey) bool) []*Table {
	reached, isReached := []*Table{root}, map[txn.RelationID]bool{root.ID: true}
	for i := 0; i < len(reached); i++ {
		parent := reached[i].ID
		for _, child := range c.children[parent] {
			isLinked := slices.ContainsFunc(child.ForeignKeys, func(key ForeignKey) bool { return key.Parent == parent && isFollowed(child, key) })
			if isLinked && !isReached[child.ID] {
				reached, isReached[child.ID] = append(reached, child), true
			}
		}
	}
	return reached
}

// ContainsTable reports whether one of tables has the given ID.
func ContainsTable(tables []*Table, id txn.RelationID) bool {
	return slices.ContainsFunc(tables, func(t *Table) bool { return t.ID == id })
}

// Link is a foreign key that an erasure follows.
type Link struct {
	Child, Parent txn.RelationID
	// OwnerField is the Column.Field of Child that holds the partition value of Parent, or -1 for a subject link.
	OwnerField int
}

// ListLinks returns the links between tables.
func (c *Catalog) ListLinks(tables []*Table) (links []Link) {
	for _, t := range tables {
		links = c.appendLinks(links, t)
	}
	return slices.DeleteFunc(links, func(link Link) bool { return !ContainsTable(tables, link.Parent) })
}

func (c *Catalog) appendLinks(links []Link, child *Table) []Link {
	for _, key := range child.ForeignKeys {
		if key.IsSubjectLink {
			links = append(links, Link{child.ID, key.Parent, -1})
		}
	}
	if owner, ownerColumn := c.FindOwner(child); owner != nil {
		links = append(links, Link{child.ID, owner.ID, child.Columns[ownerColumn].Field})
	}
	return links
}

// ListSubjectKeys returns the (home, table, partition value) of each erasure that reaches the row at key.
// The first is key.PartitionPrefix(), and the last is the row's data subject. It returns nil if key is not a row of a table.
//
// getRow returns the row at a key, or nil. It is called only for rows of tables with an owner link, which
// may include key itself.
func (c *Catalog) ListSubjectKeys(key txn.Key, getRow func(txn.Key) (row.Row, error)) ([]txn.Key, error) {
	return c.followLinks(key, getRow, func(child txn.RelationID) []Link { return c.appendLinks(nil, c.tables[child]) }, false)
}

// FollowLinks is ListSubjectKeys with the links that listLinks returns for each table. Those may form cycles, and may lead
// to relations that c lacks.
func (c *Catalog) FollowLinks(key txn.Key, getRow func(txn.Key) (row.Row, error), listLinks func(child txn.RelationID) []Link) ([]txn.Key, error) {
	return c.followLinks(key, getRow, listLinks, true)
}

func (c *Catalog) followLinks(key txn.Key, getRow func(txn.Key) (row.Row, error), listLinks func(txn.RelationID) []Link, omitsDuplicates bool) ([]txn.Key, error) {
	if c.tables[key.GetRelation()] == nil {
		return nil, nil
	}
	keys := []txn.Key{key.PartitionPrefix()}
	for i := 0; i < len(keys); i++ {
		for _, link := range listLinks(keys[i].GetRelation()) {
			parentKey, err := link.findParentKey(c.tables[link.Child], keys[i], getRow)
			if err != nil {
				return nil, err
			}
			isRepeated := omitsDuplicates && slices.ContainsFunc(keys, func(listed txn.Key) bool { return bytes.Equal(listed, parentKey) })
			if parentKey != nil && !isRepeated {
				keys = append(keys, parentKey)
			}
		}
	}
	return keys, nil
}

// findParentKey returns the partition prefix that link leads to from prefix, or nil. t is link.Child, or nil if that is absent.
func (link Link) findParentKey(t *Table, prefix txn.Key, getRow func(txn.Key) (row.Row, error)) (txn.Key, error) {
	if t == nil && link.OwnerField >= 0 {
		return nil, nil
	}
	parentKey := txn.NewKey(prefix.GetHome(), link.Parent)
	if link.OwnerField < 0 {
		return append(parentKey, prefix.PartitionValue()...), nil
	}
	ordinal := slices.IndexFunc(t.Columns, func(column Column) bool { return column.Field == link.OwnerField })
	if ordinal < 0 {
		return nil, nil
	}
	stored, err := getRow(prefix)
	if ownerID := t.Columns[ordinal].DecodeValue(stored); !ownerID.IsNull() {
		return ownerID.AppendKey(parentKey), err
	}
	return nil, err
}

// DecodeValue returns the value of a shared column in stored, or NULL if stored is nil.
func (column *Column) DecodeValue(stored row.Row) value.Value {
	if stored == nil {
		return value.Null
	}
	var field row.Field
	for range column.Field {
		stored = stored.DecodeNext(&field)
	}
	if len(stored) == 0 {
		stored = column.MissingField
	}
	stored.DecodeNext(&field)
	return value.ConvertField(column.Type, &field)
}
