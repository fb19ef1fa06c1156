package main

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	oneOwner  = model{ownerCount: 1, wipeLimit: 2, epochLimit: 2}
	olderDisk = model{ownerCount: 1, wipeLimit: 1, epochLimit: 1, hasOlderDisk: true}
	twoOwners = model{ownerCount: 2, epochLimit: 1}
)

func TestProtocolLosesNothingAndNeverBlocks(t *testing.T) {
	t.Parallel()
	for _, m := range []model{oneOwner, olderDisk, twoOwners} {
		space := m.exploreStates()
		for kind, index := range space.Violations {
			t.Errorf("%s: %s", kind, space.FormatTrace(index, m.formatStep))
		}
		hasDestruction := slices.ContainsFunc(space.States, func(s state) bool { return s.hasLiveValue[0] && !s.custodies[0].isDecryptable() })
		require.True(t, hasDestruction, "no state has a committed value under a destroyed key")
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	t.Parallel()
	for planted, expected := range violationByMutation {
		m := oneOwner
		switch planted {
		case withoutBarrier:
			m = twoOwners
		case withOldRecord:
			m = olderDisk
		}
		m.mutation = planted
		require.Contains(t, m.exploreStates().Violations, expected, planted)
	}
}
