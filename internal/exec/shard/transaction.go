package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// transaction is a record that this node has a part in and has not finished.
type transaction struct {
	record txn.Record
	transactionState
	transactionBuffers
}

// transactionState is the part of a transaction that starts from zero when it is reused.
type transactionState struct {
	position txn.Position
	encoded  []byte
	// section is the personal section, which only nodes of the record's PersonalHome have.
	section personal.Values
	// previous and next link the pending transactions.
	previous, next *transaction

	accepted, installed                  txn.HomeSet
	isCommitted, isScheduled, isFinished bool
	// hasWaited is set once the transaction has been among the waiters of another.
	hasWaited bool
	// isPostponed is set while the transaction waits for memory.
	isPostponed bool
	// isSuspended is set while it waits for a slot, a Job or its next slice.
	isSuspended bool
	// isInstalling is set from the first slice of its writes.
	isInstalling bool
	slot         slotClass
	// nextStep, if set, replaces gatherAndExecute once.
	nextStep func() error
	// waiters is the transactions to schedule when this one finishes.
	waiters []*transaction

	// keys is parallel to the footprint's keys.
	keys []keyState
	// inputs.Keys is filled for the local keys below nextKey, and for the keys of peers that sent theirs.
	inputs  workspace.Inputs
	nextKey int
	// keySliceEnd is the index after the last slice of keys that was fetched.
	keySliceEnd int
	// checkedSpanCount is the number of spans that are known to have no earlier span writer.
	checkedSpanCount int
	localInputs
	// coveringSpans stands in for the placeholders of the written keys whose rows install has not loaded.
	coveringSpans []txn.SpanAccess
	// exchange is nil if this node owns the whole footprint.
	exchange *exchange
}

// localInputs is the part of a transaction that reading its spans changes.
type localInputs struct {
	// spanRows holds the local rows of the spans below nextSpan, and of that span below spanCursor. It is
	// nil if they are streamed.
	spanRows   []workspace.Write
	nextSpan   int
	spanCursor txn.Key
	// localSize measures the local inputs that have been gathered.
	localSize txn.InputSize
	// values holds the personal values of the local inputs: all of them, unless hasOmittedValues is set.
	values           []personal.Values
	valueBytes       int
	hasOmittedValues bool
}

type keyState struct {
	owner txn.NodeID
	// hash is set if this node is the owner.
	hash versionlog.Hash
	// chain is set while it holds this transaction's placeholder.
	chain *chain
	// needsExact is set once an interval has proved too wide for this key's bounded add.
	needsExact bool
	// isMeasured is set once localSize counts the row.
	isMeasured bool
	// hasLoggedInput is set if the txn.Assignment at assignmentOffset in the record's Program describes the key's input.
	hasLoggedInput   bool
	assignmentOffset uint32
}

// planTransaction prepares t, whose record is decoded, and reports whether this node owns any of its footprint.
func (e *Engine) planTransaction(t *transaction) bool {
	keyCount := len(t.record.Footprint.Keys)
	t.keys = slices.Grow(t.keys, keyCount)[:keyCount]
	for i := range t.keys {
		key := t.record.Footprint.Keys[i].Key
		if t.keys[i] = (keyState{owner: e.getOwner(key)}); t.keys[i].owner == e.Self {
			t.keys[i].hash = e.rows.log.ComputeHash(key)
		}
	}
	if t.record.IsResolved {
		if !e.planResolved(t) {
			return false
		}
	} else if len(e.peers) > 1 {
		if t.exchange = e.planExchange(t); !slices.Contains(t.exchange.readers, e.Self) {
			return false
		}
		if len(t.exchange.readers) == 1 {
			t.exchange = nil
		}
	}
	t.inputs.Keys = slices.Grow(t.inputs.Keys, keyCount)[:keyCount]
	return true
}

func (e *Engine) getOwner(key txn.Key) txn.NodeID {
	if len(e.peers) == 1 {
		return e.Self
	}
	return e.Topology.GetBucketOwner(e.Self, key.GetBucket())
}

// ownsPartOf reports whether any key of span belongs to this node.
func (e *Engine) ownsPartOf(span txn.Span) bool {
	return slices.Contains(e.Topology.ListSpanOwners(e.Self, span), e.Self)
}

// install adds t's placeholders in home. Later readers of those keys and spans wait for t.
func (e *Engine) install(t *transaction, home txn.Home) error {
	t.installed = t.installed.With(home)
	loadedBytes := 0
	for i, access := range t.record.Footprint.Keys {
		if access.Mode == txn.Read || access.Key.GetHome() != home || t.keys[i].owner != e.Self {
			continue
		}
		// A checkpoint may hold adds that have executed above a placeholder of t, which must then be restored.
		if e.hasManyKeys(t) && (access.Mode != txn.Add || e.rows.chains[viewString(access.Key)] == nil) {
			t.coveringSpans = coverKey(t.coveringSpans, access.Key)
			continue
		}
		newest := e.rows.log.Find(access.Key, t.keys[i].hash)
		if newest == nil {
			// A placeholder keeps its row in memory, and nothing has bounded the size of these rows yet.
			if loadedBytes > e.LargeInputBytes {
				t.coveringSpans = coverKey(t.coveringSpans, access.Key)
				continue
			}
			var err error
			newest, err = e.rows.load(access.Key, t.keys[i].hash)
			if err != nil {
				return err
			}
			loadedBytes += newest.GetDataLength()
		}
		t.keys[i].chain = e.rows.addPlaceholder(access.Key, t.keys[i].hash, newest, pendingVersion{position: t.position, writer: t, bounds: access.Bounds})
	}
	e.installSpanWriter(t, home)
	return nil
}

// advanceTransaction takes a committed transaction as far as its inputs allow.
func (e *Engine) advanceTransaction(t *transaction) error {
	if t.isFinished || t.isSuspended {
		return nil
	}
	var err error
	if step := t.nextStep; step != nil {
		t.nextStep = nil
		err = step()
	} else {
		err = e.gatherAndExecute(t)
	}
	if !t.isSuspended && t.nextStep == nil {
		e.releaseSlot(t)
	}
	return err
}

func (t *transaction) isInterrupted() bool { return t.isPostponed || t.isSuspended }

func (e *Engine) gatherAndExecute(t *transaction) error {
	if e.IsCheckpointOverdue() {
		e.postpone(t)
		return nil
	}
	t.isPostponed = false
	blocker, err := e.gatherKeys(t)
	if len(t.record.Footprint.Spans) > 0 && blocker == nil && err == nil && !t.isInterrupted() && !t.isTooLarge() {
		blocker, err = e.gatherSpans(t)
	}
	if err != nil || t.isInterrupted() {
		return err
	}
	if blocker != nil {
		blocker.waiters, t.hasWaited = append(blocker.waiters, t), true
		return nil
	}
	if t.exchange != nil {
		if err := e.shareInputs(t); err != nil || t.isInterrupted() {
			return err
		}
		if !slices.Contains(t.exchange.writers, e.Self) {
			e.finish(t)
			return nil
		}
		if !t.isTooLarge() && len(t.exchange.received) < len(t.exchange.readers)-1 {
			e.startDownloads(t)
			return nil
		}
	}
	return e.execute(t)
}

// finish removes the placeholders that t has not filled, and wakes what waits for it.
func (e *Engine) finish(t *transaction) {
	t.isFinished, t.nextStep = true, nil
	if t.isInstalling {
		e.installingCount--
	}
	e.releaseSlot(t)
	for i := range t.keys {
		if c := t.keys[i].chain; c != nil {
			e.rows.removePlaceholder(c, t.position)
		}
	}
	e.removeSpanWriter(t)
	for _, waiter := range t.waiters {
		e.schedule(waiter)
	}
	if t.exchange != nil {
		e.retainInputs(t)
		e.releaseLargeInputs(t)
	}
	e.untrack(t)
}
