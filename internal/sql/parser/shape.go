package parser

import (
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/domicile-db/domicile/internal/sql/cache"
)

// maxShapeLength bounds the texts that have a shape.
const maxShapeLength = 8 << 10

// In a shape each literal is a NUL byte, which no text holds, and one of these classes. The grammar tells
// the classes apart, and the sign of zero is lost.
const (
	stringClass      = 's'
	zeroClass        = '0'
	integerClass     = 'i'
	decimalClass     = 'd'
	decimalZeroClass = 'z'
)

// template is what the queries of one shape have in common. It holds none of their literals.
type template struct {
	statement Statement
	// isNegated says, for each literal, whether the parser folds a minus sign into it.
	isNegated []bool
}

// templateCache spares the parser the queries of a client that does not prepare its statements.
var templateCache = cache.New[*template](cacheCapacity)

// shape is a text without its literals, and those literals. Its zero value stands for a text that has none.
type shape struct {
	text     []byte
	literals []Literal
}

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

func isWordCharacter(character byte) bool {
	return 'a' <= character|0x20 && character|0x20 <= 'z' || isDigit(character) || character == '_' || character == '$' || character >= utf8.RuneSelf
}

func skipWhile(text string, offset int, isSkipped func(byte) bool) int {
	for offset < len(text) && isSkipped(text[offset]) {
		offset++
	}
	return offset
}

// skipQuoted returns the offset after the quoted token at start, or -1 if it does not end.
func skipQuoted(text string, start int) int {
	for end := start + 1; ; end++ {
		length := strings.IndexByte(text[end:], text[start])
		if length < 0 {
			return -1
		}
		if end += length + 1; end == len(text) || text[end] != text[start] {
			return end
		}
	}
}

// extractShape knows only plain strings and plain decimal numbers. A text with any other form of literal,
// or with a comment, has no shape.
func extractShape(text string) (s shape) {
	if len(text) > maxShapeLength || !utf8.ValidString(text) || strings.IndexByte(text, 0) >= 0 {
		return shape{}
	}
	s.text = make([]byte, 0, len(text)+8)
	for start, end := 0, 0; start < len(text); start = end {
		var class byte
		if end, class = scanShapeToken(text, start); end < 0 {
			return shape{}
		}
		switch token := text[start:end]; class {
		case 0:
			s.text = append(s.text, token...)
			continue
		case stringClass:
			s.literals = append(s.literals, Literal{Type: UnknownLiteral, Text: strings.ReplaceAll(token[1:len(token)-1], "''", "'")})
		default:
			s.literals = append(s.literals, Literal{Type: NumericLiteral, Text: token})
		}
		s.text = append(s.text, 0, class)
	}
	return s
}

// scanShapeToken returns the end of the token at start, or -1, and its class if it is a literal.
func scanShapeToken(text string, start int) (end int, class byte) {
	previous, rest := byte(' '), text[start:]
	if start > 0 {
		previous = text[start-1]
	}
	switch character := rest[0]; {
	case character == '\'' && !isWordCharacter(previous) && previous != '&':
		return skipQuoted(text, start), stringClass
	case character == '"':
		return skipQuoted(text, start), 0
	case isDigit(character) && previous != '.':
		return scanNumber(text, start)
	case character == '$' && len(rest) > 1 && isDigit(rest[1]):
		return skipWhile(text, start+1, isDigit), 0
	case character == '\'', character == '$', isDigit(character), strings.HasPrefix(rest, "--"), strings.HasPrefix(rest, "/*"):
		return -1, 0
	case isWordCharacter(character):
		return skipWhile(text, start, isWordCharacter), 0
	}
	return start + 1, 0
}

func scanNumber(text string, start int) (end int, class byte) {
	end = skipWhile(text, start, isDigit)
	if text[start] == '0' && end > start+1 {
		return -1, 0
	}
	switch integer, err := strconv.ParseInt(text[start:end], 10, 64); {
	case end+1 < len(text) && text[end] == '.' && isDigit(text[end+1]):
		if end, class = skipWhile(text, end+1, isDigit), decimalClass; strings.Trim(text[start:end], "0") == "." {
			class = decimalZeroClass
		}
	case err != nil || integer > math.MaxInt32:
		class = decimalClass
	case integer == 0:
		class = zeroClass
	default:
		class = integerClass
	}
	if end < len(text) && (isWordCharacter(text[end]) || text[end] == '.') {
		return -1, 0
	}
	return end, class
}

func convertShapeLiteral(literal Literal, isNegated bool) Literal {
	switch {
	case literal.Type == UnknownLiteral:
		return literal
	case isNegated:
		return convertNumber("-" + literal.Text)
	}
	return convertNumber(literal.Text)
}

// findStatement returns the statement of s's text if an earlier one had its shape, and otherwise nil.
func (s shape) findStatement() *Statement {
	if len(s.literals) == 0 {
		return nil
	}
	t, isCached := templateCache.GetBytes(s.text)
	if !isCached {
		return nil
	}
	statement := t.statement
	for i, literal := range s.literals {
		s.literals[i] = convertShapeLiteral(literal, t.isNegated[i])
	}
	statement.Literals = s.literals
	return &statement
}

// saveTemplate caches parsed, the statements of s's text, if the parser lifted exactly the literals of s.
// Then no literal has a part in the syntax, as a column number or a type's length has.
func (s shape) saveTemplate(parsed []*Statement) {
	if len(s.literals) == 0 || len(parsed) != 1 || parsed[0].Kind != Query || parsed[0].comparesLiterals || len(parsed[0].Literals) != len(s.literals) {
		return
	}
	t := &template{statement: *parsed[0], isNegated: make([]bool, len(s.literals))}
	for i, lifted := range parsed[0].Literals {
		if t.isNegated[i] = lifted != convertShapeLiteral(s.literals[i], false); lifted != convertShapeLiteral(s.literals[i], t.isNegated[i]) {
			return
		}
	}
	// The canonical text may be a part of the client's, which holds the literals.
	t.statement.Node, t.statement.Literals, t.statement.Text = nil, nil, strings.Clone(t.statement.Text)
	templateCache.Put(string(s.text), t, 2*len(s.text)+cacheEntryOverhead)
}
