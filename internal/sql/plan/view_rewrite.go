package plan

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// HideLaterColumns returns a query that, with all columns visible, has the plan of view, which does not see the columns that its
// inputs have gained. The query lists the visible columns in place of each *, and the fields of each whole row that omits one. If that is not enough, its aliases also
// rename the hidden and the duplicate columns, which makes it depend on their order. After an error it returns view.Query.
func HideLaterColumns(scope *Scope, view *catalog.View) (string, error) {
	query, err := rewriteView(scope, view, false)
	if err != nil {
		query, err = rewriteView(scope, view, true)
	}
	if err != nil {
		return view.Query, err
	}
	return query, nil
}

func rewriteView(scope *Scope, view *catalog.View, renamesColumns bool) (string, error) {
	expected, err := traceView(scope, view)
	if err != nil || !slices.ContainsFunc(expected.inputs, (*tracedInput).hasHiddenColumns) {
		return view.Query, err
	}
	newViewRewriter(expected, renamesColumns).rewriteTree()
	tree, _ := pg_query.Parse("SELECT") // it has the version of the parser
	tree.Stmts[0].Stmt.Node = &pg_query.Node_SelectStmt{SelectStmt: expected.statement}
	query, isExact := parser.DeparseExactly(tree)
	if !isExact {
		query = view.Query // it may need no rewrite
	}
	actual, err := traceView(scope, &catalog.View{Query: query, TimeZone: view.TimeZone, ClusterVersion: view.ClusterVersion})
	if err == nil && !slices.Equal(actual.digests, expected.digests) {
		err = errors.New("the rewritten query has another plan")
	}
	return query, err
}

func (input *tracedInput) hasHiddenColumns() bool { return slices.Contains(input.columnNames, "") }

// hasDuplicateNames ignores "".
func hasDuplicateNames(names []string) bool {
	sorted := slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool { return name == "" })
	return len(sorted) > len(slices.Compact(sorted))
}

// viewRewriter changes the parse tree of a viewTrace.
type viewRewriter struct {
	*viewTrace
	// unusedPrefix is the start of no name that the query has or sees.
	unusedPrefix string
	// spellings has the names of each input in the rewritten query.
	spellings map[*tracedInput]inputSpelling
}

type inputSpelling struct {
	qualifier, visibleNames []string
	// isChanged means that a * or a whole row of the input would have other columns in the rewritten query.
	isChanged bool
	// aliasNames has the name of each column, hidden or not, if the input gets an alias.
	aliasNames []string
}

func newViewRewriter(trace *viewTrace, renamesColumns bool) *viewRewriter {
	r := &viewRewriter{viewTrace: trace, unusedPrefix: "dumped_", spellings: map[*tracedInput]inputSpelling{}}
	usedText := strings.ToLower(trace.view.Query)
	for _, input := range trace.inputs {
		usedText += strings.Join(input.columnNames, " ")
	}
	for _, row := range trace.wholeRows {
		for _, later := range row.entry.laterColumns {
			usedText += " " + later.name
		}
	}
	for strings.Contains(usedText, r.unusedPrefix) {
		r.unusedPrefix += "_"
	}
	for index, input := range trace.inputs {
		if input.name != "" {
			r.spellings[input] = r.nameInput(input, index, renamesColumns && (input.hasHiddenColumns() || hasDuplicateNames(input.columnNames)))
		}
	}
	return r
}

// nameInput returns the spelling of input, which is r.inputs[index]. If isRenamed, it gives input an alias with distinct column names.
func (r *viewRewriter) nameInput(input *tracedInput, index int, isRenamed bool) inputSpelling {
	spelling := inputSpelling{qualifier: []string{input.name}, isChanged: isRenamed || input.hasHiddenColumns()}
	if input.schema != "" && slices.ContainsFunc(r.inputs, func(other *tracedInput) bool { return other.name == input.name && other.schema != input.schema }) {
		if spelling.qualifier = []string{input.schema, input.name}; isRenamed {
			spelling.qualifier = []string{fmt.Sprintf("%sinput_%d", r.unusedPrefix, index+1)}
		}
	}
	var allNames []string
	for ordinal, original := range input.columnNames {
		name := original
		if name == "" || isRenamed && slices.Contains(allNames, name) {
			name = fmt.Sprintf("%scolumn_%d_%d", r.unusedPrefix, index+1, ordinal+1)
		}
		if allNames = append(allNames, name); original != "" {
			spelling.visibleNames = append(spelling.visibleNames, name)
		}
	}
	if isRenamed {
		spelling.aliasNames = allNames
		setAlias(input.node, &pg_query.Alias{Aliasname: spelling.qualifier[0], Colnames: newStringNodes(allNames)})
	}
	return spelling
}

func setAlias(node *pg_query.Node, alias *pg_query.Alias) {
	switch n := node.Node.(type) {
	case *pg_query.Node_RangeVar:
		n.RangeVar.Alias = alias
	case *pg_query.Node_RangeSubselect:
		n.RangeSubselect.Alias = alias
	case *pg_query.Node_RangeFunction:
		n.RangeFunction.Alias = alias
	case *pg_query.Node_JoinExpr:
		n.JoinExpr.Alias = alias
	}
}

func (r *viewRewriter) isChanged(entry rangeEntry) bool { return r.spellings[entry.input].isChanged }

// listTargets returns a target with the original name for each of names.columns.
func (r *viewRewriter) listTargets(names nameList) (targets []*pg_query.Node) {
	for _, named := range names.columns {
		path := []string{named.name} // USING has merged it
		for _, entry := range names.entries {
			if index := slices.Index(entry.columns, named); index >= 0 {
				path = append(slices.Clip(r.spellings[entry.input].qualifier), r.spellings[entry.input].visibleNames[index])
			}
		}
		target := pg_query.MakeResTargetNodeWithVal(newReferenceNode(path...), 0)
		targets = append(targets, target)
		setTargetName(target.GetResTarget(), named.name)
	}
	return targets
}

// listRowTargets is listTargets for the whole row of entry.
func (r *viewRewriter) listRowTargets(entry rangeEntry) []*pg_query.Node {
	targets, spelling := r.listTargets(nameList{[]rangeEntry{entry}, entry.columns}), r.spellings[entry.input]
	for _, later := range entry.laterColumns {
		name := later.name
		if spelling.aliasNames != nil {
			name = spelling.aliasNames[later.expr.column.getOrdinal()]
		}
		target := pg_query.MakeResTargetNodeWithVal(newReferenceNode(append(slices.Clip(spelling.qualifier), name)...), 0)
		setTargetName(target.GetResTarget(), later.name)
		targets = append(targets, target)
	}
	return targets
}

// setTargetName gives target an alias unless it is a reference to a column called name.
func setTargetName(target *pg_query.ResTarget, name string) {
	if fields := target.Val.GetColumnRef().GetFields(); fields == nil || fields[len(fields)-1].GetString_().GetSval() != name {
		target.Name = name
	}
}

func (r *viewRewriter) rewriteTree() {
	for node, entry := range r.qualifiers {
		if reference := node.GetColumnRef(); r.isChanged(entry) {
			reference.Fields = append(newStringNodes(r.spellings[entry.input].qualifier), reference.Fields[len(reference.Fields)-1])
		}
	}
	for node, row := range r.wholeRows {
		// PostgreSQL names the fields of a table's whole row without the aliases of its columns.
		hasColumnAliases := row.entry.laterColumns != nil && row.entry.input.node.GetRangeVar().GetAlias().GetColnames() != nil
		if !row.entry.omitsLaterColumn && !hasColumnAliases && r.spellings[row.entry.input].aliasNames == nil {
			continue
		}
		witnessName := ""
		if row.witnessIndex >= 0 {
			witnessName = row.entry.listRowFields()[row.witnessIndex].name
		}
		query := newPartialRowQuery(r.unusedPrefix+"row", r.listRowTargets(row.entry), witnessName)
		node.Node = &pg_query.Node_SubLink{SubLink: &pg_query.SubLink{SubLinkType: pg_query.SubLinkType_EXPR_SUBLINK, Subselect: query}}
	}
	for target, name := range r.targetNames {
		setTargetName(target, name)
	}
	parser.Walk(r.statement, func(message proto.Message) bool {
		message.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, content protoreflect.Value) bool {
			if field.IsList() && field.Kind() == protoreflect.MessageKind {
				r.expandStars(content.List())
			}
			return true
		})
		return true
	})
}

// expandStars replaces each element of list, a list of nodes, that is a * over a changed input.
func (r *viewRewriter) expandStars(list protoreflect.List) {
	var nodes []*pg_query.Node
	for i := range list.Len() {
		node := list.Get(i).Message().Interface().(*pg_query.Node)
		if star := r.stars[node.GetResTarget().GetVal()]; slices.ContainsFunc(star.entries, r.isChanged) {
			nodes = append(nodes, r.listTargets(star)...)
		} else if star := r.stars[node]; slices.ContainsFunc(star.entries, r.isChanged) {
			for _, target := range r.listTargets(star) {
				nodes = append(nodes, target.GetResTarget().Val)
			}
		} else {
			nodes = append(nodes, node)
		}
	}
	list.Truncate(0)
	for _, node := range nodes {
		list.Append(protoreflect.ValueOfMessage(node.ProtoReflect()))
	}
}
