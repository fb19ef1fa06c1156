package feed

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// searchDelay is how long a subscription is stalled before it probes every other source and
	// relay, and searchInterval is the time between such rounds.
	searchDelay    = 250 * time.Millisecond
	searchInterval = 200 * time.Millisecond
)

// search finds a node that has the next batch in one round trip, where trying the sources in turn would
// spend a timeout on each one that lies across a cut.
type search struct {
	// progressAt is when a batch last arrived or, in the global log, which idles, when the source last
	// was the leader. A follower whose own messages are lost keeps hearing its leader without advancing.
	progressAt                         txn.Time
	probedAt, probedSelfAt, switchedAt txn.Time
}

func (s *Subscriber) isUsingRelay() bool { return slices.Contains(s.config.Relays, s.source) }

// canSearch is false for slices of a home's log, whose source is replaced after stallTimeout.
func (s *Subscriber) canSearch() bool {
	return !s.config.IsSliced || s.config.Stream == txn.GlobalStream
}

// getSearchInterval is longer for slices, since most executors follow the global log through a follower.
func (s *Subscriber) getSearchInterval() time.Duration {
	if s.config.IsSliced {
		return stallTimeout
	}
	return searchInterval
}

func (s *Subscriber) isStalled(now txn.Time) bool {
	return s.canSearch() && now.HasElapsed(s.search.progressAt, searchDelay)
}

func (s *Subscriber) getSearchDeadline() txn.Time {
	if !s.canSearch() {
		return txn.NoDeadline
	}
	return max(s.search.progressAt.Add(searchDelay), s.search.probedAt.Add(s.getSearchInterval()))
}

// isLocalVoter reports whether node is this mirror's own voter of the global log. A region that learns an era later
// than the others delays their transactions, so a batch that has reached that voter must not wait for a slow source.
func (s *Subscriber) isLocalVoter(node txn.NodeID) bool {
	return node == s.config.Self && !s.config.IsSliced && s.config.Stream == txn.GlobalStream && slices.Contains(s.config.Sources, node)
}

func (s *Subscriber) tickSearch(now txn.Time) {
	if s.isLocalVoter(s.config.Self) && s.source != s.config.Self && now.HasElapsed(s.search.probedSelfAt, retryInterval) {
		s.search.probedSelfAt = now
		s.sendRequest(s.config.Self, actionProbe)
	}
	if !s.isStalled(now) || !now.HasElapsed(s.search.probedAt, s.getSearchInterval()) {
		return
	}
	s.search.probedAt = now
	for _, node := range slices.Concat(s.config.Sources, s.config.Relays) {
		if node != s.source {
			s.sendRequest(node, actionProbe)
		}
	}
}

// trySwitch makes from the source if the subscription is stalled and from has its next batch. The
// previous choice first gets time to answer, and more after each switch, since a large batch that is still
// in transit looks like a stall and every new source sends it again.
func (s *Subscriber) trySwitch(now txn.Time, from txn.NodeID, state SourceState) bool {
	maySwitch := s.isLocalVoter(from) || s.isStalled(now) && now.HasElapsed(s.search.switchedAt, s.getTimeout())
	if !maySwitch || state.LastSequence < s.nextSequence {
		return false
	}
	s.search.switchedAt, s.backoffShift = now, min(s.backoffShift+1, maxBackoffShift)
	s.selectSource(now, from)
	return true
}
