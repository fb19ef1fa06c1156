package parser

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The lifter's canonical text parses, and a cached template gives what the parser does.
func FuzzLiteralLifter(f *testing.F) {
	for _, seed := range []string{
		"SELECT a + 1, -2.5, E'a\\'b', $x$c$x$ FROM t WHERE b = 'x' /* y */ GROUP BY a + 1 ORDER BY 1 LIMIT 1",
		"INSERT INTO t VALUES ($1, date '2024-01-01', 'a'::varchar(1)) ON CONFLICT DO NOTHING; CALL f(a => U&'b')",
		"SELECT extract(year FROM a), interval '1' day, a[1:2], substring('a' FROM 1) -- z", "DO $$ BEGIN END $$",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, original string) {
		for _, text := range []string{original, strings.ReplaceAll(original, "1", "2"), strings.Replace(original, "2", "1", 1)} {
			expected, expectedError := parseStatements(text)
			actual, err := Parse(text)
			require.Equal(t, expectedError, err)
			require.Len(t, actual, len(expected))
			for i, statement := range actual {
				require.Equal(t, expected[i].Text, statement.Text)
				require.Equal(t, expected[i].Literals, statement.Literals)
				if statement.Kind == Query {
					_, err := ParseTree(statement.Text)
					require.NoError(t, err, statement.Text)
				}
			}
		}
	})
}
