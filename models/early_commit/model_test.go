// Package earlycommit models a follower that commits an entry once it has synced it and its leader has announced its own sync.
// The product does not do that (journal/write-exchanges.md).
//
// There is one entry, of the first term, and three replicas. The leader may once return with a disk that lacks the entry. It
// then asks both followers for their logs, as raftlog does after a reboot. Any message may be delayed for ever.
package earlycommit

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/models/statespace"
)

// commitRule says when a follower may commit without the leader's commit index.
type commitRule uint8

const (
	never commitRule = iota
	// onAnnouncement needs only the two syncs.
	onAnnouncement
	// untilQuery ends that with the follower's reply to a rejoin query, and untilQueryOrRestart forgets that reply in a restart.
	untilQuery
	untilQueryOrRestart
)

const leader, replicaCount = 0, 3

type replica struct {
	hasEntry, isInSecondTerm bool
	// hasReplied is set by a follower's reply to the rejoin query, and ignoresAnnouncement while it remembers that.
	hasReplied, ignoresAnnouncement bool
}

type state struct {
	replicas [replicaCount]replica
	// isAnnounced means that the leader has synced the entry, and has sent that to both followers.
	isAnnounced bool
	// requiresEntry keeps the restarted leader from voting for a log without the entry.
	hasRestarted, requiresEntry bool
	isAcknowledged              bool
	// hasSuccessorWithoutEntry is set once a replica that lacks the entry has won the second term.
	hasSuccessorWithoutEntry bool
}

func (s state) mayVote(voter, candidate int) bool {
	isRejoining := s.hasRestarted && (!s.replicas[1].hasReplied || !s.replicas[2].hasReplied)
	if voter == leader && (isRejoining || s.requiresEntry && !s.replicas[candidate].hasEntry) {
		return false
	}
	return !s.replicas[voter].isInSecondTerm && (s.replicas[candidate].hasEntry || !s.replicas[voter].hasEntry)
}

// listSteps returns the successors of s by the names of their steps.
func (s state) listSteps(rule commitRule) map[string]state {
	steps := map[string]state{}
	addStep := func(isEnabled bool, name string, change func(next *state)) {
		if next := s; isEnabled {
			change(&next)
			steps[name] = next
		}
	}
	isLeading := !s.hasRestarted && !s.replicas[leader].isInSecondTerm
	addStep(isLeading, "the leader syncs", func(next *state) { next.replicas[leader].hasEntry, next.isAnnounced = true, true })
	addStep(!s.hasRestarted, "the leader returns with an old disk", func(next *state) { next.replicas[leader].hasEntry, next.hasRestarted = false, true })
	for index := 1; index < replicaCount; index++ {
		follower, name := s.replicas[index], fmt.Sprint("follower ", index)
		addStep(!follower.isInSecondTerm, name+" syncs", func(next *state) { next.replicas[index].hasEntry = true })
		addStep(isLeading && s.isAnnounced && follower.hasEntry, "the leader commits", func(next *state) { next.isAcknowledged = true })
		addStep(rule != never && s.isAnnounced && follower.hasEntry && !follower.isInSecondTerm && !follower.ignoresAnnouncement, name+" commits",
			func(next *state) { next.isAcknowledged = true })
		addStep(s.hasRestarted && !follower.hasReplied, name+" replies", func(next *state) {
			next.replicas[index].hasReplied, next.replicas[index].ignoresAnnouncement = true, rule >= untilQuery
			next.requiresEntry = s.requiresEntry || follower.hasEntry
		})
		addStep(rule == untilQueryOrRestart, name+" restarts", func(next *state) { next.replicas[index].ignoresAnnouncement = false })
	}
	for candidate := range replicaCount {
		for voter := range replicaCount {
			isElected := voter != candidate && s.mayVote(candidate, candidate) && s.mayVote(voter, candidate)
			addStep(isElected, fmt.Sprint("replica ", voter, " elects ", candidate), func(next *state) {
				next.replicas[candidate].isInSecondTerm, next.replicas[voter].isInSecondTerm = true, true
				next.hasSuccessorWithoutEntry = !s.replicas[candidate].hasEntry
			})
		}
	}
	return steps
}

// findLostCommit returns the steps after which an acknowledged entry is lost, or "".
func findLostCommit(rule commitRule) string {
	space := statespace.New(state{})
	for index := 0; index < len(space.States); index++ {
		if s := space.States[index]; s.isAcknowledged && s.hasSuccessorWithoutEntry {
			return space.FormatTrace(index, func(source, target state) (name string) {
				for stepName, next := range source.listSteps(rule) {
					if next == target {
						name = stepName
					}
				}
				return name
			})
		}
		for _, next := range space.States[index].listSteps(rule) {
			space.AddState(next, index)
		}
	}
	return ""
}

func TestEarlyCommitNeedsADurableRecordOfTheRejoinQuery(t *testing.T) {
	for rule, isSafe := range map[commitRule]bool{never: true, onAnnouncement: false, untilQuery: true, untilQueryOrRestart: false} {
		trace := findLostCommit(rule)
		t.Logf("rule %d: %s", rule, trace)
		require.Equal(t, isSafe, trace == "", "rule %d", rule)
	}
}
