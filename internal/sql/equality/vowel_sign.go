package equality

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// The Unicode blocks from Devanagari to Malayalam have one layout.
const (
	firstIndicCharacter, lastIndicCharacter = 0x0900, 0x0d7f
	indicBlockSize                          = 0x80
	firstVowelOffset, lastVowelOffset       = 0x3a, 0x63
)

// vowelRanges contains the vowel signs of the scripts with other layouts.
var vowelRanges = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0x0dcf, Hi: 0x0df3, Stride: 1}, // Sinhala
	{Lo: 0x0e31, Hi: 0x0e39, Stride: 1}, // Thai
	{Lo: 0x0eb1, Hi: 0x0ebb, Stride: 1}, // Lao
	{Lo: 0x0f72, Hi: 0x0f7d, Stride: 1}, // Tibetan
	{Lo: 0x102b, Hi: 0x1035, Stride: 1}, // Myanmar
	{Lo: 0x17b6, Hi: 0x17c5, Stride: 1}, // Khmer
}}

// isVowelSign reports whether character is a combining mark that every spelling of a word has. Accents, Arabic and
// Hebrew points, nuktas, viramas and nasal signs vary between spellings.
func isVowelSign(character rune) bool {
	if character < firstIndicCharacter {
		return false
	}
	offset := character % indicBlockSize
	isIndicVowel := character <= lastIndicCharacter && offset >= firstVowelOffset && offset <= lastVowelOffset
	return (isIndicVowel || unicode.Is(vowelRanges, character)) && unicode.Is(unicode.Other_Alphabetic, character)
}

// writeVowelSign writes the parts of sign, which a text may also hold as separate characters.
func writeVowelSign(folded *strings.Builder, sign rune) {
	for _, part := range norm.NFKD.String(string(sign)) {
		if isVowelSign(part) {
			folded.WriteRune(part)
		}
	}
}

// countLetters returns the number of letters and digits in folded, a result of foldText.
func countLetters(folded []byte) (count int) {
	for _, character := range string(folded) {
		if !isVowelSign(character) {
			count++
		}
	}
	return count
}
