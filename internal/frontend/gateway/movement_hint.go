package gateway

import (
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

const (
	movementHintCapacity = 1024
	// hintedAttemptCount is how many transactions of a contended statement look ahead after each stale guess. That costs
	// runs and keys, so a statement that is no longer contended must stop. One that still is pays one retry. Tails never lapse.
	hintedAttemptCount = 512
	// slowHintedAttemptCount replaces it for attempts whose retry would cost a round trip to another region.
	slowHintedAttemptCount = 4096
	// A statement is contended if two of its stale guesses are at most maxContendedAttemptCount unhinted attempts apart.
	// Rarer ones are usually a row whose indexed column another statement has changed, which no later run will meet.
	maxContendedAttemptCount = 32
	// A lookahead of a slow attempt covers between minSlowRunCount and maxRunCount runs. That number rises with each stale
	// guess that it did not prevent, and falls by one after each attemptsPerRun attempts.
	fastRunCount, minSlowRunCount, maxRunCount, attemptsPerRun = 4, 8, 32, 128
	// These end a lookahead early. That of a first attempt is often unnecessary, so it must be cheap.
	maxFirstKeyCount, maxRetryKeyCount = 256, 4096
)

// movementHint is what stale guesses have taught a gateway about a statement. It only widens footprints, so no result
// depends on it.
type movementHint struct {
	movement workspace.Movement
	runCount int
	// attemptCount counts the first attempts of the statement since the last stale guess.
	attemptCount atomic.Int64
	// isRepeated is set if that guess had a predecessor within slowHintedAttemptCount attempts.
	isRepeated, isContended bool
	// isLookaheadUseful is set once further runs of the statement have touched other keys.
	isLookaheadUseful atomic.Bool
}

// newMovementHint returns the hint that replaces previous, which may be nil, after a stale guess.
func newMovementHint(previous *movementHint) *movementHint {
	if previous == nil {
		return &movementHint{}
	} else if previous.attemptCount.Load() > slowHintedAttemptCount+maxContendedAttemptCount {
		return &movementHint{movement: previous.movement}
	}
	unhintedCount := previous.attemptCount.Load()
	if previous.isContended {
		unhintedCount -= hintedAttemptCount
	}
	hint := &movementHint{movement: previous.movement, runCount: previous.getRunCount(), isRepeated: true, isContended: unhintedCount <= maxContendedAttemptCount}
	hint.isLookaheadUseful.Store(previous.isLookaheadUseful.Load())
	return hint
}

// takeUse counts the first attempt of a transaction, and reports whether the hint applies to it.
func (h *movementHint) takeUse(isSlow bool) bool {
	attemptCount := h.attemptCount.Add(1)
	return h.isContended && attemptCount <= hintedAttemptCount || isSlow && h.isRepeated && attemptCount <= slowHintedAttemptCount
}

func (h *movementHint) getRunCount() int {
	return max(h.runCount-int(h.attemptCount.Load()/attemptsPerRun), minSlowRunCount)
}

// selectLookahead returns the limits for the attempt that follows staleCount stale guesses.
func (h *movementHint) selectLookahead(staleCount int, isSlow bool) lookaheadLimits {
	limits := lookaheadLimits{runCount: min(fastRunCount*max(staleCount*staleCount, 1), maxRunCount), keyCount: maxRetryKeyCount}
	if isSlow {
		limits.runCount = max(limits.runCount, h.getRunCount())
	}
	if staleCount == 0 {
		limits.keyCount = maxFirstKeyCount
	}
	return limits
}

// getHintKey returns the text of t's first write.
func (t *transaction) getHintKey() string {
	for _, bound := range t.bound {
		if bound != nil && bound.Prepared.WritesHomed {
			return bound.Prepared.Statement.Text
		}
	}
	return ""
}

// takeHint returns the hint for the first attempt of t, or nil, and whether that attempt may look ahead. During a
// quarantine it may not, since t would wait for rows that it is unlikely to need.
func (g *Gateway) takeHint(t *transaction, isSlow bool) (_ *movementHint, isContended bool) {
	if !g.hasMovementHints.Load() {
		return nil, false
	}
	hint, exists := g.movementHints.Get(t.getHintKey())
	return hint, exists && hint.takeUse(isSlow) && g.Executor.GetQuarantine() == nil
}

// learnMovement stores and returns the hint for t's statement after its keys have moved from the stale guess, which
// looked ahead by staleRunCount runs, to the latest.
func (w *writeCoordinator) learnMovement(t *transaction, stale *workspace.Accesses, latest *guess, staleRunCount int) (hint *movementHint, isExplained bool) {
	g := w.gateway
	previous, _ := g.movementHints.Get(t.getHintKey())
	hint = newMovementHint(previous)
	hint.movement, isExplained = hint.movement.Learn(stale, latest.recorder.GetAccesses(), (&source{session: w.session}).Scan)
	// The partition values of a personal index are hashes, which look like a counter while the index is nearly empty. That tail would never lapse.
	hint.movement = hint.movement.OmitRelations(func(relation txn.RelationID) bool {
		_, index := latest.era.catalog.GetIndex(relation)
		return index != nil && index.IsPersonal
	})
	hint.runCount = max(hint.runCount, min(staleRunCount*3/2, maxRunCount))
	g.movementHints.Put(t.getHintKey(), hint, 1+len(t.getHintKey())/1024)
	g.hasMovementHints.Store(true)
	return hint, isExplained
}
