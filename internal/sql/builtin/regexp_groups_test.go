package builtin

import (
	"math/rand/v2"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/test/pgtest"
)

func generatePattern(random *rand.Rand, depth int, quantifiers []string) (pattern string) {
	for range 1 + random.IntN(3) {
		atom := []string{"a", "b", "a", ".", "[ab]"}[random.IntN(5)]
		if depth > 0 && random.IntN(3) > 0 {
			if atom = generatePattern(random, depth-1, quantifiers); random.IntN(2) == 0 {
				atom += "|" + generatePattern(random, depth-1, quantifiers)
			}
			atom = []string{"(", "(", "(", "(?:"}[random.IntN(4)] + atom + ")"
		}
		pattern += atom + quantifiers[random.IntN(len(quantifiers))]
	}
	return pattern
}

// Groups equal PostgreSQL's. Only a pattern with a lazy quantifier may be refused instead.
func TestGroupsEqualPostgreSQL(t *testing.T) {
	postgres, err := pgx.Connect(t.Context(), pgtest.Start(t).CreateEmptyDatabase())
	require.NoError(t, err)
	defer func() { _ = postgres.Close(t.Context()) }()
	random := rand.New(rand.NewPCG(1, 1))
	quantifiers := []string{"", "", "", "", "*", "+", "?", "{2}", "{0,2}", "{1,2}", "*?", "+?", "??"}
	for index := range 6000 {
		pattern, text := generatePattern(random, 1+index%2, quantifiers[:len(quantifiers)-3*min(index%3, 1)]), ""
		for range random.IntN(7) {
			text += string("aab"[random.IntN(3)])
		}
		var expected string
		require.NoError(t, postgres.QueryRow(t.Context(), "SELECT coalesce(regexp_match($1, $2)::text, '')", text, pattern).Scan(&expected))
		groups, err := matchGroups(nil, []value.Value{value.NewText(text), value.NewText(pattern)})
		if sqlerr.HasCode(err, sqlerr.FeatureNotSupported) && hasLazyQuantifier(pattern) {
			continue
		}
		require.NoError(t, err)
		actual := ""
		if !groups.IsNull() {
			actual = groups.FormatText(nil)
		}
		if actual != expected {
			t.Errorf("regexp_match(%q, %q) = %s, expected %s", text, pattern, actual, expected)
		}
	}
}
