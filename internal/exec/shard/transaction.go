package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// MaxSpanRowCount is the most rows that the spans of one transaction may contain when it executes.
const MaxSpanRowCount = 1_000_000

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
	// waiters is the transactions to schedule when this one finishes.
	waiters []*transaction

	// keys is parallel to the footprint's keys.
	keys []keyState
	// inputs.Keys is filled for the local keys below nextKey, and for the keys of peers that sent theirs.
	inputs  workspace.Inputs
	nextKey int
	// spanRows holds the local rows of the spans below nextSpan, and of that span below spanCursor.
	spanRows   []workspace.Write
	nextSpan   int
	spanCursor txn.Key
	// values holds the personal values of the local inputs.
	values []personal.Values
	// exchange is nil if this node owns the whole footprint.
	exchange *exchange
}

type keyState struct {
	owner txn.NodeID
	// hash is set if this node is the owner.
	hash versionlog.Hash
	// chain is set while it holds this transaction's placeholder.
	chain *chain
	// needsExact is set once an interval has proved too wide for this key's bounded add.
	needsExact bool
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
	if len(e.peers) > 1 {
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
	for i, access := range t.record.Footprint.Keys {
		if access.Mode == txn.Read || access.Key.GetHome() != home || t.keys[i].owner != e.Self {
			continue
		}
		newest, err := e.rows.load(access.Key, t.keys[i].hash)
		if err != nil {
			return err
		}
		t.keys[i].chain = e.rows.openChain(access.Key, t.keys[i].hash, newest)
		t.keys[i].chain.insert(pendingVersion{position: t.position, writer: t, bounds: access.Bounds})
	}
	e.installSpanWriter(t, home)
	return nil
}

// advanceTransaction takes a committed transaction as far as its inputs allow.
func (e *Engine) advanceTransaction(t *transaction) error {
	if t.isFinished {
		return nil
	}
	blocker, err := e.gatherKeys(t)
	if blocker == nil && err == nil {
		blocker, err = e.gatherSpans(t)
	}
	if err != nil {
		return err
	}
	if blocker != nil {
		blocker.waiters, t.hasWaited = append(blocker.waiters, t), true
		return nil
	}
	t.inputs.SpanRows = t.spanRows
	if t.exchange != nil {
		e.shareInputs(t)
		if !slices.Contains(t.exchange.writers, e.Self) {
			e.finish(t)
			return nil
		}
		if !t.assembleInputs() {
			return nil
		}
	}
	return e.execute(t)
}

// gatherKeys reads t's local keys, or returns the transaction that it must wait for.
func (e *Engine) gatherKeys(t *transaction) (*transaction, error) {
	position := t.position.GetPredecessor()
	for ; t.nextKey < len(t.keys); t.nextKey++ {
		state, access := &t.keys[t.nextKey], &t.record.Footprint.Keys[t.nextKey]
		if state.owner != e.Self {
			continue
		}
		if blocker := e.findSpanWriter(txn.Span{Start: access.Key}, position); blocker != nil {
			return blocker, nil
		}
		newest, err := e.rows.load(access.Key, state.hash)
		if err != nil {
			return nil, err
		}
		c := state.chain
		if c == nil {
			c = e.rows.findChain(newest)
		}
		if !c.isPendingAt(position) {
			input := e.rows.readResolved(newest, position)
			t.inputs.Keys[t.nextKey] = workspace.KeyInput{Row: input.Row}
			t.retainValues(input.Personal)
			continue
		}
		isBounded := false
		if access.Mode == txn.Add && !state.needsExact {
			t.inputs.Keys[t.nextKey], isBounded = c.readInterval(newest.GetVersion().Row, position, &t.intervalRows)
		}
		if !isBounded {
			return c.findBlocker(position), nil
		}
	}
	return nil, nil
}

// gatherSpans reads the local rows of t's spans, or returns the transaction that it must wait for.
// It stops one row past MaxSpanRowCount, so every placement agrees on whether the limit is exceeded.
func (e *Engine) gatherSpans(t *transaction) (blocker *transaction, err error) {
	position := t.position.GetPredecessor()
	for spans := t.record.Footprint.Spans; t.nextSpan < len(spans); t.nextSpan, t.spanCursor = t.nextSpan+1, nil {
		span := spans[t.nextSpan].Span
		if !e.ownsPartOf(span) {
			continue
		}
		if t.spanCursor != nil {
			span.Start = t.spanCursor
		}
		if blocker = e.findSpanWriter(span, position); blocker != nil {
			return blocker, nil
		}
		err = e.rows.scan(span, false, span.Start.GetHome() == e.region, func(newest *versionlog.Entry, input storage.KeyVersion) bool {
			if len(t.spanRows) > MaxSpanRowCount {
				return false
			}
			if newest != nil {
				if blocker = e.rows.findChain(newest).findBlocker(position); blocker != nil {
					t.spanCursor = input.Key
					return false
				}
				input.Version = e.rows.readResolved(newest, position)
			}
			if input.Row != nil {
				t.spanRows = append(t.spanRows, workspace.Write{Key: input.Key, Row: input.Row})
				t.retainValues(input.Personal)
			}
			return true
		})
		if blocker != nil || err != nil {
			return blocker, err
		}
	}
	return nil, nil
}

func (t *transaction) retainValues(values personal.Values) {
	if len(values) > 0 {
		t.values = append(t.values, values)
	}
}

// finish removes the placeholders that t has not filled, and wakes what waits for it.
func (e *Engine) finish(t *transaction) {
	t.isFinished = true
	for i := range t.keys {
		if c := t.keys[i].chain; c != nil {
			c.remove(t.position)
			e.rows.resolveChain(c)
		}
	}
	e.removeSpanWriter(t)
	for _, waiter := range t.waiters {
		e.schedule(waiter)
	}
	if t.exchange != nil {
		e.retainInputs(t)
	}
	e.untrack(t)
}
