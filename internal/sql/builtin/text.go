package builtin

import (
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
)

func newCheckedText(text string) (value.Value, error) {
	return value.NewText(text), value.CheckSize(int64(len(text)))
}

// joinStrings checks the size of the result before it allocates.
func joinStrings(separator string, parts ...string) (string, error) {
	size := int64(len(separator)) * int64(len(parts)-1)
	for _, part := range parts {
		size += int64(len(part))
	}
	if err := value.CheckSize(size); err != nil {
		return "", err
	}
	return strings.Join(parts, separator), nil
}

func wrapText(text string, err error) (value.Value, error) { return value.NewText(text), err }

func defineTextMapping(name string, apply func(string) string) *Function {
	return defineUnary(name, value.Text, value.Text, func(_ *Environment, a value.Value) (value.Value, error) {
		return value.NewText(apply(a.GetText())), nil
	})
}

func defineLength(names string, kind value.Kind, measure func(string) int) *Function {
	return defineUnary(names, kind, value.Int4, func(_ *Environment, a value.Value) (value.Value, error) {
		return value.NewInt(int64(measure(a.GetText()))), nil
	})
}

func countBytes(text string) int { return len(text) }

func listTextFunctions() []*Function {
	const text, integer = value.Text, value.Int4
	concatenate := func(env *Environment, a, b value.Value) (value.Value, error) {
		return wrapText(joinStrings("", castToText(env, a), castToText(env, b)))
	}
	functions := []*Function{
		defineBinary("||", text, text, text, concatenate),
		defineBinary("||", text, anyKind, text, concatenate).withVolatility(Stable),
		defineBinary("||", anyKind, text, text, concatenate).withVolatility(Stable),
		defineLength("length char_length character_length", text, utf8.RuneCountInString),
		defineLength("length char_length character_length", value.Char, func(s string) int {
			return utf8.RuneCountInString(strings.TrimRight(s, " "))
		}),
		defineLength("octet_length", text, countBytes),
		defineLength("octet_length", value.Char, countBytes),
		defineTextMapping("reverse", reverseText),
		declare("substr substring", text, text, integer).withVariadic(getSubstring),
		declare("substr substring", text, text, integer, integer).withVariadic(getSubstring),
		declare("substring", text, text, text, text),
		defineBinary("position strpos", text, text, integer, func(_ *Environment, a, b value.Value) (value.Value, error) {
			if prefix, _, isFound := strings.Cut(a.GetText(), b.GetText()); isFound {
				return value.NewInt(int64(utf8.RuneCountInString(prefix) + 1)), nil
			}
			return value.NewInt(0), nil
		}),
		defineBinary("starts_with", text, text, value.Bool, func(_ *Environment, a, b value.Value) (value.Value, error) {
			return value.NewBool(strings.HasPrefix(a.GetText(), b.GetText())), nil
		}),
		defineBinary("left", text, integer, text, func(_ *Environment, a, b value.Value) (value.Value, error) {
			return value.NewText(a.GetText()[:findOffset(a.GetText(), b.GetInt())]), nil
		}),
		defineBinary("right", text, integer, text, func(_ *Environment, a, b value.Value) (value.Value, error) {
			if b.GetInt() == 0 {
				return value.NewText(""), nil
			}
			// As in PostgreSQL, negating the least integer wraps.
			return value.NewText(a.GetText()[findOffset(a.GetText(), int64(-int32(b.GetInt()))):]), nil
		}),
		defineBinary("repeat", text, integer, text, repeatText),
		declare("replace", text, text, text, text).withVariadic(replaceText),
		declare("split_part", text, text, text, integer).withVariadic(splitPart),
		declare("concat", text, anyKind).withRepeatedParameter().withVolatility(Stable).withVariadic(
			func(env *Environment, arguments []value.Value) (value.Value, error) {
				return joinValues(env, "", arguments)
			}),
		declare("concat_ws", text, text, anyKind).withRepeatedParameter().withVolatility(Stable).withVariadic(
			func(env *Environment, arguments []value.Value) (value.Value, error) {
				if arguments[0].IsNull() {
					return value.Null, nil
				}
				return joinValues(env, arguments[0].GetText(), arguments[1:])
			}),
	}
	return slices.Concat(functions, listCaseFunctions(),
		listTrimFunctions("btrim", strings.TrimFunc), listTrimFunctions("ltrim", strings.TrimLeftFunc),
		listTrimFunctions("rtrim", strings.TrimRightFunc), listPadFunctions("lpad", true), listPadFunctions("rpad", false))
}

func listTrimFunctions(name string, trim func(string, func(rune) bool) string) []*Function {
	return []*Function{
		defineTextMapping(name, func(s string) string { return trim(s, func(r rune) bool { return r == ' ' }) }),
		defineBinary(name, value.Text, value.Text, value.Text, func(_ *Environment, a, b value.Value) (value.Value, error) {
			// A set keeps the time linear in the sizes of both arguments.
			isTrimmed := map[rune]bool{}
			for _, character := range b.GetText() {
				isTrimmed[character] = true
			}
			return value.NewText(trim(a.GetText(), func(r rune) bool { return isTrimmed[r] })), nil
		}),
	}
}

func listPadFunctions(name string, isLeft bool) []*Function {
	pad := func(_ *Environment, arguments []value.Value) (value.Value, error) {
		text, length, fill := arguments[0].GetText(), max(arguments[1].GetInt(), 0), " "
		if len(arguments) == 3 {
			fill = arguments[2].GetText()
		}
		missingCount, fillLength := length-int64(utf8.RuneCountInString(text)), int64(utf8.RuneCountInString(fill))
		if missingCount <= 0 || fill == "" {
			return value.NewText(text[:findOffset(text, length)]), nil
		}
		repeated, err := repeatText(nil, value.NewText(fill), value.NewInt(missingCount/fillLength))
		if err != nil {
			return value.Null, err
		}
		partial := fill[:findOffset(fill, missingCount%fillLength)]
		if isLeft {
			return wrapText(joinStrings("", repeated.GetText(), partial, text))
		}
		return wrapText(joinStrings("", text, repeated.GetText(), partial))
	}
	return []*Function{
		declare(name, value.Text, value.Text, value.Int4).withVariadic(pad),
		declare(name, value.Text, value.Text, value.Int4, value.Text).withVariadic(pad),
	}
}

// findOffset returns the byte offset of the character at index, which counts from the end if it is
// negative. It clamps the result to the bounds of text.
func findOffset(text string, index int64) int {
	if index < 0 {
		index += int64(utf8.RuneCountInString(text))
	}
	for offset := range text {
		if index--; index < 0 {
			return offset
		}
	}
	return len(text)
}

func reverseText(text string) string {
	reversed := make([]byte, len(text))
	for offset, character := range text {
		utf8.EncodeRune(reversed[len(text)-offset-utf8.RuneLen(character):], character)
	}
	return string(reversed)
}

// getSubstringBounds returns the zero-based range, not yet clamped to the end of the string, that the
// arguments (string, start[, length]) select.
func getSubstringBounds(arguments []value.Value) (start, end int64, err error) {
	start, end = arguments[1].GetInt()-1, math.MaxInt32
	if len(arguments) == 3 {
		if end = start + arguments[2].GetInt(); end < start {
			return 0, 0, sqlerr.New(sqlerr.SubstringError, "negative substring length not allowed")
		}
	}
	return max(start, 0), max(end, 0), nil
}

func getSubstring(_ *Environment, arguments []value.Value) (value.Value, error) {
	start, end, err := getSubstringBounds(arguments)
	rest := arguments[0].GetText()[findOffset(arguments[0].GetText(), start):]
	return value.NewText(rest[:findOffset(rest, end-start)]), err
}

func repeatText(_ *Environment, a, b value.Value) (value.Value, error) {
	count := max(b.GetInt(), 0)
	if err := value.CheckSize(int64(len(a.GetText())) * count); err != nil {
		return value.Null, err
	}
	return value.NewText(strings.Repeat(a.GetText(), int(count))), nil
}

func replaceText(_ *Environment, arguments []value.Value) (value.Value, error) {
	text, from, to := arguments[0].GetText(), arguments[1].GetText(), arguments[2].GetText()
	if from == "" {
		return arguments[0], nil
	}
	if err := value.CheckSize(int64(len(text)) + int64(strings.Count(text, from))*int64(len(to)-len(from))); err != nil {
		return value.Null, err
	}
	return value.NewText(strings.ReplaceAll(text, from, to)), nil
}

func splitPart(_ *Environment, arguments []value.Value) (value.Value, error) {
	text, delimiter, number := arguments[0].GetText(), arguments[1].GetText(), arguments[2].GetInt()
	if number == 0 {
		return value.Null, sqlerr.New(sqlerr.InvalidParameterValue, "field position must not be zero")
	}
	if delimiter == "" {
		// No text contains NUL, so the whole text is the only field.
		delimiter = "\x00"
	}
	if number < 0 {
		number += int64(strings.Count(text, delimiter)) + 2
	}
	for field := range strings.SplitSeq(text, delimiter) {
		if number--; number == 0 {
			return value.NewText(field), nil
		}
	}
	return value.NewText(""), nil
}

// joinValues joins the text formats of the values that are not NULL.
func joinValues(env *Environment, separator string, values []value.Value) (value.Value, error) {
	parts := make([]string, 0, 8)
	var size int64
	for _, v := range values {
		if v.IsNull() {
			continue
		}
		text := v.FormatText(env.getTimeZone())
		parts, size = append(parts, text), size+int64(len(text))
		if err := value.CheckSize(size); err != nil {
			return value.Null, err
		}
	}
	return wrapText(joinStrings(separator, parts...))
}
