package equality

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

func TestEqualTimestampsOfOneDay(t *testing.T) {
	const midnight, second = 1_777_593_600_000_000, 1_000_000
	random := rand.New(rand.NewPCG(1, 1))
	// isRefused loads rows with a personal start time, and a shared one that is up to maxDelay units later.
	isRefused := func(rowCount int, unit, maxDelay int64, isOneStatement bool) bool {
		statements := make([]Statement, rowCount)
		for index := range statements {
			if isOneStatement {
				index = 0
			}
			s, start := &statements[index], midnight+unit*random.Int64N(86400*second/unit)
			s.Personal = append(s.Personal, value.NewTimestamptzFromTime(txn.Time(start)))
			s.Shared = append(s.Shared, value.NewTimestamptzFromTime(txn.Time(start+unit*(maxDelay-random.Int64N(maxDelay/2+1)))))
		}
		matches := FindMatches(statements)
		require.NotEmpty(t, matches)
		return slices.ContainsFunc(matches, func(m Match) bool { return !m.IsCoincidence })
	}
	for _, isOneStatement := range []bool{false, true} {
		require.False(t, isRefused(1000, second, 3000, isOneStatement))
		require.False(t, isRefused(100, 60*second, 50, isOneStatement))
		for _, rowCount := range []int{1, 3, 10, 1000} {
			require.True(t, isRefused(rowCount, second, 0, isOneStatement), "each of %d rows repeats its time", rowCount)
		}
	}
}
