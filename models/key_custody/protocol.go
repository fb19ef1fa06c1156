package main

import "slices"

func (m *model) emitSuccessors(s state, emit emitter) {
	for holder := -1; holder < holderCount; holder++ {
		tryStep := func(label string, isEnabled bool, apply func(next *state)) {
			if isEnabled {
				next := s
				apply(&next)
				emit(next, label, holder)
			}
		}
		if holder < 0 {
			m.tryOwnerSteps(&s, tryStep)
			continue
		}
		m.tryHolderSteps(&s, holder, tryStep)
		if holder < siblingCount {
			m.trySiblingSteps(&s, holder, tryStep)
		}
	}
}

// stepper takes a step if it is enabled.
type stepper func(label string, isEnabled bool, apply func(next *state))

func (m *model) tryOwnerSteps(s *state, tryStep stepper) {
	hasAllHolders := !slices.ContainsFunc(s.records[:], func(r record) bool { return r.state != keyStored })
	tryStep("delete the local key", hasAllHolders || m.mutation == withoutForeignHolder && s.diskFaultCount == 0, func(next *state) { next.hasLocalKey = false })
	tryStep("restart the owner", true, func(next *state) { next.process = process{hasKey: s.hasLocalKey} })
	p := s.process
	wasKeyMissing := !slices.Contains(p.wasKeyMissing[:], false)
	isTombstoneValid := p.tombstoneEpoch >= s.epoch || wasKeyMissing || m.mutation == withStaleTombstone
	tryStep("replace the key", !p.hasKey && p.tombstoneEpoch != 0 && isTombstoneValid, func(next *state) {
		next.isReplaced, next.wasKeyMissing, next.hasValue, next.process = true, wasKeyMissing, false, process{}
	})
}

func (m *model) tryHolderSteps(s *state, holder int, tryStep stepper) {
	r := s.records[holder]
	tryStep("deposit at", s.process.hasKey && (r.state == keyUnknown || s.epoch > r.epoch), func(next *state) { next.records[holder] = record{keyStored, s.epoch} })
	tryStep("fetch from", !s.process.hasKey && !s.isReplaced, func(next *state) {
		if r.state == keyStored {
			next.process = process{hasKey: true}
		} else {
			next.process.wasKeyMissing[holder], next.process.tombstoneEpoch = true, max(s.process.tombstoneEpoch, r.epoch)
		}
	})
	tryStep("deliver the destruction to", s.destroyedEpoch != 0 && (r.epoch <= s.destroyedEpoch || m.mutation == withStaleDestruction), func(next *state) {
		next.records[holder] = record{keyDestroyed, s.destroyedEpoch}
	})
	// Epoch 0 stands for an empty disk.
	for epoch := range r.epoch + 1 {
		tryStep("wipe or restore", int(s.diskFaultCount) < m.diskFaultLimit, func(next *state) {
			next.records[holder], next.diskFaultCount = record{keyState(min(epoch, uint8(keyStored))), epoch}, s.diskFaultCount+1
			if holder < siblingCount {
				next.siblings[holder] = sibling{isFenced: true, hasLostValue: s.siblings[holder].hasValue || s.siblings[holder].hasLostValue}
			}
		})
	}
}

func (m *model) trySiblingSteps(s *state, index int, tryStep stepper) {
	r, self, peer := s.records[index], s.siblings[index], s.siblings[1-index]
	tryStep("restart", true, func(next *state) {
		next.siblings[index] = sibling{isFenced: m.mutation != withoutFenceAtStart, doubtedEpoch: self.doubtedEpoch, hasValue: self.hasValue, hasLostValue: self.hasLostValue}
	})
	tryStep("answer the fence of", s.process.hasKey && self.isFenced && self.answerEpoch == 0 && int(s.epoch) < m.epochLimit, func(next *state) {
		if m.mutation != withoutEpochs {
			next.epoch++
		}
		next.siblings[index].answerEpoch = next.epoch
	})
	isConfirmed := self.doubtedEpoch == 0 || m.mutation == withoutConfirmation
	for holder, other := range s.records {
		isConfirmed = isConfirmed || holder != index && other.state == keyStored && other.epoch > self.doubtedEpoch
	}
	tryStep("admit the owner at", r.state == keyStored && self.answerEpoch >= r.epoch && isConfirmed, func(next *state) {
		next.records[index].epoch, next.siblings[index] = self.answerEpoch, sibling{hasValue: self.hasValue, hasLostValue: self.hasLostValue}
	})
	tryStep("repeat the answer to", s.process.hasKey && self.answerEpoch != 0, func(next *state) { next.siblings[index].answerEpoch = s.epoch })
	tryStep("commit with", s.process.hasKey && !self.isFenced && !s.isCommitted, func(next *state) {
		next.isCommitted, next.hasValue, next.siblings[index].hasValue = true, true, true
	})
	tryStep("copy the value to", peer.hasValue, func(next *state) { next.siblings[index].hasValue, next.siblings[index].hasLostValue = true, false })
	for _, other := range s.records {
		tryStep("adopt an epoch at", r.state == keyStored && other.state == keyStored && other.epoch > r.epoch, func(next *state) { next.records[index].epoch = other.epoch })
	}

	// A log replica that has lost a committed value is not active, so its node verifies nothing.
	tryStep("fence at", r.state == keyStored && !s.hasLocalKey && !self.hasLostValue, func(next *state) {
		fenced := &next.siblings[index]
		fenced.isFenced, fenced.verification = self.isFenced || m.mutation != withoutFence, verification{epoch: r.epoch, coversValue: self.hasValue}
		if fenced.doubtedEpoch = r.epoch; m.mutation != withReusedFence {
			fenced.answerEpoch = 0
		}
	})
	v := self.verification
	isPeerFenced := peer.verification.epoch == v.epoch || m.mutation == withoutEqualEpochs && peer.verification.epoch != 0
	tryStep("report the peer's verification to", v.epoch != 0 && isPeerFenced && (peer.hasValue || !v.coversValue || m.mutation == withoutPeerCheck), func(next *state) {
		next.siblings[index].verification.isPeerVerified, next.siblings[index].verification.peerCoversValue = true, peer.verification.coversValue
	})
	hasAllValues := self.hasValue || !v.peerCoversValue || m.mutation == withoutOwnVerification
	tryStep("destroy at", r.state == keyStored && v.epoch == r.epoch && v.isPeerVerified && hasAllValues, func(next *state) {
		next.records[index].state, next.destroyedEpoch = keyDestroyed, r.epoch
	})
}
