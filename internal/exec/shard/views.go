package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/commit"
)

// SetViews takes the views of a longer prefix of the global log, and decides the records that their
// reports and fences settle. Run then executes what has become possible.
func (e *Engine) SetViews(views *commit.Views) {
	e.evidence.SetViews(views)
	for _, t := range slices.Collect(e.iteratePending) {
		e.decide(t)
	}
}

// FindOldestUnsettled returns the lowest position time of a transaction that is in doubt or waits for
// one that is, or txn.NoDeadline. A single-home record above its home's frontier is neither.
func (e *Engine) FindOldestUnsettled() txn.Time {
	oldest := txn.NoDeadline
	for t := range e.iteratePending {
		if t.installed != 0 || t.record.IsCrossBorder() {
			oldest = min(oldest, t.position.Time)
		}
	}
	return oldest
}
