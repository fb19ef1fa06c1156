package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const testSeedCount = 100

func TestLoggedOutcomesMatchSerialExecution(t *testing.T) {
	t.Parallel()
	counts, err := checkHistories(testSeedCount, "")
	require.NoError(t, err)
	for _, count := range []int{counts.ResolvedCount, counts.RepairedCount, counts.StaleRepairCount, counts.ValidatedCount, counts.ReplayedCount} {
		require.Greater(t, count, testSeedCount, "%+v", counts)
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	t.Parallel()
	for _, planted := range mutations {
		_, err := checkHistories(testSeedCount, planted)
		require.ErrorContains(t, err, "serial execution gives", planted)
		t.Log(planted, err)
	}
}
