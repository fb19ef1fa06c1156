package plan

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// describeCandidates returns the lines of EXPLAIN for a path with candidates, as an operator that cannot run.
func (path *accessPath) describeCandidates() *operator {
	var described []*operator
	for _, listed := range path.candidates {
		described = append(described, listed.describe())
	}
	if len(described) == 1 {
		return described[0]
	}
	return newOperator("Adaptive Scan on "+path.item.table.Definition.Name, nil, described...)
}

func (c *candidate) describe() *operator {
	var labels []string
	for _, b := range c.branches {
		described := *b.accessPath
		described.isReverse = c.isReverse
		label := described.describe()
		if b.visitsAllHomes() && len(b.homeTests) > 0 {
			label += " that the conditions allow"
		}
		if !slices.Contains(labels, label) {
			labels = append(labels, label)
		}
	}
	described := newOperator(labels[0], nil)
	if len(labels) > 1 {
		described.label = "Union of Scans on " + c.branches[0].item.table.Definition.Name
		for _, label := range labels {
			described.inputs = append(described.inputs, newOperator(label, nil))
		}
	} else if !c.isSingleBranch() {
		described.label += " for each alternative"
	}
	if c.sortedness == sortedInEachSpan {
		described.label += ", up to the limit in each span"
	}
	if len(c.guards) > 0 {
		described.label += ", if the arguments allow it"
	}
	return described
}

// explainBranchHomes records the homes of planned. If only its homeTests restrict them, it evaluates those that the arguments determine.
func explainBranchHomes(b *compiler, planned branch) {
	definition := planned.item.table.Definition
	if planned.home != nil || definition.Kind != catalog.HomedByColumn {
		var operands []*expr
		if planned.home != nil {
			operands = planned.home.operands
		}
		b.explainHomes(definition, operands)
		return
	}
	home := planned.item.relation.columns[definition.GetHomeColumn()]
	known, _ := partition(planned.homeTests, func(test *expr) bool {
		return !test.contains(func(node *expr) bool { return node.op == opLet || node.op == opColumn && node.column != home })
	})
	if len(known) == 0 {
		b.explainHomes(definition, nil)
		return
	}
	x, tests := b.scope.explanation, filter(b.generateAll(known))
	x.homes = append(x.homes, func(c *eval.Context) (names []string, err error) {
		defer func(row []value.Value) { c.Row = row }(c.Row)
		c.Row = make([]value.Value, home.register+1)
		for _, allowed := range c.ListHomesByName() {
			c.Row[home.register] = value.NewText(c.GetHomeName(allowed))
			if isAccepted, err := tests.accepts(c); isAccepted || err != nil {
				names = append(names, c.GetHomeName(allowed))
			}
		}
		return names, nil
	})
}
