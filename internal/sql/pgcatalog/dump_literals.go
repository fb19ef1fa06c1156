package pgcatalog

import (
	"cmp"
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
	if err != nil {
		s.dump.refuse(object+", which has a date or time literal without an offset,", err)
	}
	types := binding.LiteralTypes
	var replacements []replacement
	for _, token := range getResult(parser.ScanTokens(view.Query)) {
		if text, isCandidate := candidates[token.Start]; isCandidate && slices.Contains(zonedTypes, types[token.Start]) {
			replacements = append(replacements, replacement{token.Start, token.End, parser.QuoteString(formatWithOffset(types[token.Start], text, zone))})
		}
	}
	return applyReplacements(view.Query, replacements)
}
