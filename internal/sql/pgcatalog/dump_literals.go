package pgcatalog

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// zonedTypes are those whose input depends on the session's time zone.
var zonedTypes = []value.Type{value.NewType(value.Timestamptz), value.NewType(value.Array + value.Timestamptz)}

// formatWithOffset returns text, read as typ in zone, in a form that every zone reads alike. It returns "" if text has
// such a form already, or is no value of typ.
func formatWithOffset(typ value.Type, text string, zone *time.Location) string {
	formatIn := func(zone *time.Location) string {
		parsed, err := value.ParseText(typ, text, zone)
		if err != nil {
			return ""
		}
		return parsed.FormatText(time.UTC)
	}
	if formatIn(time.UTC) == formatIn(time.FixedZone("", int(time.Hour/time.Second))) {
		return ""
	}
	return formatIn(zone)
}

// rewriteLiteral returns a text that each of types reads in every zone as it reads text in zone. It returns "" if text is one.
func rewriteLiteral(types []value.Type, text string, zone *time.Location) (string, error) {
	index := slices.IndexFunc(types, func(typ value.Type) bool { return slices.Contains(zonedTypes, typ) })
	if index < 0 {
		return "", nil
	}
	rewritten := formatWithOffset(types[index], text, zone)
	if rewritten == "" || !slices.ContainsFunc(types, func(typ value.Type) bool { return typ != types[index] }) {
		return rewritten, nil
	}
	// A date or a timestamp ignores the offset, so it needs the local time.
	rewritten = getResult(value.ParseText(types[index], text, zone)).FormatText(zone)
	for _, typ := range types {
		expected, expectedError := value.ParseText(typ, text, zone)
		actual, actualError := value.ParseText(typ, rewritten, zone)
		if expectedError != nil || actualError != nil || actual.FormatText(zone) != expected.FormatText(zone) {
			return "", fmt.Errorf("a literal is read both as %s and as %s", types[index], typ)
		}
	}
	return rewritten, nil
}

// addLiteralOffsets returns the query of view, a definition of object, with an offset in each literal of zonedTypes. The
// restoring session may have any time zone.
func (s *snapshot) addLiteralOffsets(view *catalog.View, object string) string {
	zone, candidates := getResult(value.LoadTimeZone(cmp.Or(view.TimeZone, "UTC"))), map[int32]string{}
	parser.Walk(getResult(parser.ParseTree(view.Query)), func(message proto.Message) bool {
		if literal, isLiteral := message.(*pg_query.A_Const); isLiteral && literal.GetSval() != nil {
			if text := literal.GetSval().Sval; slices.ContainsFunc(zonedTypes, func(typ value.Type) bool { return formatWithOffset(typ, text, zone) != "" }) {
				candidates[literal.Location] = text
			}
		}
		return true
	})
	if len(candidates) == 0 {
		return view.Query
	}
	binding, err := BindStoredQuery(s.catalog, view)
	var replacements []replacement
	for _, token := range getResult(parser.ScanTokens(view.Query)) {
		if text, isCandidate := candidates[token.Start]; isCandidate {
			rewritten, literalError := rewriteLiteral(binding.LiteralTypes[token.Start], text, zone)
			if err = cmp.Or(err, literalError); rewritten != "" {
				replacements = append(replacements, replacement{token.Start, token.End, parser.QuoteString(rewritten)})
			}
		}
	}
	if err != nil {
		s.dump.refuse(object+", which has a date or time literal without an offset,", err)
	}
	return applyReplacements(view.Query, replacements)
}
