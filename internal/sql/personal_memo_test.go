package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

func TestPersonalComputationFollowsTheTimeZone(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute("CREATE TABLE visits (id int PRIMARY KEY, seen_at personal.timestamptz, day personal.date)")
	d.mustExecute("INSERT INTO visits VALUES (1, '2024-01-01 20:00+00')")
	const update = "UPDATE visits SET day = seen_at::date RETURNING day"
	statements, err := parser.Parse(update)
	require.NoError(t, err)
	for _, name := range []string{"asia/tokyo", "5.5", "abc-9"} {
		run := d.startTransaction(update, Reconnaissance)
		zone, err := value.LoadTimeZone(name)
		require.NoError(t, err)
		run.SetTimeZone(zone)
		call, err := d.bindStatement(run.Transaction, run.GetCatalog(), statements[0], nil)
		require.NoError(t, err)
		run.calls = append(run.calls, call)
		run.runCall(run.GetCatalog(), call, Reconnaissance)
		_, results, err := d.replayRun(run)
		assert.Equal(t, "day:date\n> 2024-01-01\nUPDATE 1\nday:date\n> 2024-01-02\nUPDATE 1", formatOutcome(run, results, err), name)
	}
}

func TestPersonalCastsDifferByIntervalFields(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute("CREATE TABLE stays (id int PRIMARY KEY, length personal.text)")
	d.mustExecute("INSERT INTO stays VALUES (1, '3 days 04:05:06.789')")
	const text = "SELECT length::interval day, length::interval hour, length::interval(1) FROM stays"
	assert.Contains(t, d.sequenceScript(text), "> 3 days | 3 days 04:00:00 | 3 days 04:05:06.8")
}
