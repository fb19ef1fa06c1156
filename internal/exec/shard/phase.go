package shard

import (
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/invariants"
)

// phase is how far a transaction has come. It only advances, along nextPhases.
type phase uint8

const (
	// phaseHeld is the first phase. In a home, the transaction lies above the frontier. In the Engine, it is undecided.
	phaseHeld phase = iota

	// These are the phases in a home.

	// phaseDirect lasts for the first step of a released single-home transaction, which has no placeholders yet.
	phaseDirect
	// phaseInstalled means that it has its placeholders, and awaits the commit rule.
	phaseInstalled
	// phaseCommitted means that it has its placeholders, and gathers its inputs or executes.
	phaseCommitted
	// phaseWriting lasts from the first slice of its writes.
	phaseWriting

	// These are the phases in the Engine.

	// phaseExecuting means that it is committed, and that its parts gather or that it exchanges inputs or executes.
	phaseExecuting
	// phaseConcluded and phaseConcludedInSlices mean that its parts have been told to apply its writes and finish.
	phaseConcluded
	phaseConcludedInSlices
	// phaseCanceled means that its parts have been told to finish before it had committed.
	phaseCanceled

	// phaseFinished is the last phase. The transaction has left the pending set.
	phaseFinished
)

// nextPhases holds the transitions. A home finishes a transaction in any phase if it is aborted or discarded.
var nextPhases = [...][]phase{
	phaseHeld:      {phaseDirect, phaseInstalled, phaseFinished, phaseExecuting, phaseCanceled},
	phaseDirect:    {phaseCommitted, phaseFinished},
	phaseInstalled: {phaseCommitted, phaseFinished},
	phaseCommitted: {phaseWriting, phaseFinished},
	phaseWriting:   {phaseFinished},

	phaseExecuting:         {phaseConcluded, phaseConcludedInSlices},
	phaseConcluded:         {phaseFinished},
	phaseConcludedInSlices: {phaseFinished},
	phaseCanceled:          {phaseFinished},

	phaseFinished: nil,
}

func (t *transaction) setPhase(next phase) {
	if invariants.Enabled && !slices.Contains(nextPhases[t.phase], next) {
		panic(fmt.Sprintf("shard: transaction at %v goes from phase %d to phase %d", t.position, t.phase, next))
	}
	t.phase = next
}

// isInstalled reports whether t is unfinished in a home, which has its placeholders.
func (t *transaction) isInstalled() bool { return t.phase >= phaseInstalled && t.phase <= phaseWriting }

// isRunnable reports whether t is committed, and may have further steps in its scheduler.
func (t *transaction) isRunnable() bool {
	return t.phase == phaseDirect || t.phase >= phaseCommitted && t.phase <= phaseExecuting
}

// isCommitted reports whether t is committed and unfinished.
func (t *transaction) isCommitted() bool {
	return t.isRunnable() || t.phase == phaseConcluded || t.phase == phaseConcludedInSlices
}

// isInstalling reports whether t counts toward scheduler.installingCount.
func (t *transaction) isInstalling() bool {
	return t.phase == phaseWriting || t.phase == phaseConcludedInSlices
}

// isConcluded reports whether t is finished, or only awaits the end of its parts.
func (t *transaction) isConcluded() bool { return t.phase >= phaseConcluded }

func (t *transaction) isFinished() bool { return t.phase == phaseFinished }

// pause is what keeps a committed transaction from its next step, other than a lower transaction or a peer's inputs.
type pause uint8

const (
	notPaused pause = iota
	// pausedForMemory ends at a Tick. The transaction may also be scheduled earlier, and then checks the limit again.
	pausedForMemory
	// pausedForWork ends with a Job, a Fetch, the next turn, or the next command for a part.
	pausedForWork
	// pausedForSlot ends when the slotTable grants the request.
	pausedForSlot
)

// nextPauses holds the transitions. A gathered part that starts its slices stays in pausedForWork.
var nextPauses = [...][]pause{
	notPaused:       {notPaused, pausedForMemory, pausedForWork, pausedForSlot},
	pausedForMemory: {notPaused, pausedForWork, pausedForSlot},
	pausedForWork:   {notPaused, pausedForWork},
	pausedForSlot:   {notPaused},
}

func (t *transaction) setPause(next pause) {
	if invariants.Enabled && (!slices.Contains(nextPauses[t.pause], next) || next != notPaused && !t.isCommitted()) {
		panic(fmt.Sprintf("shard: transaction at %v in phase %d goes from pause %d to pause %d", t.position, t.phase, t.pause, next))
	}
	t.pause = next
}

// isSuspended reports whether t takes no step until scheduler.resume.
func (t *transaction) isSuspended() bool { return t.pause >= pausedForWork }

func (t *transaction) isPaused() bool { return t.pause != notPaused }
