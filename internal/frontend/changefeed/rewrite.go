package changefeed

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/table"
)

// A subscriber repeats a conversion or ADD PRIMARY KEY itself, so the writes of those are not sent. It cannot repeat a volatile default.

// hasNewKey reports whether the stage copies the rows of unstaged to r.
func (r *relation) hasNewKey() bool { return r.unstaged != nil && r.unstaged.ID != r.ID }

// findEarlierColumn returns the column at ordinal as an earlier definition of the table has it, or nil.
func (r *relation) findEarlierColumn(earlier *catalog.Table, ordinal int) *catalog.Column {
	if earlierOrdinal := earlier.GetAttributeOrdinal(r.GetAttributeNumber(ordinal)); earlierOrdinal < len(earlier.GetVisibleColumns()) {
		return &earlier.Columns[earlierOrdinal]
	}
	return nil
}

// isConverted reports whether a change of type has moved the column at ordinal to another field since earlier.
func (r *relation) isConverted(earlier *catalog.Table, ordinal int) bool {
	column := r.findEarlierColumn(earlier, ordinal)
	return column != nil && column.Field != r.Columns[ordinal].Field
}

// classifyRewrite sets isRewritten and isResent for r, a table of the outcome of the stage of current.
func (d *decoder) classifyRewrite(r *relation, current *catalog.Catalog) error {
	if r.unstaged == nil {
		// The stage has created or truncated the table. No list has the new keys of the rows that it has inserted.
		r.isResent = r.KeylessID != 0
		return nil
	}
	// The work of a discarded stage is only in its pending table.
	pending := current.Stage.Next.GetTable(r.ID)
	r.isRewritten = r.hasNewKey() || pending != nil && pending.HasPendingRewrite()
	for ordinal := range r.GetVisibleColumns() {
		r.isRewritten = r.isRewritten || r.isConverted(r.unstaged, ordinal)
	}
	// A transaction lists no changes of a table whose publication is created later.
	lacksList := slices.Contains(current.Stage.LockedTables, r.unstaged.ID) && !current.IsPublished(r.unstaged.ID) && !r.definitions.IsPublished(r.ID)
	// An initial copy reads its remaining rows in the new form, so the earlier ones must be sent in that form too.
	r.isResent = r.isRewritten && (lacksList || d.point.IsCopyPending())
	if !r.hasNewKey() {
		return nil
	}
	if slices.Contains(r.operations, catalog.TruncateOperation) && r.isCopied() {
		// The key may move rows to another home or slice.
		r.isResent = r.isResent || r.Kind == catalog.HomedByColumn || d.stream.isSliced()
		return nil
	}
	isPartlyCopied := d.point.UncopiedFrom != nil && d.point.HasCopied(txn.NewKey(r.unstaged.Home, r.unstaged.ID))
	if r.isResent = false; r.isCopied() && (isPartlyCopied || lacksList) {
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, `replication slot "%s" must send the rows of table "%s" again, and its publications lack the operation truncate`, d.stream.name, r.Name).
			WithDetail("ADD PRIMARY KEY ran during the slot's initial copy, or before a publication had the table.").WithHint("Drop the slot, create it again, and repeat the initial copy.")
	}
	return nil
}

// selectRemainder returns the part of write that neither the ordered changes nor a rewrite explain, such as a bounded add or a
// volatile default. Its relation is nil if there is none.
func (d *decoder) selectRemainder(r *relation, write *changelog.Change) rowChange {
	previous, earlier := write.Previous, r.unstaged
	switch last := d.transaction.ordered.lastChanges[write.Key.ViewString()]; {
	case last != nil:
		previous, earlier = last.Row, last.Table
	case !r.isRewritten && d.transaction.ordered.revertedKeys[write.Key.ViewString()] && bytes.Equal(write.Row, write.Previous):
		return rowChange{Change: write}
	case table.IsValueRemoval(write.Previous, write.Row):
		// The purge writes even a table that a staged change has locked.
		return rowChange{Change: write}
	case !r.isRewritten || r.isResent:
		return rowChange{relation: r, Change: write}
	case r.hasNewKey():
		previous = truncateFields(write.Row, earlier.FieldCount)
	}
	if (previous == nil) == (write.Row == nil) && !r.differsOutsideConversions(earlier, previous, write.Row) {
		return rowChange{Change: write}
	}
	remainder := rowChange{relation: r, Change: &changelog.Change{Key: write.Key, Row: write.Row, Previous: previous}}
	if previous != nil {
		remainder.unconverted = earlier
	}
	return remainder
}

// differsOutsideConversions compares previous, a row of earlier, with next, a row of r.
func (r *relation) differsOutsideConversions(earlier *catalog.Table, previous, next row.Row) bool {
	previousFields, nextFields := splitFields(previous), splitFields(next)
	for ordinal, column := range r.GetVisibleColumns() {
		if ordinal != r.GetHomeColumn() && !r.isConverted(earlier, ordinal) && !bytes.Equal(selectField(previousFields, &column), selectField(nextFields, &column)) {
			return true
		}
	}
	return false
}

func splitFields(stored row.Row) (fields []row.Row) {
	for len(stored) > 0 {
		length := stored.MeasureField()
		fields, stored = append(fields, stored[:length]), stored[length:]
	}
	return fields
}

func truncateFields(stored row.Row, fieldCount int) row.Row {
	length := 0
	for ; fieldCount > 0 && length < len(stored); fieldCount-- {
		length += stored[length:].MeasureField()
	}
	return stored[:length]
}

func selectField(fields []row.Row, column *catalog.Column) row.Row {
	if column.Field < len(fields) {
		return fields[column.Field]
	} else if column.MissingField != nil {
		return column.MissingField
	}
	return row.Row(nil).AppendNull()
}

// findStoredColumn returns the column that has the value of the one at ordinal, in a row with fieldCount fields. A row that a
// change of type has yet to convert ends before the new field.
func (r *relation) findStoredColumn(ordinal, fieldCount int) *catalog.Column {
	column := &r.Columns[ordinal]
	if r.unstaged == nil || column.Field < max(fieldCount, r.unstaged.FieldCount) {
		return column
	} else if earlier := r.findEarlierColumn(r.unstaged, ordinal); earlier != nil {
		return earlier
	}
	return column
}
