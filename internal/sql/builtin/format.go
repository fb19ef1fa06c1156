package builtin

import (
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// listFormattingFunctions returns the functions that quote, format and split text.
func listFormattingFunctions() []*Function {
	const text = value.Text
	formatHexadecimal := func(kind value.Kind, mask uint64) *Function {
		return defineUnary("to_hex", kind, text, func(_ *Environment, a value.Value) (value.Value, error) {
			return value.NewText(strconv.FormatUint(uint64(a.GetInt())&mask, 16)), nil
		})
	}
	quote := func(env *Environment, a value.Value) (value.Value, error) {
		if a.IsNull() {
			return value.NewText("NULL"), nil
		}
		return newCheckedText(QuoteLiteral(castToText(env, a)))
	}
	return []*Function{
		defineUnary("quote_ident", text, text, func(_ *Environment, a value.Value) (value.Value, error) {
			return newCheckedText(QuoteIdentifier(a.GetText()))
		}),
		defineUnary("quote_literal", anyKind, text, quote).withVolatility(Stable),
		defineUnary("quote_nullable", anyKind, text, quote).withVolatility(Stable).acceptNull(),
		declare("format", text, text).withVariadic(formatArguments),
		declare("format", text, text, anyKind).withRepeatedParameter().withVolatility(Stable).withVariadic(formatArguments),
		declare("translate", text, text, text, text).withVariadic(translateCharacters),
		declare("string_to_array", value.Array+text, text, text).withVariadic(splitText).acceptNull(),
		declare("string_to_array", value.Array+text, text, text, text).withVariadic(splitText).acceptNull(),
		formatHexadecimal(value.Int4, 1<<32-1), formatHexadecimal(value.Int8, 1<<64-1),
		defineUnary("pg_size_pretty", value.Int8, text, formatByteCount), declare("pg_size_pretty", text, value.Numeric),
	}
}

var (
	wordPattern            = regexp.MustCompile(`[a-z0-9]+`)
	plainIdentifierPattern = regexp.MustCompile(`^[a-z_][a-z0-9_]*$`)
	specifierPattern       = regexp.MustCompile(`^(?:([0-9]{1,9})\$)?(-*)([0-9]{0,9})(?s:(.))`)
)

// QuoteIdentifier returns name as SQL, in quotes only if it needs them.
func QuoteIdentifier(name string) string {
	// The parser is given no long text, and it retains nothing.
	if plainIdentifierPattern.MatchString(name) && (len(name) > value.MaxNameLength || !isReservedWord(name)) {
		return name
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
}

func isReservedWord(word string) bool {
	scanned, err := pg_query.Scan(word)
	return err != nil || scanned.Tokens[0].KeywordKind > pg_query.KeywordKind_UNRESERVED_KEYWORD
}

// QuoteLiteral returns text as a SQL string literal.
func QuoteLiteral(text string) string {
	quoted := "'" + strings.ReplaceAll(text, "'", "''") + "'"
	if strings.Contains(text, `\`) {
		return "E" + strings.ReplaceAll(quoted, `\`, `\\`)
	}
	return quoted
}

// formatArguments implements format, except for widths that an argument gives.
func formatArguments(env *Environment, arguments []value.Value) (value.Value, error) {
	if arguments[0].IsNull() {
		return value.Null, nil
	}
	var result strings.Builder
	for template, position := arguments[0].GetText(), 0; ; {
		prefix, rest, hasSpecifier := strings.Cut(template, "%")
		if result.WriteString(prefix); !hasSpecifier {
			return newCheckedText(result.String())
		}
		specifier := specifierPattern.FindStringSubmatch(rest)
		if specifier == nil {
			return value.Null, sqlerr.New(sqlerr.InvalidParameterValue, "unterminated format() type specifier")
		}
		if template = rest[len(specifier[0]):]; specifier[0] == "%" {
			result.WriteByte('%')
			continue
		}
		if position++; specifier[1] != "" {
			position, _ = strconv.Atoi(specifier[1]) // the pattern admits only valid numbers
		}
		if position < 1 || position >= len(arguments) {
			return value.Null, sqlerr.New(sqlerr.InvalidParameterValue, "format() has no argument %d", position)
		}
		text, err := formatArgument(env, specifier[4], arguments[position])
		width, _ := strconv.Atoi(specifier[3]) // a missing width is 0
		if err == nil {
			err = value.CheckSize(int64(result.Len() + len(text) + width))
		}
		if err != nil {
			return value.Null, err
		}
		if padding := strings.Repeat(" ", max(width-utf8.RuneCountInString(text), 0)); specifier[2] == "" {
			result.WriteString(padding + text)
		} else {
			result.WriteString(text + padding)
		}
	}
}

func formatArgument(env *Environment, conversion string, argument value.Value) (string, error) {
	text := ""
	if !argument.IsNull() {
		text = argument.FormatText(env.getTimeZone())
	}
	switch {
	case conversion == "s":
		return text, nil
	case conversion == "L" && argument.IsNull():
		return "NULL", nil
	case conversion == "L":
		return QuoteLiteral(text), nil
	case conversion == "I" && argument.IsNull():
		return "", sqlerr.New(sqlerr.NullValueNotAllowed, "null values cannot be formatted as an SQL identifier")
	case conversion == "I":
		return QuoteIdentifier(text), nil
	case conversion == "*":
		return "", sqlerr.NewUnsupported("a width argument in format()")
	}
	return "", sqlerr.New(sqlerr.InvalidParameterValue, `unrecognized format() type specifier "%s"`, conversion)
}

func translateCharacters(_ *Environment, arguments []value.Value) (value.Value, error) {
	const deleted = -1 // for strings.Map
	targets, replacements := []rune(arguments[2].GetText()), map[rune]rune{}
	for index, character := range []rune(arguments[1].GetText()) {
		if _, isMapped := replacements[character]; isMapped {
			continue
		}
		if replacements[character] = deleted; index < len(targets) {
			replacements[character] = targets[index]
		}
	}
	return newCheckedText(strings.Map(func(character rune) rune {
		if replacement, isMapped := replacements[character]; isMapped {
			return replacement
		}
		return character
	}, arguments[0].GetText()))
}

// formatByteCount implements pg_size_pretty, which rounds halves away from zero.
func formatByteCount(_ *Environment, a value.Value) (value.Value, error) {
	const limit = 10 << 10
	if size := a.GetInt(); size > -limit && size < limit {
		return value.NewText(strconv.FormatInt(size, 10) + " bytes"), nil
	}
	halves, units := a.GetInt()/512, []string{" kB", " MB", " GB", " TB", " PB"}
	for len(units) > 1 && max(halves, -halves) >= 2*limit-1 {
		halves, units = halves/1024, units[1:]
	}
	return value.NewText(strconv.FormatInt(halves/2+halves%2, 10) + units[0]), nil
}
