package equality

import (
	"cmp"
	"encoding/hex"
	"html"
	"iter"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// dateRedundancy is the number of a date's eight digits that carry no information.
const dateRedundancy = 3

// asciiLowerCaseBit is set in all ASCII digits and lower-case letters.
const asciiLowerCaseBit = 0x20

// spelling is the text of a value, or of one element of an array.
type spelling struct {
	text   string
	isDate bool
}

// appendSpellings appends none for a NULL, a boolean or a reference.
func appendSpellings(list []spelling, v value.Value) []spelling {
	switch kind := v.GetKind(); {
	case v.IsNull() || v.IsReference() || kind == value.Bool:
		return list
	case kind == value.Array:
		for _, element := range v.ListElements() {
			list = appendSpellings(list, element)
		}
		return list
	case kind == value.Bytea:
		return append(appendTextSpellings(list, string(v.GetBytes())), spelling{text: hex.EncodeToString(v.GetBytes())})
	case kind == value.Float8:
		return append(list, spelling{text: strconv.FormatFloat(v.GetFloat(), 'f', -1, 64)})
	case kind == value.Date || kind == value.Timestamp || kind == value.Timestamptz:
		return append(list, spelling{text: strings.TrimSuffix(strings.TrimSuffix(v.FormatText(nil), "+00"), " 00:00:00"), isDate: true})
	}
	return appendTextSpellings(list, v.FormatText(nil))
}

// escapePattern matches the JSON escape of a control character, or a run of those of code units. A document inside
// a string of another has more backslashes.
var escapePattern = regexp.MustCompile(`\\+(?:[bfnrt]|u[[:xdigit:]]{4}(?:\\+u[[:xdigit:]]{4})*)`)

// percentPattern matches the escape of a byte in a URL, which may be a parameter of other URLs.
var percentPattern = regexp.MustCompile(`%(?:25)*[[:xdigit:]]{2}`)

// decoders undo the escapes of JSON, HTML and URLs, each of which starts with prefix.
var decoders = []struct {
	prefix string
	decode func(string) string
}{
	{`\`, func(text string) string { return escapePattern.ReplaceAllStringFunc(text, decodeEscapes) }},
	{"&", html.UnescapeString},
	{"%", func(text string) string { return percentPattern.ReplaceAllStringFunc(text, decodePercentEscape) }},
}

// maxDecodingRoundCount bounds the passes over decoders. Three undo one layer of each, in any order.
const maxDecodingRoundCount = 3

// appendTextSpellings appends text, and the result of each of decoders that changes it further.
func appendTextSpellings(list []spelling, text string) []spelling {
	list = append(list, spelling{text: text})
	unchangedCount := 0
	for step := range maxDecodingRoundCount * len(decoders) {
		decoder := decoders[step%len(decoders)]
		if unchangedCount++; unchangedCount > len(decoders) {
			break
		} else if !strings.Contains(text, decoder.prefix) {
			continue
		}
		if decoded := decoder.decode(text); decoded != text {
			list, text, unchangedCount = append(list, spelling{text: decoded}), decoded, 0
		}
	}
	return list
}

func decodePercentEscape(escape string) string {
	decoded, _ := hex.DecodeString(escape[len(escape)-2:]) // the pattern admits only valid digits
	return string(decoded)
}

// decodeEscapes returns the characters of a match of escapePattern, with a space for a control character.
func decodeEscapes(escapes string) string {
	var units []uint16
	for _, digits := range strings.Split(escapes, "u")[1:] {
		unit, _ := strconv.ParseUint(digits[:4], 16, 16) // the pattern admits only valid numbers
		units = append(units, uint16(unit))
	}
	return cmp.Or(string(utf16.Decode(units)), " ")
}

// isSyllable reports whether character, a letter, is a syllable or an ideograph.
func isSyllable(character rune) bool { return utf8.RuneLen(character) > 2 }

// honorifics is the ideographs that follow a Japanese name without a change of script.
const honorifics = "様殿氏君宛"

// continuesCompound reports whether next is in the same compound word as previous, the letter before it. Japanese
// marks most word boundaries by a change between hiragana, katakana and ideographs.
func continuesCompound(previous, next rune) bool {
	return isSyllable(previous) && isSyllable(next) && !strings.ContainsRune(honorifics, next) && !isVowelSign(previous) && !isVowelSign(next) &&
		unicode.Is(unicode.Han, previous) == unicode.Is(unicode.Han, next) && unicode.Is(unicode.Hiragana, previous) == unicode.Is(unicode.Hiragana, next)
}

// iterateWords yields the runs of letters and digits of text. A syllable is a word, since its script has no spaces.
// So is a vowel sign, which may start a suffix. The boolean is true if the next word is in the same compound.
func iterateWords(text string) iter.Seq2[string, bool] {
	return func(yield func(string, bool) bool) {
		for run := range strings.FieldsFuncSeq(text, func(character rune) bool { return !isAlphanumeric(character) && !isVowelSign(character) }) {
			for length := 0; run != ""; run = run[length:] {
				if length = strings.IndexFunc(run, isSyllable); length < 0 {
					length = len(run)
				} else if length == 0 {
					_, length = utf8.DecodeRuneInString(run)
				}
				last, _ := utf8.DecodeLastRuneInString(run[:length])
				next, nextSize := utf8.DecodeRuneInString(run[length:])
				if !yield(run[:length], nextSize > 0 && continuesCompound(last, next)) {
					return
				}
			}
		}
	}
}

func isASCIIAlphanumeric(character byte) bool {
	return character-'0' < 10 || (character|asciiLowerCaseBit)-'a' < 26
}

func isAlphanumeric(character rune) bool {
	if character < utf8.RuneSelf {
		return isASCIIAlphanumeric(byte(character))
	}
	return unicode.IsLetter(character) || unicode.IsDigit(character)
}

func isDigits(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character < '0' || character > '9' })
}

// foldText returns the letters, vowel signs and digits of text in lower case.
func foldText(text string) string {
	folded := make([]byte, 0, maxEmbeddedLength)
	for _, character := range []byte(text) {
		if character >= utf8.RuneSelf {
			return foldUnicodeText(text)
		}
		if isASCIIAlphanumeric(character) {
			folded = append(folded, character|asciiLowerCaseBit)
		}
	}
	if string(folded) == text {
		return text
	}
	return string(folded)
}

func foldUnicodeText(text string) string {
	var folded strings.Builder
	folded.Grow(len(text))
	for _, character := range text {
		if isAlphanumeric(character) {
			folded.WriteRune(unicode.ToLower(character))
		} else if isVowelSign(character) {
			writeVowelSign(&folded, character)
		}
	}
	return folded.String()
}

// computeKey returns the same text for spellings that differ in case, punctuation, sign or padding zeros.
// A decimal number keeps its point.
func (s spelling) computeKey() string {
	whole, fraction, hasPoint := strings.Cut(strings.Trim(s.text, " +-"), ".")
	if hasPoint && isDigits(whole) && isDigits(fraction) {
		return strings.TrimSuffix(strings.Trim(s.text, " +-0"), ".")
	}
	return strings.TrimLeft(foldText(s.text), "0")
}

// isSequentialUUID reports whether s is a UUID that holds only a counter.
func (s spelling) isSequentialUUID() bool {
	return strings.HasPrefix(s.text, "00000000-0000-0000-0000-")
}

// maxSingleWordLength is the greatest number of letters in a word that two values may share by coincidence.
const maxSingleWordLength = 15

// unspacedScripts write a full name, or an address, without spaces.
var unspacedScripts = []*unicode.RangeTable{
	unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar,
}

// isSingleWord reports whether s, without surrounding spaces, has only up to maxSingleWordLength letters and their marks.
func (s spelling) isSingleWord() bool {
	letterCount := 0
	for _, character := range strings.Trim(s.text, " ") {
		if unicode.IsLetter(character) {
			letterCount++
		} else if !unicode.IsMark(character) {
			return false
		}
		if letterCount > maxSingleWordLength || isSyllable(character) && unicode.In(character, unspacedScripts...) {
			return false
		}
	}
	return letterCount > 0
}

// estimateEntropy returns roughly the decimal logarithm of the number of values that are as likely as s.
// Round numbers are common, so trailing zeros count a quarter, and other repeated zeros half. A word counts
// as one of 100,000 unless it is too long for one.
func (s spelling) estimateEntropy() int {
	if s.isDate {
		return len(foldText(s.text)) - dateRedundancy
	}
	const commonWordDigits, longWordLength = 5, 10
	significant := strings.TrimRight(s.text, "0.")
	halfDigitCount, wordLength, previous := (len(s.text)-len(significant))/2, 0, ' '
	for _, character := range significant {
		if wordLength++; !unicode.IsLetter(character) {
			wordLength = 0
		}
		switch {
		case character == '0' && previous == '0':
			halfDigitCount++
		case isSyllable(character) && wordLength > 0:
			halfDigitCount += 4
		case isAlphanumeric(character) && (wordLength <= commonWordDigits || wordLength > longWordLength):
			halfDigitCount += 2
		}
		previous = character
	}
	return halfDigitCount / 2
}
