package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func countHintedAttempts(hint *movementHint, attemptCount int, isLocal bool) (hintedCount int) {
	for range attemptCount {
		if hint.takeUse(!isLocal) {
			hintedCount++
		}
	}
	return hintedCount
}

func TestOnlyFrequentStaleGuessesWidenOtherTransactions(t *testing.T) {
	hint := newMovementHint(nil)
	require.Zero(t, countHintedAttempts(hint, 1000, false))
	hint = newMovementHint(hint)
	require.Zero(t, countHintedAttempts(hint, 5, true), "one stale guess in 1000 attempts is no contention")
	hint = newMovementHint(hint)
	require.Equal(t, hintedAttemptCount, countHintedAttempts(hint, hintedAttemptCount+5, true))
	require.Equal(t, 5, countHintedAttempts(hint, 5, false))
	hint = newMovementHint(hint)
	require.True(t, hint.takeUse(true), "a hint that has lapsed under contention is renewed by one stale guess")
}
