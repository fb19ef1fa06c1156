package legacy

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Retention holds the times of the first and the last retained index that lists a row.
type Retention struct {
	// First is 0 if there is none. An index that its table still updates does not count.
	First txn.Time
	// Last is 0 unless only such indexes list the row.
	Last txn.Time
}

// ListRetainedRows returns the rows of home that belonged to owners, transitively, through the link of a catalog.RetainedIndex.
// Unless maxDropTime is 0, it omits the later indexes.
func ListRetainedRows(ctx *eval.Context, home txn.Home, owners []Partition, maxDropTime txn.Time) ([]Partition, map[Partition]Retention, error) {
	reached, retentions, hasOtherSource := slices.Clip(owners), map[Partition]Retention{}, map[Partition]bool{}
	for _, p := range owners {
		hasOtherSource[p] = true
	}
	for i := 0; i < len(reached); i++ {
		for _, event := range ctx.Catalog.ListRetainedIndexes() {
			if maxDropTime != 0 && event.Time > maxDropTime || !sharesPartitions(ctx.Catalog, reached[i].Table, event.Link.Parent) || ctx.Catalog.IsWithdrawn(event.Link) {
				continue
			}
			rows, err := scanRetainedIndex(ctx, home, event, reached[i].Value)
			if err != nil {
				return nil, nil, err
			}
			formerRows, err := ListFormerRows(ctx, home, Partition{event.Link.Parent, reached[i].Value}, maxDropTime)
			if err != nil {
				return nil, nil, err
			}
			indexedTable, _ := ctx.Catalog.GetIndex(event.Index.ID)
			for index, p := range append(rows, formerRows...) {
				retention, isListed := retentions[p]
				if !isListed {
					reached = append(reached, p)
				}
				if index < len(rows) && indexedTable == nil {
					retention = Retention{cmp.Or(retention.First, event.Time), max(retention.Last, event.Time)}
				} else {
					hasOtherSource[p] = true
				}
				if hasOtherSource[p] {
					retention.Last = 0
				}
				retentions[p] = retention
			}
		}
	}
	return reached[len(owners):], retentions, nil
}

// sharesPartitions reports whether descendant is root, or reaches it through subject links.
func sharesPartitions(c *catalog.Catalog, root, descendant catalog.TableIdentity) bool {
	t := c.FindTableByIdentity(root)
	return root == descendant || t != nil && slices.ContainsFunc(c.ListOwnedTables(t), func(owned *catalog.Table) bool { return owned.GetIdentity() == descendant })
}

// scanRetainedIndex omits the rows that had an earlier owner since the declaration of their link.
func scanRetainedIndex(ctx *eval.Context, home txn.Home, event catalog.HistoryEvent, ownerValue string) (rows []Partition, err error) {
	err = ctx.Store.Scan(txn.NewPrefixSpan(append(txn.NewKey(home, event.Index.ID), ownerValue...)), 0, func(_ txn.Key, stored row.Row) (bool, error) {
		field := table.GetField(stored, event.Index.KeyField)
		p := Partition{event.Link.Child, string(value.ConvertField(event.Index.KeyType, &field).AppendKey(nil))}
		detachedAt, err := findDetachment(ctx, ctx.Catalog, home, p, 0)
		if detachedAt != 0 && err == nil {
			var detachment row.Row
			// The row that has left its owner was inserted after the truncation of this index.
			if detachment, err = table.GetRow(ctx, p.buildKey(home, detachedRowElement), 0); txn.Time(table.GetField(detachment, 2).Int) >= event.Time {
				detachedAt = 0
			}
		}
		if detachedAt == 0 {
			rows = append(rows, p)
		}
		return true, err
	})
	return rows, err
}
