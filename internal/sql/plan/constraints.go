package plan

import (
	"cmp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Values of queryLevel.clause for the expressions that the catalog stores.
const (
	checkClause   = "check constraint"
	defaultClause = "DEFAULT expression"
)

// ValidateTable compiles the defaults and CHECK constraints of definition, and returns the first error.
func ValidateTable(c *catalog.Catalog, definition *catalog.Table, version builtin.ProgramVersion) error {
	_, err := compile(&Scope{Catalog: c, ProgramVersion: version}, func(b *compiler) func() *checkSet {
		for ordinal := range definition.Columns {
			b.bindDefault(definition, ordinal)
		}
		checks := b.bindChecks(definition, nil)
		return func() *checkSet { return checks }
	})
	return err
}

// bindStored binds an expression of the catalog, which sees names and nothing of the statement.
func (b *compiler) bindStored(clause string, stored storedExpression, names nameList, convert func(*expr) *expr) *expr {
	targets := abortOnError(parser.ParseTree(storedPrefix + stored.text)).GetSelectStmt().GetTargetList()
	if len(targets) != 1 {
		abort(sqlerr.SyntaxError, "%s must be one expression", clause)
	}
	return b.bindStoredNode(clause, targets[0].GetResTarget().Val, stored, names, convert)
}

// bindStoredNode is bindStored for node, the tree of the text of stored.
func (b *compiler) bindStoredNode(clause string, node *pg_query.Node, stored storedExpression, names nameList, convert func(*expr) *expr) *expr {
	scope, outer := b.scope, b.names
	defer func() { b.scope, b.names = scope, outer }()
	b.scope = &Scope{
		Catalog: scope.Catalog, ProgramVersion: scope.ProgramVersion, IsDefinition: true, LiteralTimeZone: cmp.Or(stored.timeZone, "UTC"), DefinitionVersion: stored.version,
	}
	b.names = &namespace{nameList: names, level: &queryLevel{clause: clause}}
	if clause == defaultClause && hasColumnReference(node) {
		abort(sqlerr.FeatureNotSupported, "cannot use column reference in %s", clause)
	}
	return convert(b.bindExpr(node))
}

func hasColumnReference(root *pg_query.Node) bool {
	isFound := false
	parser.Walk(root, func(message proto.Message) bool {
		_, isReference := message.(*pg_query.ColumnRef)
		isFound = isFound || isReference
		return !isFound
	})
	return isFound
}

func (b *compiler) bindDefault(definition *catalog.Table, ordinal int) *expr {
	target := definition.Columns[ordinal]
	if target.Name == catalog.RowIDColumn {
		return b.bindRowID()
	}
	if target.Default == "" {
		return newConstant(value.Null, target.Type)
	}
	drawsOutsideDefault := b.summary.DrawsOutsideDefault
	bound := b.bindStored(defaultClause, storedExpression{text: target.Default, timeZone: target.DefaultTimeZone}, nameList{}, func(e *expr) *expr {
		return b.assignColumn(e, definition, ordinal)
	})
	// A routine in the default may store its draw elsewhere too.
	if isRandomColumn(&target) && !bound.contains(func(e *expr) bool { return e.op == opRoutine }) {
		b.summary.DrawsOutsideDefault = drawsOutsideDefault
		if bound.isVolatile && !b.scope.IsBeforeVersion4 {
			bound.randomDefaultColumn = target.Name
		}
	}
	return bound
}

func (b *compiler) assignColumn(e *expr, definition *catalog.Table, ordinal int) *expr {
	target := definition.Columns[ordinal]
	return b.assign(e, "column", Column{target.Name, target.Type}, builtin.Assignment)
}

// checkSet is the CHECK constraints that one kind of write must test.
type checkSet struct {
	row *relation
	// conditions is parallel to the table's Checks. It has nil for a constraint that the write cannot violate.
	conditions []*expr
}

// bindChecks binds the constraints that read one of the assigned ordinals, or all if assigned is nil.
// The others held before the write, unless they have not been validated.
// No stored constraint reads a personal column: ddl refuses that.
func (b *compiler) bindChecks(definition *catalog.Table, assigned []int) *checkSet {
	if len(definition.Checks) == 0 {
		return &checkSet{}
	}
	checks := &checkSet{row: b.newTableRelation(definition.Name, definition), conditions: make([]*expr, len(definition.Checks))}
	names := nameRelation(checks.row, nil)
	for i, check := range definition.Checks {
		stored := storedExpression{check.Expression, check.TimeZone, catalog.ResolveDefinitionVersion(check.ClusterVersion)}
		condition := b.bindStored(checkClause, stored, names, func(e *expr) *expr {
			return b.coerceForClause(e, boolType, "CHECK")
		})
		isAffected := assigned == nil || check.Validity != catalog.Validity{} || condition.contains(func(e *expr) bool {
			return e.op == opColumn && slices.Contains(assigned, e.column.getOrdinal()) ||
				e.op == opFunction && e.function.Volatility != builtin.Immutable || b.scope.ClusterVersion >= 5 && isClockCast(e)
		})
		if isAffected {
			checks.conditions[i] = condition
		}
	}
	return checks
}

// generateChecks returns the function that gives a table.Writer its table.Check.
func (b *compiler) generateChecks(checks *checkSet) func(*eval.Context) table.Check {
	conditions, row := make([]eval.Expr, len(checks.conditions)), checks.row
	hasCondition := false
	for i, condition := range checks.conditions {
		if condition != nil {
			conditions[i], hasCondition = b.generate(condition), true
		}
	}
	if !hasCondition {
		return func(*eval.Context) table.Check { return acceptRow }
	}
	return func(c *eval.Context) table.Check {
		return func(index int, values, old []value.Value) (bool, error) {
			if conditions[index] == nil || c.IgnoresGuards {
				return true, nil
			} else if old != nil {
				return checks.keepsEarlierViolation(index, values, old), nil
			}
			copy(row.getValues(c), values)
			result, err := conditions[index](c)
			if err != nil {
				return false, table.ConvertStagedError(c, row.definition, row.definition.Checks[index].IsValidating, err)
			}
			return result.IsNull() || result.GetBool(), nil
		}
	}
}

// keepsEarlierViolation reports whether the update of old to values leaves all inputs of the constraint at index as they were validated.
// The result can differ all the same if that was before version 4, which has changed the case mappings.
func (s *checkSet) keepsEarlierViolation(index int, values, old []value.Value) bool {
	check := &s.row.definition.Checks[index]
	return check.ClusterVersion == 0 && check.Validity == catalog.Validity{} && !s.conditions[index].contains(func(e *expr) bool {
		return isMutableCall(e) || isClockCast(e) || e.op == opColumn && e.column.relation == s.row && values[e.column.getOrdinal()] != old[e.column.getOrdinal()]
	})
}

// CompileKeptViolationTest returns keepsEarlierViolation for the updates of t by a foreign key.
func CompileKeptViolationTest(c *catalog.Catalog, t *catalog.Table) (eval.KeptViolationTest, error) {
	return compile(newDefinitionScope(c), func(b *compiler) func() eval.KeptViolationTest {
		checks := b.bindChecks(t, nil)
		return func() eval.KeptViolationTest { return checks.keepsEarlierViolation }
	})
}

func acceptRow(int, []value.Value, []value.Value) (bool, error) { return true, nil }
