package workspace_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

func TestKeyThatAProbeHasDeclaredStillTakesItsHome(t *testing.T) {
	recorder := workspace.NewRecorder(mapSource{}, 0, txn.ID{})
	writeKey := func() error { return recorder.Put(txn.NewKey(1, 1024).AppendInt(1), nil) }
	require.NoError(t, recorder.Probe(writeKey))
	require.Zero(t, recorder.GetAccesses().CollectTakenHomes())
	require.NoError(t, writeKey())
	require.Equal(t, txn.NewHomeSet(1), recorder.GetAccesses().CollectTakenHomes())
}
