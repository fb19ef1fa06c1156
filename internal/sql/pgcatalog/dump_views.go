package pgcatalog

import (
	"cmp"
	"fmt"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// A view does not see the columns that its inputs have gained since, but its restored query would. So a dump expands each *
// over such an input, renames the columns that a name could refer to, and otherwise reads the input through a subquery.

// grownInput is a table or a view in a FROM clause that has columns which the query does not see.
type grownInput struct {
	// node holds the RangeVar, and name is that by which the query refers to it.
	node *pg_query.Node
	name string
	// columnNames has all columns, and visibleNames and hiddenNames divide them.
	columnNames, visibleNames, hiddenNames []string
	needsAliases, needsSubquery            bool
}

// findGrownInput returns nil unless node names a relation with a column that view does not see.
func (s *snapshot) findGrownInput(view *catalog.View, node *pg_query.Node) *grownInput {
	relation := node.GetRangeVar()
	if relation.GetSchemaname() == "" {
		return nil
	}
	input := &grownInput{node: node, name: cmp.Or(relation.GetAlias().GetAliasname(), relation.Relname)}
	addColumn := func(name string, isHidden bool) {
		if aliases := relation.GetAlias().GetColnames(); len(input.columnNames) < len(aliases) {
			name = aliases[len(input.columnNames)].GetString_().GetSval()
		}
		if input.columnNames = append(input.columnNames, name); isHidden {
			input.hiddenNames = append(input.hiddenNames, name)
		} else {
			input.visibleNames = append(input.visibleNames, name)
		}
	}
	if object := s.catalog.FindObject(catalog.ViewObject, relation.Schemaname, relation.Relname); object != nil {
		for ordinal, column := range object.View.Columns {
			addColumn(column.Name, view.IsInputColumnHidden(object, ordinal))
		}
	} else if t := s.catalog.FindRelationOwner(relation.Schemaname, relation.Relname); t != nil {
		for _, column := range t.GetVisibleColumns() {
			addColumn(column.Name, column.Field >= view.CountVisibleFields(t))
		}
	}
	if input.hiddenNames == nil {
		return nil
	}
	return input
}

// viewRewriter changes the parse tree of a view's query.
type viewRewriter struct {
	inputs []*grownInput
	// existenceTests has the queries of EXISTS, whose columns have no effect.
	existenceTests map[*pg_query.SelectStmt]bool
	// starTargets has each * that is a whole element of a select list.
	starTargets map[*pg_query.ColumnRef]bool
	isChanged   bool
	aliasCount  int
}

// listInputs returns the grown inputs among items, the elements of a FROM clause, and among the operands of their joins.
func (r *viewRewriter) listInputs(items ...*pg_query.Node) (inputs []*grownInput) {
	for _, item := range items {
		if join := item.GetJoinExpr(); join != nil {
			inputs = append(inputs, r.listInputs(join.Larg, join.Rarg)...)
		} else if index := slices.IndexFunc(r.inputs, func(input *grownInput) bool { return input.node == item }); index >= 0 {
			inputs = append(inputs, r.inputs[index])
		}
	}
	return inputs
}

// splitColumnReference returns the names of reference without its *, and whether it ends with one.
func splitColumnReference(reference *pg_query.ColumnRef) (names []string, isStar bool) {
	for _, field := range reference.GetFields() {
		if isStar = field.GetAStar() != nil; !isStar {
			names = append(names, field.GetString_().GetSval())
		}
	}
	return names, isStar
}

// expandStars replaces each * of the select list of statement that stands for one grown input by its visible columns.
func (r *viewRewriter) expandStars(statement *pg_query.SelectStmt) {
	var targets []*pg_query.Node
	inputs := r.listInputs(statement.FromClause...)
	for _, target := range statement.TargetList {
		reference := target.GetResTarget().GetVal().GetColumnRef()
		names, isStar := splitColumnReference(reference)
		index := slices.IndexFunc(inputs, func(input *grownInput) bool {
			if len(names) > 0 {
				return input.name == names[len(names)-1]
			}
			return len(statement.FromClause) == 1 && input.node == statement.FromClause[0]
		})
		switch {
		case !isStar:
		case r.existenceTests[statement]:
			r.starTargets[reference] = true
		case index >= 0:
			for _, name := range inputs[index].visibleNames {
				fields := []*pg_query.Node{pg_query.MakeStrNode(inputs[index].name), pg_query.MakeStrNode(name)}
				targets = append(targets, pg_query.MakeResTargetNodeWithVal(pg_query.MakeColumnRefNode(fields, 0), 0))
			}
			r.isChanged = true
			continue
		case len(names) == 0:
			requireSubqueries(inputs)
		}
		targets = append(targets, target)
	}
	statement.TargetList = targets
}

func requireSubqueries(inputs []*grownInput) {
	for _, input := range inputs {
		input.needsSubquery = true
	}
}

// noteName marks the inputs for which name, which is not qualified, may be a hidden column or the whole row.
func (r *viewRewriter) noteName(name string) {
	for _, input := range r.inputs {
		input.needsAliases = input.needsAliases || slices.Contains(input.hiddenNames, name)
		input.needsSubquery = input.needsSubquery || input.name == name && !slices.Contains(input.visibleNames, name)
	}
}

// visitNode expands the stars of message, and marks the inputs whose hidden columns it could use.
func (r *viewRewriter) visitNode(message proto.Message) bool {
	switch node := message.(type) {
	case *pg_query.SubLink:
		query := node.Subselect.GetSelectStmt()
		r.existenceTests[query] = node.SubLinkType == pg_query.SubLinkType_EXISTS_SUBLINK && query.DistinctClause == nil && query.GroupClause == nil
	case *pg_query.SelectStmt:
		r.expandStars(node)
	case *pg_query.ColumnRef:
		if names, isStar := splitColumnReference(node); isStar && len(names) > 0 && !r.starTargets[node] {
			requireSubqueries(slices.DeleteFunc(slices.Clone(r.inputs), func(input *grownInput) bool { return input.name != names[len(names)-1] }))
		} else if !isStar && len(names) == 1 {
			r.noteName(names[0])
		}
	case *pg_query.JoinExpr:
		for _, input := range r.listInputs(node.Larg, node.Rarg) {
			input.needsAliases, input.needsSubquery = input.needsAliases || node.IsNatural, input.needsSubquery || node.Alias != nil
		}
		for _, name := range node.UsingClause {
			r.noteName(name.GetString_().GetSval())
		}
	}
	return true
}

// rewriteInput applies the marks of input to its node.
func (r *viewRewriter) rewriteInput(input *grownInput) {
	relation, alias := input.node.GetRangeVar(), &pg_query.Alias{Aliasname: input.name}
	if input.needsSubquery {
		query := &pg_query.SelectStmt{FromClause: []*pg_query.Node{{Node: input.node.Node}}, Op: pg_query.SetOperation_SETOP_NONE, LimitOption: pg_query.LimitOption_LIMIT_OPTION_DEFAULT}
		for _, name := range input.visibleNames {
			query.TargetList = append(query.TargetList, pg_query.MakeResTargetNodeWithVal(pg_query.MakeColumnRefNode([]*pg_query.Node{pg_query.MakeStrNode(name)}, 0), 0))
		}
		subquery := &pg_query.Node{Node: &pg_query.Node_SelectStmt{SelectStmt: query}}
		input.node.Node, r.isChanged = &pg_query.Node_RangeSubselect{RangeSubselect: &pg_query.RangeSubselect{Subquery: subquery, Alias: alias}}, true
	} else if input.needsAliases {
		for _, name := range input.columnNames {
			if slices.Contains(input.hiddenNames, name) {
				r.aliasCount++
				name = fmt.Sprintf("unused_column_%d", r.aliasCount)
			}
			alias.Colnames = append(alias.Colnames, pg_query.MakeStrNode(name))
		}
		relation.Alias, r.isChanged = alias, true
	}
}

// hideLaterColumns returns a query that means with the current columns what that of view, which qualifyQuery has returned, means with its own.
func (s *snapshot) hideLaterColumns(view *catalog.View) (string, error) {
	parsed := getResult(pg_query.Parse(view.Query))
	r := &viewRewriter{existenceTests: map[*pg_query.SelectStmt]bool{}, starTargets: map[*pg_query.ColumnRef]bool{}}
	parser.Walk(parsed, func(message proto.Message) bool {
		if node, isNode := message.(*pg_query.Node); isNode {
			if input := s.findGrownInput(view, node); input != nil {
				r.inputs = append(r.inputs, input)
			}
		}
		_, namesAliases := message.(*pg_query.LockingClause)
		return !namesAliases
	})
	parser.Walk(parsed, r.visitNode)
	for _, input := range r.inputs {
		r.rewriteInput(input)
	}
	if !r.isChanged {
		return view.Query, nil
	}
	query, err := pg_query.Deparse(parsed)
	if err == nil {
		// A subquery has no primary key for GROUP BY, and an alias has no schema.
		_, err = BindStoredQuery(s.catalog, &catalog.View{Query: query, ClusterVersion: view.ClusterVersion})
	}
	return cmp.Or(query, view.Query), err
}
