package jsonb

import (
	"fmt"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// Limits of one document. Parse and Format both enforce them, so that the output of Format parses.
const (
	maxDepth     = 1000
	maxNodeCount = 1 << 20
	maxTextSize  = 64 << 20
)

// The characters that have a two-character escape sequence, and the second characters of those.
const (
	escapedCharacters = "\"\\\b\f\n\r\t/"
	escapeLetters     = `"\bfnrt/`
)

func checkLimits(depth, nodeCount, textSize int) error {
	switch {
	case depth > maxDepth:
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "jsonb nesting depth exceeds the limit of %d", maxDepth)
	case nodeCount > maxNodeCount:
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "jsonb element count exceeds the limit of %d", maxNodeCount)
	case textSize > maxTextSize:
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "jsonb size exceeds the limit of %d bytes", maxTextSize)
	}
	return nil
}

// Size is a lower bound on the size of a document that is being built. The zero value is empty.
type Size struct{ nodeCount, textSize int }

// Add counts n and its descendants. It returns 54000 if Format would refuse the document.
func (s *Size) Add(n Node) error {
	s.nodeCount, s.textSize = s.nodeCount+1, s.textSize+len(n.Key)+len(n.Text)
	for _, child := range n.Children {
		if err := s.Add(child); err != nil {
			return err
		}
	}
	return checkLimits(0, s.nodeCount, s.textSize)
}

// Format returns the text that PostgreSQL prints for n, or 54000.
func (n Node) Format() (string, error) {
	var f formatter
	if err := f.appendNode(n, 0); err != nil {
		return "", err
	}
	return string(f.buffer), nil
}

// FormatEqualityKey is Format without trailing zeros in fractions, so that two results are equal
// exactly if Compare returns 0. n must be within the limits.
func (n Node) FormatEqualityKey() string {
	f := formatter{trimsNumbers: true}
	if err := f.appendNode(n, 0); err != nil {
		panic("jsonb: " + err.Error())
	}
	return string(f.buffer)
}

type formatter struct {
	buffer       []byte
	nodeCount    int
	trimsNumbers bool
}

func (f *formatter) appendNode(n Node, depth int) error {
	f.nodeCount++
	switch {
	case n.Kind == Null:
		f.buffer = append(f.buffer, "null"...)
	case n.Kind == String:
		f.appendString(n.Text)
	case n.Kind == Number && f.trimsNumbers && strings.Contains(n.Text, "."):
		f.buffer = append(f.buffer, strings.TrimSuffix(strings.TrimRight(n.Text, "0"), ".")...)
	case n.IsScalar():
		f.buffer = append(f.buffer, n.Text...)
	default:
		if err := f.appendContainer(n, depth); err != nil {
			return err
		}
	}
	return checkLimits(depth, f.nodeCount, len(f.buffer))
}

func (f *formatter) appendContainer(n Node, depth int) error {
	brackets := "[]"
	if n.Kind == Object {
		brackets = "{}"
	}
	f.buffer = append(f.buffer, brackets[0])
	for index, child := range n.Children {
		if index > 0 {
			f.buffer = append(f.buffer, ", "...)
		}
		if n.Kind == Object {
			f.appendString(child.Key)
			f.buffer = append(f.buffer, ": "...)
		}
		if err := f.appendNode(child, depth+1); err != nil {
			return err
		}
	}
	f.buffer = append(f.buffer, brackets[1])
	return nil
}

func (f *formatter) appendString(text string) {
	f.buffer = append(f.buffer, '"')
	for position := 0; position < len(text) && len(f.buffer) <= maxTextSize; position++ {
		character := text[position]
		if character >= ' ' && character != '"' && character != '\\' {
			f.buffer = append(f.buffer, character)
		} else if index := strings.IndexByte(escapedCharacters, character); index >= 0 {
			f.buffer = append(f.buffer, '\\', escapeLetters[index])
		} else {
			f.buffer = fmt.Appendf(f.buffer, `\u%04x`, character)
		}
	}
	f.buffer = append(f.buffer, '"')
}
