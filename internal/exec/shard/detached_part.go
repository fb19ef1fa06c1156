package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// Once the logs hold all writes of a committed cross-border record, its parts need neither each other nor the Engine. The Engine then
// reports the outcome, detaches the parts and forgets the record. A detached part is a single-home transaction that installs logged
// writes. If the decision reaches a home together with the record, it needs no placeholder either.

// detachedPartVersion is the first cluster version whose checkpoints can hold a record that has finished in only some of its homes.
const detachedPartVersion clusterversion.Version = 6

// detachment is what a part takes over from its distributed transaction.
type detachment struct {
	verdicts Verdicts
	// section is set only in the region's home.
	section personal.Values
}

// forgottenTransaction is the part.distributed of all detached parts. It is immutable.
var forgottenTransaction = transaction{transactionState: transactionState{phase: phaseFinished}}

// detachParts finishes t, which is validated, in the Engine.
func (e *Engine) detachParts(t *transaction) {
	e.markConcluded(t)
	if t.exchange == nil || slices.Contains(t.exchange.writers, e.Self) {
		t.status = StatusCommitted
	}
	for _, p := range t.parts {
		if p.distributed, p.detachment.verdicts = &forgottenTransaction, t.verdicts; p.home == e.region && e.Defect != DetachWithoutSection {
			p.detachment.section = t.section
		}
		e.sendPartCommand(p, len(t.keys)/len(t.parts), p.detach)
	}
	if e.Defect == DetachWithoutOutcome && !e.isResponder(t) {
		t.status = 0
	}
	e.statistics.DetachedCount++
	e.finishDistributed(t)
}

// detach is the command that makes p a transaction of its home alone.
func (p *part) detach(e *homeEngine) error {
	p.state = partDetached
	if t := p.local; t != nil {
		e.applyDetachment(t, &p.detachment)
		t.allocateInputs()
		e.statistics.PendingCount++
		e.scheduleIfCommitted(t)
	}
	return nil
}

// applyDetachment changes t, which has decoded a cross-border record for itself.
func (e *homeEngine) applyDetachment(t *transaction, detached *detachment) {
	t.record.Homes, t.record.View = e.localHomes, 0
	t.part, t.isValidated, t.verdicts, t.section = nil, true, detached.verdicts, detached.section
	t.inputs.Keys = nil
}

// isDetached reports whether t, which is in a home, is a detached part.
func (t *transaction) isDetached() bool { return t.isValidated && t.part == nil }

// isDetached reports whether next, which its home has received, is a detached part.
func (next *arrival) isDetached() bool { return next.part != nil && next.part.state == partDetached }

// planVerdict notes which local keys of t, which is new, have their superseded versions in its verdicts. It reports whether this node
// has a part in t. A detached part drops the keys that it does not write, unless a checkpoint may have adds above their placeholders.
func (e *homeEngine) planVerdict(t *transaction, isRestored bool) (hasPart bool, _ error) {
	reader := workspace.NewVerdictReader(t.verdicts.Writes, t.record.Footprint.Keys)
	for write := (workspace.VerdictWrite{}); reader.ReadWrite(&write); {
		if state := &t.keys[write.KeyIndex]; state.owner == e.Self {
			state.hasLoggedWrite, hasPart = true, true
			// Neither a replay nor a sum may depend on an Undo: after a recovery, it may describe the write of a lost commit.
			isAssigned := t.isDetached() && t.record.Footprint.Keys[write.KeyIndex].Mode == txn.Write
			state.assignmentOffset, state.hasLoggedInput = uint32(write.AssignmentOffset), isAssigned && e.describesSuperseded(&write.Assignment)
		}
	}
	if err := reader.Finish(); err != nil || !t.isDetached() || isRestored {
		return true, err
	}
	for i := range t.keys {
		if !t.keys[i].hasLoggedWrite {
			t.keys[i].owner = 0
		}
	}
	return hasPart, nil
}

// captureDetached adds a detached part of e to snapshot.
func (e *homeEngine) captureDetached(snapshot *Snapshot, record pendingRecord, detached detachment) {
	if record.verdicts, record.isDetached = detached.verdicts, true; e.Defect != ForgetDetachedParts {
		snapshot.addPending(record, detached.section)
	}
}

// restoreDetached restores the detached parts of next in homes.
func (e *Engine) restoreDetached(next *arrival, homes, installed txn.HomeSet, verdicts Verdicts) error {
	for home := range homes.All() {
		next.part = &part{home: home, isCrossBorder: true, state: partDetached, detachment: detachment{verdicts, next.section}}
		next.isInstalled = installed.Contains(home)
		if _, err := e.homes[home].restoreArrival(next); err != nil {
			return err
		}
	}
	return nil
}
