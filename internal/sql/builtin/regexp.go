package builtin

import (
	"cmp"
	"regexp"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

const (
	maxRegexpLength           = 1 << 12
	maxRegexpInstructionCount = 1 << 14
	maxRepetitionCount        = 255
	regexpCacheCapacity       = 128
	// regexpCacheRangeCapacity bounds the sum of compiledRegexp.rangeCount in a cache, apart from its newest entry.
	regexpCacheRangeCapacity = 1 << 20
)

type regexpKey struct {
	pattern           string
	isCaseInsensitive bool
	alphabet          regexpAlphabet
	// foldsEscapedLetters lets \é match É in collationCAlphabet, as it did before program version 4.
	foldsEscapedLetters bool
}

type compiledRegexp struct {
	*regexp.Regexp
	instructionCount int
	// ambiguousTree is nil unless matches need divideMatches.
	ambiguousTree *syntax.Regexp
	// boundaryTree is nil unless searchMatches must replace Regexp.
	boundaryTree *syntax.Regexp
	// rangeCount is the number of character ranges in all instructions, or 0 outside unicodeAlphabet.
	rangeCount int
}

// regexpCache is emptied when it is full.
type regexpCache struct {
	mutex      sync.Mutex
	entries    map[regexpKey]compiledRegexp
	rangeCount int
}

// sharedRegexps holds no personal pattern, since that would outlive an erasure.
var sharedRegexps regexpCache

func (c *regexpCache) findOrCompile(key regexpKey) (compiledRegexp, error) {
	c.mutex.Lock()
	compiled, isCached := c.entries[key]
	c.mutex.Unlock()
	if isCached {
		return compiled, nil
	}
	compiled, err := compileRegexp(key)
	if err != nil {
		return compiledRegexp{}, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil || len(c.entries) >= regexpCacheCapacity || c.rangeCount > regexpCacheRangeCapacity {
		c.entries, c.rangeCount = map[regexpKey]compiledRegexp{}, 0
	}
	key.pattern = strings.Clone(key.pattern)
	c.entries[key], c.rangeCount = compiled, c.rangeCount+compiled.rangeCount
	return compiled, nil
}

func (e *Environment) selectRegexpCache() *regexpCache {
	if e == nil || !e.HasPersonalArguments {
		return &sharedRegexps
	}
	if e.personalRegexps == nil {
		e.personalRegexps = &regexpCache{}
	}
	return e.personalRegexps
}

func matchRegexp(env *Environment, text, pattern string, isCaseInsensitive bool) (bool, error) {
	compiled, err := env.loadRegexp(text, pattern, isCaseInsensitive)
	if err != nil {
		return false, err
	}
	if int64(len(text))*int64(compiled.instructionCount) > maxMatchSteps {
		return false, newMatchLimitError()
	}
	if compiled.boundaryTree != nil {
		matches, err := searchMatches(env, compiled.boundaryTree, text, 1)
		return len(matches) > 0, err
	}
	return compiled.MatchString(text), nil
}

func compileRegexp(key regexpKey) (compiledRegexp, error) {
	limitError := sqlerr.New(sqlerr.ProgramLimitExceeded, "regular expression exceeds %d bytes or %d instructions",
		maxRegexpLength, maxRegexpInstructionCount)
	if len(key.pattern) > maxRegexpLength {
		return compiledRegexp{}, limitError
	}
	if rest, hasOption := strings.CutPrefix(key.pattern, "(?i)"); hasOption {
		key.pattern, key.isCaseInsensitive = rest, true
	}
	translated, err := translateRegexp(key)
	if err != nil {
		return compiledRegexp{}, err
	}
	tree, err := syntax.Parse(translated, syntax.Perl)
	if err != nil {
		return compiledRegexp{}, newInvalidRegexpError(err.Error())
	}
	program, err := syntax.Compile(tree.Simplify())
	if err != nil || len(program.Inst) > maxRegexpInstructionCount {
		return compiledRegexp{}, limitError
	}
	compiled := compiledRegexp{instructionCount: len(program.Inst)}
	if compiled.Regexp, err = regexp.Compile(translated); mayDivideDifferently(tree) {
		compiled.ambiguousTree = tree
	}
	if key.alphabet == unicodeAlphabet {
		for _, instruction := range program.Inst {
			compiled.rangeCount += len(instruction.Rune) / 2
		}
		if hasWordBoundary(tree) {
			compiled.boundaryTree = tree
		}
	}
	return compiled, err
}

// regexpToken splits a pattern into the constructs that translateRegexp treats as units.
var regexpToken = regexp.MustCompile(`(?s)\\.?|\[\^?\]?(?:\[:[a-z]*:\]|\\.|[^\]])*\]|\(\?.?|\{[0-9][0-9,]*\}?|.`)

// regexpEscapes maps PostgreSQL's escapes that consist of a letter to RE2.
var regexpEscapes = map[byte]string{
	'a': `\a`, 'b': `\x08`, 'B': `\\`, 'e': `\x1B`, 'f': `\f`, 'n': `\n`, 'r': `\r`, 't': `\t`, 'v': `\v`,
	'd': `\d`, 'D': `\D`, 's': `[:space:]`, 'S': `[:^space:]`, 'w': `\w`, 'W': `\W`,
	'A': `\A`, 'Z': `\z`, 'y': `\b`, 'Y': `\B`,
}

// translateRegexp converts an advanced regular expression to RE2. What RE2 cannot express, such as
// back references and lookaround, is 0A000.
func translateRegexp(key regexpKey) (string, error) {
	if strings.HasPrefix(key.pattern, "***") {
		return "", sqlerr.NewUnsupported("a regular expression director")
	}
	translated := []byte("(?s)")
	if key.isCaseInsensitive && key.alphabet == collationCAlphabet {
		translated = []byte("(?si)")
	}
	previous := ""
	for _, token := range regexpToken.FindAllString(key.pattern, -1) {
		isQuantifier := strings.Contains("*+?", token) || token[0] == '{' && token != "{"
		if isQuantifier && slices.Contains([]string{"", "^", "$", `\A`, `\Z`, `\y`, `\Y`}, previous) {
			return "", newInvalidRegexpError("quantifier operand invalid")
		}
		replacement, err := key.translateToken(token)
		if err != nil {
			return "", err
		}
		if translated, previous = append(translated, replacement...), token; len(translated) > maxTranslatedLength {
			return "", newClassLimitError()
		}
	}
	return string(translated), nil
}

func (key regexpKey) translateToken(token string) (string, error) {
	switch {
	case key.alphabet != collationCAlphabet && matchesOneCharacter(token):
		return key.translateClass(token)
	case key.alphabet == collationCAlphabet && !key.foldsEscapedLetters && token[0] == '\\' && !isASCII(token):
		return "(?-i:" + token[1:] + ")", nil
	case token == `\s` || token == `\S`:
		return "[" + regexpEscapes[token[1]] + "]", nil
	case token[0] == '\\':
		return translateRegexpEscape(token)
	case token[0] == '{' && token != "{":
		return token, checkRepetitionBound(token)
	case strings.HasPrefix(token, "(?") && token != "(?:":
		if len(token) == 2 || !strings.ContainsAny(token[2:], "=!<#bceimnpqstwx") {
			return "", newInvalidRegexpError("quantifier operand invalid")
		}
		return "", sqlerr.NewUnsupported(`"%s" in a regular expression`, token)
	case token == "[":
		return "", newInvalidRegexpError("brackets [] not balanced")
	case token[0] == '[':
		if strings.Contains(token[1:], "[.") || strings.Contains(token[1:], "[=") || key.isCaseInsensitive && !isASCII(token) {
			return "", sqlerr.NewUnsupported(`the bracket expression "%s"`, token)
		}
		return translateBracketEscapes(token)
	case !isASCII(token):
		// Collation C folds the case of ASCII letters only.
		return "(?-i:" + token + ")", nil
	}
	return token, nil
}

func translateBracketEscapes(token string) (string, error) {
	prefix, rest, hasEscape := strings.Cut(token, `\`)
	if !hasEscape {
		return token, nil
	}
	_, size := utf8.DecodeRuneInString(rest)
	escape, err := translateRegexpEscape(`\` + rest[:size])
	if err != nil {
		return "", err
	}
	rest, err = translateBracketEscapes(rest[size:])
	return prefix + escape + rest, err
}

func translateRegexpEscape(token string) (string, error) {
	character, size := utf8.DecodeRuneInString(token[1:])
	switch {
	case size == 0:
		return "", newInvalidRegexpError(`invalid escape \ sequence`)
	case size > 1:
		return token[1:], nil
	case !unicode.IsLetter(character) && !unicode.IsDigit(character):
		return token, nil
	case regexpEscapes[token[1]] != "":
		return regexpEscapes[token[1]], nil
	case strings.ContainsRune("0123456789cmMuUx", character):
		return "", sqlerr.NewUnsupported(`the escape "%s" in a regular expression`, token)
	}
	return "", newInvalidRegexpError(`invalid escape \ sequence`)
}

// checkRepetitionBound rejects the malformed {m,n} that RE2 would take literally.
func checkRepetitionBound(token string) error {
	bounds, isClosed := strings.CutSuffix(token[1:], "}")
	minimum, maximum, _ := strings.Cut(bounds, ",")
	for _, bound := range [...]string{minimum, cmp.Or(maximum, minimum)} {
		if count, err := strconv.Atoi(bound); err != nil || !isClosed || count > maxRepetitionCount || strconv.Itoa(count) != bound {
			return newInvalidRegexpError("invalid repetition count(s)")
		}
	}
	return nil
}

func newInvalidRegexpError(reason string) error {
	return sqlerr.New(sqlerr.InvalidRegularExpression, "invalid regular expression: %s", reason)
}
