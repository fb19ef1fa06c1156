package parser

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"
)

// ExtractQuery returns the text of the query in s, which is a DECLARE or a COPY of a query. Deparsing the
// query's tree would omit parentheses that it needs.
func (s *Statement) ExtractQuery() (string, error) {
	tokens, err := ScanTokens(s.Text)
	if err != nil {
		return "", err
	}
	start := slices.IndexFunc(tokens, func(t Token) bool { return t.Kind == pg_query.Token_FOR || t.Kind == '(' })
	if s.Kind != Copy {
		return s.Text[tokens[start].End:], nil
	}
	end := start
	for depth := 1; depth > 0; {
		switch end++; tokens[end].Kind {
		case '(':
			depth++
		case ')':
			depth--
		}
	}
	return s.Text[tokens[start].End:tokens[end].Start], nil
}
