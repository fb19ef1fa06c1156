package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A replay that takes many more steps than its reconnaissance aborts as stale, and so would each retry.
func TestReplayTakesTheStepsOfItsReconnaissance(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute("CREATE TABLE signals (id int PRIMARY KEY, level numeric, label text)")
	d.mustExecute("INSERT INTO signals SELECT g, 0, 'signal' FROM generate_series(1, 1000) g")
	countSteps := func(level string) int {
		run := d.startTransaction("UPDATE signals SET level = "+level+"; UPDATE signals SET label = label || '!' WHERE id = 1", Reconnaissance)
		require.NoError(t, run.err)
		_, _, err := d.replayRun(run)
		assert.NoError(t, err, level)
		return run.attempt.budget.StepCount
	}
	baseCount := countSteps("id")
	for _, level := range []string{"log(id + 0.5)", "log(2, id + 0.5)", "log10(id::float8)", "sin(id)", "atan2(id, 2)"} {
		assert.GreaterOrEqual(t, countSteps(level), baseCount+1000, level)
	}
}
