package sql

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplayOfExplainAnalyzeHasTheTimesOfTheGateway(t *testing.T) {
	d := newCardsDatabase(t)
	run := d.startTransaction("EXPLAIN ANALYZE UPDATE p SET total = (SELECT count(*) FROM generate_series(1, 20000))", Reconnaissance)
	require.NoError(t, run.err)
	_, results, err := d.replayRun(run)
	require.NoError(t, err)
	require.Equal(t, run.results[0].Rows, results[0].Rows)
	require.Regexp(t, `(?s)generate_series \(actual time=[0-9.]+\.\.[0.]*[1-9][0-9.]* rows=20000 loops=1\).*Execution Time: [0.]*[1-9]`, formatOutcome(run, results, nil))
}
