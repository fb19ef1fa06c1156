package sim

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/log/batchlog"
)

// injectUnreportedMirror lets the mirrors of a region advance beyond their excerpts, which start at the last progress
// report that the logs have received. It then cuts the region off with transactions in flight.
func (s *simulation) injectUnreportedMirror() {
	region, delay := s.pickRegion(s.topology.GetRegions()), batchlog.ExcerptDuration-time.Second+s.drawDuration(3*time.Second)
	s.network.isBlocked = func(m message.Message) bool {
		return m.Kind == message.Progress && s.topology.GetLocation(m.From).Region == region && s.topology.GetLocation(m.To).Region != region
	}
	s.scheduleWritesInFlight(region, delay)
	s.schedule(delay, func() { s.cutRegion(region) })
	s.schedule(delay+longCutDuration, func() { s.network.isBlocked = nil })
}
