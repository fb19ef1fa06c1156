package table

import (
	"bytes"

	"github.com/domicile-db/domicile/internal/kv"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sqlerr"
	"github.com/domicile-db/domicile/internal/txn"
)

// BackfillRowCount is the number of rows that one call of BackfillIndex visits.
const BackfillRowCount = 500

// BackfillIndex adds the entries of up to BackfillRowCount rows of home to a building index. after
// is nil at first, and then the previous result; a nil result means that the home is complete.
//
// It is idempotent, and writers may run between calls, because they maintain building indexes. A
// duplicate fails with 23505. A personal index can be backfilled only at a gateway of home, unless
// the rows have no values to index.
func BackfillIndex(ctx *eval.Context, c *catalog.Catalog, indexID txn.RelationID, home txn.Home, after []byte) ([]byte, error) {
	definition, _ := c.GetIndex(indexID)
	if definition == nil {
		return nil, sqlerr.New(sqlerr.UndefinedObject, "index with ID %d does not exist", indexID)
	}
	x := newTable(definition).findIndex(indexID)
	span := txn.NewPrefixSpan(txn.NewKey(home, definition.ID))
	if len(after) > 0 {
		span.Start = append(span.Start, after...).Next()
	}
	if !x.IsBuilding || span.IsEmpty() {
		return nil, nil
	}
	var flags kv.Flags
	if x.IsPersonal && home == ctx.Home {
		flags = kv.WithPersonal
	}
	rows, err := collectRows(ctx, span, flags, BackfillRowCount)
	if err != nil {
		return nil, err
	}
	for _, stored := range rows {
		current := image{stored, x.table.decodeAll(ctx, stored)}
		if err := x.backfillRow(ctx, current); sqlerr.HasCode(err, sqlerr.UniqueViolation) {
			return nil, x.newDuplicateError(ctx, current.values)
		} else if err != nil {
			return nil, err
		}
	}
	if len(rows) < BackfillRowCount {
		return nil, nil
	}
	return rows[len(rows)-1].Key[txn.KeyPrefixLength:], nil
}

func (x *index) backfillRow(ctx *eval.Context, current image) error {
	if !x.IsPersonal {
		return x.addEntry(ctx, x.buildEntry(ctx, current.Key.Home(), current.values), current.values)
	}
	if _, hasEntry := x.getBucket(current.Row); hasEntry {
		return nil
	}
	next := current
	if err := x.addPersonalEntry(ctx, &next); err != nil || bytes.Equal(next.Row, current.Row) {
		return err
	}
	return putRow(ctx, next.Key, next.Row)
}
