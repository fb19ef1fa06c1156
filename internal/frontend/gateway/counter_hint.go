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
)

// counterHint is what a stale guess has taught a gateway about a statement. It only widens footprints, so no result
// depends on it.
type counterHint struct {
	counter        *workspace.Counter
	window         int64
	remainingCount atomic.Int64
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
	hint := &counterHint{counter: counter, window: minCounterWindow + counterWindowFactor*counter.Step}
	if previous, exists := g.counterHints.Get(t.getHintKey()); exists {
		hint.window = max(hint.window, previous.window*3/4)
	}
	hint.remainingCount.Store(hintedAttemptCount)
	g.counterHints.Put(t.getHintKey(), hint, 1+len(t.getHintKey())/1024)
	g.hasCounterHints.Store(true)
	return true
}

// applyCounterHint extends declared by the values that the counter of t's statement is about to take. A cross-border
// attempt always does, because its retry costs another round trip.
func (g *Gateway) applyCounterHint(t *transaction, declared, latest *workspace.Accesses) {
	if !g.hasCounterHints.Load() {
		return
	}
	hint, exists := g.counterHints.Get(t.getHintKey())
	if exists && (latest.CollectHomes() != txn.NewHomeSet(g.region) || hint.remainingCount.Add(-1) >= 0) {
		declared.CoverCounter(latest, hint.counter, hint.window)
	}
}
