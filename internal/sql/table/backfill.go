package table

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A step over existing rows ends after a number of rows, or once it has read or written maxStepBytes.
const (
	// BackfillRowCount applies while an index is building. A write that changes one of these rows' entries
	// meanwhile makes the step start again.
	BackfillRowCount = 500
	stepRowCount     = 4096
	maxStepBytes     = 8 << 20
)

// Completion does the pending work of a table (see catalog.Table.HasPendingWork) on its existing rows.
type Completion struct {
	Table *Table
	// Unstaged, unless it is nil, describes the rows if the change is discarded. It may have columns that Table has dropped.
	Unstaged *catalog.Table
	// Check must accept every row for a constraint that is not validating.
	Check Check
	// Fill sets the columns of values that have a FillExpression, which reads previous. It is nil if there are none.
	Fill func(previous, values []value.Value) error
	// conversionSource decodes previous. It is nil without a change of type.
	conversionSource *Table
}

// RunStep completes some rows of home. after is nil at first, and then the previous result; a nil
// result means that the home is complete. Writers may run between steps if they enforce the pending
// constraints and indexes. A personal index can be built only at a gateway of home, unless the rows
// have no values to index.
func (c *Completion) RunStep(ctx *eval.Context, home txn.Home, after []byte) ([]byte, error) {
	t, source := c.Table, c.Table
	if t.Definition.CopiedFrom != 0 {
		// The old rows have the same fields, and none of them is the home.
		previous := t.Definition.Clone()
		previous.ID, previous.Kind = previous.CopiedFrom, catalog.HomedInRegion
		source = newTable(previous)
	}
	if previous := t.Definition.FindConversionSource(); previous != nil {
		c.conversionSource = newTable(previous)
	}
	var flags kv.Flags
	rowCount := stepRowCount
	for _, x := range t.indexes {
		if x.IsBuilding && source == t {
			rowCount = BackfillRowCount
		}
		if x.IsBuilding && x.IsPersonal && home == ctx.Home {
			flags = kv.WithPersonal
		}
	}
	var unstaged *Table
	if c.Unstaged != nil && ctx.ClusterVersion >= 5 {
		unstaged = newTable(c.Unstaged)
	}
	return source.visitStep(ctx, home, after, flags, rowCount, func(stored Stored) error {
		if unstaged != nil {
			// A row that gains a field no longer ends before those of the dropped columns, and so must store their defaults.
			stored.Row = unstaged.padRow(stored.Row)
		}
		return c.completeRow(ctx, image{stored, source.decodeAll(ctx, stored)})
	})
}

// visitStep visits about rowCount rows after a cursor, and returns the next cursor or nil.
func (t *Table) visitStep(ctx *eval.Context, home txn.Home, after []byte, flags kv.Flags, rowCount int, visit func(Stored) error) ([]byte, error) {
	return visitFirstRows(ctx, BuildRemainingSpan(home, t.Definition.ID, after), flags, rowCount, visit)
}

// BuildRemainingSpan returns the rows of the table id in home that follow a cursor of Completion.RunStep.
func BuildRemainingSpan(home txn.Home, id txn.RelationID, after []byte) txn.Span {
	span := txn.NewPrefixSpan(txn.NewKey(home, id))
	if len(after) > 0 {
		span.Start = append(span.Start, after...).GetSuccessor()
	}
	return span
}

// visitFirstRows is visitStep for the rows in span, which lies in one table and home.
func visitFirstRows(ctx *eval.Context, span txn.Span, flags kv.Flags, rowCount int, visit func(Stored) error) (endCursor []byte, err error) {
	// No writer runs during the pass over a global table.
	if span.Start.GetHome() != txn.Global && !ctx.IsVersion1 {
		lastKey, err := chooseLastKey(ctx, span, rowCount)
		if err != nil {
			return nil, err
		}
		if len(lastKey) > 0 {
			span.End, endCursor = lastKey.GetSuccessor(), lastKey[txn.KeyPrefixLength:]
		}
		rowCount *= 2 // room for the rows that writers insert before lastKey
	}
	rows, err := collectRows(ctx, span, flags, rowCount)
	if err != nil {
		return nil, err
	}
	maxWrittenBytes := ctx.WrittenBytes + maxStepBytes
	for i, stored := range rows {
		if err := visit(stored); err != nil {
			return nil, err
		}
		if cursor := stored.Key[txn.KeyPrefixLength:]; len(cursor) > 0 && (i+1 == rowCount || ctx.WrittenBytes > maxWrittenBytes) {
			return cursor, nil
		}
	}
	return endCursor, nil
}

var lastKeySite = eval.NewSite("last key of a step")

// chooseLastKey returns the key of row number rowCount of span or of the row that completes maxStepBytes, whichever
// comes first, or an empty key if span ends before both. The first reconnaissance decides, and the memo carries the key
// to all retries and replays. Otherwise each concurrent deletion would bring another row, and another write, into the step.
func chooseLastKey(ctx *eval.Context, span txn.Span, rowCount int) (txn.Key, error) {
	lastKey, err := ctx.Compute(lastKeySite, []value.Value{value.NewBytea(span.Start)}, func() (eval.Outcome, error) {
		var outcome eval.Outcome
		var visitedCount, byteCount int
		err := ctx.Store.Scan(span, kv.Untracked|kv.WithPersonal, func(key txn.Key, encoded row.Row) (bool, error) {
			visitedCount, byteCount = visitedCount+1, byteCount+len(encoded)
			for reference := range encoded.IterateReferences() {
				data, _ := ctx.Store.Resolve(reference)
				byteCount += len(data)
			}
			isLast := visitedCount >= rowCount || byteCount >= maxStepBytes
			if isLast {
				outcome.Disclosed = value.NewBytea(bytes.Clone(key))
			}
			return !isLast, ctx.ChargeRow()
		})
		return outcome, err
	})
	return lastKey.GetBytes(), err
}

func (c *Completion) completeRow(ctx *eval.Context, current image) (err error) {
	t := c.Table
	if c.Fill != nil {
		var previous []value.Value
		if c.conversionSource != nil {
			// The default of the old field must be stored too, since the row no longer ends before that field.
			current.Row = t.padRow(c.conversionSource.padRow(current.Row))
			previous = c.conversionSource.decodeAll(ctx, current.Stored)
		}
		if err := c.Fill(previous, current.values); err != nil {
			return err
		}
	}
	if err := c.validateRow(ctx, current.values); err != nil {
		return err
	}
	if t.Definition.CopiedFrom != 0 {
		// The Writer is not finished, since validateRow has checked the foreign keys that are new.
		writer := t.NewWriter(ctx, c.Check)
		copied, err := writer.Insert(current.values)
		// A change feed sends a table that the transaction has created with its final keys.
		if err != nil || ctx.ClusterVersion < 5 || t.Definition.CreatedAt == ctx.Now {
			return err
		}
		// It decides by the publications of the commit, which only a homed record knows.
		if list := &ctx.RowChanges; list.StagedCatalog != nil && list.CommitError == nil {
			list.CommitError = list.StagedCatalog.CheckRowMove(t.Definition, current.Key, copied.Key, ctx.GetWorld())
		}
		return ctx.Catalog.CheckRowMove(t.Definition, current.Key, copied.Key, ctx.GetWorld())
	}
	// The change may yet be discarded, so the other fields stay as they are, those of dropped columns too.
	if current.Row = t.padRow(current.Row); c.Fill != nil {
		for ordinal, column := range t.Definition.Columns {
			if column.FillExpression != "" {
				current.Row = replaceField(current.Row, column.Field, current.values[ordinal])
			}
		}
		if err := putRow(ctx, current.Key, current.Row); err != nil {
			return err
		}
	}
	for _, x := range t.indexes {
		if !x.IsBuilding {
			continue
		}
		if err := x.backfillRow(ctx, &current); sqlerr.HasCode(err, sqlerr.UniqueViolation) {
			values, _, _ := x.extendRow(ctx, current.values) // backfillRow has evaluated the same
			return x.newDuplicateError(ctx, values)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (c *Completion) validateRow(ctx *eval.Context, values []value.Value) error {
	definition := c.Table.Definition
	for _, ordinal := range c.Table.notNullColumns {
		if name := definition.Columns[ordinal].Name; values[ordinal].IsNull() && !c.Table.mayBeErased(ctx, ordinal) {
			err := sqlerr.New(sqlerr.NotNullViolation, `column "%s" of relation "%s" contains null values`, name, definition.Name)
			err.Table, err.Column = definition.Name, name
			return err
		}
	}
	for i, check := range definition.Checks {
		if isSatisfied, err := c.Check(i, values, nil); err != nil {
			return err
		} else if !isSatisfied {
			err := sqlerr.New(sqlerr.CheckViolation, `check constraint "%s" of relation "%s" is violated by some row`, check.Name, definition.Name)
			err.Table, err.Constraint = definition.Name, check.Name
			return err
		}
	}
	for _, f := range c.Table.parentKeys {
		if !f.IsValidating || hasNull(values, f.Columns) {
			continue
		}
		keyValues := selectColumns(values, f.Columns)
		if exists, err := f.hasParent(ctx, keyValues); err != nil {
			return err
		} else if !exists {
			return f.newMissingParentError(ctx, keyValues)
		}
	}
	return nil
}

// backfillRow is idempotent. It sets the hidden field of current.Row.
func (x *index) backfillRow(ctx *eval.Context, current *image) error {
	if !x.IsPersonal {
		e, err := x.buildEntry(ctx, current.Key.GetHome(), current.values)
		if err != nil || e.key == nil {
			return err
		}
		if !ctx.IsVersion1 {
			// An entry that a writer has added is only read, so the step's writes do not follow the writers'.
			if existing, err := ctx.Store.Get(e.key, kv.ExpectAbsent); err != nil || bytes.Equal(existing, e.row) {
				return err
			}
		}
		return x.addEntry(ctx, e)
	}
	previous := current.Row
	if _, hasEntry := x.getBucket(previous); hasEntry {
		return nil
	}
	if err := x.addPersonalEntry(ctx, current); err != nil || bytes.Equal(current.Row, previous) {
		return err
	}
	return putRow(ctx, current.Key, current.Row)
}

// ClearDroppedFields rewrites those of the first rows in span that refer to a value of a dropped personal column,
// which makes it an overwritten value. It returns a cursor like that of Completion.RunStep, or nil at the end of span.
func ClearDroppedFields(ctx *eval.Context, definition *catalog.Table, span txn.Span) ([]byte, error) {
	fields := FindDroppedFields(definition)
	return visitFirstRows(ctx, span, 0, BackfillRowCount, func(stored Stored) error { return fields.clearRow(ctx, stored) })
}

// DroppedFields lists the fields of a table's rows that belong to no column.
type DroppedFields []int

// FindDroppedFields returns those of definition.
func FindDroppedFields(definition *catalog.Table) (fields DroppedFields) {
	for field, ordinal := range newTable(definition).fieldColumns {
		if ordinal == nullField {
			fields = append(fields, field)
		}
	}
	return fields
}

// HasReferenceInColumn reports whether stored, a row of definition, has reference outside its dropped fields.
func HasReferenceInColumn(definition *catalog.Table, stored row.Row, reference txn.Reference) bool {
	return slices.ContainsFunc(definition.Columns, func(column catalog.Column) bool {
		if !column.Type.IsPersonal {
			return false
		}
		field := getField(stored, column.Field)
		return field.Tag == row.TagReference && field.Reference == reference
	})
}

// HasValues reports whether stored refers to a personal value in one of f.
func (f DroppedFields) HasValues(stored row.Row) bool {
	return slices.ContainsFunc(f, func(field int) bool { return getField(stored, field).Tag == row.TagReference })
}

// ClearRows is ClearDroppedFields for the rows at keys, which may be absent.
func (f DroppedFields) ClearRows(ctx *eval.Context, keys []txn.Key) error {
	for _, key := range keys {
		encoded, err := getRow(ctx, key, 0)
		if err == nil {
			err = f.clearRow(ctx, Stored{key, encoded})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// removalMark replaces the reference in a dropped field. A statement writes NULL there, so a change feed can tell the two apart.
var removalMark = value.NewInt(0)

// IsValueRemoval reports whether next is previous without some values of dropped personal columns, and no statement has written it.
func IsValueRemoval(previous, next row.Row) (isRemoval bool) {
	for len(previous) > 0 && len(next) > 0 {
		var previousField, nextField row.Row
		previousField, previous = splitField(previous)
		if nextField, next = splitField(next); bytes.Equal(previousField, nextField) {
			continue
		}
		if isRemoval = previousField.HasReference() && bytes.Equal(nextField, removalMark.AppendField(nil)); !isRemoval {
			return false
		}
	}
	return isRemoval && len(previous) == len(next)
}

func (f DroppedFields) clearRow(ctx *eval.Context, stored Stored) error {
	cleared, replacement := stored.Row, value.Null
	if ctx.ClusterVersion >= 5 {
		replacement = removalMark
	}
	for _, field := range f {
		if getField(cleared, field).Tag == row.TagReference {
			cleared = replaceField(cleared, field, replacement)
		}
	}
	if bytes.Equal(cleared, stored.Row) {
		return nil
	}
	return putRow(ctx, stored.Key, cleared)
}
