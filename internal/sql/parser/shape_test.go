package parser

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each ? gets a random literal. Parse must return what the parser does, whichever text made the template.
func TestTemplatesAgreeWithTheParser(t *testing.T) {
	literals := []string{
		"0", "1", "1", "2", "2", "007", "2147483647", "2147483648", "9223372036854775808", "1.5", "0.0", "1.", ".5", "1e3", "0x1F", "1_000",
		"''", "'a'", "'it''s'", `'\'`, "'--'", "'é'", "'year'", `E'a\'b'`, "U&'a'", "N'a'", "$$a$$", "$x$ 1 $x$", "'a'\n'b'", "'", "$1", "x1", `"1"`, "-1",
	}
	random, hitCount := rand.New(rand.NewPCG(1, 1)), 0
	for _, pattern := range []string{
		"SELECT a FROM t WHERE b = ? AND c>?;", "UPDATE t SET a = a - ?, b = -?", "SELECT -(?), - -?", "SELECT-?", "SELECT a, b FROM t ORDER BY ? LIMIT ?",
		"SELECT a + ? FROM t GROUP BY a + ?", "SELECT DISTINCT a + ? FROM t ORDER BY a + ?", "SELECT ?::varchar(?)", "SELECT ?::float(?)",
		"SELECT extract(? FROM a), interval ? day", "INSERT INTO t VALUES (?,?)", "CALL f(?) -- ?", "SELECT /* ? */ ?", "SELECT ?; SELECT ?", "SELECT ??",
		`SELECT "?", t.?`, "SELECT a[?:?]", "SET a = ?", "SELECT ?, -?::text", "DO ?",
	} {
		for range 1000 {
			text := pattern
			for strings.Contains(text, "?") {
				text = strings.Replace(text, "?", literals[random.IntN(len(literals))], 1)
			}
			expected, expectedError := parseStatements(text)
			actual, err := Parse(text)
			require.Equal(t, expectedError, err, text)
			require.Len(t, actual, len(expected), text)
			for i, statement := range actual {
				if statement.Node == nil {
					hitCount++
				}
				actualCopy := *statement
				actualCopy.Node, expected[i].Node = nil, nil
				require.Equal(t, *expected[i], actualCopy, text)
			}
		}
	}
	require.Greater(t, hitCount, 1000)
}

func BenchmarkParseWithLiterals(b *testing.B) {
	for name, parse := range map[string]func(string) ([]*Statement, error){"parser": parseStatements, "template": Parse} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _ = parse("SELECT state, fare_cents FROM trips WHERE home = 'eu' AND rider_id = 12345 AND id = 678")
			}
		})
	}
}
