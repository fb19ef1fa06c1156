package statementstats

import (
	"strings"

	"github.com/domicile-db/domicile/internal/sql/parser"
)

const ellipsis = "..."

// UncompiledText stands for every statement that fails before it has compiled. Its identifiers may be values in the wrong quotes.
const UncompiledText = "<not compiled>"

// RedactText returns the canonical text of s up to its first remaining literal. A query has parameters instead of literals,
// except for positions and type modifiers, which are syntax. DDL and DO blocks keep all theirs.
func RedactText(s *parser.Statement) string {
	hasLiftedNumbers := s.Kind == parser.Query || s.Kind == parser.Explain
	isInQuotedName := false
	for i, character := range []byte(s.Text) {
		if character == '"' {
			isInQuotedName = !isInQuotedName
		}
		if isInQuotedName {
			continue
		}
		startsToken := i > 0 && !continuesIdentifier(s.Text[i-1])
		isDollarQuote := character == '$' && i+1 < len(s.Text) && !isDigit(s.Text[i+1])
		if character == '\'' || startsToken && (isDollarQuote || isDigit(character) && !hasLiftedNumbers) {
			return strings.TrimRight(s.Text[:i], "-+. ") + " " + ellipsis
		}
	}
	return s.Text
}

// keywords holds the first words of the statements that the protocol layer runs, most frequent first.
var keywords = func() (list []*Statement) {
	for keyword := range strings.FieldsSeq("SET SHOW BEGIN COMMIT ROLLBACK START END ABORT SAVEPOINT RELEASE RESET COPY DECLARE FETCH MOVE CLOSE DEALLOCATE DISCARD VACUUM ANALYZE UNLISTEN") {
		list = append(list, &Statement{text: keyword})
	}
	return list
}()

// FindKeyword returns a Statement for Activity whose text is keyword, or nil if that starts no supported statement.
func FindKeyword(keyword string) *Statement {
	for _, s := range keywords {
		if len(s.text) == len(keyword) && strings.EqualFold(s.text, keyword) {
			return s
		}
	}
	return nil
}

func isDigit(character byte) bool { return character >= '0' && character <= '9' }

func continuesIdentifier(character byte) bool {
	return isDigit(character) || character == '_' || character >= 0x80 || character|0x20 >= 'a' && character|0x20 <= 'z'
}
