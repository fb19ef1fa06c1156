package builtin

import (
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/ctype"
)

// collatedNames lists the functions and operators whose result depends on case mappings or character classes.
var collatedNames = strings.Fields(`lower upper initcap ~~* !~~* ~ !~ ~* !~* substring regexp_match regexp_replace`)

// DependsOnCollation reports whether the result of a function or an operator with the given name may differ in collation C.
func DependsOnCollation(name string) bool { return slices.Contains(collatedNames, name) }

// WithCollationC returns f for arguments of collation C or POSIX, in which only ASCII characters have a case or a class.
func (f *Function) WithCollationC() *Function {
	if !DependsOnCollation(f.Name) {
		return f
	}
	collated := f.wrapCalls(func(env *Environment, arguments ...value.Value) (value.Value, error) {
		env.hasCollationC = true
		defer func() { env.hasCollationC = false }()
		return f.Call(env, arguments)
	})
	collated.HasCollationC = true
	return collated
}

// usesASCIIRules reports whether the running function has collation C, which was the default before program version 4.
func (e *Environment) usesASCIIRules() bool {
	return e != nil && (e.IsBeforeVersion4 || e.hasCollationC)
}

func (e *Environment) convertToLowercase(text string) string {
	if e.usesASCIIRules() {
		return lowercaseASCII(text)
	}
	return ctype.ToLower(text)
}

func listCaseFunctions() []*Function {
	define := func(name string, convertASCII, convertUnicode func(string) string) *Function {
		return defineUnary(name, value.Text, value.Text, func(env *Environment, a value.Value) (value.Value, error) {
			if env.usesASCIIRules() {
				return value.NewText(convertASCII(a.GetText())), nil
			}
			return newCheckedText(convertUnicode(a.GetText()))
		})
	}
	return []*Function{
		define("lower", lowercaseASCII, ctype.ToLower),
		define("upper", uppercaseASCII, ctype.ToUpper),
		define("initcap", capitalizeASCII, ctype.CapitalizeWords),
	}
}

func lowercaseASCII(text string) string { return shiftLetters(text, 'A', 'a') }

func uppercaseASCII(text string) string { return shiftLetters(text, 'a', 'A') }

func capitalizeASCII(text string) string {
	return wordPattern.ReplaceAllStringFunc(lowercaseASCII(text), func(word string) string { return uppercaseASCII(word[:1]) + word[1:] })
}

func shiftLetters(text string, from, to rune) string {
	return strings.Map(func(r rune) rune {
		if r >= from && r < from+26 {
			return r - from + to
		}
		return r
	}, text)
}
