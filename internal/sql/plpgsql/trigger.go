package plpgsql

import (
	"cmp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// triggerKey identifies a trigger within one catalog.
type triggerKey struct {
	table      *catalog.Table
	definition *catalog.Trigger
}

// trigger is the part of a routine that belongs to the trigger for which it is compiled. NEW and OLD have the
// types of one table, so a function is compiled once for each of its triggers.
type trigger struct {
	triggerKey
	old, next plan.Variable
	// condition is the WHEN clause, or nil.
	condition eval.Expr
	// conditionCall describes the effects of condition. conditionOwner, unless it is nil, is the key of its requirements.
	conditionCall  plan.Routine
	conditionOwner *catalog.Routine
	operationSlot  int
	// constants holds the value of each other TG_ variable, by slot.
	constants []slotValue
	rowUsage
}

// rowUsage says what a trigger does with the fields of OLD and NEW.
type rowUsage struct {
	readsPersonal    bool
	assignedOrdinals []int
}

type slotValue struct {
	slot  int
	value value.Value
}

// InferTriggerEffects compiles definition, a trigger of table, and returns what it may do. It fails like Validate.
func InferTriggerEffects(c *catalog.Catalog, system []SystemRoutine, table *catalog.Table, definition *catalog.Trigger, version builtin.ProgramVersion) (effects plan.Effects, err error) {
	_, err = Link(c, system, func(l *Linker) error {
		l.ProgramVersion = version
		compiled, err := l.resolveTrigger(table, definition)
		if err == nil {
			effects = compiled.Effects
		}
		return cmp.Or(err, l.InternalCallError)
	})
	return effects, err
}

// resolveTrigger implements plan.Scope.ResolveTrigger.
func (l *Linker) resolveTrigger(table *catalog.Table, definition *catalog.Trigger) (*plan.Trigger, error) {
	key := triggerKey{table, definition}
	function := l.triggerFunctions[key]
	if function == nil {
		function = new(*l.catalog.FindRoutine(definition.FunctionSchema, definition.FunctionName))
		// Firing a trigger needs no privilege on its function.
		function.Grants = catalog.Grants{catalog.PublicGrantee: catalog.Execute}
		l.triggerFunctions[key] = function
	}
	l.addRequirement(catalog.Requirement{Routine: function})
	r, err := l.compileVariant(function, &trigger{triggerKey: key})
	if err != nil {
		failure := dropPosition(err)
		failure.Detail = cmp.Or(failure.Detail, `The error is in trigger "`+definition.Name+`" of table "`+table.Name+`".`)
		return nil, failure
	}
	compiled := &plan.Trigger{
		Routine: plan.Routine{Effects: r.effects}, Fire: (&callSite{routine: r}).fireTrigger, IsSecurityDefiner: function.IsSecurityDefiner,
		ReadsPersonal: r.trigger.readsPersonal, AssignedOrdinals: r.trigger.assignedOrdinals,
	}
	if t := r.trigger; t.conditionOwner != nil {
		compiled.Matches, compiled.Condition = (&callSite{routine: r}).matchCondition, t.conditionCall
		compiled.ConditionRequirement = catalog.Requirement{Routine: t.conditionOwner}
	}
	switch known := l.knownTriggers[key]; {
	case r.body == nil && l.ClusterVersion < 5:
		compiled.ReadsPersonal = table.HasPersonalColumn()
	case r.body == nil:
		// The trigger fires itself, so only an earlier pass has seen the rest of its body.
		compiled.ReadsPersonal, compiled.AssignedOrdinals = known.readsPersonal, known.assignedOrdinals
	case r.isRecursive && l.ClusterVersion >= 5:
		found := r.trigger.rowUsage
		l.needsPass = l.needsPass || found.readsPersonal != known.readsPersonal || len(found.assignedOrdinals) != len(known.assignedOrdinals)
		l.knownTriggers[key] = found
	}
	l.describeVolatility(r, &compiled.Routine)
	return compiled, nil
}

// declareTriggerVariables declares NEW, OLD and the TG_ variables, and compiles the WHEN clause. Without a trigger, as in
// CREATE FUNCTION, the two records have no fields, and each use of them is a deferred error.
func (b *bodyCompiler) declareTriggerVariables() {
	t := b.routine.trigger
	if t == nil {
		t = &trigger{triggerKey: triggerKey{&catalog.Table{}, &catalog.Trigger{}}}
		b.declareScalar("old", value.NewType(value.Record)).isDynamic = true
		b.declareScalar("new", value.NewType(value.Record)).isDynamic = true
	} else {
		b.names.variables["old"], b.names.variables["new"] = b.allocateRow("old", t.table), b.allocateRow("new", t.table)
		t.old, t.next = b.names.variables["old"].Variable, b.names.variables["new"].Variable
		b.compileTriggerCondition(t)
	}
	declareConstant := func(name string, kind value.Kind, constant value.Value) {
		t.constants = append(t.constants, slotValue{b.declareScalar(name, value.NewType(kind)).Slot, constant})
	}
	t.operationSlot = b.declareScalar("tg_op", value.NewType(value.Text)).Slot
	declareConstant("tg_name", value.Name, value.NewText(t.definition.Name))
	declareConstant("tg_when", value.Text, value.NewText(map[bool]string{true: "BEFORE", false: "AFTER"}[t.definition.IsBefore]))
	declareConstant("tg_level", value.Text, value.NewText("ROW"))
	declareConstant("tg_relid", value.OID, value.NewInt(int64(t.table.GetClassOID())))
	declareConstant("tg_relname", value.Name, value.NewText(t.table.Name))
	declareConstant("tg_table_name", value.Name, value.NewText(t.table.Name))
	declareConstant("tg_table_schema", value.Name, value.NewText(t.table.Schema))
	declareConstant("tg_nargs", value.Int4, value.NewInt(int64(len(t.definition.Arguments))))
	var arguments []value.Value
	for _, argument := range t.definition.Arguments {
		arguments = append(arguments, value.NewText(argument))
	}
	array, err := value.NewBoundedArray(arguments, 0)
	if err != nil {
		b.fail(err)
	} else if arguments == nil {
		array = value.Null
	}
	declareConstant("tg_argv", value.Array+value.Text, array)
}

func (b *bodyCompiler) compileTriggerCondition(t *trigger) {
	if t.definition.Condition == "" {
		return
	}
	if l := b.linker; l.ClusterVersion >= 5 {
		// The clause runs with the privileges of the firing statement, even if the function is SECURITY DEFINER.
		defer func(function *catalog.Routine) { l.current = function }(l.current)
		t.conditionOwner = &catalog.Routine{Name: t.definition.Name}
		l.current = t.conditionOwner
	}
	scope := *b.scope
	scope.LiteralTimeZone, scope.DefinitionVersion = cmp.Or(t.definition.TimeZone, "UTC"), catalog.ResolveDefinitionVersion(t.definition.ClusterVersion)
	tree, err := parser.ParseTree("SELECT " + t.definition.Condition)
	var condition *plan.Expression
	if err == nil {
		condition, err = plan.CompileTriggerCondition(&scope, tree.GetSelectStmt().TargetList[0].GetResTarget().Val)
	}
	if err != nil {
		b.fail(err)
		return
	}
	t.condition = b.finishExpression(condition, nil)
	t.conditionCall = plan.Routine{Effects: condition.Effects, Reads: condition.RoutineReads}
}

// recordRead notes a read of record, or of its field if fieldNames has one. t may be nil.
func (t *trigger) recordRead(record *variable, fieldNames qualifiedName) {
	if t != nil && (record.Slot == t.old.Slot || record.Slot == t.next.Slot) {
		t.readsPersonal = t.readsPersonal || slices.ContainsFunc(record.Fields, func(field plan.Variable) bool {
			return field.Type.IsPersonal && (len(fieldNames) == 0 || field.Name == fieldNames[0])
		})
	}
}

// recordAssignment is recordRead for an assignment.
func (t *trigger) recordAssignment(record plan.Variable, fieldNames qualifiedName) {
	if t == nil || record.Slot != t.next.Slot {
		return
	}
	for ordinal, field := range record.Fields {
		if len(fieldNames) == 0 || field.Name == fieldNames[0] {
			t.assignedOrdinals = append(t.assignedOrdinals, ordinal)
		}
	}
}

// rowSelector evaluates the operand of RETURN in a trigger function. It returns nil for NULL.
type rowSelector func(*eval.Context) (*plan.Variable, error)

func selectNoRow(*eval.Context) (*plan.Variable, error) { return nil, nil }

// compileTriggerReturn returns the statement that copies the returned row to NEW, where fireTrigger reads it.
func (b *bodyCompiler) compileTriggerReturn(result *pg_query.Node) statement {
	if result == nil {
		return b.fail(sqlerr.New(sqlerr.SyntaxError, "RETURN must have a parameter in function %s", b.routine.definition.Name))
	}
	t := b.routine.trigger
	if t == nil {
		return returnToCaller
	}
	selectRow := b.compileRowSelector(result)
	return func(c *eval.Context) (flow, error) {
		row, err := selectRow(c)
		if c.Slots[t.next.Slot] = value.Null; row != nil && t.definition.IsBefore {
			c.Slots[t.next.Slot] = value.NewBool(true)
			for i, field := range row.Fields {
				c.Slots[t.next.Fields[i].Slot] = c.Slots[field.Slot]
			}
		}
		return flowReturn, err
	}
}

// compileRowSelector selects a variable and builds no record, which would be one personal value if it had a personal field.
func (b *bodyCompiler) compileRowSelector(node *pg_query.Node) rowSelector {
	switch {
	case node == nil || node.GetAConst().GetIsnull():
		return selectNoRow
	case node.GetCoalesceExpr() != nil:
		var selectors []rowSelector
		for _, argument := range node.GetCoalesceExpr().Args {
			selectors = append(selectors, b.compileRowSelector(argument))
		}
		return func(c *eval.Context) (row *plan.Variable, err error) {
			for i := 0; i < len(selectors) && row == nil && err == nil; i++ {
				row, err = selectors[i](c)
			}
			return row, err
		}
	case node.GetCaseExpr() != nil:
		return b.compileCaseSelector(node.GetCaseExpr())
	case node.GetColumnRef() != nil:
		if found, rest := b.findVariable(convertName(node.GetColumnRef().Fields)); found != nil && len(rest) == 0 && found.IsNullable {
			return b.compileVariableSelector(found)
		}
	}
	b.fail(sqlerr.NewUnsupported("a trigger result other than NEW, OLD, NULL, a %%ROWTYPE variable, or a COALESCE or CASE of them"))
	return nil
}

func (b *bodyCompiler) compileCaseSelector(syntax *pg_query.CaseExpr) rowSelector {
	conditions, selectors := make([]eval.Expr, len(syntax.Args)), make([]rowSelector, len(syntax.Args))
	for i, node := range syntax.Args {
		branch := node.GetCaseWhen()
		test := branch.Expr
		if syntax.Arg != nil {
			test = pg_query.MakeAExprNode(pg_query.A_Expr_Kind_AEXPR_OP, []*pg_query.Node{pg_query.MakeStrNode("=")}, syntax.Arg, test, branch.Location)
		}
		conditions[i], selectors[i] = b.compileCondition(test), b.compileRowSelector(branch.Result)
	}
	selectDefault := b.compileRowSelector(syntax.Defresult)
	return func(c *eval.Context) (*plan.Variable, error) {
		for i, condition := range conditions {
			if isMatch, err := condition(c); err != nil {
				return nil, err
			} else if isMatch.GetBool() {
				return selectors[i](c)
			}
		}
		return selectDefault(c)
	}
}

func (b *bodyCompiler) compileVariableSelector(row *variable) rowSelector {
	t := b.routine.trigger
	hasTableType := slices.EqualFunc(row.Fields, t.next.Fields, func(a, b plan.Variable) bool { return a.Type == b.Type })
	if row.Slot != t.next.Slot {
		t.recordAssignment(t.next, nil)
	}
	return func(c *eval.Context) (*plan.Variable, error) {
		if c.Slots[row.Slot].IsNull() {
			return nil, nil
		} else if !hasTableType && t.definition.IsBefore {
			return nil, sqlerr.New(sqlerr.DatatypeMismatch, "returned row structure does not match the structure of the triggering table")
		}
		return &row.Variable, nil
	}
}

// matchCondition implements table.Trigger.Matches.
func (s *callSite) matchCondition(c *eval.Context, _ catalog.TriggerEvents, old, next []value.Value) (bool, error) {
	t, slots := s.trigger, c.PushValues(s.slotCount)
	defer c.PopValues(slots)
	loadRow(slots, t.old, old)
	loadRow(slots, t.next, next)
	isMatch, err := c.EvaluateOnRow(t.condition, slots)
	return isMatch.GetBool(), err
}

// fireTrigger implements table.TriggerFunc. Before cluster version 5 it also evaluates the WHEN clause.
func (s *callSite) fireTrigger(c *eval.Context, event catalog.TriggerEvents, old, next []value.Value) (bool, error) {
	if s.trigger.condition != nil && s.trigger.conditionOwner == nil {
		if isMatch, err := s.matchCondition(c, event, old, next); err != nil || !isMatch {
			return true, err
		}
	}
	t, slots := s.trigger, c.PushValues(s.slotCount)
	defer c.PopValues(slots)
	loadRow(slots, t.old, old)
	loadRow(slots, t.next, next)
	slots[t.operationSlot] = value.NewText(catalog.TriggerEventNames[event])
	for _, constant := range t.constants {
		slots[constant.slot] = constant.value
	}
	c.TriggerDepth++
	err := s.runBody(c, nil, slots)
	if c.TriggerDepth--; err != nil || slots[t.next.Slot].IsNull() {
		return false, err
	}
	for ordinal := range min(len(next), len(t.next.Fields)) {
		next[ordinal] = slots[t.next.Fields[ordinal].Slot]
	}
	return true, nil
}

// loadRow assigns values to record. It leaves record NULL if values is nil.
func loadRow(slots []value.Value, record plan.Variable, values []value.Value) {
	if values != nil {
		slots[record.Slot] = value.NewBool(true)
		for ordinal, field := range record.Fields {
			slots[field.Slot] = values[ordinal]
		}
	}
}
