package sim

import (
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
)

// The defects of the gateway's paths. Only the checks of SQL sessions can see them.
const (
	// ReuseReadIndex lets a fresh read take the index of a round that began before it.
	ReuseReadIndex Defect = iota + 96
	// ReuseErasureBarrier does the same in the other modes, where the index is only the erasure barrier.
	ReuseErasureBarrier
	// IgnoreToken chooses the snapshots of mode session as in mode stale.
	IgnoreToken
	// DropIdempotencyKey sequences a transaction without the claim of its key.
	DropIdempotencyKey
	// RetryUnknownOutcome takes a record whose outcome did not arrive for one that was not sequenced.
	RetryUnknownOutcome
	// RetryResolvedCommit takes a record that was logged as a write set for a stale guess.
	RetryResolvedCommit
	// WithholdEarlierResults omits the results before an error, although none of their values was erased.
	WithholdEarlierResults
)

func plantSettingsDefect(defect Defect, settings *gateway.Settings) {
	switch isFresh := settings.ReadMode == gateway.ReadFresh; {
	case defect == ReuseReadIndex && isFresh, defect == ReuseErasureBarrier && !isFresh:
		settings.ArrivalMark = 1
	case defect == IgnoreToken && settings.ReadMode == gateway.ReadSession:
		settings.ReadMode = gateway.ReadStale
	case defect == DropIdempotencyKey:
		settings.IdempotencyKey = ""
	}
}

func plantOutcomeDefect(defect Defect, outcome shard.Outcome) shard.Outcome {
	switch {
	case defect == RetryUnknownOutcome && outcome.Status == executor.StatusUnknown:
		outcome.Status = shard.StatusNotSequenced
	case defect == RetryResolvedCommit && outcome.IsResolved:
		outcome.Status = shard.StatusStaleGuess
	}
	return outcome
}
