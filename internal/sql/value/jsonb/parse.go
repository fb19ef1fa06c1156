package jsonb

import (
	"cmp"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value/decimal"
)

// Parse converts JSON text, which must be valid UTF-8. The result may alias text.
func Parse(text string) (Node, error) {
	p := parser{text: text}
	node, err := p.parseNode(0)
	if p.skipSpace(); err == nil && p.position < len(text) {
		return Node{}, p.newSyntaxError("the end of input")
	}
	return node, err
}

type parser struct {
	text      string
	position  int
	nodeCount int
	// numberSize is the total size of normalized numbers, which an exponent can make far longer than
	// their input.
	numberSize int
}

func (p *parser) newSyntaxError(expected string) error {
	return sqlerr.New(sqlerr.InvalidTextRepresentation, "invalid input syntax for type json").
		WithDetail("Expected %s at byte offset %d.", expected, p.position)
}

func (p *parser) consumeRun(set string) int {
	start := p.position
	for p.position < len(p.text) && strings.IndexByte(set, p.text[p.position]) >= 0 {
		p.position++
	}
	return p.position - start
}

func (p *parser) skipSpace() { p.consumeRun(" \t\n\r") }

func (p *parser) consumePrefix(prefix string) bool {
	hasPrefix := strings.HasPrefix(p.text[p.position:], prefix)
	if hasPrefix {
		p.position += len(prefix)
	}
	return hasPrefix
}

func (p *parser) consumeToken(token string) bool {
	p.skipSpace()
	return p.consumePrefix(token)
}

func (p *parser) parseNode(depth int) (Node, error) {
	p.nodeCount++
	if err := checkLimits(depth, p.nodeCount, p.numberSize); err != nil {
		return Node{}, err
	}
	switch p.skipSpace(); {
	case p.consumePrefix(`"`):
		text, err := p.parseString()
		return Node{Kind: String, Text: text}, err
	case p.consumePrefix("{"):
		members, err := p.parseChildren("}", depth)
		return NewObject(members), err
	case p.consumePrefix("["):
		elements, err := p.parseChildren("]", depth)
		return Node{Kind: Array, Children: elements}, err
	case p.consumePrefix("true"):
		return Node{Kind: Boolean, Text: "true"}, nil
	case p.consumePrefix("false"):
		return Node{Kind: Boolean, Text: "false"}, nil
	case p.consumePrefix("null"):
		return Node{}, nil
	}
	return p.parseNumber()
}

func (p *parser) parseChildren(closingBracket string, depth int) ([]Node, error) {
	var children []Node
	for !p.consumeToken(closingBracket) {
		if len(children) > 0 && !p.consumePrefix(",") {
			return nil, p.newSyntaxError(`"," or "` + closingBracket + `"`)
		}
		var key string
		if closingBracket == "}" {
			var err error
			if key, err = p.parseKey(); err != nil {
				return nil, err
			}
		}
		child, err := p.parseNode(depth + 1)
		if err != nil {
			return nil, err
		}
		child.Key = key
		children = append(children, child)
	}
	return children, nil
}

func (p *parser) parseKey() (string, error) {
	if !p.consumeToken(`"`) {
		return "", p.newSyntaxError("a string")
	}
	key, err := p.parseString()
	if err == nil && !p.consumeToken(":") {
		return "", p.newSyntaxError(`":"`)
	}
	return key, err
}

func (p *parser) parseNumber() (Node, error) {
	const digits = "0123456789"
	start := p.position
	p.consumePrefix("-")
	isValid := p.consumePrefix("0") || p.consumeRun(digits) > 0
	if p.consumePrefix(".") {
		isValid = isValid && p.consumeRun(digits) > 0
	}
	if p.consumePrefix("e") || p.consumePrefix("E") {
		isValid = isValid && p.consumeRun("+-") <= 1 && p.consumeRun(digits) > 0
	}
	if !isValid {
		return Node{}, p.newSyntaxError("a JSON value")
	}
	number, err := decimal.Parse(p.text[start:p.position])
	node := Node{Kind: Number, Text: number.String()}
	p.numberSize += len(node.Text)
	return node, err
}

// parseString starts after the opening quote.
func (p *parser) parseString() (string, error) {
	var unescaped []byte
	for start := p.position; p.position < len(p.text) && p.text[p.position] >= ' '; {
		character, run := p.text[p.position], p.text[start:p.position]
		p.position++
		switch {
		case character == '"' && unescaped == nil:
			return run, nil
		case character == '"':
			return string(append(unescaped, run...)), nil
		case character == '\\':
			escaped, err := p.parseEscape()
			if err != nil {
				return "", err
			}
			unescaped, start = utf8.AppendRune(append(unescaped, run...), escaped), p.position
		}
	}
	return "", p.newSyntaxError("a closing quote")
}

// parseEscape starts after the backslash.
func (p *parser) parseEscape() (rune, error) {
	for index := range len(escapeLetters) {
		if p.consumePrefix(escapeLetters[index : index+1]) {
			return rune(escapedCharacters[index]), nil
		}
	}
	character := p.consumeCodeUnit("u")
	switch {
	case character < 0:
		return 0, p.newSyntaxError("an escape sequence")
	case character == 0:
		return 0, sqlerr.New(sqlerr.UntranslatableCharacter, "unsupported Unicode escape sequence").
			WithDetail(`\u0000 cannot be converted to text.`)
	case utf16.IsSurrogate(character):
		if character = utf16.DecodeRune(character, p.consumeCodeUnit(`\u`)); character == utf8.RuneError {
			return 0, p.newSyntaxError("a surrogate pair")
		}
	}
	return character, nil
}

// consumeCodeUnit consumes prefix and four hexadecimal digits, or returns -1.
func (p *parser) consumeCodeUnit(prefix string) rune {
	const digitCount = 4
	if !p.consumePrefix(prefix) || p.position+digitCount > len(p.text) {
		return -1
	}
	codeUnit, err := strconv.ParseUint(p.text[p.position:p.position+digitCount], 16, 16)
	if err != nil {
		return -1
	}
	p.position += digitCount
	return rune(codeUnit)
}

// SplitText returns the top level of text, which is valid JSON. Each of its Children has only its Key, and its source as Text.
// They keep their order and their duplicate keys, as type json does.
func SplitText(text string) (Node, error) {
	p := parser{text: text}
	container, closingBracket := Node{Kind: Array}, "]"
	if p.consumeToken("{") {
		container.Kind, closingBracket = Object, "}"
	} else if !p.consumeToken("[") {
		return Parse(text)
	}
	for !p.consumeToken(closingBracket) {
		var child Node
		var keyErr error
		if p.consumePrefix(","); container.Kind == Object {
			child.Key, keyErr = p.parseKey()
		}
		p.skipSpace()
		start := p.position
		if _, err := p.parseNode(1); keyErr != nil || err != nil {
			return Node{}, cmp.Or(keyErr, err)
		}
		child.Text = text[start:p.position]
		container.Children = append(container.Children, child)
	}
	return container, nil
}
