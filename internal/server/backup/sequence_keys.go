package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/table"
)

// A reset that leaves a sequence no value has either followed a load of keys up to its limit, or was a mistake that the restore
// should undo. The rows of the backup tell which.

// keyColumn is a column of a backup that takes its values from sequence, which is of boundReader.target.
type keyColumn struct {
	table    *table.Table
	ordinal  int
	sequence *catalog.Sequence
}

// addKeyColumns makes addKeyBounds advance sequence past the columns that use other, which is of the backup.
func (r *boundReader) addKeyColumns(sequence, other *catalog.Sequence) {
	c, err := r.sequences.LoadCatalog()
	if err != nil {
		r.damage = cmp.Or(r.damage, fmt.Errorf("cannot load its catalog: %w", err))
		return
	}
	for _, t := range c.ListTables() {
		for ordinal, column := range t.GetVisibleColumns() {
			isOwner := other.OwnerTable == t.ID && other.OwnerField == column.Field
			drawsValues := strings.Contains(column.Default, "nextval(") && strings.Contains(column.Default, other.Name)
			isKnown := slices.ContainsFunc(r.keyColumns[t.ID], func(k keyColumn) bool {
				return k.sequence == sequence && k.table.Definition.Columns[k.ordinal].Field == column.Field
			})
			if !isOwner && !drawsValues || isKnown || !column.Type.Kind.IsInteger() || column.Type.IsPersonal {
				continue
			} else if r.keyColumns == nil {
				r.keyColumns = map[txn.RelationID][]keyColumn{}
			}
			r.keyColumns[t.ID] = append(r.keyColumns[t.ID], keyColumn{table.Open(c, t), ordinal, sequence})
		}
	}
}

// addKeyBounds reads the values of r.keyColumns that follow the restored state. isBaseLater means that those of manifest do.
func (r *boundReader) addKeyBounds(ctx context.Context, b *archive.Backup, manifest archive.Manifest, isBaseLater bool) error {
	for _, segment := range manifest.Segments {
		if !isBaseLater || !r.mayHaveKeys(segment) {
			continue
		}
		rows, err := b.ReadSegment(segment)
		if err = cmp.Or(r.skipDamage(err), context.Cause(ctx)); err != nil {
			return err
		}
		for i := range rows {
			r.addRowBounds(&rows[i])
		}
	}
	if !b.IsContinuous {
		return nil
	}
	for home := range r.homes.All() {
		err := r.visitIncrements(ctx, b.OpenChain(home, manifest.Seal), func(changes []archive.Row) {
			for i := range changes {
				if isBaseLater || r.isLaterChange(&changes[i]) {
					r.addRowBounds(&changes[i])
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *boundReader) mayHaveKeys(segment archive.Segment) bool {
	for relation := range r.keyColumns {
		if segment.LastRelation == 0 || segment.FirstRelation <= relation && relation <= segment.LastRelation {
			return true
		}
	}
	return false
}

func (r *boundReader) addRowBounds(found *archive.Row) {
	if found.Row == nil {
		return
	}
	for _, k := range r.keyColumns[found.Key.GetRelation()] {
		key := k.table.DecodeStored("", table.Stored{Key: found.Key, Row: found.Row})[k.ordinal]
		if !key.IsNull() && k.sequence.Min <= key.GetInt() && key.GetInt() <= k.sequence.Max {
			r.addBound(k.sequence, key.GetInt(), txn.Global)
		}
	}
}
