// Package statespace stores the states of a breadth-first search, and the violations found in them.
package statespace

import (
	"slices"
	"strings"
)

// Space holds the states that a search has reached.
type Space[State comparable] struct {
	// States is in the order of discovery, so it is also the queue of the search.
	States []State
	// Violations maps each kind of violation to the index of the first state that shows it.
	Violations map[string]int
	parents    []int32
	visited    map[State]struct{}
}

// New returns a space that holds only initial.
func New[State comparable](initial State) *Space[State] {
	space := &Space[State]{Violations: map[string]int{}, visited: map[State]struct{}{}}
	space.AddState(initial, -1)
	return space
}

// AddState appends a successor of the state at parentIndex, unless it has been reached before.
func (s *Space[State]) AddState(state State, parentIndex int) {
	if _, isVisited := s.visited[state]; !isVisited {
		s.visited[state] = struct{}{}
		s.States, s.parents = append(s.States, state), append(s.parents, int32(parentIndex))
	}
}

// RecordViolation notes that the state at index shows kind, unless an earlier state does.
func (s *Space[State]) RecordViolation(kind string, index int) {
	if _, isKnown := s.Violations[kind]; !isKnown {
		s.Violations[kind] = index
	}
}

// FormatTrace returns the steps that lead to the state at index.
func (s *Space[State]) FormatTrace(index int, formatStep func(source, target State) string) string {
	var steps []string
	for ; s.parents[index] >= 0; index = int(s.parents[index]) {
		steps = append(steps, formatStep(s.States[s.parents[index]], s.States[index]))
	}
	slices.Reverse(steps)
	return strings.Join(steps, "; ")
}
