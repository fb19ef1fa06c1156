package main

import (
	"fmt"

	"github.com/domicile-db/domicile/models/statespace"
)

// The kinds of violation.
const (
	// lostCopy: the protocol, and not a disk fault, has left a committed value on fewer than two disks that can be decrypted.
	lostCopy = "LOST COPY"
	// lostKey: no disk has a key whose destruction nobody decided, so the owner could not be the last zone of a recovery.
	lostKey = "LOST KEY"
)

type model struct {
	diskFaultLimit, epochLimit int
	mutation                   mutation
}

// emitter receives a successor, and the step to it. holder is -1 if the step involves none.
type emitter func(next state, label string, holder int)

// exploreStates visits every reachable state, or stops at the violation that is expected of m.mutation.
func (m *model) exploreStates() *statespace.Space[state] {
	space := statespace.New(state{epoch: 1, hasLocalKey: true, process: process{hasKey: true}, records: [holderCount]record{{keyStored, 1}, {keyStored, 1}}})
	for index := 0; index < len(space.States); index++ {
		if kind := findViolation(&space.States[index]); kind != "" {
			if space.RecordViolation(kind, index); kind == violationByMutation[m.mutation] {
				return space
			}
		}
		m.emitSuccessors(space.States[index], func(next state, _ string, _ int) { space.AddState(next, index) })
	}
	return space
}

func findViolation(s *state) string {
	copyCount := 0
	for _, hasCopy := range []bool{s.hasValue && s.isDecryptable(), s.siblings[0].hasValue || s.siblings[0].hasLostValue, s.siblings[1].hasValue || s.siblings[1].hasLostValue} {
		if hasCopy {
			copyCount++
		}
	}
	switch {
	case !s.isDecryptable() && s.destroyedEpoch == 0:
		return lostKey
	// Two disk faults may take the last copies of a key whose destruction the owner's return has interrupted.
	case s.isCommitted && copyCount < 2 && (s.diskFaultCount <= 1 || s.isDecryptable() && !s.wasKeyMissing):
		return lostCopy
	default:
		return ""
	}
}

// formatStep names the siblings A and B, and the foreign holder F.
func (m *model) formatStep(source, target state) (text string) {
	m.emitSuccessors(source, func(next state, label string, holder int) {
		if next == target && holder < 0 {
			text = label
		} else if next == target {
			text = fmt.Sprintf("%s %c", label, "ABF"[holder])
		}
	})
	return text
}
