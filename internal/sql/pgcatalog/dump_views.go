package pgcatalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// A view does not see the columns that its inputs have gained since, but its restored query would. So a dump lists the visible
// columns in place of each * and whole row over such an input, and renames the hidden ones if a name would refer to one. It edits
// only those parts of the text, and accepts a result only if the planner binds it to the same columns as the original.

// ViewTrace is what the names in the query of a view refer to.
type ViewTrace struct {
	// Columns has the names and the types of the result.
	Columns []catalog.Column
	// Reads lists the uses of columns of tables, views and WITH queries, in binding order.
	Reads []ColumnRead
	// PartialRows has each * and whole-row reference that omits hidden columns, by its offset in the text.
	PartialRows map[int32]PartialRow
}

// ColumnRead identifies a column. InputIndex numbers the names in the query's FROM clauses in binding order.
type ColumnRead struct{ InputIndex, Ordinal int }

// PartialRow is the visible columns of a * or of a whole-row reference.
type PartialRow struct {
	// ColumnPaths has the name of each column, after its qualifier if it has one.
	ColumnPaths [][]string
	// RecordName is the name of the relation of a whole-row reference, and "" for a * that expands to a list.
	RecordName string
	// NotNullColumn is set if the relation of a whole-row reference is outer-joined. It is NULL only if the join has found no row.
	NotNullColumn string
}

// TraceView plans the query of a view. Package sql sets it, because the planner imports this package.
var TraceView func(*catalog.Catalog, *catalog.View) (ViewTrace, error)

// formatSQL returns a list of columns, or an expression whose record has the names of those columns. The operand of IS NULL is a row
// constructor instead, whose test does not need the values of personal columns.
func (r PartialRow) formatSQL(isNullTestOperand bool) string {
	var references []string
	alias := "visible_row"
	for _, path := range r.ColumnPaths {
		var parts []string
		for _, name := range path {
			parts = append(parts, builtin.QuoteIdentifier(name))
		}
		references = append(references, strings.Join(parts, "."))
	}
	list, condition := " "+strings.Join(references, ", ")+" ", ""
	if r.RecordName == "" {
		return list
	} else if isNullTestOperand {
		return " ROW(" + list + ")"
	}
	for strings.Contains(list, alias) {
		alias += "_"
	}
	if r.NotNullColumn != "" {
		condition = " WHERE " + builtin.QuoteIdentifier(r.NotNullColumn) + " IS NOT NULL"
	}
	return fmt.Sprintf("(SELECT %s AS %s FROM (SELECT%s) %[1]s%[4]s)", alias, builtin.QuoteIdentifier(r.RecordName), list, condition)
}

// grownInput is a table or a view in a FROM clause that has columns which the query does not see.
type grownInput struct {
	relation *pg_query.RangeVar
	// columnNames has the name in the query of each column, or "" for a hidden one.
	columnNames []string
}

// listGrownInputs returns the grown inputs of tree, the query of view.
func listGrownInputs(c *catalog.Catalog, view *catalog.View, tree *pg_query.Node) (inputs []grownInput) {
	parser.Walk(tree, func(message proto.Message) bool {
		relation, _ := message.(*pg_query.RangeVar)
		if relation.GetSchemaname() == "" {
			return true
		}
		input, aliases := grownInput{relation: relation}, relation.GetAlias().GetColnames()
		addColumn := func(name string, isHidden bool) {
			if isHidden {
				name = ""
			} else if len(aliases) > 0 {
				name, aliases = aliases[0].GetString_().GetSval(), aliases[1:]
			}
			input.columnNames = append(input.columnNames, name)
		}
		if object := c.FindObject(catalog.ViewObject, relation.Schemaname, relation.Relname); object != nil {
			for ordinal, column := range object.View.Columns {
				addColumn(column.Name, view.IsInputColumnHidden(object, ordinal))
			}
		} else if t := c.FindRelationOwner(relation.Schemaname, relation.Relname); t != nil {
			for _, column := range t.GetVisibleColumns() {
				addColumn(column.Name, column.Field >= view.CountVisibleFields(t))
			}
		}
		if slices.Contains(input.columnNames, "") {
			inputs = append(inputs, input)
		}
		return true
	})
	return inputs
}

// parsedQuery is the text of a query with its parse tree and its tokens.
type parsedQuery struct {
	text   string
	tree   *pg_query.Node
	tokens []parser.Token
}

func parseQuery(text string) parsedQuery {
	return parsedQuery{text, getResult(parser.ParseTree(text)), getResult(parser.ScanTokens(text))}
}

// findToken returns the index of the token that starts at offset.
func (q parsedQuery) findToken(offset int32) int {
	index, _ := slices.BinarySearchFunc(q.tokens, offset, func(token parser.Token, offset int32) int { return cmp.Compare(token.Start, offset) })
	return index
}

func (q parsedQuery) hasToken(index int, kind pg_query.Token) bool {
	return index < len(q.tokens) && q.tokens[index].Kind == kind
}

// expandTableCommands returns the text with SELECT * FROM in place of each TABLE, whose * has no offset.
func (q parsedQuery) expandTableCommands() string {
	var replacements []replacement
	parser.Walk(q.tree, func(message proto.Message) bool {
		if statement, _ := message.(*pg_query.SelectStmt); len(statement.GetTargetList()) == 1 && statement.TargetList[0].GetResTarget().GetLocation() < 0 {
			index := q.findToken(statement.FromClause[0].GetRangeVar().GetLocation())
			for !q.hasToken(index, pg_query.Token_TABLE) {
				index--
			}
			replacements = append(replacements, replacement{q.tokens[index].Start, q.tokens[index].End, "SELECT * FROM"})
		}
		return true
	})
	return applyReplacements(q.text, replacements)
}

// replaceAlias returns the edit that gives input, whose name has its schema, an alias with unused names for its hidden columns.
func (q parsedQuery) replaceAlias(input grownInput, inputIndex int) replacement {
	first, alias := q.findToken(input.relation.Location), input.relation.Alias
	last := first + 2
	if q.hasToken(last+1, pg_query.Token_ASCII_42) || q.hasToken(first-1, pg_query.Token_ASCII_40) && q.hasToken(first-2, pg_query.Token_ONLY) {
		last++ // name * or ONLY (name)
	}
	start := q.tokens[last].End
	if q.hasToken(last+1, pg_query.Token_AS) {
		last++
	}
	if alias != nil {
		last++
	}
	if len(alias.GetColnames()) > 0 {
		last += 2*len(alias.Colnames) + 1
	}
	var names []string
	for ordinal, name := range input.columnNames {
		names = append(names, cmp.Or(name, fmt.Sprintf("unused_column_%d_%d", inputIndex+1, ordinal+1)))
	}
	name := builtin.QuoteIdentifier(cmp.Or(alias.GetAliasname(), input.relation.Relname))
	return replacement{start, q.tokens[last].End, " " + name + " (" + joinQuoted(names, builtin.QuoteIdentifier) + ")"}
}

// rewrite returns the text with the columns of rows listed, and with the hidden columns of renamedInputs renamed.
func (q parsedQuery) rewrite(rows map[int32]PartialRow, renamedInputs []grownInput) string {
	var replacements []replacement
	for index, input := range renamedInputs {
		replacements = append(replacements, q.replaceAlias(input, index))
	}
	isNullTestOperand := map[*pg_query.ColumnRef]bool{}
	parser.Walk(q.tree, func(message proto.Message) bool {
		if test, isTest := message.(*pg_query.NullTest); isTest {
			isNullTestOperand[test.Arg.GetColumnRef()] = true
		}
		reference, isReference := message.(*pg_query.ColumnRef)
		if !isReference {
			return true
		}
		first, fields := q.findToken(reference.Location), reference.Fields
		if row, isPartial := rows[reference.Location]; isPartial {
			replacements = append(replacements, replacement{reference.Location, q.tokens[first+2*len(fields)-2].End, row.formatSQL(isNullTestOperand[reference])})
		} else if len(fields) == 3 && slices.ContainsFunc(renamedInputs, func(input grownInput) bool {
			return input.relation.Schemaname == fields[0].GetString_().GetSval() && input.relation.Relname == fields[1].GetString_().GetSval()
		}) {
			replacements = append(replacements, replacement{reference.Location, q.tokens[first+2].Start, ""}) // an alias has no schema
		}
		return false
	})
	return applyReplacements(q.text, replacements)
}

// verifyQuery returns an error unless query, with all columns visible, plans with the columns of view and the reads of expected.
func verifyQuery(c *catalog.Catalog, view *catalog.View, query string, expected ViewTrace) error {
	actual, err := TraceView(c, &catalog.View{Query: query, TimeZone: view.TimeZone, ClusterVersion: view.ClusterVersion})
	switch {
	case err != nil:
		return err
	case len(actual.Columns) != len(view.Columns) ||
		!slices.EqualFunc(actual.Columns, expected.Columns, func(a, b catalog.Column) bool { return a.Name == b.Name && a.Type == b.Type }):
		return errors.New("the rewritten query has other result columns")
	case !slices.Equal(actual.Reads, expected.Reads):
		return errors.New("the rewritten query reads other columns")
	}
	return nil
}

// hideLaterColumns returns a query that means with the current columns what that of view, which qualifyQuery has returned, means
// with its own. After an error it returns view.Query.
func hideLaterColumns(c *catalog.Catalog, view *catalog.View) (string, error) {
	query, original := parseQuery(view.Query), *view
	if listGrownInputs(c, view, query.tree) == nil {
		return view.Query, nil
	}
	original.Query = query.expandTableCommands()
	query = parseQuery(original.Query)
	expected, err := TraceView(c, &original)
	if err != nil {
		return view.Query, err
	}
	for _, renamedInputs := range [][]grownInput{nil, listGrownInputs(c, view, query.tree)} {
		rewritten := query.rewrite(expected.PartialRows, renamedInputs)
		if err = verifyQuery(c, view, rewritten, expected); err == nil {
			return rewritten, nil
		}
	}
	return view.Query, err
}
