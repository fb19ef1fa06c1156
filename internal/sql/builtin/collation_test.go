package builtin

import (
	"crypto/md5"
	"encoding/hex"
	"os"
	"slices"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/ctype"
)

// The digests are those of PostgreSQL 18.6 with the built-in locale C.UTF-8, from
//
//	SELECT md5(string_agg((EXPRESSION)::text, '' ORDER BY n))
//	FROM generate_series(1, 1114111) n, chr(CASE WHEN n BETWEEN 55296 AND 57343 THEN 65533 ELSE n END) c
func TestAllCodePointsMatchPostgres(t *testing.T) {
	content, err := os.ReadFile("testdata/code_point_digests.txt")
	require.NoError(t, err)
	for line := range strings.Lines(string(content)) {
		// A line has a digest and a function of c || 'x', or an operator on c and its right operand.
		words := strings.Fields(line)
		t.Run(strings.Join(words[1:], " "), func(t *testing.T) {
			t.Parallel()
			overloads, env, digest := overloadsByName[words[1]], &Environment{HasPersonalArguments: true}, md5.New()
			function := overloads[slices.IndexFunc(overloads, func(f *Function) bool { return f.Parameters[0].Kind == value.Text })]
			arguments := []value.Value{value.Null, value.NewText(words[len(words)-1])}[:len(words)-1]
			for character := rune(1); character <= utf8.MaxRune; character++ {
				if arguments[0] = value.NewText(string(character)); len(arguments) == 1 {
					arguments[0] = value.NewText(string(character) + "x")
				}
				result, err := function.Call(env, arguments)
				if err != nil {
					t.Fatalf("U+%04X: %v", character, err)
				}
				digest.Write([]byte(castToText(env, result)))
			}
			assert.Equal(t, words[0], hex.EncodeToString(digest.Sum(nil)))
		})
	}
}

// The digest is that of PostgreSQL 18.6, where s is the concatenation of all c that lower or upper changes, in order:
//
//	SELECT md5(string_agg(regexp_replace(s, '[^' || c || ']+', '', 'gi') || (regexp_match(s, c, 'i'))[1], '' ORDER BY c))
func TestCaseInsensitivePatternsMatchPostgres(t *testing.T) {
	var letters []string
	for character := rune(1); character <= utf8.MaxRune; character++ {
		if letter := string(character); ctype.ToLower(letter) != letter || ctype.ToUpper(letter) != letter {
			letters = append(letters, letter)
		}
	}
	text, env, digest := value.NewText(strings.Join(letters, "")), &Environment{}, md5.New()
	for _, letter := range letters {
		remainder, err := replaceMatches(env, []value.Value{text, value.NewText("[^" + letter + "]+"), value.NewText(""), value.NewText("gi")})
		require.NoError(t, err)
		groups, err := findGroups(env, []value.Value{text, value.NewText(letter), value.NewText("i")})
		require.NoError(t, err)
		digest.Write([]byte(remainder.GetText() + groups[0].GetText()))
	}
	assert.Equal(t, "19aaacc41cd6b3f98304d10837a7fcc3", hex.EncodeToString(digest.Sum(nil)))
}

// Keywords, units and zone names are compared through package strings. That gives the same results in every Go release
// in which this test passes.
func TestKeywordComparisonDoesNotDependOnTheGoRelease(t *testing.T) {
	var mappedToASCII []rune
	for character := rune(utf8.RuneSelf); character <= utf8.MaxRune; character++ {
		if min(unicode.ToLower(character), unicode.ToUpper(character), unicode.SimpleFold(character)) < utf8.RuneSelf {
			mappedToASCII = append(mappedToASCII, character)
		}
		if unicode.IsSpace(character) != ctype.FindClass("space").Contains(character) {
			t.Errorf("unicode.IsSpace has changed for U+%04X", character)
		}
	}
	assert.Equal(t, []rune{0x130, 0x131, 0x17F, 0x212A}, mappedToASCII)
}
