package shard

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

// part connects a distributed transaction with its transaction in one home. The mailbox orders the accesses of both sides.
type part struct {
	home                       txn.Home
	isCrossBorder, hasExchange bool
	// distributed belongs to the Engine. The home uses its record unless that is cross-border.
	distributed *transaction
	// inputs is the inputs.Keys of distributed, in which the home sets its own keys after commit.
	inputs []workspace.KeyInput
	// verdicts is those that distributed had when the home was released to it. So it has that of the home, if there is one.
	verdicts Verdicts

	// These belong to the home. local is nil until the home has admitted the record. The Engine reads its localInputs
	// while the part is gathered.
	local *transaction
	state partState

	// The Engine sets isValidated before it sends commit.
	isValidated bool
	// The Engine sets detachment before it sends detach.
	detachment detachment
	// The Engine sets these before it sends conclude. isAwaited asks for a Run once the part has finished.
	writes              writeSet
	isSliced, isAwaited bool
}

// partState is what the commands of a part have told its home. It changes once, except that a committed part may be canceled.
type partState uint8

const (
	partUndecided partState = iota
	partCommitted
	partDetached
	// partCanceled means that the part has finished before the home had admitted it.
	partCanceled
)

// shareRecord makes t, which is new, the transaction of a part of distributed, which is not cross-border.
func (t *transaction) shareRecord(distributed *transaction) {
	t.record, t.inputs.Keys = distributed.record, distributed.inputs.Keys
}

func (t *transaction) isSharingRecord() bool { return t.part != nil && !t.record.IsCrossBorder() }

// commit is the command that follows the commit rule.
func (p *part) commit(e *homeEngine) error {
	p.state = partCommitted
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
		p.state = partCanceled
		e.report(false, p.receiveFinished)
	case p.isSliced:
		e.markInstalling(t, phaseWriting)
		e.installInSlices(t, result)
	default:
		return e.installAtOnce(t, &result)
	}
	return nil
}
