package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
)

// The dry run creates the table, so its index needs no backfill. In the replay the table exists, and
// committing would leave an index that nothing builds.
func TestGlobalRecordNeverLeavesPendingWork(t *testing.T) {
	d := newTestDatabase(t)
	const createTable = "CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY, code int)"
	run := d.startTransaction(createTable+"; CREATE INDEX ON t (code)", Reconnaissance)
	require.NoError(t, run.err)
	d.mustExecute(createTable)
	_, _, err := d.replayRun(run)
	require.ErrorIs(t, err, kv.ErrStaleGuess)
}
