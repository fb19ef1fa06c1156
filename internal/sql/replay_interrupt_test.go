package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

func TestInterruptEndsOnlyItsOwnReplay(t *testing.T) {
	d := newTestDatabase(t)
	run := d.startTransaction(formatLoop("", "i", 100_000), Reconnaissance)
	require.NoError(t, run.err)
	c, err := d.replica.LoadCatalog(d.store)
	require.NoError(t, err)
	program, store := run.EncodeProgram(run.calls), d.cloneStore(kvtest.NoGateway)

	_, isCommit, err := d.replica.ReplayWithInterrupt(c, store, program, false, func() error { return sqlerr.New(sqlerr.QueryCanceled, "canceled") })
	require.NoError(t, err)
	require.False(t, isCommit)
	_, isCommit, err = d.replica.Replay(c, store, program, false)
	require.NoError(t, err)
	require.True(t, isCommit)
}
