package ddl

import (
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// MayDropConstraint reports whether node is a statement that can remove a constraint, or the rows that it applies to.
func MayDropConstraint(node *pg_query.Node) bool {
	return node.GetDropStmt() != nil || node.GetTruncateStmt() != nil || slices.ContainsFunc(node.GetAlterTableStmt().GetCmds(), isDropCommand)
}

func isDropCommand(node *pg_query.Node) bool {
	return strings.HasPrefix(node.GetAlterTableCmd().Subtype.String(), "AT_Drop")
}

// runDrop calls drop, which adds and renames nothing, and keeps the pending validations that it removes.
func (e *execution) runDrop(drop func() error) error {
	before := e.Catalog
	if err := drop(); err != nil || e.ctx.IsBeforeVersion3 {
		return err
	}
	if err := e.saveChange(); err != nil {
		return err
	}
	for _, t := range before.ListPendingTables() {
		if e.dropsPendingDraws(t) {
			return t.NewUnfilledError("dropping a column")
		}
		dropped := selectDroppedConstraints(t, e.Catalog.GetTable(t.ID))
		if !dropped.HasPendingWork() {
			continue
		}
		if t.CopiedFrom != 0 || usesUnfilledColumn(dropped, t) {
			return t.NewUnfilledError("dropping a constraint")
		}
		validation := &catalog.DroppedValidation{Table: dropped}
		for _, parent := range dropped.ListValidatingParents() {
			if parent != t.ID {
				validation.Parents = append(validation.Parents, before.GetTable(parent).Clone())
				validation.Parents[len(validation.Parents)-1].ForeignKeys = nil
			}
		}
		e.change.AddDroppedValidation(validation)
	}
	return e.saveChange()
}

// dropsPendingDraws reports whether t has lost a column, or its rows, that had yet to draw from a sequence which remains.
func (e *execution) dropsPendingDraws(t *catalog.Table) bool {
	remaining := e.Catalog.GetTable(t.ID)
	return (remaining != nil || !e.ctx.IsBeforeVersion4) && slices.ContainsFunc(t.Columns, func(column catalog.Column) bool {
		return column.FillEnvironment != nil && (remaining == nil || remaining.FindColumn(column.Name) < 0) &&
			slices.ContainsFunc(column.FillEnvironment.Sequences, func(drawn catalog.Sequence) bool { return e.Catalog.FindSequence(drawn.Schema, drawn.Name) != nil })
	})
}

// selectDroppedConstraints returns t with only the pending constraints that remaining lacks. remaining is nil if the rows of t are dropped.
func selectDroppedConstraints(t, remaining *catalog.Table) *catalog.Table {
	dropped := t.Clone()
	if remaining == nil {
		remaining = &catalog.Table{}
	} else {
		dropped.CopiedFrom = 0
	}
	for ordinal, column := range t.Columns {
		remainingOrdinal := remaining.FindColumn(column.Name)
		isKept := remainingOrdinal >= 0 && remaining.Columns[remainingOrdinal].IsValidatingNotNull
		column.IsValidatingNotNull = column.IsValidatingNotNull && !isKept && !isNeverNull(column.FillExpression)
		column.IsNotNull, column.FillExpression, column.FillEnvironment = false, "", nil
		dropped.Columns[ordinal] = column
	}
	isDropped := func(name string, validity catalog.Validity) bool {
		_, kept := findConstraint(remaining, name)
		return validity.IsValidating && kept == nil
	}
	dropped.Checks = slices.DeleteFunc(dropped.Checks, func(check catalog.Check) bool { return !isDropped(check.Name, check.Validity) })
	dropped.ForeignKeys = slices.DeleteFunc(dropped.ForeignKeys, func(key catalog.ForeignKey) bool { return !isDropped(key.Name, key.Validity) })
	dropped.Indexes = slices.DeleteFunc(dropped.Indexes, func(index *catalog.Index) bool {
		return index.IsBuilding && (!index.IsUnique || remaining.FindIndex(index.ID) != nil)
	})
	return dropped
}

// isNeverNull reports whether fillExpression, which may be "", is the call of a function that generates keys.
func isNeverNull(fillExpression string) bool {
	if fillExpression == "" {
		return false
	}
	node, _ := parseExpression(fillExpression) // it has been compiled before
	_, name, _ := splitName(node.GetFuncCall().GetFuncname())
	return name == "nextval" || name == "gen_random_uuid"
}

// usesUnfilledColumn reports whether a pending constraint of dropped has a column that t, its original, has yet to fill.
func usesUnfilledColumn(dropped, t *catalog.Table) bool {
	var names []string
	for _, check := range dropped.Checks {
		node, _ := parseExpression(check.Expression) // it has been compiled before
		names = append(names, (&tableBuilder{table: t}).listUsedColumns(node)...)
	}
	for _, key := range dropped.ForeignKeys {
		names = append(names, t.GetColumnNames(key.Columns)...)
	}
	for _, index := range dropped.Indexes {
		if index.IsBuilding {
			names = append(names, t.GetColumnNames(index.ListUsedColumns())...)
		}
	}
	for ordinal, column := range t.Columns {
		if column.FillExpression != "" && (dropped.Columns[ordinal].IsValidatingNotNull || slices.Contains(names, column.Name)) {
			return true
		}
	}
	return false
}
