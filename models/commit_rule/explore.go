package main

import (
	"fmt"

	"github.com/domicile-db/domicile/models/statespace"
)

// exploration is a breadth-first search of a model's states.
type exploration struct {
	*model
	*statespace.Space[state]
}

// explore visits every reachable state, or stops at the first violation if stopsEarly is set.
func (m *model) explore(stopsEarly bool) *exploration {
	allRegions := uint8(1<<m.regionCount - 1)
	x := &exploration{model: m, Space: statespace.New(state{view: allRegions})}
	for i := 0; i < len(x.States) && (!stopsEarly || len(x.Violations) == 0); i++ {
		s, isTerminal := x.States[i], true
		committed, aborted := m.collectDecisions(&s)
		if committed != 0 && aborted != 0 {
			x.RecordViolation("DISAGREE", i)
		}
		m.emitSuccessors(s, func(next state, _ string, _, _ int) {
			isTerminal = false
			if committed|aborted != 0 {
				x.checkDecisionsPersist(i, committed, aborted, &next)
			}
			x.AddState(next, i)
		})
		if isTerminal && s.cut != 0 {
			x.checkDecided(i)
		}
	}
	return x
}

// collectDecisions returns the regions that commit in s, and those that abort, given every certificate.
func (m *model) collectDecisions(s *state) (committed, aborted uint8) {
	for r := range m.regionCount {
		commit, abort := m.decide(s, r, 1<<m.regionCount-1)
		if commit {
			committed |= getBit(r)
		}
		if abort {
			aborted |= getBit(r)
		}
	}
	return committed, aborted
}

// checkDecisionsPersist requires the decisions of the state at index to hold in its successor next. A state gives all
// regions the same prefix of the global log, so only this check covers a region that decides on a shorter one.
func (x *exploration) checkDecisionsPersist(index int, committed, aborted uint8, next *state) {
	nextCommitted, nextAborted := x.collectDecisions(next)
	if committed&^nextCommitted != 0 {
		x.RecordViolation("DISAGREE(reversed commit)", index)
	}
	if aborted&^nextAborted != 0 {
		x.RecordViolation("DISAGREE(reversed abort)", index)
	}
}

// checkDecided requires every live region to have decided in a terminal state.
func (x *exploration) checkDecided(index int) {
	s := &x.States[index]
	live := x.getLiveRegions(s)
	for r := range x.regionCount {
		if commit, abort := x.decide(s, r, live); !commit && !abort && live&getBit(r) != 0 {
			x.RecordViolation("BLOCKED", index)
		}
	}
}

// formatTrace returns the steps that lead to a state.
func (x *exploration) formatTrace(index int) string {
	return x.FormatTrace(index, func(source, target state) (step string) {
		x.emitSuccessors(source, func(next state, label string, region, log int) {
			if next != target {
				return
			}
			if step = label; region >= 0 {
				step += fmt.Sprintf(" %c", 'A'+region)
			}
			for r := range x.regionCount {
				if (target.cut&^source.cut)&getBit(r) != 0 {
					step += fmt.Sprintf(", CUT %c", 'A'+r)
				}
			}
			if log >= 0 {
				step += fmt.Sprintf(" [log %c%d]", 'A'+x.homeOf[log], log)
			}
		})
		return step
	})
}
