package catalog

import (
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// ListRelationsWithReferences returns the relations whose rows may refer to personal values. During a staged
// change that is every relation, since the stage may have given a table its first personal column.
func (c *Catalog) ListRelationsWithReferences() (relations []txn.RelationID) {
	for _, id := range slices.Concat(slices.Sorted(maps.Keys(c.tables)), slices.Sorted(maps.Keys(c.indexOwners))) {
		t := c.GetTable(id)
		_, index := c.GetIndex(id)
		isShared := t != nil && !t.HasPersonalColumn() && t.DroppedPersonalCount == 0 || index != nil && !index.IsPersonal
		if !isShared || c.Stage != nil {
			relations = append(relations, id)
		}
	}
	return relations
}
