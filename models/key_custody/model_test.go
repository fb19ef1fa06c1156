package main

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProtocolLosesNothing(t *testing.T) {
	t.Parallel()
	m := model{diskFaultLimit: 2, epochLimit: 2}
	space := m.exploreStates()
	for kind, index := range space.Violations {
		t.Errorf("%s: %s", kind, space.FormatTrace(index, m.formatStep))
	}
	hasDestruction := slices.ContainsFunc(space.States, func(s state) bool { return s.hasValue && !s.isDecryptable() })
	require.True(t, hasDestruction, "no state has a committed value under a destroyed key")
}

func TestEachRuleIsNeeded(t *testing.T) {
	t.Parallel()
	for planted, expected := range violationByMutation {
		m := model{epochLimit: 2, mutation: planted}
		switch planted {
		case withoutForeignHolder:
			m.diskFaultLimit = 2
		case withoutConfirmation, withoutEpochs:
			m.diskFaultLimit = 1
		case withReusedFence:
			m.diskFaultLimit, m.epochLimit = 1, 3
		}
		require.Contains(t, m.exploreStates().Violations, expected, planted)
	}
}
