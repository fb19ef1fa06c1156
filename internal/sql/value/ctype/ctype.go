// Package ctype holds the case mappings and character classes of PostgreSQL's built-in locale C.UTF-8, for Unicode 16.0.
//
// The tables of package unicode change with the Go release, so replicas could disagree. Replacing tables.go changes the
// results of replay, and needs a new program version.
package ctype

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"unicode/utf8"
)

// Class is a set of characters: inclusive ranges that are disjoint and in ascending order.
type Class [][2]rune

// caseMapping holds the pairs of a character and its other case, sorted by the first.
type caseMapping [][2]rune

var (
	digitClass        = Class{{'0', '9'}}
	alphanumericClass = slices.Concat(digitClass, alphabeticClass)
	wordClass         = Class(slices.SortedFunc(slices.Values(slices.Concat(alphanumericClass, Class{{'_', '_'}})), func(a, b [2]rune) int { return cmp.Compare(a[0], b[0]) }))
)

var classesByName = map[string]Class{
	"alnum": alphanumericClass, "alpha": alphabeticClass, "ascii": {{0, 0x7F}}, "blank": {{'\t', '\t'}, {' ', ' '}},
	"cntrl": {{0, 0x1F}, {0x7F, 0x9F}}, "digit": digitClass, "graph": graphicClass, "lower": lowercaseClass, "print": printableClass,
	"punct": punctuationClass, "space": spaceClass, "upper": uppercaseClass, "word": wordClass, "xdigit": {{'0', '9'}, {'A', 'F'}, {'a', 'f'}},
}

// FindClass returns the class [:name:] of a regular expression, or nil. The caller must not modify it.
func FindClass(name string) Class { return classesByName[name] }

// Contains reports whether character is in c.
func (c Class) Contains(character rune) bool {
	index := sort.Search(len(c), func(i int) bool { return c[i][1] >= character })
	return index < len(c) && c[index][0] <= character
}

// Complement returns the characters that are not in c.
func (c Class) Complement() (complement Class) {
	next := rune(0)
	for _, bounds := range c {
		if bounds[0] > next {
			complement = append(complement, [2]rune{next, bounds[0] - 1})
		}
		next = bounds[1] + 1
	}
	if next <= utf8.MaxRune {
		complement = append(complement, [2]rune{next, utf8.MaxRune})
	}
	return complement
}

// IsWordCharacter reports whether character matches \w.
func IsWordCharacter(character rune) bool { return wordClass.Contains(character) }

// selectRange returns the pairs of the characters from low to high.
func (m caseMapping) selectRange(low, high rune) caseMapping {
	m = m[sort.Search(len(m), func(i int) bool { return m[i][0] >= low }):]
	length := 0
	for length < len(m) && m[length][0] <= high {
		length++
	}
	return m[:length]
}

func (m caseMapping) mapCharacter(character rune) rune {
	const asciiLetterCount = 26 // they are consecutive, and come first
	if character < utf8.RuneSelf {
		if index := character - m[0][0]; index >= 0 && index < asciiLetterCount {
			return m[index][1]
		}
	} else if pairs := m.selectRange(character, character); len(pairs) > 0 {
		return pairs[0][1]
	}
	return character
}

// ToLower implements lower. It maps each character to one character, whatever its context.
func ToLower(text string) string { return strings.Map(lowercaseMapping.mapCharacter, text) }

// ToUpper implements upper.
func ToUpper(text string) string { return strings.Map(uppercaseMapping.mapCharacter, text) }

// CapitalizeWords implements initcap.
func CapitalizeWords(text string) string {
	var result strings.Builder
	mapping := uppercaseMapping
	for _, character := range text {
		if !alphanumericClass.Contains(character) {
			result.WriteRune(character)
			mapping = uppercaseMapping
			continue
		}
		result.WriteRune(mapping.mapCharacter(character))
		mapping = lowercaseMapping
	}
	return result.String()
}

// ListOtherCases returns the lowercase and uppercase forms of the characters from low to high that lie outside that range.
func ListOtherCases(low, high rune) (characters []rune) {
	for _, mapping := range [...]caseMapping{lowercaseMapping, uppercaseMapping} {
		for _, pair := range mapping.selectRange(low, high) {
			if pair[1] < low || pair[1] > high {
				characters = append(characters, pair[1])
			}
		}
	}
	return characters
}
