package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// transaction is an unfinished record in one scheduler.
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
	// chargedBytes is what it counts toward Limits.PendingBytes in its home.
	chargedBytes int

	phase phase
	pause pause
	// isValidated is set from its commit if the record has all its verdicts.
	isValidated bool
	// isScheduled is set while it is in scheduler.ready, and holdsLargeInputs while it is in the largeInputLedger.
	isScheduled, holdsLargeInputs bool
	// hasWaited is set once a list of waiters may hold it beyond its end, so that it must not be reused.
	hasWaited bool
	slot      slotClass
	// nextStep, if set, replaces gatherAndExecute once.
	nextStep func() error
	// waiters is the transactions to schedule when this one finishes.
	waiters []*transaction

	// keys is parallel to the footprint's keys.
	keys []keyState
	// inputs.Keys is filled for the local keys below nextKey, and for the keys of peers that sent theirs.
	inputs  workspace.Inputs
	nextKey int
	// hasUnfetchedReads is set if the rows of the keys with mode Read were not fetched on arrival.
	hasUnfetchedReads bool
	// keySliceEnd is the index after the last slice of keys that was fetched.
	keySliceEnd int
	// checkedSpanCount is the number of spans that are known to have no earlier span writer.
	checkedSpanCount int
	localInputs
	// coveringSpans stands in for the placeholders of the written keys whose rows install has not loaded.
	coveringSpans []txn.SpanAccess
	// hasCoveredAdd is set if coverWrittenKeys has found a bounded add.
	hasCoveredAdd bool
	// placeholderCount is the number of keys that have a chain.
	placeholderCount int

	// part is set in a home if the record is a distributed transaction.
	part *part
	distributedState
	// exchange is set in the Engine, unless this node owns the whole footprint.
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
	// owner is 0 for a key outside scheduler.localHomes.
	owner txn.NodeID
	// hash is set if this node is the owner.
	hash versionlog.Hash
	// chain is set while it holds this transaction's placeholder.
	chain *chain
	// needsExact is set once an interval has proved too wide for this key's bounded add.
	needsExact bool
	// isMeasured is set once localSize counts the row.
	isMeasured bool
	// hasLoggedWrite is set if the verdict of its home writes the key.
	hasLoggedWrite bool
	// hasLoggedInput is set if the txn.Assignment at assignmentOffset in transaction.getAssignments describes the key's input.
	hasLoggedInput   bool
	assignmentOffset uint32
}

// assignOwners resets t.keys to the owners of the declared keys at t.position. A Job may call it.
func (e *scheduler) assignOwners(t *transaction) {
	declared, owners := t.record.Footprint.Keys, e.getZoneMap(t.position.Era)
	t.keys = slices.Grow(t.keys[:0], len(declared))[:len(declared)]
	clear(t.keys)
	for i := range declared {
		if e.localHomes.Contains(declared[i].Key.GetHome()) {
			t.keys[i].owner = owners.GetKeyOwner(declared[i].Key)
		}
	}
}

func (t *transaction) allocateInputs() {
	t.keyInputs = slices.Grow(t.keyInputs[:0], len(t.keys))[:len(t.keys)]
	t.inputs.Keys = t.keyInputs
}

// install adds t's placeholders. Later readers of those keys and spans wait for t.
func (e *homeEngine) install(t *transaction) error {
	e.pendingMemory.add(t, -t.chargedBytes)
	if t.phase == phaseDirect {
		t.setPhase(phaseCommitted)
	} else {
		t.setPhase(phaseInstalled)
	}
	e.pendingMemory.add(t, t.chargedBytes)
	if !e.hasManyKeys(t) || t.hasCoveredAdd {
		if err := e.addPlaceholders(t); err != nil {
			return err
		}
	}
	e.installSpanWriter(t)
	return nil
}

func (e *homeEngine) addPlaceholders(t *transaction) error {
	loadedBytes := 0
	for i, access := range t.record.Footprint.Keys {
		if access.Mode == txn.Read || t.keys[i].owner != e.Self {
			continue
		}
		// A checkpoint may hold adds that have executed above a placeholder of t, which must then be restored.
		if e.hasManyKeys(t) && (access.Mode != txn.Add || e.rows.chains[access.Key.ViewString()] == nil) {
			continue
		}
		newest := e.rows.log.Find(access.Key, t.keys[i].hash)
		if newest == nil {
			// A placeholder keeps its row in memory, and nothing has bounded the size of these rows yet.
			if loadedBytes > e.LargeInputBytes && !access.Key.IsOrderedChange() {
				t.coveringSpans = coverKey(t.coveringSpans, access.Key)
				continue
			}
			var err error
			if e.findSpanWriter(txn.Span{Start: access.Key}, t.position) == nil || e.Defect == UndoUnderSpanWriter {
				newest, err = e.rows.loadInput(access.Key, &t.keys[i], t.getAssignments())
			} else {
				newest, err = e.rows.load(access.Key, t.keys[i].hash)
			}
			if err != nil {
				return err
			}
			loadedBytes += newest.GetDataLength()
		}
		t.keys[i].chain = e.rows.addPlaceholder(access.Key, t.keys[i].hash, newest, pendingVersion{position: t.position, writer: t, bounds: access.Bounds})
		t.placeholderCount++
	}
	return nil
}
