package plan

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Explanation is a plan with what EXPLAIN says about residency: its homes, its footprint and its personal values.
type Explanation struct {
	*Plan
	// homes names homes, or gives the names once the arguments are known.
	homes []func(*eval.Context) ([]string, error)
	// dependencies lists why the footprint depends on stored rows.
	dependencies   []string
	personalValues []string
}

// Explain compiles statement as Compile does.
func Explain(scope *Scope, statement *pg_query.Node) (_ *Explanation, err error) {
	x, resolveRoutine := &Explanation{}, scope.ResolveRoutine
	scope.explanation = x
	scope.ResolveRoutine = func(call RoutineCall) (*Routine, error) {
		routine, err := resolveRoutine(call)
		if routine != nil {
			x.addHome("any that " + call.Name + "() uses")
			x.dependencies = append(x.dependencies, "whatever "+call.Name+"() reads")
		}
		return routine, err
	}
	if x.Plan, err = Compile(scope, statement); err != nil {
		return nil, err
	}
	for i, output := range x.Columns {
		if output.Type.IsPersonal {
			x.personalValues = append(x.personalValues, "result column "+strconv.Itoa(i+1))
		}
	}
	firstLiteral := len(scope.Parameters) - scope.LiteralCount
	for i, parameter := range scope.Parameters {
		if parameter.IsPersonal && i < firstLiteral {
			x.personalValues = append(x.personalValues, "$"+strconv.Itoa(i+1))
		} else if parameter.IsPersonal {
			x.personalValues = append(x.personalValues, "literal "+strconv.Itoa(i-firstLiteral+1))
		}
	}
	return x, nil
}

// ListLines returns the output of EXPLAIN for the arguments in c.Slots. Of these it shows only the names of homes.
func (x *Explanation) ListLines(c *eval.Context) ([]string, error) {
	return x.appendResidency(c, x.Explain())
}

func (x *Explanation) appendResidency(c *eval.Context, lines []string) ([]string, error) {
	var homes []string
	for _, listHomes := range x.homes {
		names, err := listHomes(c)
		if err != nil {
			return nil, err
		}
		homes = append(homes, names...)
	}
	footprint := "follows from the arguments"
	if !x.HasWrites() {
		footprint = "none, since the statement only reads"
	} else if len(x.dependencies) > 0 {
		footprint = "needs reconnaissance of " + formatList(x.dependencies)
	}
	return append(lines, "Homes: "+formatList(homes), "Footprint: "+footprint, "Personal: "+formatList(x.personalValues)), nil
}

// formatList omits repeated items.
func formatList(items []string) string {
	isListed := map[string]bool{}
	distinct := slices.DeleteFunc(slices.Clone(items), func(item string) bool {
		wasListed := isListed[item]
		isListed[item] = true
		return wasListed
	})
	return cmp.Or(strings.Join(distinct, ", "), "none")
}

func (x *Explanation) addHome(description string) {
	x.homes = append(x.homes, func(*eval.Context) ([]string, error) { return []string{description}, nil })
}

// dependsOnRows reports whether e may read a row. A routine may, and so may the source of a column.
func dependsOnRows(e *expr) bool {
	return e.contains(func(node *expr) bool { return node.op == opColumn || node.op == opSubquery || node.op == opRoutine })
}

// explainHomes records the homes of the rows of definition. operands are the values of its home
// column, or arrays of them, and are nil if that is not restricted.
func (b *compiler) explainHomes(definition *catalog.Table, operands []*expr) {
	x := b.scope.explanation
	if definition.Kind != catalog.HomedByColumn {
		x.homes = append(x.homes, func(c *eval.Context) ([]string, error) { return []string{c.GetHomeName(definition.Home)}, nil })
		return
	}
	if operands == nil {
		x.addHome("all")
	}
	for _, operand := range operands {
		if dependsOnRows(operand) || operand.isVolatile || operand.contains((*expr).isPersonal) || operand.contains(func(node *expr) bool { return node.op == opLet }) {
			x.addHome("any that a row or a computed value names")
			continue
		}
		evaluate, isArray := b.generate(operand), operand.typ.Kind.IsArray()
		x.homes = append(x.homes, func(c *eval.Context) (names []string, err error) {
			v, err := evaluate(c)
			values := []value.Value{v}
			if isArray {
				values = v.ListElements()
			}
			for _, name := range values {
				if _, isHome := c.LookupHome(name.GetText()); isHome {
					names = append(names, name.GetText())
				}
			}
			return names, err
		})
	}
}

// explainPersonalColumns records the personal ones among the columns of definition at ordinals.
func (x *Explanation) explainPersonalColumns(definition *catalog.Table, ordinals []int) {
	for _, ordinal := range ordinals {
		if column := definition.Columns[ordinal]; column.Type.IsPersonal {
			x.personalValues = append(x.personalValues, definition.Name+"."+column.Name)
		}
	}
}

func (b *compiler) explainScan(path *accessPath) {
	x, definition := b.scope.explanation, path.item.table.Definition
	if x == nil {
		return
	}
	for ordinal, read := range path.item.relation.columns {
		if read.isNamed {
			x.explainPersonalColumns(definition, []int{ordinal})
		}
	}
	for _, planned := range path.listBranches() {
		explainBranchHomes(b, planned)
		for _, k := range planned.listConstraints() {
			if k.subquery != nil || slices.ContainsFunc(k.operands, dependsOnRows) {
				x.dependencies = append(x.dependencies, "the rows that give keys of "+definition.Name)
			}
		}
		if planned.index != nil {
			x.dependencies = append(x.dependencies, "the entries of "+planned.index.Name)
		}
	}
}

func (b *compiler) explainInsert(n *insertion) {
	x, definition := b.scope.explanation, n.target.table.Definition
	if x == nil {
		return
	}
	b.explainHomes(definition, selectColumn(n.rows, max(definition.GetHomeColumn(), 0)))
	dependsOnSource := n.query != nil && n.readsTables
	for ordinal := range definition.Columns {
		values := selectColumn(n.rows, ordinal)
		if slices.ContainsFunc(values, func(e *expr) bool { return !e.isNullConstant() }) {
			x.explainPersonalColumns(definition, []int{ordinal})
		}
		isKey := slices.Contains(definition.PrimaryKey, ordinal) || isInOtherKey(definition, []int{ordinal})
		dependsOnSource = dependsOnSource || isKey && n.readsTables && slices.ContainsFunc(values, dependsOnRows)
	}
	if dependsOnSource {
		x.dependencies = append(x.dependencies, "the rows that give keys of "+definition.Name)
	}
	if n.conflict != nil && n.conflict.update != nil {
		x.explainPersonalColumns(definition, n.conflict.update.ordinals)
		if len(n.conflict.indexes) > 0 || isInOtherKey(definition, n.conflict.update.ordinals) {
			x.dependencies = append(x.dependencies, "the conflicting rows of "+definition.Name)
		}
	}
	b.explainForeignKeys(definition)
}

// isInOtherKey reports whether one of ordinals is in a secondary index or a foreign key.
func isInOtherKey(definition *catalog.Table, ordinals []int) bool {
	return slices.ContainsFunc(definition.Indexes, func(index *catalog.Index) bool { return hasCommonOrdinal(index.ListUsedColumns(), ordinals) }) ||
		slices.ContainsFunc(definition.ForeignKeys, func(key catalog.ForeignKey) bool { return hasCommonOrdinal(key.Columns, ordinals) })
}

func hasCommonOrdinal(a, b []int) bool {
	return slices.ContainsFunc(a, func(ordinal int) bool { return slices.Contains(b, ordinal) })
}

func (b *compiler) explainModification(m *modification) {
	x, definition := b.scope.explanation, m.target.table.Definition
	if x == nil {
		return
	}
	changed := m.target.table.ListAllColumns()
	if m.update != nil {
		changed = m.update.ordinals
		x.explainPersonalColumns(definition, changed)
	}
	children, changesKey := b.scope.Catalog.ListChildren(definition.ID), hasCommonOrdinal(definition.PrimaryKey, changed)
	changesOtherKey := isInOtherKey(definition, changed)
	if m.update == nil {
		changesKey, changesOtherKey = len(children) > 0, len(definition.Indexes) > 0
	}
	if !changesKey && !changesOtherKey {
		return
	}
	x.dependencies = append(x.dependencies, "the changed rows of "+definition.Name)
	if m.update != nil {
		b.explainForeignKeys(definition)
	}
	// A deletion can cascade through any number of tables.
	for reached, i := []*catalog.Table{definition}, 0; i < len(reached); i++ {
		for _, child := range b.scope.Catalog.ListChildren(reached[i].ID) {
			if b.explainForeignKeys(child); !slices.Contains(reached, child) {
				reached = append(reached, child)
			}
		}
	}
}

// explainForeignKeys records the foreign keys of child whose two rows may have different homes.
func (b *compiler) explainForeignKeys(child *catalog.Table) {
	for _, key := range child.ForeignKeys {
		parent := b.scope.Catalog.GetTable(key.Parent)
		position := slices.Index(key.ParentColumns, parent.GetHomeColumn())
		sharesHome := position >= 0 && key.Columns[position] == child.GetHomeColumn() ||
			parent.Kind != catalog.HomedByColumn && child.Kind != catalog.HomedByColumn && parent.Home == child.Home
		if !sharesHome {
			b.scope.explanation.addHome("any that " + key.Name + " reaches")
		}
	}
}
