package main

// model is one configuration.
type model struct {
	ownerCount, wipeLimit, epochLimit int
	// hasOlderDisk lets one of the wipeLimit faults be a restart on a diskCopy.
	hasOlderDisk bool
	mutation     mutation
}

// foreignZone numbers the foreign holder among the zones.
const foreignZone = zoneCount

// step names a transition, and the two zones that must run and be connected for it. They may be equal.
type step struct {
	label      string
	zone, peer int
}

type emitFunc func(next state, taken step)

const fenceLabel = "fences"

func getHolderZone(owner, holder int) int {
	if holder == foreignIndex {
		return foreignZone
	}
	return getSiblingZone(owner, holder)
}

// getInitialState returns a new or upgraded owner. Two owners start with their keys deposited and without an erasure.
func (m *model) getInitialState() (s state) {
	if m.ownerCount == 1 {
		s.custodies[0].hasLocalKey, s.hasErasedValue = true, [zoneCount]bool{true, true, true}
		return s
	}
	for owner := range m.ownerCount {
		for holder := range holderCount {
			s.custodies[owner].records[holder].phase = phaseActive
		}
	}
	return s
}

func (m *model) emitSuccessors(s state, emit emitFunc) {
	m.emitReplication(s, emit)
	for owner := range m.ownerCount {
		m.emitDeposits(s, owner, emit)
		for sibling := range 2 {
			m.emitAdmission(s, owner, sibling, emit)
			m.emitDestruction(s, owner, sibling, emit)
		}
	}
	if m.ownerCount == 1 {
		m.emitPurge(s, emit)
		m.emitWipes(s, emit)
		m.emitOlderDisk(s, emit)
	}
}

// isAdmitted reports whether zone accepts replication messages from owner.
func (m *model) isAdmitted(s *state, owner, zone int) bool {
	if owner >= m.ownerCount {
		return true
	}
	key, held := &s.custodies[owner], s.getRecord(owner, zone)
	if key.isReplaced {
		return held.phase == phaseReplaced
	}
	return held.phase == phaseActive && held.epoch == key.epoch ||
		m.mutation == withoutFence && held.hasKey() || m.mutation == withUnknownKeyServed && held.phase == phaseEmpty
}

func (m *model) canReplicate(s *state, zone, peer int) bool {
	return zone != peer && m.isAdmitted(s, zone, peer) && m.isAdmitted(s, peer, zone)
}

func (m *model) emitReplication(s state, emit emitFunc) {
	for zone := range zoneCount {
		for peer := range zoneCount {
			if !m.canReplicate(&s, zone, peer) {
				continue
			}
			if next := s; !s.isCommitted {
				next.isCommitted, next.hasLiveValue[zone], next.hasLiveValue[peer] = true, true, true
				emit(next, step{"commits with", zone, peer})
			} else if s.hasLiveValue[peer] {
				next.hasLiveValue[zone] = true
				emit(next, step{"copies the live value from", zone, peer})
			}
			if next := s; zone == 0 && s.custodies[0].isReplaced && s.hasErasedValue[peer] {
				next.hasErasedValue[zone] = true
				emit(next, step{"copies the erased value from", zone, peer})
			}
		}
	}
}

// emitPurge covers the erased value. By symmetry, only the first sibling collects confirmations.
func (m *model) emitPurge(s state, emit emitFunc) {
	collector := getSiblingZone(0, 0)
	for sibling := range 2 {
		zone, held := getSiblingZone(0, sibling), s.custodies[0].records[sibling]
		if next := s; s.hasErasedValue[zone] {
			next.hasErasedValue[zone] = false
			emit(next, step{"purges", zone, zone})
		} else if held.phase == phaseDestroyed || m.mutation == withNextKeyIgnored && held.phase == phaseReplaced {
			next.hasConfirmed[sibling] = true
			emit(next, step{"confirms to", zone, collector})
		}
	}
	if s.hasConfirmed[0] && s.hasConfirmed[1] && (s.hasConfirmed[foreignIndex] || m.mutation == withoutForeignConfirm) {
		s.isPurgeReported = true
		emit(s, step{"sets purged_at", collector, collector})
	}
}

func (m *model) emitOlderDisk(s state, emit emitFunc) {
	zone, held, copied := getSiblingZone(0, 1), &s.custodies[0].records[1], s.diskCopy
	switch {
	case !m.hasOlderDisk || copied.wasRestored || s.countDiskFaults() >= m.wipeLimit:
	case copied.record.hasKey():
		s.hasLostValue[zone] = s.hasLostValue[zone] || s.hasLiveValue[zone] && !copied.hasLiveValue
		*held, s.hasLiveValue[zone], s.diskCopy = copied.record, copied.hasLiveValue, diskCopy{wasRestored: true}
		if m.mutation != withOldRecord {
			// The model assumes that the proofs of the log replicas detect the old disk.
			*held = record{}
		}
		emit(s, step{"restarts on the copy of its disk", zone, zone})
	case held.hasKey():
		s.diskCopy = diskCopy{record: record{phase: held.phase, epoch: held.epoch}, hasLiveValue: s.hasLiveValue[zone]}
		emit(s, step{"has its disk copied", zone, zone})
	}
}

func (m *model) emitWipes(s state, emit emitFunc) {
	if s.countDiskFaults() >= m.wipeLimit {
		return
	}
	for holder := range holderCount {
		next, zone := s, getHolderZone(0, holder)
		next.wipeCounts[holder]++
		next.custodies[0].records[holder] = record{}
		if s.custodies[0].deposit.isTarget[holder] {
			next.custodies[0].deposit = deposit{}
		}
		if holder == 0 {
			next.hasConfirmed = [holderCount]bool{}
		}
		if holder != foreignIndex {
			next.hasLostValue[zone] = s.hasLostValue[zone] || s.hasLiveValue[zone]
			next.hasLiveValue[zone], next.hasErasedValue[zone] = false, false
		}
		emit(next, step{"is wiped", zone, zone})
	}
}
