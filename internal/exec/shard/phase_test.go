package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/invariants"
)

func TestEveryPhaseIsReachableAndLeadsToTheLast(t *testing.T) {
	isReached := map[phase]bool{phaseHeld: true}
	for current, successors := range nextPhases {
		require.True(t, isReached[phase(current)], "phase %d", current)
		require.Equal(t, phase(current) == phaseFinished, len(successors) == 0, "phase %d", current)
		for _, next := range successors {
			require.Greater(t, next, phase(current))
			isReached[next] = true
		}
	}
}

func TestUnlistedTransitionsPanicOnlyUnderInvariants(t *testing.T) {
	check := require.NotPanics
	if invariants.Enabled {
		check = require.Panics
	}
	check(t, func() { new(transaction).setPhase(phaseWriting) })
	check(t, func() { new(transaction).setPause(pausedForWork) })
}
