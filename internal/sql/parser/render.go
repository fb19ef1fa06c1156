package parser

import (
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// renderTokens returns the text of tokens, with one space for each run of white space and comments.
// If replacements is not nil, each of its non-empty elements stands in for the token at its index.
// Copying tokens, unlike deparsing a tree, cannot change how the text parses.
func renderTokens(text string, tokens []Token, replacements []string) string {
	var rendered []byte
	needsSpace, followsReplacement := false, false
	for i, current := range tokens {
		spelling := text[current.Start:current.End]
		isReplaced := replacements != nil && replacements[i] != ""
		if isReplaced {
			spelling = replacements[i]
		}
		needsSpace = needsSpace || i > 0 && tokens[i-1].End < current.Start
		if spelling == omittedToken {
			continue
		}
		if isReplaced {
			// Drivers that interpolate values put a space before a negative number, which reveals its sign.
			needsSpace = len(rendered) > 0 && rendered[len(rendered)-1] != '('
		}
		if len(rendered) > 0 && (needsSpace || followsReplacement && isWordByte(spelling[0])) {
			rendered = append(rendered, ' ')
		}
		rendered = append(rendered, spelling...)
		needsSpace, followsReplacement = false, isReplaced
	}
	return string(rendered)
}

// omittedToken is the replacement that removes a token. No token is spelled like it.
const omittedToken = " "

func isWordByte(b byte) bool {
	return b == '_' || b == '$' || b >= 0x80 || b >= '0' && b <= '9' || b|0x20 >= 'a' && b|0x20 <= 'z'
}

// GetBlockBody returns the source of a DO block. It refuses any language but PL/pgSQL.
func GetBlockBody(block *pg_query.DoStmt) (string, error) {
	var bodies []string
	for _, argument := range block.Args {
		option := argument.GetDefElem()
		text := option.GetArg().GetString_().GetSval()
		if option.GetDefname() == "as" {
			bodies = append(bodies, text)
		} else if text != "plpgsql" {
			return "", sqlerr.NewUnsupported("DO in language %q", text)
		}
	}
	if len(bodies) != 1 {
		return "", sqlerr.New(sqlerr.SyntaxError, "DO needs exactly one code block, found %d", len(bodies))
	}
	return bodies[0], nil
}

// renderBlock returns the canonical text of a DO block. Its body keeps its literals, like that of a
// routine, and the compiler refuses any of them that is personal.
func renderBlock(block *pg_query.DoStmt) (string, error) {
	body, err := GetBlockBody(block)
	if err != nil {
		return "", err
	}
	tokens, err := ScanTokens(body)
	if err != nil {
		return "", err
	}
	return "DO " + QuoteString(renderTokens(body, tokens, nil)), nil
}

// QuoteString returns text as a string literal.
func QuoteString(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

// QuoteIdentifier returns name as a quoted identifier.
func QuoteIdentifier(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }
