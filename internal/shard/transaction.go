package shard

import (
	"container/list"
	"slices"

	"github.com/domicile-db/domicile/internal/personal"
	"github.com/domicile-db/domicile/internal/storage"
	"github.com/domicile-db/domicile/internal/txn"
	"github.com/domicile-db/domicile/internal/workspace"
)

// MaxSpanRowCount is the most rows that the spans of one transaction may contain when it executes.
const MaxSpanRowCount = 1_000_000

// transaction is a record that this node has a part in and has not finished.
type transaction struct {
	position txn.Position
	record   txn.Record
	encoded  []byte
	// section is the personal section, which only nodes of the record's PersonalHome have.
	section personal.Values
	element *list.Element

	accepted, installed                  txn.HomeSet
	isCommitted, isScheduled, isFinished bool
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
	// chain is set while it holds this transaction's placeholder.
	chain *chain
	// needsExact is set once an interval has proved too wide for this key's bounded add.
	needsExact bool
}

// newTransaction returns the state for a record, or nil if this node owns none of its footprint.
func (e *Engine) newTransaction(position txn.Position, record *txn.Record, encoded []byte) *transaction {
	t := &transaction{position: position, record: *record, encoded: encoded}
	t.keys = make([]keyState, len(record.Footprint.Keys))
	for i, access := range record.Footprint.Keys {
		t.keys[i].owner = e.getOwner(access.Key)
	}
	if len(e.peers) > 1 {
		if t.exchange = e.planExchange(t); !slices.Contains(t.exchange.readers, e.Self) {
			return nil
		}
		if len(t.exchange.readers) == 1 {
			t.exchange = nil
		}
	}
	t.inputs.Keys = make([]workspace.KeyInput, len(t.keys))
	return t
}

func (e *Engine) getOwner(key txn.Key) txn.NodeID {
	if len(e.peers) == 1 {
		return e.Self
	}
	return e.Topology.GetBucketOwner(e.Self, key.Bucket())
}

// ownsPartOf reports whether any key of span belongs to this node.
func (e *Engine) ownsPartOf(span txn.Span) bool {
	return slices.Contains(e.Topology.ListSpanOwners(e.Self, span), e.Self)
}

// install adds t's placeholders in home. Later readers of those keys and spans wait for t.
func (e *Engine) install(t *transaction, home txn.Home, now txn.Time) error {
	t.installed = t.installed.With(home)
	for i, access := range t.record.Footprint.Keys {
		if access.Mode == txn.Read || access.Key.Home() != home || t.keys[i].owner != e.Self {
			continue
		}
		c, err := e.rows.loadChain(access.Key, now)
		if err != nil {
			return err
		}
		placeholder := &unresolvedVersion{writer: t, bounds: access.Bounds}
		c.insert(version{Version: storage.Version{Position: t.position}, unresolved: placeholder})
		t.keys[i].chain = c
	}
	if slices.ContainsFunc(t.record.Footprint.Spans, func(access txn.SpanAccess) bool {
		return access.Mode == txn.Write && access.Start.Home() == home && e.ownsPartOf(access.Span)
	}) {
		e.homes[home].spanWriters = append(e.homes[home].spanWriters, t)
	}
	return nil
}

// findSpanWriter returns the newest pending transaction at or below position that may write
// anywhere in a span that overlaps span. If span.End is nil, span is the single key span.Start.
func (e *Engine) findSpanWriter(span txn.Span, position txn.Position) *transaction {
	for _, writer := range slices.Backward(e.homes[span.Start.Home()].spanWriters) {
		if position.Less(writer.position) {
			continue
		}
		for _, access := range writer.record.Footprint.Spans {
			if access.Mode == txn.Write && (access.Contains(span.Start) || span.End != nil && access.Overlaps(span)) {
				return writer
			}
		}
	}
	return nil
}

// advanceTransaction takes a committed transaction as far as its inputs allow.
func (e *Engine) advanceTransaction(t *transaction, now txn.Time) error {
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
		blocker.waiters = append(blocker.waiters, t)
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
	return e.execute(t, now)
}

// gatherKeys reads t's local keys, or returns the transaction that it must wait for.
func (e *Engine) gatherKeys(t *transaction) (*transaction, error) {
	position := t.position.Previous()
	for ; t.nextKey < len(t.keys); t.nextKey++ {
		state, access := &t.keys[t.nextKey], &t.record.Footprint.Keys[t.nextKey]
		if state.owner != e.Self {
			continue
		}
		if blocker := e.findSpanWriter(txn.Span{Start: access.Key}, position); blocker != nil {
			return blocker, nil
		}
		c := state.chain
		if c == nil {
			c = e.rows.chains[string(access.Key)]
		}
		var input storage.Version
		var blocker *transaction
		var err error
		if c != nil {
			input, blocker = c.read(position)
		} else if input, err = e.Storage.Get(access.Key); err != nil {
			return nil, err
		}
		if blocker == nil {
			t.inputs.Keys[t.nextKey] = workspace.KeyInput{Row: input.Row}
			t.retainValues(input.Personal)
			continue
		}
		if access.Mode != txn.Add || state.needsExact {
			return blocker, nil
		}
		var isBounded bool
		if t.inputs.Keys[t.nextKey], isBounded = c.readInterval(position); !isBounded {
			return blocker, nil
		}
	}
	return nil, nil
}

// gatherSpans reads the local rows of t's spans, or returns the transaction that it must wait for.
// It stops one row past MaxSpanRowCount, so every placement agrees on whether the limit is exceeded.
func (e *Engine) gatherSpans(t *transaction) (blocker *transaction, err error) {
	position := t.position.Previous()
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
		err = e.rows.scan(span, false, span.Start.Home() == e.region, func(c *chain, input storage.KeyVersion) bool {
			if len(t.spanRows) > MaxSpanRowCount {
				return false
			}
			if c != nil {
				if input.Version, blocker = c.read(position); blocker != nil {
					t.spanCursor = c.key
					return false
				}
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
			index := c.findVersion(t.position)
			c.versions = slices.Delete(c.versions, index, index+1)
			e.rows.resolveChain(c)
		}
	}
	if len(t.record.Footprint.Spans) > 0 {
		for home := range t.installed.All() {
			state := &e.homes[home]
			state.spanWriters = slices.DeleteFunc(state.spanWriters, func(writer *transaction) bool { return writer == t })
		}
	}
	for _, waiter := range t.waiters {
		e.schedule(waiter)
	}
	if t.exchange != nil {
		e.retainInputs(t)
	}
	delete(e.transactions, t.position)
	e.pending.Remove(t.element)
}
