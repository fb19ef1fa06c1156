package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

func (e *execution) alterTable(statement *pg_query.AlterTableStmt) error {
	if len(statement.Cmds) == 1 && statement.Cmds[0].GetAlterTableCmd().Subtype == pg_query.AlterTableType_AT_ChangeOwner {
		return e.alterRelationOwner(statement)
	}
	if statement.Objtype != pg_query.ObjectType_OBJECT_TABLE {
		return sqlerr.NewUnsupported("ALTER %s", formatObjectType(statement.Objtype))
	}
	tokens, err := parser.ScanTokens(e.Text)
	if err != nil {
		return err
	}
	starts := listCommandStarts(tokens)
	for _, i := range e.orderCommands(statement.Cmds) {
		t, err := e.resolveTable(statement.Relation)
		if err != nil {
			// A skipped statement is logged, and no type check would have seen its literals.
			if statement.MissingOk && slices.ContainsFunc(tokens, isStringLiteral) {
				return sqlerr.Convert(err).WithHint("IF EXISTS cannot skip a statement that has a string literal.")
			}
			return e.reportMissing(statement.MissingOk, sqlerr.Convert(err))
		}
		if earlier := e.ctx.Catalog.GetTable(t.ID); earlier != nil && earlier.FindConversionSource() != nil && changesColumnList(statement.Cmds[i]) {
			return t.NewUnfilledError("dropping a column or changing its type")
		}
		b := &tableBuilder{execution: e, table: t.Clone(), tokens: tokens, constraints: map[pg_query.ConstrType][]constraint{}}
		b.expandStoredCheckStars()
		apply := func() error {
			if err := b.applyCommand(statement.Cmds[i].GetAlterTableCmd(), starts[i]); err != nil {
				return err
			}
			e.change.PutTable(b.table)
			return e.saveDrop()
		}
		if isDropCommand(statement.Cmds[i]) {
			err = e.runDrop(apply)
		} else {
			err = apply()
		}
		if err != nil {
			return err
		}
	}
	if altered := e.Catalog.FindTable(statement.Relation.Schemaname, statement.Relation.Relname); altered != nil && len(altered.Triggers) > 0 {
		// A new personal column changes what the functions may do with NEW and OLD.
		if err := e.validateTriggers(func(t *catalog.Table, trigger *catalog.Trigger) bool { return t == altered && !trigger.IsDisabled }); err != nil {
			return err
		}
	}
	return e.checkSubjects()
}

// The passes of ALTER TABLE, in PostgreSQL's order.
const (
	dropPass = iota
	typePass
	columnPass
	notNullPass
	indexPass
	defaultPass
	constraintPass
	lastPass
)

// orderCommands returns the indexes of commands in the order of their passes.
func (e *execution) orderCommands(commands []*pg_query.Node) []int {
	var passes [lastPass + 1][]int
	for i, node := range commands {
		pass := selectPass(node)
		if e.ctx.IsBeforeVersion3 || e.ctx.IsBeforeVersion4 && pass > columnPass {
			pass = lastPass
		}
		passes[pass] = append(passes[pass], i)
	}
	return slices.Concat(passes[:]...)
}

func selectPass(node *pg_query.Node) int {
	command := node.GetAlterTableCmd()
	if isDropCommand(node) || command.Subtype == pg_query.AlterTableType_AT_ColumnDefault && command.Def == nil {
		return dropPass
	}
	switch command.Subtype {
	case pg_query.AlterTableType_AT_AlterColumnType:
		return typePass
	case pg_query.AlterTableType_AT_AddColumn:
		return columnPass
	case pg_query.AlterTableType_AT_SetNotNull:
		return notNullPass
	case pg_query.AlterTableType_AT_ColumnDefault, pg_query.AlterTableType_AT_AddIdentity:
		return defaultPass
	case pg_query.AlterTableType_AT_AddConstraint:
		if len(command.Def.GetConstraint().Keys) > 0 {
			return indexPass
		}
		return constraintPass
	}
	return lastPass
}

func changesColumnList(node *pg_query.Node) bool {
	subtype := node.GetAlterTableCmd().Subtype
	return subtype == pg_query.AlterTableType_AT_DropColumn || subtype == pg_query.AlterTableType_AT_AlterColumnType
}

func isStringLiteral(token parser.Token) bool {
	return token.Kind == pg_query.Token_SCONST || token.Kind == pg_query.Token_USCONST
}

// listCommandStarts returns an offset at or before each command of ALTER TABLE, and after the previous.
func listCommandStarts(tokens []parser.Token) []int32 {
	starts, depth := []int32{0}, 0
	for _, token := range tokens {
		if depth += getDepthChange(token); depth == 0 && token.Kind == ',' {
			starts = append(starts, token.End)
		}
	}
	return starts
}

func getDepthChange(token parser.Token) int {
	switch token.Kind {
	case '(', '[':
		return 1
	case ')', ']':
		return -1
	}
	return 0
}

// applyCommand edits b.table. start is from listCommandStarts.
func (b *tableBuilder) applyCommand(command *pg_query.AlterTableCmd, start int32) error {
	cascades := command.Behavior == pg_query.DropBehavior_DROP_CASCADE
	switch command.Subtype {
	case pg_query.AlterTableType_AT_AddColumn:
		return b.appendColumn(command.Def.GetColumnDef(), command.MissingOk)
	case pg_query.AlterTableType_AT_AddConstraint:
		if err := b.addElement(command.Def); err != nil {
			return err
		}
		return b.addQueuedConstraints()
	case pg_query.AlterTableType_AT_DropConstraint:
		return b.dropConstraint(command.Name, command.MissingOk, cascades)
	case pg_query.AlterTableType_AT_ValidateConstraint:
		return b.validateConstraint(command.Name)
	case pg_query.AlterTableType_AT_DisableTrigAll, pg_query.AlterTableType_AT_EnableTrigAll:
		b.table.SkipsForeignKeys = command.Subtype == pg_query.AlterTableType_AT_DisableTrigAll
		if b.table.SkipsForeignKeys && b.ctx.ClusterVersion >= 5 {
			b.table.DisablingCount++
		}
		return b.setTriggersDisabled("", b.table.SkipsForeignKeys)
	case pg_query.AlterTableType_AT_DisableTrig, pg_query.AlterTableType_AT_DisableTrigUser:
		return b.setTriggersDisabled(command.Name, true)
	case pg_query.AlterTableType_AT_EnableTrig, pg_query.AlterTableType_AT_EnableTrigUser:
		return b.setTriggersDisabled(command.Name, false)
	case pg_query.AlterTableType_AT_AlterConstraint:
		return b.alterForeignKey(command.Def.GetConstraint())
	case pg_query.AlterTableType_AT_SetRelOptions, pg_query.AlterTableType_AT_ResetRelOptions:
		return checkStorageParameters(command.Def.GetList().GetItems())
	}
	alter := columnCommands[command.Subtype]
	if alter == nil {
		return sqlerr.NewUnsupported("the ALTER TABLE action %s", strings.TrimPrefix(command.Subtype.String(), "AT_"))
	}
	ordinal, err := b.table.ResolveColumn(command.Name)
	if err != nil {
		return b.reportMissing(command.MissingOk && command.Subtype == pg_query.AlterTableType_AT_DropColumn, sqlerr.Convert(err))
	}
	return alter(b, columnCommand{command, ordinal, &b.table.Columns[ordinal], start})
}

// addQueuedConstraints adds the queued sequences and constraints to an existing table.
func (b *tableBuilder) addQueuedConstraints() error {
	changesSubject := len(b.constraints[pg_query.ConstrType_CONSTR_FOREIGN]) > 0
	for _, step := range []func() error{b.addSequences, b.replaceRowID, b.addChecks, b.addUniqueConstraints, b.addForeignKeys} {
		if err := step(); err != nil {
			return err
		}
	}
	if changesSubject {
		return b.assignSubject()
	}
	return nil
}

// replaceRowID gives a table without a primary key the queued one, if there is one. The rows get new
// keys, and so are copied to a new relation.
func (b *tableBuilder) replaceRowID() error {
	t := b.table
	if len(b.constraints[pg_query.ConstrType_CONSTR_PRIMARY]) == 0 {
		return nil
	}
	if t.HasPrimaryKey() {
		return newMultipleKeysError(t)
	}
	if t.FindConversionSource() != nil {
		return t.NewUnfilledError("adding a primary key")
	}
	if !b.isEmpty(t) {
		t.CopiedFrom = t.ID
	}
	if !b.ctx.IsBeforeVersion3 {
		t.KeylessID = t.ID
	}
	home := t.Home
	t.Columns = t.GetVisibleColumns()
	err := b.addPrimaryKey()
	t.Home = home
	for _, index := range t.Indexes {
		err = cmp.Or(err, checkHomePrefix(t, index))
	}
	for i := range t.ForeignKeys {
		if key := &t.ForeignKeys[i]; err == nil && key.Parent != t.ID {
			err = b.classifyKey(key)
		}
	}
	if err != nil {
		return err
	}
	return b.replaceStorage(t)
}

func (b *tableBuilder) newMissingConstraintError(name string) *sqlerr.Error {
	return sqlerr.New(sqlerr.UndefinedObject, `constraint "%s" of relation "%s" does not exist`, name, b.table.Name)
}

func (b *tableBuilder) dropConstraint(name string, isMissingAllowed, cascades bool) error {
	t := b.table
	switch index := findIndexByName(t, name); {
	case name == t.PrimaryKeyName:
		return sqlerr.NewUnsupported("dropping a primary key")
	case index != nil && index.IsConstraint:
		return b.dropOwnIndex(index, "constraint "+name+" on table "+t.Name, cascades)
	case index != nil || !b.hasConstraint(name):
		return b.reportMissing(isMissingAllowed, b.newMissingConstraintError(name))
	}
	t.Checks = slices.DeleteFunc(t.Checks, func(check catalog.Check) bool { return check.Name == name })
	t.ForeignKeys = slices.DeleteFunc(t.ForeignKeys, func(key catalog.ForeignKey) bool { return key.Name == name })
	return nil
}

// dropOwnIndex removes index from b.table, with the foreign keys that reference it if cascades is set.
// It first saves b.table, and then reloads it. object is what the statement drops.
func (b *tableBuilder) dropOwnIndex(index *catalog.Index, object string, cascades bool) error {
	id := b.table.ID
	b.change.PutTable(b.table)
	err := b.saveChange()
	if err == nil {
		err = b.dropForeignKeys(cascades, object, id, func(_ *catalog.Table, key catalog.ForeignKey) bool { return key.ParentIndex == index.ID })
	}
	if err != nil {
		return err
	}
	b.table = b.removeIndex(b.Catalog.GetIndex(index.ID))
	return b.deleteGlobalRows(b.table, index.ID)
}

// findConstraint returns the name and the validity of a CHECK or FOREIGN KEY of t, or nil for both.
func findConstraint(t *catalog.Table, name string) (*string, *catalog.Validity) {
	for i := range t.Checks {
		if check := &t.Checks[i]; check.Name == name {
			return &check.Name, &check.Validity
		}
	}
	for i := range t.ForeignKeys {
		if key := &t.ForeignKeys[i]; key.Name == name {
			return &key.Name, &key.Validity
		}
	}
	return nil, nil
}

func (b *tableBuilder) validateConstraint(name string) error {
	_, validity := findConstraint(b.table, name)
	switch {
	case validity == nil && b.hasConstraint(name):
		return sqlerr.New(sqlerr.WrongObjectType, `constraint "%s" of relation "%s" is not a foreign key or check constraint`, name, b.table.Name)
	case validity == nil:
		return b.newMissingConstraintError(name)
	case validity.IsNotValid:
		*validity = catalog.Validity{IsValidating: true}
	}
	return nil
}

func (c constraint) getValidity() catalog.Validity {
	return catalog.Validity{IsValidating: !c.SkipValidation, IsNotValid: c.SkipValidation}
}

// storageParameters lists the prefixes of PostgreSQL's parameters for tables and B-trees. They tune a
// storage that Domicile does not have, so it ignores them.
var storageParameters = strings.Fields(`fillfactor autovacuum_ vacuum_ toast_tuple_target parallel_workers
	log_autovacuum_min_duration user_catalog_table deduplicate_items`)

func checkStorageParameters(options []*pg_query.Node) error {
	for _, option := range options {
		name := option.GetDefElem().GetDefname()
		if !slices.ContainsFunc(storageParameters, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			return sqlerr.New(sqlerr.InvalidParameterValue, `unrecognized parameter "%s"`, name)
		}
	}
	return nil
}
