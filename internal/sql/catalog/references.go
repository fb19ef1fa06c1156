package catalog

import (
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// ListRelationsWithReferences returns the relations whose rows may refer to personal values. During a staged
// change that is every relation before and after it, since the change writes its rows before it is published.
func (c *Catalog) ListRelationsWithReferences() []txn.RelationID {
	if c.Stage != nil {
		next := c.Stage.Next
		ids := append(c.listRelations(), next.listRelations()...)
		for _, validation := range next.validations {
			ids = append(ids, next.BuildValidationCatalog(validation).listRelations()...)
		}
		return slices.Compact(slices.Sorted(slices.Values(ids)))
	}
	return slices.DeleteFunc(c.listRelations(), func(id txn.RelationID) bool {
		t := c.GetTable(id)
		_, index := c.GetIndex(id)
		return t != nil && !t.HasPersonalColumn() && t.DroppedPersonalCount == 0 || index != nil && !index.IsPersonal
	})
}

// ListRelationsWithoutReferences returns the relations of c that ListRelationsWithReferences omits, in order.
func (c *Catalog) ListRelationsWithoutReferences() []txn.RelationID {
	withReferences := slices.Sorted(slices.Values(c.ListRelationsWithReferences()))
	return slices.DeleteFunc(slices.Sorted(slices.Values(c.listRelations())), func(id txn.RelationID) bool {
		_, hasReferences := slices.BinarySearch(withReferences, id)
		return hasReferences
	})
}

// listRelations returns the IDs of all tables, and then those of all indexes.
func (c *Catalog) listRelations() []txn.RelationID {
	return slices.Concat(slices.Sorted(maps.Keys(c.tables)), slices.Sorted(maps.Keys(c.indexOwners)))
}
