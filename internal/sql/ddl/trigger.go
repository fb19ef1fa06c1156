package ddl

import (
	"cmp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

const invalidObjectDefinition sqlerr.Code = "42P17"

// The bits of CreateTrigStmt.Timing and CreateTrigStmt.Events that catalog.TriggerEvents lacks.
const beforeTiming, truncateEvent, insteadTiming = 1 << 1, 1 << 5, 1 << 6

func (e *execution) createTrigger(statement *pg_query.CreateTrigStmt) error {
	err := refuseClauses(
		clause{e.ctx.IsBeforeVersion4, "CREATE TRIGGER"},
		clause{statement.Isconstraint, "a constraint trigger"},
		clause{statement.Timing&insteadTiming != 0, "an INSTEAD OF trigger"},
		clause{!statement.Row || statement.Events&truncateEvent != 0, "a statement-level trigger"},
		clause{len(statement.TransitionRels) > 0, "REFERENCING in a trigger"},
	)
	if err != nil {
		return err
	}
	t, err := e.resolveTable(statement.Relation)
	if err != nil {
		return err
	}
	b := &tableBuilder{execution: e, table: t.Clone()}
	trigger := catalog.Trigger{
		Name: statement.Trigname, IsBefore: statement.Timing&beforeTiming != 0, Events: catalog.TriggerEvents(statement.Events),
		UpdateColumns: getStrings(statement.Columns), Arguments: getStrings(statement.Args),
	}
	if err := cmp.Or(b.setTriggerCondition(&trigger, statement.WhenClause), e.setTriggerFunction(&trigger, statement.Funcname)); err != nil {
		return err
	}
	for i, name := range trigger.UpdateColumns {
		if _, err := t.ResolveColumn(name); err != nil {
			return err
		} else if slices.Contains(trigger.UpdateColumns[:i], name) {
			return sqlerr.New(sqlerr.DuplicateColumn, `column "%s" specified more than once`, name)
		}
	}
	if index := t.FindTrigger(trigger.Name); index >= 0 && statement.Replace {
		trigger.Comment, b.table.Triggers = t.Triggers[index].Comment, slices.Delete(b.table.Triggers, index, index+1)
	}
	if err := cmp.Or(addTrigger(b.table, trigger), e.saveTable(b.table)); err != nil {
		return err
	}
	return e.validateTriggers(func(owner *catalog.Table, other *catalog.Trigger) bool {
		return owner.ID == t.ID && other.Name == trigger.Name
	})
}

func (e *execution) saveTable(t *catalog.Table) error {
	e.change.PutTable(t)
	return e.saveChange()
}

// addTrigger keeps t.Triggers sorted.
func addTrigger(t *catalog.Table, trigger catalog.Trigger) error {
	if t.FindTrigger(trigger.Name) >= 0 {
		return sqlerr.New(sqlerr.DuplicateObject, `trigger "%s" for relation "%s" already exists`, trigger.Name, t.Name)
	}
	t.Triggers = append(t.Triggers, trigger)
	slices.SortFunc(t.Triggers, func(a, b catalog.Trigger) int { return cmp.Compare(a.Name, b.Name) })
	return nil
}

func (e *execution) setTriggerFunction(trigger *catalog.Trigger, nameParts []*pg_query.Node) error {
	schema, name, err := splitName(nameParts)
	switch function := e.Catalog.FindRoutine(schema, name); {
	case err != nil:
		return err
	case function == nil && slices.Contains([]string{"suppress_redundant_updates_trigger", "tsvector_update_trigger", "tsvector_update_trigger_column"}, name):
		return sqlerr.NewUnsupported("function %s", name)
	case function == nil || len(function.ListInputs()) > 0:
		return sqlerr.New(sqlerr.UndefinedFunction, "function %s() does not exist", name)
	case !function.IsTrigger:
		return sqlerr.New(invalidObjectDefinition, "function %s must return type trigger", name)
	default:
		trigger.FunctionSchema, trigger.FunctionName = function.Schema, function.Name
		return nil
	}
}

func (b *tableBuilder) setTriggerCondition(trigger *catalog.Trigger, condition *pg_query.Node) (err error) {
	if condition == nil {
		return nil
	}
	if b.tokens, err = parser.ScanTokens(b.Text); err != nil {
		return err
	}
	// WHEN is a reserved word, so its first occurrence starts the clause.
	keyword := b.tokens[slices.IndexFunc(b.tokens, func(token parser.Token) bool { return token.Kind == pg_query.Token_WHEN })]
	trigger.Condition, trigger.TimeZone = b.extractExpression(keyword.Start, int32(len(b.Text)), '('), b.getTimeZoneName()
	if b.ctx.ClusterVersion >= 5 {
		trigger.Condition = expandRowStars(trigger.Condition, b.table, map[string]string{"old": "old.", "new": "new."})
	}
	trigger.ClusterVersion = b.Catalog.GetDefinitionVersion()
	var hasSubquery, readsOld, readsNew bool
	parser.Walk(condition, func(message proto.Message) bool {
		if reference, isColumn := message.(*pg_query.ColumnRef); isColumn {
			record := reference.Fields[0].GetString_().GetSval()
			readsOld, readsNew = readsOld || record == "old", readsNew || record == "new"
		}
		_, isSubquery := message.(*pg_query.SubLink)
		hasSubquery = hasSubquery || isSubquery
		return true
	})
	switch {
	case hasSubquery:
		return sqlerr.New(sqlerr.FeatureNotSupported, "cannot use subquery in trigger WHEN condition")
	case readsOld && trigger.Events&catalog.InsertEvent != 0:
		return sqlerr.New(invalidObjectDefinition, "INSERT trigger's WHEN condition cannot reference OLD values")
	case readsNew && trigger.Events&catalog.DeleteEvent != 0:
		return sqlerr.New(invalidObjectDefinition, "DELETE trigger's WHEN condition cannot reference NEW values")
	}
	return nil
}

// validateTriggers compiles the selected triggers of e.Catalog, which applies the personal type check to their functions.
func (e *execution) validateTriggers(isSelected func(*catalog.Table, *catalog.Trigger) bool) error {
	for _, t := range e.Catalog.ListTables() {
		for i := range t.Triggers {
			if !isSelected(t, &t.Triggers[i]) {
				continue
			}
			const triggerCost = 64 // in visits of a table
			e.ctx.DefinitionCount += triggerCost
			if err := e.ValidateTrigger(e.Catalog, t, &t.Triggers[i]); err != nil {
				return err
			}
		}
	}
	return nil
}

// resolveTrigger returns the index of the named trigger of t.
func resolveTrigger(t *catalog.Table, name string) (int, error) {
	if index := t.FindTrigger(name); index >= 0 {
		return index, nil
	}
	return 0, sqlerr.New(sqlerr.UndefinedObject, `trigger "%s" for table "%s" does not exist`, name, t.Name)
}

func (e *execution) dropTrigger(statement *pg_query.DropStmt) error {
	parts := listNameParts(statement.Objects[0])
	schema, name, err := splitName(parts[:len(parts)-1])
	if err != nil {
		return err
	}
	t, err := e.Catalog.ResolveTable(schema, name)
	var index int
	if err == nil {
		index, err = resolveTrigger(t, parts[len(parts)-1].GetString_().GetSval())
	}
	if err != nil {
		return e.reportMissing(statement.MissingOk, sqlerr.Convert(err))
	}
	t = t.Clone()
	t.Triggers = slices.Delete(t.Triggers, index, index+1)
	return e.saveTable(t)
}

// dropDependentTriggers removes the triggers of t, which the caller owns, that depend on object. It fails if there is one and cascades is not set.
func (e *execution) dropDependentTriggers(t *catalog.Table, cascades bool, object string, depends func(catalog.Trigger) bool) error {
	for _, trigger := range t.Triggers {
		if depends(trigger) && !cascades {
			return sqlerr.New(sqlerr.DependentObjectsStillExist, "cannot drop %s because other objects depend on it", object).
				WithDetail("trigger %s on table %s depends on %s", trigger.Name, t.Name, object).
				WithHint("Use DROP ... CASCADE to drop the dependent objects too.")
		} else if depends(trigger) {
			e.addNotice("drop cascades to trigger %s on table %s", trigger.Name, t.Name)
		}
	}
	t.Triggers = slices.DeleteFunc(t.Triggers, depends)
	return nil
}

// dropCallingTriggers is dropDependentTriggers for the triggers of all tables whose function is routine, or whose WHEN clause calls it.
func (e *execution) dropCallingTriggers(routine *catalog.Routine, cascades bool) error {
	for _, t := range e.Catalog.ListTables() {
		isCalling := func(trigger catalog.Trigger) bool {
			return trigger.IsCalling(routine) || e.isCallingInCondition(t, trigger, routine)
		}
		if !slices.ContainsFunc(t.Triggers, isCalling) {
			continue
		}
		t = t.Clone()
		if err := e.dropDependentTriggers(t, cascades, "function "+routine.Name+"()", isCalling); err != nil {
			return err
		}
		if err := e.saveTable(t); err != nil {
			return err
		}
	}
	return nil
}

func (b *tableBuilder) renameTrigger(name, newName string) error {
	index, err := resolveTrigger(b.table, name)
	if err != nil {
		return err
	}
	renamed := b.table.Triggers[index]
	renamed.Name, b.table.Triggers = newName, slices.Delete(b.table.Triggers, index, index+1)
	return addTrigger(b.table, renamed)
}

// setTriggersDisabled applies ENABLE or DISABLE TRIGGER to the named trigger, or to all if name is "".
func (b *tableBuilder) setTriggersDisabled(name string, isDisabled bool) (err error) {
	if name != "" {
		_, err = resolveTrigger(b.table, name)
	}
	for i := range b.table.Triggers {
		if trigger := &b.table.Triggers[i]; name == "" || trigger.Name == name {
			trigger.IsDisabled = isDisabled
		}
	}
	return err
}

// listColumnTokens returns the tokens of condition, a stored WHEN clause, that name column in OLD.column, NEW.column or (row).column.
func (e *execution) listColumnTokens(condition, column string) (matches []parser.Token) {
	if condition == "" {
		return nil
	}
	// The condition has been compiled before.
	node, _ := parseExpression(condition)
	tokens, _ := parser.ScanTokens(condition)
	starts := map[int32]bool{}
	parser.Walk(node, func(message proto.Message) bool {
		if reference, isColumn := message.(*pg_query.ColumnRef); isColumn && len(reference.Fields) == 2 && reference.Fields[1].GetString_().GetSval() == column {
			starts[reference.Location-int32(len(expressionPrefix))] = true
		}
		return true
	})
	for i, token := range tokens {
		if starts[token.Start] {
			matches = append(matches, tokens[i+2])
		} else if e.ctx.ClusterVersion >= 5 && token.Kind == ')' && i+2 < len(tokens) && tokens[i+1].Kind == '.' {
			selection, _ := parseExpression("new." + condition[tokens[i+2].Start:tokens[i+2].End])
			if slices.Equal(getStrings(selection.GetColumnRef().GetFields()), []string{"new", column}) {
				matches = append(matches, tokens[i+2])
			}
		}
	}
	return matches
}

// newColumnDependency returns the predicate for the triggers that name column in UPDATE OF or WHEN.
func (e *execution) newColumnDependency(column string) func(catalog.Trigger) bool {
	return func(trigger catalog.Trigger) bool {
		return slices.Contains(trigger.UpdateColumns, column) || e.listColumnTokens(trigger.Condition, column) != nil
	}
}

func (e *execution) renameTriggerColumn(t *catalog.Table, name, newName string) {
	for i := range t.Triggers {
		trigger := &t.Triggers[i]
		if index := slices.Index(trigger.UpdateColumns, name); index >= 0 {
			trigger.UpdateColumns = slices.Replace(slices.Clone(trigger.UpdateColumns), index, index+1, newName)
		}
		for _, token := range slices.Backward(e.listColumnTokens(trigger.Condition, name)) {
			trigger.Condition = trigger.Condition[:token.Start] + parser.FormatName(newName) + trigger.Condition[token.End:]
		}
	}
}
