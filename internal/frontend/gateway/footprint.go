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

// keepHomesAfter is the number of stale guesses from which a transaction whose latest guess is local still declares the other
// homes of its earlier guesses and untaken branches.
const keepHomesAfter = 3

// footprintState is what the attempts of one transaction have declared.
type footprintState struct {
	declared workspace.Accesses
	// stale is the guess of the previous attempt, if that left its footprint.
	stale      *workspace.Accesses
	staleCount int
	// runCount is the number of runs that the lookahead of the previous attempt covered.
	runCount int
	// wasTooLarge is set if a widened footprint has exceeded the input limit.
	wasTooLarge bool
	// isBlind is set once an attempt with blind erasures has been declared.
	isBlind bool
}

// declareFootprint returns the footprint of t's next attempt. If its keys are known to move, that covers more than its
// guess: the tails of counters, other branches, the keys of further runs, and in the end whole ranges.
func (w *writeCoordinator) declareFootprint(t *transaction, f *footprintState, guess *guess) txn.Footprint {
	if t.blindPolicy != nil && !f.isBlind {
		// The earlier attempts declared the erased spans as inputs, which would exclude them from blind erasure.
		f.declared, f.stale, f.isBlind = workspace.Accesses{}, nil, true
	}
	g, latest := w.gateway, guess.recorder.GetAccesses()
	isLocal := latest.CollectTakenHomes().Without(g.region) == 0
	// A pending write is usually a cross-border transaction, or waits for one.
	isSlow := !isLocal || guess.rows.hasPendingWrite
	var hint *movementHint
	isExplained, isContended := false, f.stale != nil
	if f.stale != nil {
		hint, isExplained = w.learnMovement(t, f.stale, guess, f.runCount)
		f.declared.Unite(f.stale)
		f.stale = nil
	} else if !f.wasTooLarge && !t.skipsUntakenBranches {
		hint, isContended = g.takeHint(t, isSlow)
	}
	isPassStep := (hint != nil || f.staleCount > 0) && sql.IsPassStep(t.getHintKey())
	var movement workspace.Movement
	if hint != nil && !isPassStep && !guess.erases {
		if movement = hint.movement; isSlow && movement.HasCounters() {
			// Only such an attempt can stay pending through a cut.
			movement = movement.OmitOccupiedSpans(latest, (&source{session: w.session}).Scan)
		}
	}
	isRowPending := guess.rows.hasPendingWrite || guess.rows.hasPendingAdd
	mayLackBranch := !movement.IsScattered() && hint != nil && !isPassStep && !guess.erases && !t.skipsUntakenBranches &&
		(f.staleCount > 0 || (isContended || isRowPending) && latest.CountKeys() <= movement.ShortGuessKeyCount)
	isScattered := isContended && movement.IsScattered()
	if f.staleCount == 0 && !movement.HasCounters() && !mayLackBranch && !isScattered {
		return g.buildFootprint(*latest, latest.CollectTakenHomes(), movement)
	}
	guess.isWidened, guess.hasAllBranches = true, !t.skipsUntakenBranches
	moved, wideningCount := latest, f.staleCount-reservedRetryCount
	if isPassStep {
		// A step may wait behind any row of its table, and a written span would pass that wait on to new rows.
		moved, wideningCount, isExplained = latest.CopyAsReads(), f.staleCount, false
	}
	if f.runCount = 0; isScattered {
		if f.staleCount > 0 || hint.isLookaheadUseful.Load() {
			f.runCount = w.lookAhead(t, guess, &f.declared, hint.selectLookahead(f.staleCount, isSlow))
			hint.isLookaheadUseful.CompareAndSwap(false, f.runCount > 0)
		}
		if !hint.isLookaheadUseful.Load() && guess.rows.pendingKey != nil {
			w.anticipateWriters(t, guess.rows.pendingKey, latest, &f.declared)
		}
	}
	if f.staleCount >= widenTailAfter && (f.runCount == 0 && !isExplained || f.staleCount >= 2*widenTailAfter) {
		level := workspace.WidenTail
		if wideningCount >= widenPrefixAfter {
			level = workspace.WidenPrefix
		}
		hasStayedLocal := f.declared.CollectHomes()|latest.CollectHomes() == txn.NewHomeSet(g.region)
		f.declared.Widen(moved, level, hasStayedLocal && wideningCount >= crossPartitionsAfter)
	}
	f.declared.Unite(latest)
	keptHomes := txn.NewHomeSet(g.region)
	if mayLackBranch {
		// A transaction behind a pending write waits for another region in any case.
		if branchHomes := w.coverBranches(t, guess, &f.declared); isRowPending {
			keptHomes |= branchHomes
		}
	}
	// If scattered keys move with a queue, windows alone prevent no stale guess, and a lookahead needs none.
	if isContended && (f.runCount == 0 || movement.HasSufficed) {
		movement.AddWindows(&f.declared)
	}
	if f.staleCount >= widenTailAfter {
		f.declared.KeepScansWhole()
	}
	if isLocal && f.staleCount < keepHomesAfter {
		f.declared.KeepHomes(keptHomes)
	}
	footprint := g.buildFootprint(f.declared, latest.CollectTakenHomes(), movement)
	if guess.rows.hasPendingWrite && f.staleCount == 0 && !movement.IsScattered() {
		// These guesses are probably outdated. On a replica that lags, the search for each last row would pass their placeholders.
		workspace.RemoveKeysInTails(&footprint)
	}
	return footprint
}

// buildFootprint omits the unavailable homes outside takenHomes, which only an untaken branch or an earlier guess needs.
func (g *Gateway) buildFootprint(accesses workspace.Accesses, takenHomes txn.HomeSet, movement workspace.Movement) txn.Footprint {
	for home := range (accesses.CollectHomes() &^ takenHomes).All() {
		if !g.IsHomeCurrent(home) {
			accesses.KeepHomes(accesses.CollectHomes().Without(home))
		}
	}
	footprint := accesses.BuildFootprint()
	if movement.HasCounters() {
		movement.AddTails(&footprint, &accesses)
	}
	if len(footprint.Keys)+len(footprint.Spans) == 0 {
		// Some shard must execute the record. This key belongs to no relation.
		footprint.Keys = []txn.KeyAccess{{Key: txn.NewKey(g.region, 0)}}
	}
	return footprint
}
