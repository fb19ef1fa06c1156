package sql

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCorrelatedSubqueryTakesLinearSteps(t *testing.T) {
	const rowCount = 2000
	d := newTestDatabase(t)
	d.mustExecute("CREATE TABLE t (home region, id int, v int, PRIMARY KEY (home, id))")
	d.mustExecute("INSERT INTO t SELECT 'eu', g, g FROM generate_series(1, $1::int) g", strconv.Itoa(rowCount))
	countSteps := func(query string, expectedCount int64) int {
		run := d.startTransaction(query, ReadOnly)
		require.NoError(t, run.err)
		assert.Equal(t, expectedCount, run.results[0].Rows[0][0].GetInt(), query)
		for _, access := range run.store.Accesses {
			require.Equal(t, d.home, access.Span.Start.GetHome(), query)
		}
		return run.attempt.budget.StepCount
	}
	for condition, expectedCount := range map[string]int64{
		"NOT EXISTS (SELECT FROM t b WHERE b.home = a.home AND b.v = -a.id)":                                        rowCount,
		"EXISTS (SELECT FROM t b WHERE b.home = 'eu' AND b.v = a.id + 1)":                                           rowCount - 1,
		"(SELECT count(*) FROM t b WHERE b.home = 'eu' AND b.v / 2 = a.id) = 2":                                     rowCount/2 - 1,
		"EXISTS (SELECT FROM (SELECT v * 2 AS w FROM t WHERE home = 'eu') s WHERE w = a.id)":                        rowCount / 2,
		"EXISTS (SELECT FROM t b JOIN t c ON c.home = b.home AND c.v = b.v + 1 WHERE b.home = 'eu' AND b.v = a.id)": rowCount - 1,
	} {
		assert.Less(t, countSteps("SELECT count(*) FROM t a WHERE a.home = 'eu' AND "+condition, expectedCount), 20*rowCount, condition)
	}
	// Early matches need only the first rows.
	assert.Less(t, countSteps("SELECT count(*) FROM generate_series(1, 20) g WHERE EXISTS (SELECT FROM t WHERE home = 'eu' AND v = g)", 20), rowCount/10)
}
