package raftlog

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A replica that an operator has given up may hold commits beyond its commit index. Raft would discard them like any other
// entries of an earlier term. So the terms of a group of three carry the last recovery in their high bits: its epoch, and below
// that the number of the voter that it gave up, or 0. Terms are durable and in every message, so that needs no further state.

const (
	abandonedVoterShift = 32
	maxAbandonedVoter   = 3
	recoveryEpochShift  = abandonedVoterShift + 2
)

func getRecoveryEpoch(term uint64) uint64 { return term >> recoveryEpochShift }

// computeRecoveryTerm returns a term above term+1, for a recovery that gives up the nodes in abandoned.
func (g *Group) computeRecoveryTerm(term uint64, abandoned []txn.NodeID) uint64 {
	if len(g.config.Voters) > maxAbandonedVoter {
		return term + 2
	}
	voterNumber := 1 + slices.IndexFunc(g.config.Voters, func(voter txn.NodeID) bool { return slices.Contains(abandoned, voter) })
	return (getRecoveryEpoch(term)+1)<<recoveryEpochShift | uint64(voterNumber)<<abandonedVoterShift | initialTerm
}

// isGivenUp reports whether leaderTerm follows a recovery that has given up this replica's current log.
func (g *Group) isGivenUp(leaderTerm uint64) bool {
	return int(leaderTerm>>abandonedVoterShift&maxAbandonedVoter) == 1+slices.Index(g.config.Voters, g.self) &&
		getRecoveryEpoch(leaderTerm) > getRecoveryEpoch(g.log.getLastEntryID().term)
}
