package hometransfer

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/placement"
)

func TestTruncatedCommandRequiresASnapshot(t *testing.T) {
	e := NewEndpoint(Config{Self: 1, Topology: placement.NewUniformTopology([]string{"eu", "us"}, 1, 1), Random: rand.New(rand.NewPCG(1, 0))})
	command := newCommand(commandBegin, 7)
	for length := range len(command) + 1 {
		require.ErrorIs(t, e.applyCommand(0, command[:length]), ErrMissedRound, "length %d", length)
	}
	err := e.applyCommand(0, []byte{commandVersion + 1})
	require.ErrorContains(t, err, "format version")
	require.NotErrorIs(t, err, ErrMissedRound)
}
