package builtin

import (
	"strings"
	"unicode/utf8"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// maxMatchSteps bounds the work of one pattern match, which cannot be interrupted.
const maxMatchSteps = 1 << 28

func newMatchLimitError() error {
	return sqlerr.New(sqlerr.ProgramLimitExceeded, "pattern matching exceeds the limit of %d steps", maxMatchSteps)
}

func listPatternFunctions() []*Function {
	functions := []*Function{
		defineBinary("like_escape", value.Text, value.Text, value.Text, rewriteLikeEscape),
		declare("like_escape", value.Bytea, value.Bytea, value.Bytea),
	}
	addMatcher := func(name string, left, right value.Kind, match func(env *Environment, text, pattern string) (bool, error)) {
		for index, prefix := range [...]string{"", "!"} {
			isNegated := index == 1
			functions = append(functions, defineBinary(prefix+name, left, right, value.Bool,
				func(env *Environment, a, b value.Value) (value.Value, error) {
					matches, err := match(env, a.GetText(), b.GetText())
					return value.NewBool(matches != isNegated), err
				}))
		}
	}
	addMatcher("~~", value.Bytea, value.Bytea, func(env *Environment, text, pattern string) (bool, error) {
		return matchLike(env, text, pattern, false)
	})
	// The padding of a Char takes part in matching.
	for _, kind := range [...]value.Kind{value.Text, value.Char} {
		addMatcher("~~", kind, value.Text, func(env *Environment, text, pattern string) (bool, error) {
			return matchLike(env, text, pattern, true)
		})
		addMatcher("~~*", kind, value.Text, func(env *Environment, text, pattern string) (bool, error) {
			if err := env.chargeSteps(len(text) / lowercasedBytesPerStep); err != nil {
				return false, err
			}
			return matchLike(env, env.convertToLowercase(text), env.convertToLowercase(pattern), true)
		})
		addMatcher("~", kind, value.Text, func(env *Environment, text, pattern string) (bool, error) {
			return matchRegexp(env, text, pattern, false)
		})
		addMatcher("~*", kind, value.Text, func(env *Environment, text, pattern string) (bool, error) {
			return matchRegexp(env, text, pattern, true)
		})
	}
	return functions
}

// matchLike backtracks only to the latest %, since an earlier one cannot then give a new match.
func matchLike(env *Environment, text, pattern string, isUTF8 bool) (bool, error) {
	skipCharacter := func(s string) string {
		size := 1
		if isUTF8 {
			_, size = utf8.DecodeRuneInString(s)
		}
		return s[size:]
	}
	var retryText, retryPattern string
	stepCount := 0
	defer func() { env.addSteps(stepCount / likeComparisonsPerStep) }()
	for ; text != ""; stepCount++ {
		literal := strings.TrimPrefix(pattern, `\`)
		switch {
		case stepCount > maxMatchSteps:
			return false, newMatchLimitError()
		case pattern == "%":
			return true, nil
		case pattern == `\`:
			return false, sqlerr.New(sqlerr.InvalidEscapeSequence, "LIKE pattern must not end with escape character")
		case strings.HasPrefix(pattern, "%"):
			pattern, retryText, retryPattern = pattern[1:], text, pattern[1:]
		case strings.HasPrefix(pattern, "_"):
			text, pattern = skipCharacter(text), pattern[1:]
		case literal != "" && literal[0] == text[0]:
			text, pattern = text[1:], literal[1:]
		case retryText == "":
			return false, nil
		default:
			retryText = skipCharacter(retryText)
			text, pattern = retryText, retryPattern
		}
	}
	return strings.Trim(pattern, "%") == "", nil
}

// rewriteLikeEscape implements the ESCAPE clause: it converts pattern to escape with backslashes.
func rewriteLikeEscape(_ *Environment, pattern, escape value.Value) (value.Value, error) {
	if utf8.RuneCountInString(escape.GetText()) > 1 {
		return value.Null, sqlerr.New(sqlerr.InvalidEscapeSequence, "invalid escape string").
			WithHint("Escape string must be empty or one character.")
	}
	var rewritten strings.Builder
	isEscaped := false
	for _, character := range pattern.GetText() {
		switch {
		case isEscaped:
			isEscaped = false
		case string(character) == escape.GetText():
			character, isEscaped = '\\', true
		case character == '\\':
			rewritten.WriteByte('\\')
		}
		rewritten.WriteRune(character)
	}
	return newCheckedText(rewritten.String())
}
