package logserver

import (
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// A node has up to ten replicas for each partition, and most events concern one of them. Ticking the others would only load them
// into the processor's cache (journal/log-throughput.md).

// maxTickInterval bounds the time for which a Server that ticks skips a replica. Timers that add up elapsed time have that error.
const maxTickInterval = txn.LoadedAppendInterval

// markRecipients sets hasInput on at least the replicas whose next Tick m may affect.
func (s *Server) markRecipients(m message.Message) {
	isRecipient := func(*replica) bool { return true }
	switch m.Kind {
	case message.ReadIndexRequest, message.ClockProbe, message.PromiseReport:
		return
	case message.Raft, message.DistanceProbe, message.DistanceReply:
		id, _ := raftlog.PeekGroup(m)
		isRecipient = func(r *replica) bool { return r.id == id }
	case message.Submit, message.ProvisionalSubmit, message.Certify, message.Subscribe, message.MirrorBatches:
		reader := codec.NewReader(m.Public)
		stream := txn.DecodeStream(&reader)
		isRecipient = func(r *replica) bool { return r.stream == stream }
	default:
	}
	for i, r := range s.replicas {
		if isRecipient(r) {
			s.tickStates[i].hasInput = true
		}
	}
}

// tickState is what decides whether a Tick of the Server includes one replica.
type tickState struct {
	hasInput bool
	// wasDiskOld is raftlog.Store.IsDiskOld at tickedAt. One replica's discovery makes all others rejoin at their next tick.
	wasDiskOld bool
	tickedAt   txn.Time
}

// tryStartTick reports whether the replica at index has work.
func (s *Server) tryStartTick(now txn.Time, index int) bool {
	state, isDiskOld := &s.tickStates[index], s.store.IsDiskOld()
	hasWork := state.hasInput || isDiskOld != state.wasDiskOld || now.HasElapsed(state.tickedAt, maxTickInterval) || now >= s.replicas[index].getNextDeadline()
	if hasWork {
		*state = tickState{wasDiskOld: isDiskOld, tickedAt: now}
	}
	return hasWork
}

func (r *replica) getNextDeadline() txn.Time {
	return min(r.log.GetNextDeadline(), r.publisher.GetNextDeadline())
}
