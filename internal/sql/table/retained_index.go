package table

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// ListRetainedRows returns the rows of home that belonged to owners, transitively, through the link of a catalog.RetainedIndex.
// Unless maxDropTime is 0, it omits the later indexes.
func ListRetainedRows(ctx *eval.Context, home txn.Home, owners []Partition, maxDropTime txn.Time) ([]Partition, error) {
	reached, isListed := slices.Clip(owners), map[Partition]bool{}
	for i := 0; i < len(reached); i++ {
		for _, event := range ctx.Catalog.ListRetainedIndexes() {
			if maxDropTime != 0 && event.Time > maxDropTime || !sharesPartitions(ctx.Catalog, reached[i].Table, event.Link.Parent) || ctx.Catalog.IsWithdrawn(event.Link) {
				continue
			}
			rows, err := scanRetainedIndex(ctx, home, event, reached[i].Value)
			if err != nil {
				return nil, err
			}
			formerRows, err := ListFormerRows(ctx, home, Partition{event.Link.Parent, reached[i].Value}, maxDropTime)
			if err != nil {
				return nil, err
			}
			for _, p := range append(rows, formerRows...) {
				if !isListed[p] {
					reached, isListed[p] = append(reached, p), true
				}
			}
		}
	}
	return reached[len(owners):], nil
}

// sharesPartitions reports whether descendant is root, or reaches it through subject links.
func sharesPartitions(c *catalog.Catalog, root, descendant catalog.TableIdentity) bool {
	t := c.FindTableByIdentity(root)
	return root == descendant || t != nil && slices.ContainsFunc(c.ListOwnedTables(t), func(owned *catalog.Table) bool { return owned.GetIdentity() == descendant })
}

// scanRetainedIndex omits the rows that had an earlier owner since the declaration of their link.
func scanRetainedIndex(ctx *eval.Context, home txn.Home, event catalog.HistoryEvent, ownerValue string) (rows []Partition, err error) {
	err = ctx.Store.Scan(txn.NewPrefixSpan(append(txn.NewKey(home, event.Index.ID), ownerValue...)), 0, func(_ txn.Key, stored row.Row) (bool, error) {
		field := getField(stored, event.Index.KeyField)
		p := Partition{event.Link.Child, string(value.ConvertField(event.Index.KeyType, &field).AppendKey(nil))}
		detachedAt, err := findDetachment(ctx, ctx.Catalog, home, p, 0)
		if detachedAt == 0 {
			rows = append(rows, p)
		}
		return true, err
	})
	return rows, err
}
