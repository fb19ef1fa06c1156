package raftlog

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A leader that stops may have committed its last entries without announcing that, so a fresh read must wait for them.
// In a group of three, the followers need no election to end that wait. An entry of the current term that both have
// acknowledged in that term is committed, by the rule that the leader would apply to the same acknowledgements.
//
// Only the sender of a query commits. Like a leader, it then held the entry before the other replica vouched for it, which
// the rejoin of that replica with a lost disk depends on.

// commitQueryInterval is the leader's silence before the first query, and the time between queries.
const commitQueryInterval = 10 * time.Millisecond

type followerCommitState struct {
	queriedAt txn.Time
	// confirmedIndex is at or above the index of every reply that this replica has sent, in any of its processes.
	confirmedIndex uint64
}

// findAcknowledgedIndex returns the leader, and the highest entry of its term that this follower has acknowledged, or 0.
func (g *Group) findAcknowledgedIndex() (leader txn.NodeID, index uint64) {
	status := g.node.BasicStatus()
	if len(g.config.Voters) != regionalVoterCount || g.rejoin.phase != PhaseActive || g.mark.exclusion.peer != 0 ||
		status.RaftState != raft.StateFollower || status.Lead == 0 || g.promise.term != status.GetTerm() || g.promise.entryTerm != status.GetTerm() {
		return 0, 0
	}
	return txn.NodeID(status.Lead), g.promise.index
}

func (g *Group) getCommitQueryDeadline() txn.Time {
	if g.promise.index <= g.log.state.commit {
		return txn.NoDeadline
	}
	if _, index := g.findAcknowledgedIndex(); index == 0 {
		return txn.NoDeadline
	}
	// The extra microsecond rounds the remaining time up to the clock's resolution.
	silentAt := g.timer.tickedAt.Add(g.timer.announcedStall + commitQueryInterval - g.timer.silence + time.Microsecond)
	return max(silentAt, g.followerCommit.queriedAt.Add(commitQueryInterval))
}

func (g *Group) tickFollowerCommit(now txn.Time) {
	if g.followerCommit.queriedAt = min(g.followerCommit.queriedAt, now); now < g.getCommitQueryDeadline() {
		return
	}
	g.followerCommit.queriedAt = now
	leader, index := g.findAcknowledgedIndex()
	for _, peer := range g.config.Voters {
		if peer != g.self && peer != leader {
			g.sendCommitMessage(peer, message.CommitQuery, index)
		}
	}
}

func (g *Group) sendCommitMessage(to txn.NodeID, kind message.Kind, index uint64) {
	var w codec.Writer
	w.PutUint(uint64(g.config.ID))
	g.promise.Encode(&w)
	w.PutUint(index)
	g.config.Send(message.Message{To: to, Kind: kind, Public: w})
}

func (g *Group) receiveCommitMessage(m message.Message) error {
	r := codec.NewReader(m.Public)
	_, promise, index := r.GetUint(), DecodePromise(&r), r.GetUint()
	if err := r.Finish(); err != nil {
		return fmt.Errorf("commit query or reply for group %#x: %w", g.config.ID, err)
	}
	g.store.RecordPromise(m.From, g.config.ID, promise)
	leader, ownIndex := g.findAcknowledgedIndex()
	switch index = min(index, ownIndex); {
	case index == 0 || promise.term != g.promise.term || m.From == leader:
	case m.Kind == message.CommitQuery:
		g.followerCommit.confirmedIndex = max(g.followerCommit.confirmedIndex, index)
		g.sendCommitMessage(m.From, message.CommitReply, index)
	default:
		// Raft takes a commit index only from a leader. This message does not pass Step, so it postpones no election.
		g.stepNode(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(leader)), To: new(uint64(g.self)), Term: &promise.term, Commit: &index})
	}
	return nil
}
