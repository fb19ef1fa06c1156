package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Trigger is the function of a trigger, compiled for its table.
type Trigger struct {
	// Routine has only the fields that describe effects.
	Routine
	Fire table.TriggerFunc
	// Matches is that of table.Trigger, and Condition describes its effects.
	Matches   table.TriggerFunc
	Condition Routine
	// ConditionRequirement stands for the privileges that Matches needs.
	ConditionRequirement catalog.Requirement
	// ReadsPersonal means that it reads a personal column of OLD or NEW. From cluster version 5 on, PersonalOrdinals lists those.
	ReadsPersonal    bool
	PersonalOrdinals []int
	// AssignedOrdinals lists the columns that it may change in NEW.
	AssignedOrdinals  []int
	IsSecurityDefiner bool
}

// bindTriggers compiles the triggers that event on target can fire.
func (b *compiler) bindTriggers(target *writeTarget, event catalog.TriggerEvents) {
	if b.scope.ResolveTrigger == nil {
		return
	}
	target.table.AttachTriggers(event, func(owner *catalog.Table, definition *catalog.Trigger, event catalog.TriggerEvents) table.Trigger {
		trigger := abortOnError(b.scope.ResolveTrigger(owner, definition))
		isOfTarget := owner == target.table.Definition
		usesSnapshot := isOfTarget || b.scope.ClusterVersion >= 6
		firesOnSnapshot := usesSnapshot && trigger.IsStable && b.scope.ClusterVersion >= 5
		if firesOnSnapshot && !definition.IsBefore && len(trigger.Reads.Stable) > 0 && b.scope.ClusterVersion >= 6 {
			b.needsSnapshot = true // a foreign key action or another trigger may write those tables first
		}
		if isOfTarget && trigger.Matches != nil {
			b.recordCall(&trigger.Condition)
		}
		// PostgreSQL performs a foreign key action as the table's owner.
		if trigger.Matches != nil && (isOfTarget || !trigger.IsSecurityDefiner) {
			b.addRequirement(trigger.ConditionRequirement)
		}
		if isOfTarget && definition.IsBefore || firesOnSnapshot {
			b.recordCall(&trigger.Routine)
		} else {
			// It runs after the statement has read all of its rows.
			b.summary.Merge(trigger.Effects)
			b.summary.RoutineReads.Merge(trigger.Reads)
		}
		if event != catalog.InsertEvent && trigger.ReadsPersonal && !trigger.IsSecurityDefiner {
			b.addRequirement(readPersonalRequirement)
		}
		needsPersonal := trigger.ReadsPersonal || owner.HasPersonalColumn() && b.movesPersonalValues(owner, trigger.AssignedOrdinals)
		b.summary.Merge(Effects{UsesPersonal: needsPersonal})
		if x := b.scope.explanation; x != nil {
			x.addHome("any that trigger " + definition.Name + " uses")
			x.dependencies = append(x.dependencies, "whatever trigger "+definition.Name+" reads")
		}
		var snapshotTables []*catalog.Table
		if b.scope.ClusterVersion >= 6 {
			snapshotTables = trigger.Condition.Reads.Stable
			if firesOnSnapshot && definition.IsBefore {
				snapshotTables = slices.Concat(snapshotTables, trigger.Reads.Stable)
			}
		}
		return table.Trigger{
			Fire: trigger.Fire, Matches: trigger.Matches, MatchesOnSnapshot: usesSnapshot, FiresOnSnapshot: firesOnSnapshot,
			SnapshotTables: snapshotTables, SnapshotNeedsPersonal: trigger.Effects.UsesPersonal || trigger.Condition.Effects.UsesPersonal,
			NeedsPersonal: needsPersonal, PersonalOrdinals: trigger.PersonalOrdinals,
		}
	})
}

// CompileTriggerCondition is CompileCondition for a WHEN clause, which must be boolean without a conversion.
func CompileTriggerCondition(scope *Scope, node *pg_query.Node) (*Expression, error) {
	return compileExpression(scope, func(b *compiler) *expr { return b.newBranch(b.coerceForClause(b.bindRoot(node), boolType, "WHEN")) })
}

var triggerDepthRoutine = &Routine{Result: int4Type, Columns: []Column{{"pg_trigger_depth", int4Type}}, Call: func(c *eval.Context, _ []value.Value) (value.Value, error) {
	return value.NewInt(int64(c.TriggerDepth)), nil
}}

func (b *compiler) isTriggerDepthFunction(schema, name string) bool {
	return name == "pg_trigger_depth" && isBuiltinSchema(schema) && b.mayUseVersion4Name(schema, name)
}

// listCheckedOrdinals returns the argument of bindChecks for an update of ordinals. A trigger may change any column.
func (t *writeTarget) listCheckedOrdinals(ordinals []int) []int {
	if t.table.HasTriggers() {
		return nil
	}
	return ordinals
}
