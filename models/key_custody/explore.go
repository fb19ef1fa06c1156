package main

import (
	"fmt"
	"math"

	"github.com/domicile-db/domicile/models/statespace"
)

// The kinds of violation.
const (
	// lostCopy: the protocol, and not a disk fault, has left a committed value on fewer than two disks that can be decrypted.
	lostCopy = "LOST COPY"
	// lostKey: no disk has a key whose destruction nobody decided, so the owner could not be the last zone of a recovery.
	lostKey = "LOST KEY"
	// falsePurge: purged_at is set, and all disks together yield the erased value.
	falsePurge = "FALSE PURGE"
	// blockedPurge: only the owner fails, permanently, and purged_at is never set.
	blockedPurge = "BLOCKED PURGE"
	// blockedRegion: the owner restarts in a cut-off region while one sibling is down, and cannot commit with the other.
	blockedRegion = "BLOCKED REGION"
)

// exploreStates visits every reachable state, or stops at the violation that is expected of m.mutation.
func (m *model) exploreStates() *statespace.Space[state] {
	space := statespace.New(m.getInitialState())
	for index := 0; index < len(space.States); index++ {
		for _, kind := range m.listViolations(space.States[index]) {
			if space.RecordViolation(kind, index); kind == violationByMutation[m.mutation] {
				return space
			}
		}
		m.emitSuccessors(space.States[index], func(next state, _ step) { space.AddState(next, index) })
	}
	return space
}

func (m *model) listViolations(s state) (kinds []string) {
	copyCount := 0
	for zone, hasValue := range s.hasLiveValue {
		if s.hasLostValue[zone] || hasValue && (zone >= m.ownerCount || s.custodies[zone].isDecryptable()) {
			copyCount++
		}
	}
	if s.isCommitted && copyCount < 2 {
		kinds = append(kinds, lostCopy)
	}
	key := &s.custodies[0]
	if !key.isDecryptable() && !key.wasDestroyed {
		kinds = append(kinds, lostKey)
	}
	// An older disk may hold the key and the erased value again, and its region waits for both other zones.
	if s.diskCopy.wasRestored {
		return kinds
	}
	// The loss of both siblings' disks loses the erasure itself.
	if s.isPurgeReported && s.hasErasedValue[0] && key.isDecryptable() && min(s.wipeCounts[0], s.wipeCounts[1]) == 0 {
		kinds = append(kinds, falsePurge)
	}
	// A region with a wiped zone waits for both others in any case.
	if s.wipeCounts[0]+s.wipeCounts[1] > 0 {
		return kinds
	}
	if m.ownerCount == 1 && !key.hasLocalKey && !key.isReplaced && !m.canPurgeWithoutOwner(s) {
		kinds = append(kinds, blockedPurge)
	}
	if !m.canResumeWith(s, 0) || !m.canResumeWith(s, 1) {
		kinds = append(kinds, blockedRegion)
	}
	return kinds
}

func (m *model) canPurgeWithoutOwner(s state) bool {
	return m.runToFixpoint(s, func(taken step) bool { return taken.zone != 0 && taken.peer != 0 }).isPurgeReported
}

func (m *model) canResumeWith(s state, sibling int) bool {
	zone := getSiblingZone(0, sibling)
	s = m.runToFixpoint(s, func(taken step) bool {
		return taken.label != fenceLabel && (taken.zone == 0 || taken.zone == zone) && (taken.peer == 0 || taken.peer == zone)
	})
	return m.canReplicate(&s, 0, zone)
}

// runToFixpoint takes steps that isAllowed accepts, without wipes or a limit on epochs, until none changes the state.
func (m *model) runToFixpoint(s state, isAllowed func(step) bool) state {
	unlimited := model{ownerCount: m.ownerCount, epochLimit: math.MaxUint8, mutation: m.mutation}
	for {
		previous := s
		unlimited.emitSuccessors(previous, func(next state, taken step) {
			if isAllowed(taken) && next != previous {
				s = next
			}
		})
		if s == previous {
			return s
		}
	}
}

// formatStep names the zones A to C, of which A is owner 0, and the foreign holder F.
func (m *model) formatStep(source, target state) (text string) {
	const zoneNames = "ABCF"
	m.emitSuccessors(source, func(next state, taken step) {
		if next != target {
			return
		}
		if text = fmt.Sprintf("%c %s", zoneNames[taken.zone], taken.label); taken.peer != taken.zone {
			text += fmt.Sprintf(" %c", zoneNames[taken.peer])
		}
	})
	return text
}
