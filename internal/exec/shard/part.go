package shard

import (
	"github.com/domicile-db/domicile/internal/base/txn"
)

// part connects a distributed transaction with its transaction in one home. The mailbox orders the accesses of both sides.
type part struct {
	home        txn.Home
	hasExchange bool
	// distributed belongs to the Engine. The home uses only its record, and its inputs.Keys at the home's own keys.
	distributed *transaction

	// These belong to the home. local is nil until the home has admitted the record. The Engine reads its localInputs
	// while the part is gathered.
	local                   *transaction
	isCommitted, isCanceled bool

	// The Engine sets isValidated before it sends commit.
	isValidated bool
	// The Engine sets these before it sends conclude. isAwaited asks for a Run once the part has finished.
	writes              writeSet
	isSliced, isAwaited bool
}

// shareRecord makes t, which is new, the transaction of a part of distributed.
func (t *transaction) shareRecord(distributed *transaction) {
	t.record, t.inputs.Keys = distributed.record, distributed.inputs.Keys
}

// commit is the command that follows the commit rule.
func (p *part) commit(e *homeEngine) error {
	p.isCommitted = true
	if p.local != nil {
		e.scheduleIfCommitted(p.local)
	}
	return nil
}

// reportGathered suspends t, whose inputs are complete, until the next command for its part.
func (e *homeEngine) reportGathered(t *transaction) {
	t.setPause(pausedForWork)
	e.releaseSlot(t)
	e.report(true, t.part.receiveGathered)
}

// conclude is the command that applies p.writes and finishes p.
func (p *part) conclude(e *homeEngine) error {
	t, result := p.local, evaluation{writes: p.writes}
	p.writes = writeSet{}
	switch {
	case t == nil:
		p.isCanceled = true
		e.report(false, p.receiveFinished)
	case p.isSliced:
		e.markInstalling(t, phaseWriting)
		e.installInSlices(t, result)
	default:
		return e.installAtOnce(t, &result)
	}
	return nil
}
