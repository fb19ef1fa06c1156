package main

// emitDeposits covers the storage of the key at its holders, and its removal from the owner's disk.
func (m *model) emitDeposits(s state, owner int, emit emitFunc) {
	key := &s.custodies[owner]
	if key.isReplaced {
		return
	}
	hasConsent := key.deposit.hasConsented == [2]bool{true, true} && key.epoch == key.grantedEpoch || m.mutation == withoutConsent
	for holder, held := range key.records {
		next, zone := s, getHolderZone(owner, holder)
		nextKey := &next.custodies[owner]
		nextKey.deposit = deposit{}
		switch {
		case held.phase != phaseEmpty:
		case key.hasLocalKey || key.deposit.isTarget[holder] && hasConsent:
			nextKey.records[holder] = record{phase: phaseActive, epoch: key.epoch}
			nextKey.isRefusalPending = false
			emit(next, step{"deposits its key at", owner, zone})
		default:
			nextKey.deposit.isTarget[holder] = true
			emit(next, step{"starts a deposit at", owner, zone})
		}
	}
	if key.records[0].hasKey() && key.records[1].hasKey() && (key.records[foreignIndex].hasKey() || m.mutation == withoutForeignHolder) {
		key.hasLocalKey = false
		emit(s, step{"deletes its local key", owner, owner})
	}
}

// emitAdmission covers an owner's handshake with a sibling, and its delayed handling of a grant or a refusal.
func (m *model) emitAdmission(s state, owner, sibling int, emit emitFunc) {
	key, zone := &s.custodies[owner], getSiblingZone(owner, sibling)
	if next := s; key.epoch < key.grantedEpoch {
		next.custodies[owner].epoch = key.grantedEpoch
		next.custodies[owner].isRefusalPending = key.isRefusalPending && m.mutation == withStaleRefusal
		emit(next, step{"stores its epoch", owner, owner})
	}
	if next := s; key.isRefusalPending {
		next.custodies[owner] = custody{records: key.records, isReplaced: true}
		next.hasLiveValue[owner], next.hasErasedValue[owner] = false, false
		emit(next, step{"replaces its files and key", owner, owner})
	}
	held := &key.records[sibling]
	if held.hasKey() && held.epoch < key.epoch {
		// The other sibling granted this epoch instead of releasing the previous one.
		*held = record{phase: phaseActive, epoch: key.epoch}
	}
	switch {
	case key.isReplaced:
		*held = record{phase: phaseReplaced}
		emit(s, step{"records the next key of", zone, owner})
		return
	case held.phase >= phaseReleased || m.mutation == withEarlyReplacement && held.phase == phaseVerified:
		key.isRefusalPending = true
		emit(s, step{"refuses", zone, owner})
		return
	case held.isFenced():
		if int(held.epoch) >= m.epochLimit || m.mutation == withoutReadmission {
			return
		}
		if *held = (record{phase: phaseActive, epoch: held.epoch}); m.mutation != withoutEpochs {
			held.epoch++
		}
	}
	key.grantedEpoch = max(key.grantedEpoch, held.epoch)
	key.deposit.hasConsented[sibling] = key.deposit != deposit{}
	emit(s, step{"admits", zone, owner})
}

// emitDestruction covers the phases of a sibling, and its requests to the other one.
func (m *model) emitDestruction(s state, owner, sibling int, emit emitFunc) {
	key, zone, peer := &s.custodies[owner], getSiblingZone(owner, sibling), getSiblingZone(owner, 1-sibling)
	held, peerHeld := &key.records[sibling], key.records[1-sibling]
	if held.phase == phaseDestroyed {
		if foreign := &key.records[foreignIndex]; foreign.hasKey() || m.mutation != withoutTombstone {
			*foreign = record{phase: phaseDestroyed}
		}
		s.hasConfirmed[foreignIndex] = s.hasConfirmed[foreignIndex] || m.ownerCount == 1 && sibling == 0
		emit(s, step{"destroys the key at", zone, foreignZone})
	}
	if !held.hasKey() {
		return
	}
	if next := s; peerHeld.epoch > held.epoch && m.mutation != withoutEpochRelay {
		next.custodies[owner].records[sibling] = record{phase: phaseActive, epoch: peerHeld.epoch}
		emit(next, step{"adopts the epoch of", zone, peer})
	} else if held.isFenced() && peerHeld.isFenced() && peerHeld.epoch == held.epoch && peerHeld.phase >= held.phase {
		next.custodies[owner].records[sibling].isPeerReady = true
		emit(next, step{"polls", zone, peer})
	}
	canAdvance, taken := held.isPeerReady, step{"releases", zone, zone}
	switch held.phase {
	case phaseActive:
		taken.label = fenceLabel
		canAdvance = !key.hasLocalKey || m.mutation == withLocalKeyFenced
	case phaseFenced:
		taken = step{"verifies its values with", zone, peer}
		// The barrier is a commit of the two siblings, so neither can be fenced for the destruction of its own key.
		hasBarrier := m.canReplicate(&s, zone, peer) || m.mutation == withoutBarrier
		hasAllValues := hasBarrier && s.hasLiveValue[zone] == s.isCommitted
		canAdvance = (canAdvance || m.mutation == withoutPeerFence) && (hasAllValues || m.mutation == withoutVerification)
	case phaseReleased:
		taken.label, key.wasDestroyed = "destroys the key", true
		canAdvance = canAdvance || m.mutation == withoutPeerRelease
	}
	if canAdvance {
		*held = record{phase: held.phase + 1, epoch: held.epoch}
		emit(s, taken)
	}
}
