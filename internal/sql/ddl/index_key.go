package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// resolveIndexKeys sets the key and the predicate of index, a new index of t.
func (e *execution) resolveIndexKeys(t *catalog.Table, index *catalog.Index, statement *pg_query.IndexStmt) error {
	tokens, err := parser.ScanTokens(e.Text)
	if err != nil {
		return err
	}
	// Unlike all other expressions, one such as current_date needs no parentheses.
	if e.ctx.ClusterVersion >= 5 && slices.ContainsFunc(statement.IndexParams, func(node *pg_query.Node) bool { return node.GetIndexElem().Expr.GetSqlvalueFunction() != nil }) {
		return plan.NewMutableIndexError()
	}
	expressions, predicate := e.splitIndexDefinition(tokens)
	for position, node := range statement.IndexParams {
		element := node.GetIndexElem()
		key := catalog.IndexKey{IsDescending: element.Ordering == pg_query.SortByDir_SORTBY_DESC, IsNullsFirst: element.NullsOrdering == pg_query.SortByNulls_SORTBY_NULLS_FIRST}
		if element.NullsOrdering == pg_query.SortByNulls_SORTBY_NULLS_DEFAULT {
			key.IsNullsFirst = key.IsDescending
		}
		key.OperatorClass = strings.TrimPrefix(strings.Join(getStrings(element.Opclass), "."), "pg_catalog.")
		ordinal := t.FindColumn(getKeyColumnName(element))
		err := refuseClauses(
			clause{len(element.Collation) > 0, "COLLATE in an index"},
			clause{len(element.Opclassopts) > 0, "an option of an operator class"},
			clause{slices.Contains(index.Columns, ordinal), "a repeated index column"},
		)
		switch {
		case err != nil:
			return err
		case ordinal >= 0:
			index.Columns = append(index.Columns, ordinal)
		case element.Expr != nil:
			key.Expression = expressions[position]
		default:
			return sqlerr.New(sqlerr.UndefinedColumn, `column "%s" does not exist`, element.Name)
		}
		index.Keys = append(index.Keys, key)
	}
	if index.Predicate = predicate; index.IsComputed() {
		index.TimeZone = e.getTimeZoneName()
	}
	err = e.checkIndexExpressions(t, index)
	if e.ctx.IsBeforeVersion4 || !slices.ContainsFunc(index.Keys, func(key catalog.IndexKey) bool { return key != catalog.IndexKey{} }) {
		index.Keys = nil
	}
	return err
}

// getKeyColumnName returns "" unless element is a column, with or without parentheses.
func getKeyColumnName(element *pg_query.IndexElem) string {
	if names := getStrings(element.Expr.GetColumnRef().GetFields()); len(names) == 1 {
		return names[0]
	}
	return element.Name
}

// listKeyNames returns the words that the elements of a key add to the name of an unnamed index.
func listKeyNames(elements []*pg_query.Node) (names []string) {
	for _, node := range elements {
		_, function, _ := splitName(node.GetIndexElem().Expr.GetFuncCall().GetFuncname()) // it is "" for another expression
		names = append(names, cmp.Or(getKeyColumnName(node.GetIndexElem()), function, "expr"))
	}
	return names
}

// splitIndexDefinition returns the predicate of CREATE INDEX, and each expression by the position of its element. An expression
// is a call or is in parentheses, so it ends at the element's first closing parenthesis.
func (e *execution) splitIndexDefinition(tokens []parser.Token) (expressions map[int]string, predicate string) {
	expressions = map[int]string{}
	depth, position, first := 0, -1, 0
	for i, token := range tokens {
		switch depth += getDepthChange(token); {
		case depth == 0 && token.Kind == pg_query.Token_WHERE && position >= 0:
			return expressions, e.Text[tokens[i+1].Start:]
		case depth != 1:
		case token.Kind == '(' || token.Kind == ',':
			position, first = position+1, i+1
		case token.Kind != ')' || expressions[position] != "":
		case tokens[first].Kind == '(':
			expressions[position] = e.Text[tokens[first+1].Start:tokens[i-1].End]
		default:
			expressions[position] = e.Text[tokens[first].Start:token.End]
		}
	}
	return expressions, ""
}

// checkIndexExpressions validates the keys and the predicate of index, which the caller owns. It sets their types, ReadColumns and
// ClusterVersion, so index must have no entries yet.
func (e *execution) checkIndexExpressions(t *catalog.Table, index *catalog.Index) (err error) {
	if index.ReadColumns = nil; index.IsComputed() {
		index.ClusterVersion = e.Catalog.GetDefinitionVersion()
	}
	check := func(text string, result value.Type) (value.Type, error) {
		ordinals, err := e.listSharedOrdinals(t, text, "an index expression or predicate")
		if index.ReadColumns = append(index.ReadColumns, ordinals...); err != nil {
			return result, err
		}
		return plan.CheckIndexExpression(e.Catalog, t, text, index.TimeZone, result)
	}
	if index.Predicate != "" {
		_, err = check(index.Predicate, value.NewType(value.Bool))
	}
	ordinals := index.ListKeyOrdinals(t)
	for position := 0; position < len(index.Keys) && err == nil; position++ {
		if key := &index.Keys[position]; key.Expression == "" {
			err = normalizeOperatorClass(key, t.Columns[ordinals[position]].Type.Kind)
		} else if key.Type, err = check(key.Expression, value.Type{}); err == nil {
			err = normalizeOperatorClass(key, key.Type.Kind)
		}
	}
	return err
}

// listSharedOrdinals returns the columns of t that the expression text reads. None may be personal, and it may not read the whole row.
func (e *execution) listSharedOrdinals(t *catalog.Table, text, clauseNoun string) (ordinals []int, err error) {
	node, err := parseExpression(text)
	if err != nil {
		return nil, err
	}
	if e.ctx.ClusterVersion >= 5 && hasWholeRowReference(t, node) {
		return nil, sqlerr.NewUnsupported("a whole-row reference in %s", clauseNoun)
	}
	for _, name := range (&tableBuilder{table: t}).listUsedColumns(node) {
		if ordinals = append(ordinals, t.FindColumn(name)); t.Columns[t.FindColumn(name)].Type.IsPersonal {
			return nil, newPersonalKeyError(name, clauseNoun)
		}
	}
	return ordinals, nil
}

// hasWholeRowReference reports whether expression has a * or the name of t in place of a column. The planner expands some of those.
func hasWholeRowReference(t *catalog.Table, expression *pg_query.Node) (hasReference bool) {
	parser.Walk(expression, func(message proto.Message) bool {
		if reference, isColumn := message.(*pg_query.ColumnRef); isColumn {
			hasReference = hasReference || isWholeRowReference(t, reference)
		}
		return true
	})
	return hasReference
}

func isWholeRowReference(t *catalog.Table, reference *pg_query.ColumnRef) bool {
	last := reference.Fields[len(reference.Fields)-1]
	return last.GetAStar() != nil || last.GetString_().GetSval() == t.Name && t.FindColumn(t.Name) < 0
}

// normalizeOperatorClass removes the operator class of key if it is the default one of kind.
func normalizeOperatorClass(key *catalog.IndexKey, kind value.Kind) error {
	switch name := key.OperatorClass; {
	case name == "" || kind.IsText() && slices.Contains(catalog.PatternOperatorClasses, name):
	case name == kind.GetName()+"_ops" || kind.IsText() && name == "text_ops" || kind == value.Enum && name == "enum_ops":
		key.OperatorClass = ""
	case slices.Contains(catalog.PatternOperatorClasses, name):
		return sqlerr.New(sqlerr.DatatypeMismatch, `operator class "%s" does not accept data type %s`, name, kind)
	default:
		return sqlerr.NewUnsupported(`the operator class "%s" for type %s`, name, kind)
	}
	return nil
}

// listIndexExpressions is listExpressions for the indexes of t, which the caller owns. It copies them.
func listIndexExpressions(t *catalog.Table) (texts []*string) {
	for i, shared := range t.Indexes {
		if !shared.IsComputed() {
			continue
		}
		index := *shared
		index.Keys, t.Indexes[i], texts = slices.Clone(index.Keys), &index, append(texts, &index.Predicate)
		for position := range index.Keys {
			texts = append(texts, &index.Keys[position].Expression)
		}
	}
	return texts
}
