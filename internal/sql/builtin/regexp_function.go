package builtin

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// maxMatchCount bounds the matches of one call of regexp_replace.
const maxMatchCount = 1 << 20

// listRegexpFunctions returns the functions that use the position of a match.
func listRegexpFunctions() []*Function {
	const text = value.Text
	return []*Function{
		declare("substring", text, text, text).withVariadic(func(env *Environment, arguments []value.Value) (value.Value, error) {
			groups, err := findGroups(env, arguments)
			if len(groups) == 0 {
				return value.Null, err
			}
			return groups[0], nil
		}),
		declare("regexp_match", value.Array+text, text, text).withVariadic(matchGroups),
		declare("regexp_match", value.Array+text, text, text, text).withVariadic(matchGroups),
		declare("regexp_replace", text, text, text, text).withVariadic(replaceMatches),
		declare("regexp_replace", text, text, text, text, text).withVariadic(replaceMatches),
		declare("regexp_replace", text, text, text, text, value.Int4),
	}
}

// findMatches returns the offsets of the first match of pattern and of its groups, or those of all
// matches if flags, which has at most one element, holds g.
func findMatches(env *Environment, text, pattern string, flags []value.Value) ([][]int, error) {
	letters, matchCount := "", 1
	if len(flags) > 0 {
		letters = flags[0].GetText()
	}
	if strings.Trim(letters, "gi") != "" {
		return nil, sqlerr.NewUnsupported("a regular expression flag other than g and i")
	}
	compiled, err := env.loadRegexp(text, pattern, strings.Contains(letters, "i"))
	if err != nil {
		return nil, err
	}
	// A search can read the whole text, and each match starts one.
	searchCount := int(maxMatchSteps / max(int64(len(text))*int64(compiled.instructionCount), 1))
	if strings.Contains(letters, "g") {
		matchCount = min(searchCount, maxMatchCount/(compiled.NumSubexp()+1)) + 1
	}
	if searchCount == 0 {
		return nil, newMatchLimitError()
	}
	env.addSteps(len(pattern))
	if compiled.boundaryTree != nil {
		matches, err := searchMatches(env, compiled.boundaryTree, text, matchCount)
		if matchCount > 1 && len(matches) == matchCount {
			return nil, newMatchLimitError()
		}
		return matches, err
	}
	matcher := *compiled.Regexp
	if !hasLazyQuantifier(pattern) {
		matcher.Longest() // as in POSIX
	}
	matches := matcher.FindAllStringSubmatchIndex(text, matchCount)
	if matchCount > 1 {
		env.addSteps(len(matches) * (1 + len(text)*compiled.instructionCount/regexpTransitionsPerStep/2))
	}
	if matchCount > 1 && len(matches) == matchCount {
		return nil, newMatchLimitError()
	}
	if matchCount > 1 && (matcher.MatchString("") || strings.Contains(strings.ToLower(pattern), `\y`)) {
		env.addSteps(stepsPerRegexpInstruction * compiled.instructionCount)
		matches, err = addAdjacentMatches(&matcher, text, matches)
	}
	if err == nil && compiled.ambiguousTree != nil {
		err = divideMatches(env, compiled.ambiguousTree, text, matches, hasLazyQuantifier(pattern))
	}
	if err != nil {
		return nil, err
	}
	return matches, nil
}

// addAdjacentMatches adds the empty matches that directly follow another match, which package regexp
// omits and PostgreSQL does not.
func addAdjacentMatches(matcher *regexp.Regexp, text string, matches [][]int) (all [][]int, err error) {
	// The preceding character is the context of assertions.
	anchored, err := regexp.Compile(`(?s)\A.(?:` + matcher.String() + `)`)
	if err != nil {
		return nil, newMatchLimitError()
	}
	for index, match := range matches {
		all = append(all, match)
		end := match[1]
		if match[0] == end || index+1 < len(matches) && matches[index+1][0] == end {
			continue
		}
		_, size := utf8.DecodeLastRuneInString(text[:end])
		if adjacent := anchored.FindStringSubmatchIndex(text[end-size:]); adjacent != nil {
			for i, offset := range adjacent {
				if offset >= 0 {
					adjacent[i] = end
				}
			}
			all = append(all, adjacent)
		}
	}
	return all, nil
}

func hasLazyQuantifier(pattern string) bool {
	tokens := regexpToken.FindAllString(pattern, -1)
	for index := 1; index < len(tokens); index++ {
		if previous := tokens[index-1]; tokens[index] == "?" && strings.ContainsAny(previous[:1], "*+?{") {
			return true
		}
	}
	return false
}

// findGroups returns the groups of the first match, or the whole match if the pattern has no group.
func findGroups(env *Environment, arguments []value.Value) (groups []value.Value, err error) {
	text := arguments[0].GetText()
	matches, err := findMatches(env, text, arguments[1].GetText(), arguments[2:])
	if len(matches) == 0 {
		return nil, err
	}
	for bounds := range slices.Chunk(matches[0], 2) {
		if groups = append(groups, value.Null); bounds[0] >= 0 {
			groups[len(groups)-1] = value.NewText(text[bounds[0]:bounds[1]])
		}
	}
	return groups[min(1, len(groups)-1):], nil
}

func matchGroups(env *Environment, arguments []value.Value) (value.Value, error) {
	if len(arguments) == 3 && strings.Contains(arguments[2].GetText(), "g") {
		return value.Null, sqlerr.New(sqlerr.InvalidParameterValue, `regexp_match() does not support the "global" option`)
	}
	groups, err := findGroups(env, arguments)
	if len(groups) == 0 {
		return value.Null, err
	}
	return value.NewArray(groups)
}

// replacementToken splits a replacement into escapes and other text.
var replacementToken = regexp.MustCompile(`\\[1-9&\\]|\\|[^\\]+`)

func replaceMatches(env *Environment, arguments []value.Value) (value.Value, error) {
	text, tokens := arguments[0].GetText(), replacementToken.FindAllString(arguments[2].GetText(), maxMatchCount)
	matches, err := findMatches(env, text, arguments[1].GetText(), arguments[3:])
	if err == nil && len(matches)*len(tokens) >= maxMatchCount {
		err = newMatchLimitError()
	}
	if err != nil {
		return value.Null, err
	}
	env.addSteps(len(tokens) * (1 + len(matches)/8))
	var parts []string
	copied := 0
	for _, match := range matches {
		parts, copied = append(parts, text[copied:match[0]]), match[1]
		for _, token := range tokens {
			if len(token) != 2 || token[0] != '\\' {
				parts = append(parts, token)
			} else if group := strings.IndexByte("&123456789", token[1]); group < 0 {
				parts = append(parts, `\`)
			} else if 2*group < len(match) && match[2*group] >= 0 {
				parts = append(parts, text[match[2*group]:match[2*group+1]])
			}
		}
	}
	return wrapText(joinStrings("", append(parts, text[copied:])...))
}
