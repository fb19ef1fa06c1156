package ddl

import (
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// keepLiteralTypes follows the conversion of the column with the given ordinal from type from. It adds a cast to each literal of
// the default, the checks and the indexes that the column has given its type, and that would otherwise be parsed as the new one.
// It also applies keepNumberCasts. It returns 42P17 if an index would have to cast an enum to text.
func (b *tableBuilder) keepLiteralTypes(ordinal int, from value.Type) (err error) {
	t, previous := b.table, b.table.Clone()
	previous.Columns[ordinal].Type = from
	if column := &t.Columns[ordinal]; column.Default != "" {
		if stored := parseStoredExpression(column.Default); stored.tree.GetAConst().GetSval() != nil {
			column.Default = b.formatTypedLiteral(stored.tree.GetAConst(), from)
		}
	}
	addCasts := func(text *string, timeZone string, isInIndex bool) {
		if *text == "" {
			return
		}
		stored, edits := parseStoredExpression(*text), map[int32]textEdit{}
		if !slices.Contains(b.listUsedColumns(stored.tree), t.Columns[ordinal].Name) {
			return
		}
		if from.Kind == value.Varchar && !t.Columns[ordinal].Type.Kind.IsText() {
			*text = castColumnToText(stored, t.Columns[ordinal].Name)
			stored = parseStoredExpression(*text)
		}
		if isInIndex && from.Kind.IsText() && t.Columns[ordinal].Type.Kind.HasEnum() && b.hasCastToText(stored, t.Columns[ordinal].Name) {
			// As in PostgreSQL. ON CONFLICT could not infer such an index from its former definition.
			err = plan.NewMutableIndexError().
				WithDetail(`An index uses column "%s" as text.`, t.Columns[ordinal].Name).WithHint("Drop the index, and create it again after the conversion.")
		}
		oldTypes, newTypes := plan.ListLiteralTypes(b.Catalog, previous, *text, timeZone), plan.ListLiteralTypes(b.Catalog, t, *text, timeZone)
		parser.Walk(stored.tree, func(message proto.Message) bool {
			if literal, isLiteral := message.(*pg_query.A_Const); isLiteral {
				if typ, isTyped := oldTypes[literal.Location-stored.prefixLength]; isTyped && typ != newTypes[literal.Location-stored.prefixLength] {
					edits[literal.Location] = textEdit{1, b.formatTypedLiteral(literal, typ)}
				}
			}
			cast, isCast := message.(*pg_query.TypeCast)
			return !isCast || cast.Arg.GetAConst() == nil
		})
		if *text = stored.applyEdits(edits); err == nil && from.Kind.IsNumber() {
			*text, err = b.keepNumberCasts(*text, timeZone)
		}
	}
	for i := range t.Checks {
		addCasts(&t.Checks[i].Expression, t.Checks[i].TimeZone, false)
	}
	listIndexExpressions(t) // it copies the indexes
	for _, index := range slices.DeleteFunc(slices.Clone(t.Indexes), func(index *catalog.Index) bool { return !index.IsComputed() }) {
		addCasts(&index.Predicate, index.TimeZone, true)
		for position := range index.Keys {
			addCasts(&index.Keys[position].Expression, index.TimeZone, true)
		}
	}
	return err
}

// hasCastToText reports whether stored casts column to a string type.
func (e *execution) hasCastToText(stored storedText, column string) (hasCast bool) {
	parser.Walk(stored.tree, func(message proto.Message) bool {
		if cast, isCast := message.(*pg_query.TypeCast); isCast {
			names := getStrings(cast.Arg.GetColumnRef().GetFields())
			target, err := e.resolveType(cast.TypeName)
			hasCast = hasCast || err == nil && target.Kind.IsText() && len(names) > 0 && names[len(names)-1] == column
		}
		return true
	})
	return hasCast
}

// castColumnToText returns stored with the cast to text that PostgreSQL keeps on a varchar column, which has no operators of its own.
func castColumnToText(stored storedText, column string) string {
	edits := map[int32]textEdit{}
	parser.Walk(stored.tree, func(message proto.Message) bool {
		switch node := message.(type) {
		case *pg_query.ColumnRef:
			if node.Fields[len(node.Fields)-1].GetString_().GetSval() == column {
				edits[node.Location] = textEdit{len(node.Fields), parser.FormatName(column) + "::text"}
			}
		case *pg_query.TypeCast:
			return node.Arg.GetColumnRef() == nil
		case *pg_query.NullTest:
			return node.Arg.GetColumnRef() == nil
		}
		return true
	})
	return stored.applyEdits(edits)
}

// formatTypedLiteral returns a string literal with a cast to typ, without its modifier.
func (e *execution) formatTypedLiteral(literal *pg_query.A_Const, typ value.Type) string {
	name := pgcatalog.DescribeType(e.Catalog, typ.GetBase()).FormatText(nil)
	switch typ.Kind { // character would mean character(1)
	case value.Char:
		name = "bpchar"
	case value.Array + value.Char:
		name = "bpchar[]"
	default:
	}
	return parser.QuoteString(literal.GetSval().Sval) + "::" + name
}

// revalidateWidenedChecks follows the widening of an integer column. A function or a shift may then give another result for the same value.
func (b *tableBuilder) revalidateWidenedChecks(column string) {
	for i, check := range b.table.Checks {
		stored := parseStoredExpression(check.Expression)
		if !check.IsNotValid && slices.Contains(b.listUsedColumns(stored.tree), column) && (len(listCalls(stored)) > 0 || strings.Contains(check.Expression, "<<") || strings.Contains(check.Expression, ">>")) {
			b.table.Checks[i].IsValidating = true
		}
	}
}
