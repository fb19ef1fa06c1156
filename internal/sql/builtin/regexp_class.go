package builtin

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value/ctype"
)

// Package regexp folds case with the Unicode tables of the Go release. So in the default collation, each literal and each class
// of a pattern becomes a list of ranges from package ctype, and no flag is passed.

// regexpAlphabet selects the characters for which a pattern is compiled.
type regexpAlphabet uint8

const (
	// collationCAlphabet gives only ASCII characters a case or a class.
	collationCAlphabet regexpAlphabet = iota
	// asciiAlphabet is unicodeAlphabet for a text that is all ASCII, which needs far fewer ranges.
	asciiAlphabet
	unicodeAlphabet
)

// maxTranslatedLength bounds the RE2 text of a pattern. \w takes 13 KB in unicodeAlphabet.
const maxTranslatedLength = 2 << 20

func isASCII(text string) bool { return utf8.RuneCountInString(text) == len(text) }

func (e *Environment) selectAlphabet(text string) regexpAlphabet {
	switch {
	case e.usesASCIIRules():
		return collationCAlphabet
	case isASCII(text):
		return asciiAlphabet
	}
	return unicodeAlphabet
}

var (
	classEscapes     = map[string]string{`\d`: "digit", `\s`: "space", `\w`: "word"}
	characterEscapes = map[rune]rune{'a': '\a', 'b': '\b', 'B': '\\', 'e': 0x1B, 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t', 'v': '\v'}
	// bracketItem splits the inside of a bracket expression into named classes, escapes and characters.
	bracketItem = regexp.MustCompile(`(?s)\[:[a-z]*:\]|\\.|.`)
)

// matchesOneCharacter reports whether token, a result of regexpToken, is a literal or a class.
func matchesOneCharacter(token string) bool {
	return token != "[" && !strings.ContainsRune("^$.|()*+?{", rune(token[0])) && !slices.Contains([]string{`\`, `\A`, `\Z`, `\y`, `\Y`}, token)
}

// translateClass converts a token that matchesOneCharacter to a bracket expression of RE2.
func (key regexpKey) translateClass(token string) (string, error) {
	items, isNegated := []string{token}, false
	if token[0] == '[' {
		if strings.Contains(token[1:], "[.") || strings.Contains(token[1:], "[=") {
			return "", sqlerr.NewUnsupported(`the bracket expression "%s"`, token)
		}
		token, isNegated = strings.CutPrefix(token[1:len(token)-1], "^")
		if items = bracketItem.FindAllString(token, -1); len(items) == 0 {
			return "", newInvalidRegexpError("brackets [] not balanced")
		}
	}
	// No text contains NUL. It keeps package regexp from converting a class of two cases to a literal with a flag.
	translated := []byte(`[\x00`)
	if isNegated {
		translated = []byte(`[^\x00`)
	}
	for len(items) > 0 {
		itemCount := 1
		if len(items) > 2 && items[1] == "-" {
			itemCount = 3
		}
		ranges, err := key.listRanges(items[:itemCount])
		if items = items[itemCount:]; err != nil {
			return "", err
		} else if len(items) > 1 && items[0] == "-" {
			return "", newInvalidRangeError()
		}
		for _, bounds := range ranges {
			if bounds[0] < utf8.RuneSelf || key.alphabet == unicodeAlphabet {
				translated = fmt.Appendf(translated, `\x{%X}-\x{%X}`, bounds[0], bounds[1])
			}
		}
		if len(translated) > maxTranslatedLength {
			return "", newClassLimitError()
		}
	}
	return string(translated) + "]", nil
}

// listRanges returns the characters that items match. items is one result of bracketItem, or the three of a range.
func (key regexpKey) listRanges(items []string) ([][2]rune, error) {
	first, last := items[0], items[len(items)-1]
	if class := key.findClass(first); class != nil && len(items) == 1 {
		return class, nil
	} else if class != nil || key.findClass(last) != nil {
		return nil, newInvalidRangeError()
	}
	low, lowErr := parseRegexpCharacter(first)
	high, highErr := parseRegexpCharacter(last)
	switch {
	case lowErr != nil || highErr != nil:
		return nil, cmp.Or(lowErr, highErr)
	case low > high:
		return nil, newInvalidRangeError()
	case !key.isCaseInsensitive:
		return [][2]rune{{low, high}}, nil
	}
	ranges, cases := [][2]rune{{low, high}}, ctype.ListOtherCases(low, high)
	if len(items) == 1 && len(cases) == 2 {
		ranges = nil // as in PostgreSQL, a titlecase letter matches only its two other cases
	}
	for _, character := range cases {
		ranges = append(ranges, [2]rune{character, character})
	}
	return ranges, nil
}

// findClass returns the class that item names, or nil.
func (key regexpKey) findClass(item string) ctype.Class {
	if name, isNamed := strings.CutPrefix(strings.TrimSuffix(item, ":]"), "[:"); isNamed {
		if key.isCaseInsensitive && (name == "lower" || name == "upper") {
			name = "alpha"
		}
		return ctype.FindClass(name)
	}
	class := ctype.FindClass(classEscapes[lowercaseASCII(item)])
	if class != nil && classEscapes[item] == "" {
		return class.Complement()
	}
	return class
}

// parseRegexpCharacter returns the character that item, a literal or an escape, stands for.
func parseRegexpCharacter(item string) (rune, error) {
	if strings.HasPrefix(item, "[:") {
		return 0, newInvalidRegexpError("invalid character class")
	}
	character, _ := utf8.DecodeLastRuneInString(item)
	if item[0] != '\\' {
		return character, nil
	}
	if escaped, isEscape := characterEscapes[character]; isEscape {
		return escaped, nil
	}
	if strings.ContainsRune("AZyY", character) {
		return 0, newInvalidRegexpError(`invalid escape \ sequence`)
	}
	_, err := translateRegexpEscape(item)
	return character, err
}

func newInvalidRangeError() error { return newInvalidRegexpError("invalid character range") }

func newClassLimitError() error {
	return sqlerr.New(sqlerr.ProgramLimitExceeded, "the character classes of a regular expression expand to more than %d bytes", maxTranslatedLength)
}
