package plan_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

const addSchema = `
CREATE TABLE t (
    id integer PRIMARY KEY, x smallint CHECK (x >= -32760 AND x < 32765), y bigint CHECK (0 <= y), z bigint,
    indexed integer, paired integer, other integer, CHECK (paired < other)
);
CREATE INDEX t_by_indexed ON t (indexed);
INSERT INTO t VALUES (1, 0, 0, 0, 0, 0, 1)`

func TestBoundedAddQualification(t *testing.T) {
	d := newDatabase(t, addSchema)
	for text, expected := range map[string]bool{
		"SET y = y + 1 WHERE id = 1":                          true,
		"SET y = y - 5 WHERE id = 1 AND y >= 5":               true,
		"SET y = y + 7 - 2, x = 1 + x WHERE id = 1 AND 9 > z": true,
		"SET y = y + (SELECT 1) WHERE id = 1":                 true,
		"SET y = y + 1 WHERE id = 1 RETURNING id":             false,
		"SET y = y + 1 WHERE id > 1":                          false,
		"SET y = y + 1, z = 0 WHERE id = 1":                   false,
		"SET y = y + z WHERE id = 1":                          false,
		"SET y = z + 1 WHERE id = 1":                          false,
		"SET y = 1 - y WHERE id = 1":                          false,
		"SET y = y + 1.5 WHERE id = 1":                        false,
		"SET y = y + random()::int WHERE id = 1":              false,
		"SET y = y + 1 WHERE id = 1 AND y <> 5":               false,
		"SET y = y + 1 WHERE id = 1 AND y < z":                false,
		"SET indexed = indexed + 1 WHERE id = 1":              false,
		"SET paired = paired + 1 WHERE id = 1":                false,
	} {
		assert.Equal(t, expected, strings.Contains(d.mustCompile("UPDATE t " + text).Explain()[0], "bounded add"), text)
	}
}

var errAmbiguous = errors.New("the decision needs the exact row")

// intervalStore gives a bounded add an interval around the stored row, as pending versions do.
type intervalStore struct {
	kv.Store
	below, above []row.Delta
}

func (s intervalStore) Add(key txn.Key, deltas []row.Delta, decide func(low, high row.Row) (kv.Decision, error)) error {
	return s.Store.Add(key, deltas, func(exact, _ row.Row) (kv.Decision, error) {
		low, _ := exact.ApplyDeltas(s.below)
		high, _ := exact.ApplyDeltas(s.above)
		decision, err := decide(low, high)
		if decision == kv.Ambiguous {
			return kv.Skip, errAmbiguous
		}
		return decision, err
	})
}

// Whatever a bounded add decides over an interval must be what the ordinary UPDATE does with the exact
// row. RETURNING forces the ordinary path.
func TestBoundedAddMatchesOrdinaryUpdate(t *testing.T) {
	d := newDatabase(t, addSchema)
	g := &generator{Rand: rand.New(rand.NewPCG(1, 2))}
	outcomeCounts := map[string]int{}
	for range 1000 {
		reset := fmt.Sprintf("UPDATE t SET x = %s, y = %d", g.choose("-32758", "0", "32762", "NULL"), g.IntN(12))
		require.NoError(t, d.execute(reset).err)
		text := fmt.Sprintf("UPDATE t SET x = x %s %d - %d, y = y - %d WHERE id = 1 AND y %s %d",
			g.choose("+", "-"), g.IntN(9), g.IntN(3), g.IntN(7), g.choose(">", ">=", "<", "<=", "="), g.IntN(12))
		run := func(text string, store kv.Store) (int64, error) {
			s, c := d.mustCompile(text), d.newContext(store, eval.Replay, nil)
			c.Slots = s.arguments
			return s.Run(c, nil)
		}
		expectedStore, store := d.beginStore(homeEU), d.beginStore(homeEU)
		expectedCount, expectedErr := run(text+" RETURNING id", expectedStore)
		interval, isExact := intervalStore{Store: store}, g.IntN(3) == 0
		for field := 1; field <= 2 && !isExact; field++ {
			interval.below = append(interval.below, row.Delta{Field: field, Amount: -g.Int64N(3)})
			interval.above = append(interval.above, row.Delta{Field: field, Amount: g.Int64N(3)})
		}
		switch rowCount, err := run(text, interval); {
		case errors.Is(err, errAmbiguous):
			require.False(t, isExact, text)
			outcomeCounts["ambiguous"]++
		case expectedErr != nil:
			expected := *sqlerr.Convert(expectedErr)
			expected.Detail = ""
			require.Equal(t, &expected, err, "%s after %s", text, reset)
			outcomeCounts[fmt.Sprintf("%s %t", expected.Code, isExact)]++
		default:
			require.NoError(t, err, "%s after %s", text, reset)
			require.Equal(t, expectedCount, rowCount, "%s after %s", text, reset)
			require.True(t, store.HasEqualRows(expectedStore), "%s after %s", text, reset)
			outcomeCounts[fmt.Sprint(rowCount, isExact)]++
		}
	}
	for _, name := range []string{"ambiguous", "0 false", "1 false", "23514 false", "22003 true"} {
		assert.Positive(t, outcomeCounts[name], name)
	}
}

// Both ends of the interval fail, in opposite directions, but the row between them does not.
func TestBoundedAddIsAmbiguousIfEndsOverflowInOppositeDirections(t *testing.T) {
	d := newDatabase(t, addSchema)
	store := intervalStore{Store: d.beginStore(homeEU), below: []row.Delta{{Field: 1, Amount: -32760}}, above: []row.Delta{{Field: 1, Amount: 32760}}}
	s, c := d.mustCompile("UPDATE t SET x = x + 100::smallint - 200::smallint WHERE id = 1"), d.newContext(store, eval.Replay, nil)
	c.Slots = s.arguments
	_, err := s.Run(c, nil)
	require.ErrorIs(t, err, errAmbiguous)
}
