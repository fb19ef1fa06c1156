package table

import (
	"strings"
	"unicode/utf8"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// maxFailingValueLength is the number of bytes at which PostgreSQL truncates a value of a failing row.
const maxFailingValueLength = 64

// formatValue returns v for an error message. A personal value is a reference here, and stays hidden.
func formatValue(ctx *eval.Context, v value.Value) string {
	switch {
	case v.IsNull():
		return "null"
	case v.IsReference():
		return "<personal>"
	}
	return v.FormatText(ctx.TimeZone)
}

// mayShowValues reports whether an error may quote the rows of t, which needs SELECT on it.
func (t *Table) mayShowValues(ctx *eval.Context) bool {
	return ctx.IsBeforeVersion3 || ctx.Catalog.Authorize(ctx.Role, catalog.Requirement{Table: t.Definition, Privileges: catalog.Select}) == nil
}

// formatKey returns "Key (a, b)=(1, 2)" for the given ordinals and their parallel values, or "Key" if they may not be shown.
func (t *Table) formatKey(ctx *eval.Context, ordinals []int, keyValues []value.Value) string {
	if !t.mayShowValues(ctx) {
		return "Key"
	}
	texts := make([]string, len(keyValues))
	for i, v := range keyValues {
		texts[i] = formatValue(ctx, v)
	}
	return "Key (" + strings.Join(t.Definition.GetColumnNames(ordinals), ", ") + ")=(" + strings.Join(texts, ", ") + ")"
}

// describeFailingRow adds the table and the typed row to err.
func (t *Table) describeFailingRow(ctx *eval.Context, err *sqlerr.Error, values []value.Value) *sqlerr.Error {
	if err.Table = t.Definition.Name; !t.mayShowValues(ctx) {
		return err
	}
	texts := make([]string, len(t.Definition.GetVisibleColumns()))
	for i := range texts {
		if texts[i] = formatValue(ctx, values[i]); len(texts[i]) > maxFailingValueLength {
			length := maxFailingValueLength
			for !utf8.RuneStart(texts[i][length]) {
				length--
			}
			texts[i] = texts[i][:length] + "..."
		}
	}
	return err.WithDetail("Failing row contains (%s).", strings.Join(texts, ", "))
}

func (t *Table) newNotNullViolation(ctx *eval.Context, ordinal int, values []value.Value) error {
	name := t.Definition.Columns[ordinal].Name
	err := sqlerr.New(sqlerr.NotNullViolation, `null value in column "%s" of relation "%s" violates not-null constraint`, name, t.Definition.Name)
	err.Column = name
	return ConvertStagedError(ctx, t.Definition, !t.Definition.Columns[ordinal].IsNotNull, t.describeFailingRow(ctx, err, values))
}

// NewCheckViolation returns the 23514 of a typed row that fails Definition.Checks[index].
func (t *Table) NewCheckViolation(ctx *eval.Context, index int, values []value.Value) error {
	name := t.Definition.Checks[index].Name
	err := sqlerr.New(sqlerr.CheckViolation, `new row for relation "%s" violates check constraint "%s"`, t.Definition.Name, name)
	err.Constraint = name
	return ConvertStagedError(ctx, t.Definition, t.Definition.Checks[index].IsValidating, t.describeFailingRow(ctx, err, values))
}

func (t *Table) newUniqueViolation(ctx *eval.Context, name string, ordinals []int, values []value.Value) error {
	err := sqlerr.New(sqlerr.UniqueViolation, `duplicate key value violates unique constraint "%s"`, name)
	err.Table, err.Constraint = t.Definition.Name, name
	return err.WithDetail("%s already exists.", t.formatKey(ctx, ordinals, selectColumns(values, ordinals)))
}

// newDuplicateError returns the 23505 of a backfill.
func (x *index) newDuplicateError(ctx *eval.Context, values []value.Value) error {
	err := sqlerr.New(sqlerr.UniqueViolation, `could not create unique index "%s"`, x.Name)
	err.Table, err.Constraint = x.table.Definition.Name, x.Name
	return err.WithDetail("%s is duplicated.", x.extendTable().formatKey(ctx, x.keyOrdinals, selectColumns(values, x.keyOrdinals)))
}

func (f *foreignKey) newMissingParentError(ctx *eval.Context, keyValues []value.Value) error {
	child, parent := f.child.Definition.Name, f.parent.Definition.Name
	err := sqlerr.New(sqlerr.ForeignKeyViolation, `insert or update on table "%s" violates foreign key constraint "%s"`, child, f.Name)
	err.Table, err.Constraint = child, f.Name
	return err.WithDetail(`%s is not present in table "%s".`, f.child.formatKey(ctx, f.Columns, keyValues), parent)
}

func (f *foreignKey) newStillReferencedError(ctx *eval.Context, keyValues []value.Value) error {
	child, parent := f.child.Definition.Name, f.parent.Definition.Name
	err := sqlerr.New(sqlerr.ForeignKeyViolation,
		`update or delete on table "%s" violates foreign key constraint "%s" on table "%s"`, parent, f.Name, child)
	err.Table, err.Constraint = child, f.Name
	return err.WithDetail(`%s is still referenced from table "%s".`, f.parent.formatKey(ctx, f.ParentColumns, keyValues), child)
}
