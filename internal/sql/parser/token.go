package parser

import (
	"strings"
	"unicode/utf8"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// Token is a lexical token at text[Start:End]. The Kind of a one-character operator is that character.
type Token struct {
	Kind       pg_query.Token
	Start, End int32
	IsKeyword  bool
}

// IsLiteral reports whether t is a string, bit string or numeric literal.
func (t Token) IsLiteral() bool {
	switch t.Kind {
	case pg_query.Token_SCONST, pg_query.Token_USCONST, pg_query.Token_BCONST, pg_query.Token_XCONST,
		pg_query.Token_ICONST, pg_query.Token_FCONST:
		return true
	}
	return false
}

// ScanTokens returns the tokens of text, without its comments.
func ScanTokens(text string) ([]Token, error) {
	if len(text) > MaxTextLength {
		return nil, sqlerr.New(sqlerr.ProgramLimitExceeded,
			"statement has %d bytes, above the limit of %d", len(text), MaxTextLength)
	}
	if !utf8.ValidString(text) || strings.IndexByte(text, 0) >= 0 {
		return nil, newEncodingError()
	}
	result, err := pg_query.Scan(text)
	if err != nil {
		return nil, convertError(err)
	}
	tokens := make([]Token, 0, len(result.Tokens))
	for _, scanned := range result.Tokens {
		if scanned.Token != pg_query.Token_SQL_COMMENT && scanned.Token != pg_query.Token_C_COMMENT {
			tokens = append(tokens, Token{
				Kind: scanned.Token, Start: scanned.Start, End: scanned.End,
				IsKeyword: scanned.KeywordKind != pg_query.KeywordKind_NO_KEYWORD,
			})
		}
	}
	return tokens, nil
}

// splitTokens returns the tokens of the statement tree, and those after it.
func splitTokens(tokens []Token, tree *pg_query.RawStmt) (own, rest []Token) {
	for len(tokens) > 0 && (tokens[0].Start < tree.StmtLocation || tokens[0].Kind == ';') {
		tokens = tokens[1:]
	}
	count := 0
	// A StmtLen of 0 means that the statement extends to the end of the text.
	for count < len(tokens) && (tree.StmtLen == 0 || tokens[count].Start < tree.StmtLocation+tree.StmtLen) {
		count++
	}
	return tokens[:count], tokens[count:]
}
