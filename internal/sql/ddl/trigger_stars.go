package ddl

import (
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// expandRowStars replaces each name.* that is a field of a row constructor in condition, a WHEN clause or a check, by the columns of t.
// Unlike a whole row, it must not gain later columns. columnPrefixes maps each such name to the text that precedes its columns.
func expandRowStars(condition string, t *catalog.Table, columnPrefixes map[string]string) string {
	// The condition is part of a parsed statement.
	node, _ := parseExpression(condition)
	tokens, _ := parser.ScanTokens(condition)
	records := map[int32]string{}
	parser.Walk(node, func(message proto.Message) bool {
		if constructor, isRow := message.(*pg_query.RowExpr); isRow {
			for _, field := range constructor.Args {
				if record := findExpandedRecord(field); record != nil {
					records[record.Location-int32(len(expressionPrefix))] = formatRecordName(record)
				}
			}
		}
		return true
	})
	for i, token := range slices.Backward(tokens) {
		if prefix, isRecord := columnPrefixes[records[token.Start]]; isRecord && len(t.GetVisibleColumns()) > 0 {
			var fields []string
			for _, column := range t.GetVisibleColumns() {
				fields = append(fields, prefix+parser.FormatName(column.Name))
			}
			first, last := findFieldTokens(tokens, i)
			condition = condition[:tokens[first].Start] + strings.Join(fields, ", ") + condition[tokens[last].End:]
		}
	}
	return condition
}

// findExpandedRecord returns the reference in field if that has the form name.* or (name).*, and else nil. The name may have a schema.
func findExpandedRecord(field *pg_query.Node) *pg_query.ColumnRef {
	reference, selection := field.GetColumnRef(), field.GetAIndirection()
	if selection != nil {
		reference = selection.Arg.GetColumnRef()
	}
	if names := slices.Concat(reference.GetFields(), selection.GetIndirection()); reference == nil || len(names) < 2 || names[len(names)-1].GetAStar() == nil {
		return nil
	}
	return reference
}

// formatRecordName returns the parts of reference that precede its *, joined by a zero byte, which no name has.
func formatRecordName(reference *pg_query.ColumnRef) string {
	return strings.TrimSuffix(strings.Join(getStrings(reference.Fields), "\x00"), "\x00")
}

// findFieldTokens returns the range of such a field, with its parentheses. index is that of its name.
func findFieldTokens(tokens []parser.Token, index int) (first, last int) {
	first, last = index, index
	for ; tokens[last].Kind != '*'; last++ {
		if tokens[last].Kind == ')' {
			first--
		}
	}
	// The constructor's own parenthesis follows ROW, or a comma is inside it.
	for tokens[first-1].Kind == '(' && tokens[last+1].Kind == ')' && (first < 2 || tokens[first-2].Kind != pg_query.Token_ROW) {
		first, last = first-1, last+1
	}
	return first, last
}
