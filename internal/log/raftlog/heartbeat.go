package raftlog

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// minAppendingIntervalCount keeps all heartbeats of a log that appends less often than they are due.
const minAppendingIntervalCount = 2

// followerTraffic is a leader's exchange with one follower since the last heartbeat was due. An append and its
// acknowledgement reset the same timers as a heartbeat and its response. A follower that loses messages or data
// acknowledges no new entry, and so gets its heartbeats.
type followerTraffic struct {
	hasSentEntries, hasAdvanced, hasResponded bool
	// appendingIntervalCount is the number of consecutive earlier intervals with hasSentEntries.
	appendingIntervalCount int
	acknowledgedIndex      uint64
}

func (g *Group) getTraffic(voter uint64) *followerTraffic {
	return &g.traffic[slices.Index(g.config.Voters, txn.NodeID(voter))]
}

// admitReceived returns false for all heartbeat responses of an interval but the first. Raft would repeat its probe for each,
// with an entry of any size, and a follower that resumes after a pause sends hundreds.
func (t *followerTraffic) admitReceived(m *raftpb.Message) bool {
	if m.GetType() == raftpb.MsgHeartbeatResp {
		isFirst := !t.hasResponded
		t.hasResponded = true
		return isFirst
	}
	if m.GetType() == raftpb.MsgAppResp && !m.GetReject() && m.GetIndex() > t.acknowledgedIndex {
		t.acknowledgedIndex, t.hasAdvanced = m.GetIndex(), true
	}
	return true
}

// admitSent returns false for a heartbeat that appends make redundant.
func (t *followerTraffic) admitSent(m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgHeartbeat {
		t.hasSentEntries = t.hasSentEntries || len(m.GetEntries()) > 0
		return true
	}
	t.appendingIntervalCount++
	if !t.hasSentEntries {
		t.appendingIntervalCount = 0
	}
	isRedundant := t.hasAdvanced && t.appendingIntervalCount >= minAppendingIntervalCount
	t.hasSentEntries, t.hasAdvanced, t.hasResponded = false, false, false
	return !isRedundant
}
