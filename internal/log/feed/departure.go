package feed

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// AvoidSource leaves node if it is the source, and postpones the return if it is the preferred one.
func (s *Subscriber) AvoidSource(now txn.Time, node txn.NodeID) {
	if node == s.preferred {
		s.probedAt, s.probedSequence = now, 0
	}
	if sources := s.config.Sources; node == s.source && !s.isPaused {
		s.selectSource(now, sources[(slices.Index(sources, node)+1)%len(sources)])
	}
}

// GetSource returns the replica that is subscribed to.
func (s *Subscriber) GetSource() txn.NodeID { return s.source }
