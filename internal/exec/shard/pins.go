package shard

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
)

// findPins returns the lowest position at which a selected, installed transaction reads each key that has
// a later version, or an executed add that is unresolved. If large is set, it gets the transactions that read
// too many keys to list, for findPin.
func (e *homeEngine) findPins(isSelected func(*transaction) bool, large *[]*transaction) map[string]txn.Position {
	var pins map[string]txn.Position
	for t := range e.iteratePending {
		if !t.isInstalled() || !isSelected(t) {
			continue
		}
		position, keyCount := t.position.GetPredecessor(), 0
		isListed := (large == nil || !e.hasManyKeys(t)) && e.visitReadKeys(t, func(newest *versionlog.Entry) bool {
			if e.needsPin(newest, position) {
				if pins == nil {
					pins = map[string]txn.Position{}
				}
				if pin, isPinned := pins[newest.GetKey().ViewString()]; !isPinned || position.Less(pin) {
					pins[newest.GetKey().ViewString()] = position
				}
			}
			keyCount++
			return large == nil || keyCount <= e.InlineKeyCount
		})
		if !isListed {
			*large = append(*large, t)
		}
	}
	return pins
}

// findCollectedPins is findPins for the transactions for which mayReadCollected holds. The caller holds the latch, and has left
// the rows consistent.
func (e *homeEngine) findCollectedPins(large *[]*transaction) map[string]txn.Position {
	e.rows.latch.endWrite()
	defer e.rows.latch.beginWrite()
	if !e.mayReadCollected(e.lowestInstalled) || !e.mayReadCollected(e.findLowestInstalled()) {
		return nil
	}
	return e.findPins(func(t *transaction) bool { return e.mayReadCollected(t.position) }, large)
}

// findPin returns what findPins would for key and transactions.
func (e *homeEngine) findPin(transactions []*transaction, key txn.Key) (pin txn.Position, isPinned bool) {
	for _, t := range transactions {
		if position := t.position.GetPredecessor(); t.declaresKey(key) && (!isPinned || position.Less(pin)) {
			pin, isPinned = position, true
		}
	}
	return pin, isPinned && e.needsPin(e.rows.log.Find(key, e.rows.log.ComputeHash(key)), pin)
}

func (t *transaction) declaresKey(key txn.Key) bool {
	_, isDeclared := t.record.Footprint.FindKey(key)
	_, isInSpan := t.record.Footprint.FindSpan(key)
	return isDeclared || isInSpan
}

// needsPin reports whether a read at position needs more than newest, which may be nil.
func (e *homeEngine) needsPin(newest *versionlog.Entry, position txn.Position) bool {
	if newest == nil {
		return false
	}
	c := e.rows.findChain(newest)
	return position.Less(newest.GetPosition()) || c != nil && len(c.versions) > 1
}

// visitReadKeys calls visit with the newest version, or nil, of each local key that t, which is installed, reads, and reports whether visit
// always returned true. It skips the keys for which t is a span writer, since no later transaction can have written those.
func (e *homeEngine) visitReadKeys(t *transaction, visit func(newest *versionlog.Entry) bool) bool {
	for i, access := range t.record.Footprint.Keys {
		if t.keys[i].owner != e.Self || e.hasManyKeys(t) && access.Mode == txn.Write {
			continue
		}
		if !visit(e.rows.log.Find(access.Key, t.keys[i].hash)) {
			return false
		}
	}
	for _, access := range t.record.Footprint.Spans {
		if access.Mode == txn.Write || access.Start.GetHome() != e.home {
			continue
		}
		span, _ := e.rows.deleted.trimSpan(access.Span, false, t.position.GetPredecessor())
		for cursor := e.rows.openCursor(span, false); cursor.current != nil; cursor.advance() {
			if !visit(cursor.current) {
				return false
			}
		}
	}
	return true
}
