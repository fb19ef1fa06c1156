package ddl

import (
	"cmp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// columnCommand is a command of ALTER TABLE on an existing column.
type columnCommand struct {
	*pg_query.AlterTableCmd
	ordinal int
	column  *catalog.Column
	// start is from listCommandStarts.
	start int32
}

var columnCommands = map[pg_query.AlterTableType]func(*tableBuilder, columnCommand) error{
	pg_query.AlterTableType_AT_DropColumn:      (*tableBuilder).dropColumn,
	pg_query.AlterTableType_AT_ColumnDefault:   (*tableBuilder).replaceDefault,
	pg_query.AlterTableType_AT_SetNotNull:      (*tableBuilder).setNotNull,
	pg_query.AlterTableType_AT_DropNotNull:     (*tableBuilder).dropNotNull,
	pg_query.AlterTableType_AT_AlterColumnType: (*tableBuilder).changeType,
	pg_query.AlterTableType_AT_AddIdentity:     (*tableBuilder).addIdentity,
	pg_query.AlterTableType_AT_SetIdentity:     (*tableBuilder).setIdentity,
	pg_query.AlterTableType_AT_DropIdentity:    (*tableBuilder).dropIdentity,
}

func (b *tableBuilder) appendColumn(definition *pg_query.ColumnDef, ifNotExists bool) error {
	t := b.table
	if existing := t.FindColumn(definition.Colname); existing >= 0 {
		err := sqlerr.New(sqlerr.DuplicateColumn, `column "%s" of relation "%s" already exists`, definition.Colname, t.Name)
		if !ifNotExists {
			return err
		}
		b.addNotice("%s, skipping", err.Message)
		return b.checkSkippedColumn(definition, existing)
	}
	if err := b.addColumn(definition); err != nil {
		return err
	}
	ordinal := len(t.Columns) - 1
	if !t.HasPrimaryKey() {
		// The row ID stays last.
		t.Columns[ordinal-1], t.Columns[ordinal], t.PrimaryKey = t.Columns[ordinal], t.Columns[ordinal-1], []int{ordinal}
		ordinal--
	}
	column := &t.Columns[ordinal]
	if err := cmp.Or(b.refuseCheckedPersonalColumn(column), plan.ValidateTable(b.Catalog, t, b.ctx.ProgramVersion)); err != nil {
		return err
	}
	if column.Type.IsPersonal || column.Type.Kind == value.Region {
		if err := b.checkRegionColumns(); err != nil {
			return err
		}
	}
	if err := b.setDefaultOfExistingRows(column); err != nil {
		return err
	}
	if column.IsNotNull && column.MissingField == nil {
		column.IsNotNull, column.IsValidatingNotNull = false, true
	}
	isPersonal, isNull := column.Type.IsPersonal, column.MissingField == nil && column.FillExpression == ""
	keyCount := len(t.ForeignKeys)
	if err := b.addQueuedConstraints(); err != nil {
		return err
	}
	for _, sequence := range b.sequences {
		b.declaredSequences = append(b.declaredSequences, sequence.ID)
	}
	if isNull && t.CopiedFrom == 0 {
		// NULL satisfies every foreign key. An index still needs its entries.
		for i := range t.ForeignKeys[keyCount:] {
			t.ForeignKeys[keyCount+i].IsValidating = false
		}
	}
	if isPersonal {
		return b.assignSubject()
	}
	return nil
}

// checkSkippedColumn applies the personal type check to a definition that is logged and not applied.
func (b *tableBuilder) checkSkippedColumn(definition *pg_query.ColumnDef, existing int) error {
	trial := &tableBuilder{execution: b.execution, table: b.table.Clone(), tokens: b.tokens, constraints: map[pg_query.ConstrType][]constraint{}}
	trial.table.Columns, trial.table.Checks = slices.Delete(trial.table.GetVisibleColumns(), existing, existing+1), nil
	if err := trial.addColumn(definition); err != nil {
		return err
	}
	for i := range trial.constraints[pg_query.ConstrType_CONSTR_CHECK] {
		unnamed := proto.CloneOf(trial.constraints[pg_query.ConstrType_CONSTR_CHECK][i].Constraint)
		unnamed.Conname, trial.constraints[pg_query.ConstrType_CONSTR_CHECK][i].Constraint = "", unnamed
	}
	return trial.addChecks()
}

// setDefaultOfExistingRows evaluates the default of a new column once, or leaves it to each row if it is
// volatile.
func (b *tableBuilder) setDefaultOfExistingRows(column *catalog.Column) error {
	if column.Default == "" {
		return nil
	}
	// The default is volatile if it draws a random number, or fails for the lack of a gateway.
	trial := &eval.Context{Environment: b.ctx.Environment, Store: b.ctx.Store, Catalog: b.Catalog, Mode: eval.Replay}
	evaluate, err := CompileRowExpression(trial, b.table, column.Default, column.DefaultTimeZone, column.Type)
	if err != nil {
		return err
	}
	result, err := evaluate(trial)
	switch isVolatile := trial.Random != b.ctx.Random || trial.GatewayCallCount > 0 || len(b.sequences) > 0; {
	case column.Type.IsPersonal && (isVolatile || err != nil || !result.IsNull()):
		return sqlerr.NewUnsupported(`adding the personal column "%s" with a default`, column.Name)
	case isVolatile:
		column.FillExpression = column.Default
		return nil
	case err == nil && !result.IsNull():
		column.MissingField = result.AppendField(nil)
	}
	return err
}

func (b *tableBuilder) dropColumn(command columnCommand) error {
	ordinal, column := command.ordinal, *command.column
	if slices.Contains(b.table.PrimaryKey, ordinal) {
		return sqlerr.NewUnsupported(`dropping column "%s" of the primary key`, column.Name)
	}
	object, cascades := "column "+column.Name+" of table "+b.table.Name, command.Behavior == pg_query.DropBehavior_DROP_CASCADE
	if err := b.dropDependentTriggers(b.table, cascades, object, b.newColumnDependency(column.Name)); err != nil {
		return err
	}
	b.table.ForeignKeys = slices.DeleteFunc(b.table.ForeignKeys, func(key catalog.ForeignKey) bool { return slices.Contains(key.Columns, ordinal) })
	for _, index := range slices.Clone(b.table.Indexes) {
		if slices.Contains(index.ListUsedColumns(), ordinal) {
			if err := b.dropOwnIndex(index, object, cascades); err != nil {
				return err
			}
		}
	}
	t := b.table
	t.Checks = slices.DeleteFunc(t.Checks, func(check catalog.Check) bool {
		node, _ := parseExpression(check.Expression) // it has been compiled before
		return slices.Contains(b.listUsedColumns(node), column.Name)
	})
	sequence := b.Catalog.FindOwnedSequence(t, ordinal)
	if !b.ctx.IsBeforeVersion3 {
		t.RetireAttributeNumber(ordinal)
	}
	if t.Columns = slices.Delete(t.Columns, ordinal, ordinal+1); column.Type.IsPersonal {
		if t.DroppedPersonalCount++; b.ctx.ClusterVersion >= 5 {
			t.TrackedDropCount++
		}
	}
	b.shiftOrdinals(ordinal)
	if sequence == nil {
		return nil
	}
	return b.removeSequence(sequence, cascades)
}

// shiftOrdinals renumbers the references to the columns of b.table after one that has been deleted.
func (b *tableBuilder) shiftOrdinals(deleted int) {
	shift := func(ordinals []int) []int {
		ordinals = slices.Clone(ordinals)
		for i := range ordinals {
			if ordinals[i] > deleted {
				ordinals[i]--
			}
		}
		return ordinals
	}
	t := b.table
	t.PrimaryKey = shift(t.PrimaryKey)
	for i, index := range t.Indexes {
		shifted := *index
		shifted.Columns, shifted.ReadColumns, t.Indexes[i] = shift(index.Columns), shift(index.ReadColumns), &shifted
		shifted.IncludedColumns = shift(index.IncludedColumns)
	}
	for i := range t.ForeignKeys {
		t.ForeignKeys[i].Columns = shift(t.ForeignKeys[i].Columns)
	}
	b.editReferences(t, func(key *catalog.ForeignKey) { key.ParentColumns = shift(key.ParentColumns) })
}

// editReferences calls edit with each foreign key that references t, a table that the caller owns.
func (e *execution) editReferences(t *catalog.Table, edit func(*catalog.ForeignKey)) {
	children := []*catalog.Table{t}
	for _, child := range e.Catalog.ListChildren(t.ID) {
		if child.ID != t.ID {
			children = append(children, child.Clone())
			e.change.PutTable(children[len(children)-1])
		}
	}
	for _, child := range children {
		for i := range child.ForeignKeys {
			if child.ForeignKeys[i].Parent == t.ID {
				edit(&child.ForeignKeys[i])
			}
		}
	}
}

func (b *tableBuilder) refuseIdentity(column *catalog.Column) error {
	if column.Identity == "" {
		return nil
	}
	return sqlerr.New(sqlerr.SyntaxError, `column "%s" of relation "%s" is an identity column`, column.Name, b.table.Name)
}

func (b *tableBuilder) replaceDefault(command columnCommand) error {
	if command.column.Default = ""; command.Def != nil {
		command.column.Default = b.extractExpression(command.start, int32(len(b.Text)), pg_query.Token_DEFAULT)
		command.column.DefaultTimeZone = b.getTimeZoneName()
	}
	return cmp.Or(b.refuseIdentity(command.column), b.addChecks(), b.checkDefaultSequences())
}

func (b *tableBuilder) setNotNull(command columnCommand) error {
	command.column.IsValidatingNotNull = !command.column.IsNotNull
	b.warnOfNotNull(command.column)
	return nil
}

func (b *tableBuilder) dropNotNull(command columnCommand) error {
	command.column.IsNotNull, command.column.IsValidatingNotNull = false, false
	if slices.Contains(b.table.PrimaryKey, command.ordinal) {
		return sqlerr.New(sqlerr.InvalidTableDefinition, `column "%s" is in a primary key`, command.column.Name)
	}
	return b.refuseIdentity(command.column)
}
