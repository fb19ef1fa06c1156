package raftlog

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
)

// MaxStall bounds the delay that AnnounceStall can add to the replacement of a leader.
const MaxStall = 3 * time.Second

// AnnounceStall tells the followers, if this replica leads, that heartbeats may be missing during the
// next duration. It sends at once, and so precedes the work that causes the stall.
func (g *Group) AnnounceStall(duration time.Duration) {
	if g.role != raft.StateLeader || g.isSendingSuspended() {
		return
	}
	g.quorumTimer.announcedStall = max(g.quorumTimer.announcedStall, min(duration, MaxStall))
	var w codec.Writer
	w.PutUint(uint64(g.config.ID))
	w.PutUint(g.log.state.term)
	w.PutUint(uint64(duration.Milliseconds()))
	g.sendToPeers(message.StallNotice, w)
}

func (g *Group) receiveStallNotice(m message.Message) error {
	r := codec.NewReader(m.Public)
	_, term, milliseconds := r.GetUint(), r.GetUint(), min(r.GetUint(), uint64(MaxStall.Milliseconds()))
	if err := r.Finish(); err != nil {
		return fmt.Errorf("stall notice for group %#x: %w", g.config.ID, err)
	}
	if m.From == g.leader && term == g.log.state.term {
		g.timer.announcedStall = max(g.timer.announcedStall, time.Duration(milliseconds)*time.Millisecond)
	}
	return nil
}
