package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/workspace"
)

func countHintedAttempts(hint *counterHint, attemptCount int, isLocal bool) (hintedCount int) {
	for range attemptCount {
		if hint.takeUse(isLocal) {
			hintedCount++
		}
	}
	return hintedCount
}

func TestOnlyFrequentStaleGuessesWidenOtherTransactions(t *testing.T) {
	counter := &workspace.Counter{Step: 1}
	hint := newCounterHint(counter, nil)
	require.Zero(t, countHintedAttempts(hint, 1000, false))
	hint = newCounterHint(counter, hint)
	require.Zero(t, countHintedAttempts(hint, 5, true), "one stale guess in 1000 attempts is no contention")
	hint = newCounterHint(counter, hint)
	require.Equal(t, hintedAttemptCount, countHintedAttempts(hint, hintedAttemptCount+5, true))
	require.Equal(t, 5, countHintedAttempts(hint, 5, false))
	hint = newCounterHint(counter, hint)
	require.True(t, hint.takeUse(true), "a hint that has lapsed under contention is renewed by one stale guess")
}
