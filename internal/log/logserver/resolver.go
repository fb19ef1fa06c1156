package logserver

import "github.com/domicile-db/domicile/internal/log/sequencer"

// SetResolverFactory is sequencer.Sequencer.SetResolverFactory for every log of this node.
func (s *Server) SetResolverFactory(factory sequencer.ResolverFactory) {
	for _, r := range s.replicas {
		if r.sequencer != nil {
			r.sequencer.SetResolverFactory(factory)
		}
	}
}
