package main

import "slices"

// cacheSlotCount is below keysPerHome, so that keys collide.
const cacheSlotCount = 4

// recordedWrite is a write, or a range write if isSpan is set, in the batch with seal batch.
type recordedWrite struct {
	write
	isSpan bool
	batch  seal
}

// leader is the state of one leadership of a home's log.
type leader struct {
	*model
	home int
	// Every write above floor is in history, or will be.
	floor, seal seal
	history     []recordedWrite
	// cache holds the rows whose last write is a resolved assignment.
	cache     [cacheSlotCount]*write
	fragments []*record
}

func (l *leader) recordWrites(writes []write, areKnown bool) {
	for _, w := range writes {
		if w.key.getHome() != l.home {
			continue
		}
		l.history = append(l.history, recordedWrite{write: w, batch: l.seal})
		if slot := &l.cache[w.key%cacheSlotCount]; areKnown && !w.isDelta {
			*slot = &w
		} else if l.mutation != keepValueAfterWrite {
			*slot = nil
		}
	}
}

// listWritesAbove returns the writes that a read at frontier may lack.
func (l *leader) listWritesAbove(frontier seal) (_ []recordedWrite, areKnown bool) {
	firstIndex := len(l.history)
	for firstIndex > 0 && frontier.isBelow(l.history[firstIndex-1].batch) {
		firstIndex--
	}
	return l.history[firstIndex:], !frontier.isBelow(l.floor) || l.mutation == ignoreFloor
}

// isCurrent reports whether a, which has read input, gives the same outcome after writes.
func (l *leader) isCurrent(a access, input interval, writes []recordedWrite) bool {
	for _, w := range writes {
		switch {
		case w.isSpan || w.key == a.key && (!w.isDelta || a.mode != addToRow):
			return false
		case w.key == a.key && l.mutation != ignoreSlack:
			input = interval{input.low + min(w.value, 0), input.high + max(w.value, 0)}
		}
	}
	return a.mode != addToRow || input.computeSlack(a.delta) >= 0
}

// validateReads checks the reads of r in this home, for a position in era.
func (l *leader) validateReads(r *record, era int) bool {
	writes, areKnown := l.listWritesAbove(r.frontiers[l.home])
	if r.speculation == nil || !areKnown || r.era != era && l.mutation != ignoreEra {
		return false
	}
	for i, a := range r.accesses {
		if a.key.getHome() == l.home && !l.isCurrent(a, r.inputs[i], writes) {
			return false
		}
	}
	return true
}

// updateInputs returns the inputs of r with the cached value of each stale row, or nil if the cache lacks one.
func (l *leader) updateInputs(r *record) []interval {
	writes, areKnown := l.listWritesAbove(r.frontiers[l.home])
	if r.speculation == nil || !areKnown || r.era != l.seal.era {
		return nil
	}
	inputs := slices.Clone(r.inputs)
	for i, a := range r.accesses {
		if l.isCurrent(a, inputs[i], writes) {
			continue
		}
		cached := l.cache[a.key%cacheSlotCount]
		if cached == nil || cached.key != a.key && l.mutation != cacheByHash {
			return nil
		}
		inputs[i] = interval{cached.value, cached.value}
	}
	return inputs
}

// isRepairCurrent checks a repair that took inputs when l.history had historyLength elements. An add keeps the gateway's
// interval, so its slack must cover all adds since the gateway's read, and not only those since the repair began.
func (l *leader) isRepairCurrent(r *record, inputs []interval, historyLength int) bool {
	switch l.mutation {
	case skipSecondValidation:
		return true
	case keepAddSlack:
		for i, a := range r.accesses {
			if !l.isCurrent(a, inputs[i], l.history[historyLength:]) {
				return false
			}
		}
		return true
	default:
		return slices.Equal(l.updateInputs(r), inputs)
	}
}

// appendRecord gives r, a single-home record, the next position.
func (l *leader) appendRecord(r *record, logged *outcome) {
	l.lastTieBreak++
	r.position, r.logged = position{l.seal, l.lastTieBreak}, logged
	l.unexecuted = append(l.unexecuted, r)
	switch {
	case logged != nil:
		l.recordWrites(logged.writes, true)
	case l.mutation == ignoreReplayedWrites:
	case r.isSpan:
		l.history = append(l.history, recordedWrite{isSpan: true, batch: l.seal})
		if l.mutation != keepValueAfterSpan {
			clear(l.cache[:])
		}
	default:
		l.recordWrites(r.listDeclaredWrites(), false)
	}
}

// appendRecords starts the repair of each stale record at once, and ends all repairs after the last record.
func (l *leader) appendRecords(records []*record) {
	var finishRepairs []func()
	for _, r := range records {
		if l.validateReads(r, l.seal.era) {
			l.counts.ResolvedCount++
			l.appendRecord(r, r.speculation)
		} else if inputs := l.updateInputs(r); inputs != nil {
			finishRepairs = append(finishRepairs, l.startRepair(r, inputs))
		} else {
			l.appendRecord(r, nil)
		}
	}
	for _, finishRepair := range finishRepairs {
		finishRepair()
	}
}

func (l *leader) startRepair(r *record, inputs []interval) (finishRepair func()) {
	repaired, historyLength := r.runProgram(r.era, inputs), len(l.history)
	if l.mutation == returnGatewayResult {
		repaired.result = r.speculation.result
	}
	return func() {
		if l.isRepairCurrent(r, inputs, historyLength) {
			l.counts.RepairedCount++
			l.appendRecord(r, &repaired)
		} else {
			l.counts.StaleRepairCount++
			l.appendRecord(r, nil)
		}
	}
}

func (l *leader) addFragment(r *record) {
	l.fragments = append(l.fragments, r)
	if l.mutation == ignoreTieBreak {
		slices.SortStableFunc(l.fragments, func(a, b *record) int { return a.position.compare(b.position.seal) })
	} else {
		slices.SortFunc(l.fragments, compareRecords)
	}
}

// passFragments gives its verdict to each fragment at or below limit. Another home may still invalidate or abort
// the record, so its writes stay unknown.
func (l *leader) passFragments(limit seal) {
	for ; len(l.fragments) > 0 && !limit.isBelow(l.fragments[0].position.seal); l.fragments = l.fragments[1:] {
		r := l.fragments[0]
		era := r.position.era
		if l.mutation == ignoreFragmentEra {
			era = l.seal.era
		}
		isValid := l.validateReads(r, era)
		if isValid {
			r.verdictCount++
		}
		if isValid && l.mutation == trustVerdict {
			l.recordWrites(r.speculation.writes, true)
		} else {
			l.recordWrites(r.listDeclaredWrites(), false)
		}
	}
}

// sealBatch handles one batch in position order. A fragment with the time of the seal follows the single-home records.
func (l *leader) sealBatch(next seal, records []*record) {
	l.seal = next
	if l.mutation == orderFragmentsFirst {
		l.passFragments(next)
	}
	l.passFragments(seal{next.era, next.time - 1})
	l.appendRecords(records)
	l.passFragments(next)
}
