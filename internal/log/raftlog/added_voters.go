package raftlog

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A release may add voters to a group, provided that all nodes stop before the first one is upgraded. The former
// voters then never form a quorum of their own again, so Raft needs no joint configuration. What remains is that
// the first leader must have their commits. An added voter therefore starts like a replica with the oldest possible
// disk, and votes only for a log as long as that of every peer (verify.go, journal/cross-region-voters.md).

// adoptGroups reports whether files that hold storedGroups belong to this store. If they predate
// Config.AddedGroups, it starts those groups with empty logs that have lost no data.
func (s *Store) adoptGroups(storedGroups []GroupID) bool {
	formerGroups := slices.DeleteFunc(slices.Clone(s.config.Groups), func(id GroupID) bool { return slices.Contains(s.config.AddedGroups, id) })
	if !slices.Equal(storedGroups, formerGroups) {
		return slices.Equal(storedGroups, s.config.Groups)
	}
	for _, id := range s.config.AddedGroups {
		s.logs[s.findLog(id)].state.term = initialTerm
	}
	return true
}

// isInLostFormerQuorum reports whether this replica has no entry yet, and voter is one of a quorum of
// GroupConfig.FormerVoters that have lost their data. The other replies then give no bound on the commits.
func (g *Group) isInLostFormerQuorum(voter txn.NodeID) bool {
	if g.log.state.term == 0 || g.log.getLastIndex() > 0 {
		return false
	}
	var lostVoters []txn.NodeID
	for _, reply := range g.rejoin.replies {
		if (reply.hasLostData || reply.term == 0) && slices.Contains(g.config.FormerVoters, reply.peer) {
			lostVoters = append(lostVoters, reply.peer)
		}
	}
	return 2*len(lostVoters) > len(g.config.FormerVoters) && slices.Contains(lostVoters, voter)
}
