package hometransfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Every replica gets the same lost command, so none could supply the snapshot that ErrMissedRound requires.
func TestLostCommandHasNoEffect(t *testing.T) {
	e := NewEndpoint(Config{Self: 1, Topology: placement.NewUniformTopology([]string{"eu", "us"}, 1, 1)})
	require.NoError(t, e.applyCommand(0, []byte(txn.LostSection)))
	require.Zero(t, e.generation)
}
