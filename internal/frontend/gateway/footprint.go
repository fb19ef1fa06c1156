package gateway

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql"
)

// The numbers of stale guesses after which a retry widens its footprint further.
const (
	widenTailAfter       = 2
	crossPartitionsAfter = 4
	widenPrefixAfter     = 6
	// reservedRetryCount delays the last two for a transaction that can reserve its rows instead. A span over many
	// partitions makes every zone read all its rows.
	reservedRetryCount = 8
)

// footprintState is what the attempts of one transaction have declared.
type footprintState struct {
	declared workspace.Accesses
	// stale is the guess of the previous attempt, if that left its footprint.
	stale      *workspace.Accesses
	staleCount int
}

// declareFootprint returns the footprint of t's next attempt, whose guess is latest. After a stale guess it covers
// more: the next values of a counter, or else the keys of further runs, and in the end whole ranges.
func (s *session) declareFootprint(t *transaction, f *footprintState, latest *workspace.Accesses) txn.Footprint {
	g := s.gateway
	moved, wideningCount := latest, f.staleCount-reservedRetryCount
	if sql.IsPassStep(t.getHintKey()) {
		// A step may wait behind any row of its table, and a written span would pass that wait on to new rows.
		moved, wideningCount = latest.CopyAsReads(), f.staleCount
	}
	var upcoming *workspace.Accesses
	if f.stale != nil && !g.learnCounter(t, f.stale, latest) && f.staleCount <= len(lookaheadRunCounts) {
		upcoming = s.lookAhead(t, latest, lookaheadRunCounts[f.staleCount-1])
	}
	f.stale = nil
	if upcoming != nil {
		f.declared.Unite(upcoming)
	} else if f.staleCount >= widenTailAfter {
		level := workspace.WidenTail
		if wideningCount >= widenPrefixAfter {
			level = workspace.WidenPrefix
		}
		isLocal := f.declared.CollectHomes()|latest.CollectHomes() == txn.NewHomeSet(g.region)
		f.declared.Widen(moved, level, isLocal && wideningCount >= crossPartitionsAfter)
	}
	f.declared.Unite(latest)
	g.applyCounterHint(t, &f.declared, moved, f.staleCount > 0)
	footprint := f.declared.BuildFootprint()
	if len(footprint.Keys)+len(footprint.Spans) == 0 {
		// Some shard must execute the record. This key belongs to no relation.
		footprint.Keys = []txn.KeyAccess{{Key: txn.NewKey(g.region, 0)}}
	}
	return footprint
}
