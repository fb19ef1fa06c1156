package shard

import (
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

// schedulerOwner is what differs between the schedulers of the Engine and of a homeEngine.
type schedulerOwner interface {
	// gatherAndExecute takes a committed transaction as far as its inputs allow.
	gatherAndExecute(t *transaction) error
	// applyEvaluation acts on the result of the program of t.
	applyEvaluation(t *transaction, result evaluation) error
	// measureNodeUnsaved returns the changes of all homes since the last TakeSnapshot.
	measureNodeUnsaved() unsavedChanges
}

// scheduler holds the pending transactions of one goroutine, and runs their steps.
type scheduler struct {
	*nodeState
	owner schedulerOwner
	// localHomes is the homes whose rows are local inputs of its transactions.
	localHomes txn.HomeSet
	tracker
	ready []*transaction
	// postponed is the transactions that the next Tick schedules again.
	postponed []*transaction
	// awaiting is in the order in which the request rounds of the Engine take its elements.
	awaiting []awaitingTransaction
	replay   workspace.Replay
	// jobs is those that have not been handed out yet.
	jobs []*Job
	slotClient
	evaluationGroups
	// installingCount is the number of transactions for which isInstalling holds.
	installingCount int
	// installedSliceAt is when a home last installed a slice of writes, or 0.
	installedSliceAt txn.Time
	statistics       Statistics
	// isAwaitingCheckpoint is the argument of Engine.SetAwaitingCheckpoint, in a home.
	isAwaitingCheckpoint atomic.Bool
}

func (e *scheduler) schedule(t *transaction) {
	if t.isRunnable() && !t.isScheduled {
		t.isScheduled = true
		e.ready = append(e.ready, t)
	}
}

func (e *scheduler) runReady() error {
	e.claimGrantedSlots()
	// Finishing a transaction appends its waiters to e.ready.
	for i := 0; i < len(e.ready); i++ {
		t := e.ready[i]
		e.ready[i], t.isScheduled = nil, false
		if err := e.advanceTransaction(t); err != nil {
			return err
		}
	}
	e.ready = e.ready[:0]
	return nil
}

// advanceTransaction runs the next step of a committed transaction.
func (e *scheduler) advanceTransaction(t *transaction) error {
	if !t.isRunnable() || t.isSuspended() {
		return nil
	}
	var err error
	if step := t.nextStep; step != nil {
		t.nextStep = nil
		err = step()
	} else {
		err = e.owner.gatherAndExecute(t)
	}
	if !t.isSuspended() && !t.isConcluded() && t.nextStep == nil {
		e.releaseSlot(t)
	}
	if t.holdsLargeInputs {
		e.largeInputs.updateHolder(t)
	}
	return err
}

// postponeIfCheckpointOverdue reports whether it has postponed t.
func (e *scheduler) postponeIfCheckpointOverdue(t *transaction) bool {
	if e.IsCheckpointOverdue() {
		e.postpone(t)
		return true
	}
	t.setPause(notPaused)
	return false
}

// retire marks t as finished, and releases what it holds of e.
func (e *scheduler) retire(t *transaction) {
	if t.isInstalling() {
		e.installingCount--
	}
	// A heap may still hold a transaction that has not committed.
	t.hasWaited, t.nextStep = t.hasWaited || !t.isCommitted(), nil
	t.setPhase(phaseFinished)
	e.releaseSlot(t)
	if t.holdsLargeInputs {
		e.largeInputs.removeHolder(t)
	}
	e.untrack(t)
}
