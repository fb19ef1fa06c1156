package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// changeType implements ALTER COLUMN TYPE.
func (b *tableBuilder) changeType(command columnCommand) error {
	definition, from := command.Def.GetColumnDef(), command.column.Type
	to, err := b.resolveType(definition.TypeName)
	if err != nil {
		return err
	}
	err = refuseClauses(
		clause{from.IsPersonal != to.IsPersonal, "changing whether a column is personal"},
		clause{slices.ContainsFunc(b.table.Triggers, b.newColumnDependency(command.Name)), "changing the type of a column that a trigger definition uses"},
		clause{definition.CollClause != nil, "COLLATE in a column definition"},
		clause{command.column.ConvertedFrom != nil, "changing the type of a column twice in one statement"},
	)
	gainsPrecision := from != to && to.Kind == value.Numeric && to.Modifier != 0
	if err == nil && (!isWiderType(from, to) || gainsPrecision && b.ctx.IsBeforeVersion4 || !b.isOwnValue(definition.RawDefault, command.Name, to)) {
		err = b.convertColumn(command, to)
	}
	if err != nil {
		return err
	}
	command.column.Type = to
	switch {
	case b.ctx.ClusterVersion < 5 || from.Kind == to.Kind && !from.Kind.HasEnum():
	case command.column.ConvertedFrom != nil:
		if err := b.keepLiteralTypes(command.ordinal, from); err != nil {
			return err
		}
	case from.Kind.IsInteger():
		b.revalidateWidenedChecks(command.Name)
	}
	if sequence := b.Catalog.FindOwnedSequence(b.table, command.ordinal); sequence != nil && command.column.Identity != "" {
		widened := *sequence
		setSequenceKind(&widened, to.Kind)
		b.change.PutSequence(&widened)
	}
	return cmp.Or(b.addChecks(), b.rebuildIndexes(command.ordinal, from != to))
}

// isWiderType reports whether to has all values of from, in the same encoding.
func isWiderType(from, to value.Type) bool {
	if from.Kind == value.Numeric && to.Kind == value.Numeric && to.Modifier != 0 {
		fromPrecision, fromScale := from.GetPrecisionAndScale()
		toPrecision, toScale := to.GetPrecisionAndScale()
		return from.Modifier != 0 && fromScale == toScale && fromPrecision <= toPrecision
	}
	isString := func(kind value.Kind) bool { return kind == value.Text || kind == value.Varchar }
	return from == to || from.Kind.IsInteger() && to.Kind.IsInteger() && from.Kind < to.Kind || from.Kind == value.Numeric && to.Kind == value.Numeric ||
		isString(from.Kind) && isString(to.Kind) && (to.Modifier == 0 || from.Modifier != 0 && to.Modifier >= from.Modifier)
}

// isOwnValue reports whether the expression of USING is absent, or is the column with at most a cast to target.
func (e *execution) isOwnValue(node *pg_query.Node, column string, target value.Type) bool {
	if cast := node.GetTypeCast(); cast != nil {
		if castType, err := e.resolveType(cast.TypeName); err == nil && castType == target {
			node = cast.Arg
		}
	}
	return node == nil || slices.Equal(getStrings(node.GetColumnRef().GetFields()), []string{column})
}

// convertColumn moves the column to a new field, which the existing rows have yet to receive. Their old field stays as it is,
// so the change can be discarded.
func (b *tableBuilder) convertColumn(command columnCommand, to value.Type) error {
	t, column, previous := b.table, command.column, *command.column
	if err := cmp.Or(b.refuseConversion(command.ordinal, to), checkColumnKind(column.Name, to)); err != nil {
		return err
	}
	if earlier := b.ctx.Catalog.GetTable(t.ID); earlier == nil || earlier.HasPendingRewrite() {
		return t.NewUnfilledError("changing the type of a column")
	}
	if column.Default != "" && !strings.EqualFold(column.Default, "null") && !b.canCastDefault(column, to) {
		return sqlerr.New(sqlerr.DatatypeMismatch, `default for column "%s" cannot be cast automatically to type %s`, column.Name, to)
	}
	text := parser.FormatName(column.Name)
	if command.Def.GetColumnDef().RawDefault != nil {
		text = b.extractExpression(command.start, int32(len(b.Text)), pg_query.Token_USING)
	}
	source := cmp.Or(t.FindConversionSource(), t)
	if _, err := b.listSharedOrdinals(source, text, "a USING expression"); err != nil {
		return err
	}
	if err := plan.CheckConversion(b.Catalog, source, text, b.getTimeZoneName(), plan.Column{Name: column.Name, Type: to}); err != nil {
		return err
	}
	column.ConvertedFrom, column.FillExpression, column.Field, column.MissingField = &previous, text, t.FieldCount, nil
	t.FieldCount++
	for i, check := range t.Checks {
		node, _ := parseExpression(check.Expression) // it has been compiled before
		if !check.IsNotValid && slices.Contains(b.listUsedColumns(node), column.Name) {
			t.Checks[i].IsValidating = true
		}
	}
	var err error
	column.FillEnvironment, err = b.captureEnvironment(text, to)
	return err
}

// canCastDefault reports whether the default of column can be assigned to the type to. As in PostgreSQL, that depends on the type of
// its expression, which for a string literal is that of the column.
func (b *tableBuilder) canCastDefault(column *catalog.Column, to value.Type) bool {
	from := column.Type
	if b.ctx.ClusterVersion >= 5 {
		if typ, err := plan.InferDefaultType(b.Catalog, column); err == nil && typ.Kind != value.Unknown {
			from = typ
		}
	}
	return builtin.CanCast(from, to, builtin.Assignment)
}

// refuseConversion returns 0A000 if other rows, or the home's keyed hashes, depend on the values or the field of the column.
func (b *tableBuilder) refuseConversion(ordinal int, to value.Type) error {
	t := b.table
	isInForeignKey := false
	for _, child := range append(slices.Clone(b.Catalog.ListChildren(t.ID)), t) {
		isInForeignKey = isInForeignKey || slices.ContainsFunc(child.ForeignKeys, func(key catalog.ForeignKey) bool {
			return child == t && slices.Contains(key.Columns, ordinal) || key.Parent == t.ID && slices.Contains(key.ParentColumns, ordinal)
		})
	}
	conversion := fmt.Sprintf(" from %s to %s", t.Columns[ordinal].Type, to)
	return refuseClauses(
		clause{b.ctx.IsBeforeVersion4, "changing the type of a column" + conversion},
		clause{to.IsPersonal, "converting a personal column" + conversion},
		clause{to.Kind == value.Region, "converting a column" + conversion},
		clause{slices.Contains(t.PrimaryKey, ordinal) || isInForeignKey, "converting a column of a primary or foreign key" + conversion},
		clause{b.Catalog.FindOwnedSequence(t, ordinal) != nil, "converting a column that owns a sequence" + conversion},
		clause{slices.ContainsFunc(t.Indexes, func(index *catalog.Index) bool { return index.IsPersonal && slices.Contains(index.Columns, ordinal) }),
			"converting a column of a personal index" + conversion},
	)
}

// rebuildIndexes gives new storage to the indexes whose entries change with the type of the column.
func (b *tableBuilder) rebuildIndexes(ordinal int, hasNewType bool) error {
	t := b.table
	for i, index := range t.Indexes {
		if !slices.Contains(index.ListUsedColumns(), ordinal) || t.Columns[ordinal].ConvertedFrom == nil && (!hasNewType || !slices.Contains(index.ReadColumns, ordinal)) {
			continue
		}
		rebuilt := *index
		rebuilt.ID, rebuilt.IsBuilding, rebuilt.Keys, t.Indexes[i] = b.change.AllocateID(), true, slices.Clone(index.Keys), &rebuilt
		if err := cmp.Or(b.checkIndexExpressions(t, &rebuilt), checkIndexable(t, index.Columns), b.deleteGlobalRows(t, index.ID)); err != nil {
			return err
		}
	}
	return nil
}

// MayNeedCurrentRows reports whether node drops, renames or changes the type of something, which the pending rewrite of a table may have to precede.
func MayNeedCurrentRows(node *pg_query.Node) bool {
	return MayDropConstraint(node) || node.GetRenameStmt() != nil || slices.ContainsFunc(node.GetAlterTableStmt().GetCmds(), changesColumnList)
}
