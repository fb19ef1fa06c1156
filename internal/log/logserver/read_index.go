package logserver

import (
	"sync"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// publishedProgress answers read index requests while a pass runs. A replica publishes before each message of its group or
// writer, and before its publisher reads the log. So a reply covers every vote, acknowledgement and commit that another node knows of.
type publishedProgress struct {
	mutex    sync.Mutex
	progress ReplicaProgress
	// isActive is false while the replica may have forgotten a batch. A reader relies on one of any two replies covering each committed one.
	isActive bool
	// hasReader is set from a request until the next publication.
	hasReader bool
}

func (r *replica) publishProgress() {
	if r.isCrossRegion || r.log == nil {
		return
	}
	status, p := r.log.GetGroupStatus(), &r.published
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isActive, p.progress = status.Phase == raftlog.PhaseActive, ReplicaProgress{
		Stream: r.stream, Term: status.Term, Leader: status.Leader,
		Appended: r.log.GetHighestAppendedSeal(), Committed: r.log.GetCommittedSeal(), IsCommitKnown: status.HasAppliedCommits,
	}
	if status.MayHaveUnappliedCommit {
		p.progress.Committed = p.progress.Appended
	}
	if p.hasReader && r.sequencer != nil {
		r.sequencer.NoteDemand()
	}
	p.hasReader = false
}

// handleReadIndexRequest may run concurrently with any method.
func (s *Server) handleReadIndexRequest(m message.Message) error {
	round, homes, err := decodeReadIndexRequest(m)
	if err != nil {
		return err
	}
	const typicalReplicaCount = 8 // a constant capacity keeps the list off the heap
	replicas := make([]ReplicaProgress, 0, typicalReplicaCount)
	for _, r := range s.replicas {
		if p := &r.published; homes.Contains(r.stream.Home) {
			p.mutex.Lock()
			if p.hasReader = true; p.isActive {
				replicas = append(replicas, p.progress)
			}
			p.mutex.Unlock()
		}
	}
	s.config.Send(NewReadIndexReply(m.From, round, replicas))
	return nil
}
