package gateway

import (
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

const (
	counterHintCapacity = 1024
	// A hint covers minCounterWindow values, plus counterWindowFactor times the step that it has seen. A key that
	// moves by more than maxCounterStep is taken to be random.
	minCounterWindow, counterWindowFactor, maxCounterStep = 16, 4, 1024
	// hintedAttemptCount is how many local transactions use a hint after each stale guess. Replaying a span costs more than
	// replaying its keys, so a statement that is no longer contended must drop it. One that still is pays one retry.
	hintedAttemptCount = 512
	// Cross-border transactions use it for crossBorderAttemptCount more, because their retry costs a round trip.
	crossBorderAttemptCount = 4096
	// A statement is contended if two of its stale guesses are at most maxContendedAttemptCount unhinted attempts apart.
	// Rarer ones are usually a row whose indexed column another statement has changed, which no later run will meet.
	maxContendedAttemptCount = 32
)

// counterHint is what a stale guess has taught a gateway about a statement. It only widens footprints, so no result
// depends on it.
type counterHint struct {
	counter *workspace.Counter
	window  int64
	// remainingCount falls with each attempt of the statement, and is negative once local ones are no longer hinted.
	remainingCount atomic.Int64
	isContended    bool
}

// newCounterHint returns the hint that replaces previous, which may be nil, after counter has made a guess stale.
func newCounterHint(counter *workspace.Counter, previous *counterHint) *counterHint {
	hint := &counterHint{counter: counter, window: minCounterWindow + counterWindowFactor*counter.Step}
	if previous != nil && previous.remainingCount.Load() >= -maxContendedAttemptCount {
		hint.isContended, hint.window = true, max(hint.window, previous.window*3/4)
		hint.remainingCount.Store(hintedAttemptCount)
	}
	return hint
}

// takeUse counts the first attempt of a transaction, and reports whether the hint applies to it.
func (h *counterHint) takeUse(isLocal bool) bool {
	remainingCount := h.remainingCount.Add(-1)
	return remainingCount >= 0 || !isLocal && h.isContended && remainingCount >= -crossBorderAttemptCount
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

// learnCounter stores a hint for t's statement if a counter has moved its keys from the stale guess to the latest.
func (g *Gateway) learnCounter(t *transaction, stale, latest *workspace.Accesses) (isLearned bool) {
	counter := workspace.FindCounter(stale, latest)
	if counter == nil || counter.Step > maxCounterStep {
		return false
	}
	previous, _ := g.counterHints.Get(t.getHintKey())
	g.counterHints.Put(t.getHintKey(), newCounterHint(counter, previous), 1+len(t.getHintKey())/1024)
	g.hasCounterHints.Store(true)
	return true
}

// applyCounterHint extends declared by the values that the counter of t's statement is about to take.
func (g *Gateway) applyCounterHint(t *transaction, declared, latest *workspace.Accesses, isRetry bool) {
	if !g.hasCounterHints.Load() {
		return
	}
	hint, exists := g.counterHints.Get(t.getHintKey())
	if exists && (isRetry || hint.takeUse(latest.CollectHomes() == txn.NewHomeSet(g.region))) {
		declared.CoverCounter(latest, hint.counter, hint.window)
	}
}
