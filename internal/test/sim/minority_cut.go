package sim

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// scheduleMinorityCut cuts off a largest minority of the regions while records of each are in flight.
func (s *simulation) scheduleMinorityCut() {
	regions, delay := s.topology.GetRegions(), 2*s.network.wideAreaDelay+s.drawDuration(time.Second)
	var minority txn.HomeSet
	for 2*(minority.Count()+1) < regions.Count() {
		minority = minority.With(s.pickRegion(regions &^ minority))
	}
	for range inFlightCount * minority.Count() {
		s.scheduleUnlessDraining(delay-s.drawDuration(2*s.network.wideAreaDelay), func() { s.startWrite(s.pickNode(), s.pickRegion(minority)) })
	}
	s.scheduleUnlessDraining(delay, func() { s.injectMinorityCut(minority) })
}

func (s *simulation) injectMinorityCut(minority txn.HomeSet) {
	majority, duration := s.topology.GetRegions()&^minority, regionCutDuration
	switch s.random.IntN(4) {
	case 0, 1:
		// The regions of the minority go on certifying each other's logs.
		s.cutLinks(minority, majority, true)
		s.checkCut(majority, duration)
	case 2:
		s.network.isBlocked = func(m message.Message) bool {
			from, to := s.topology.GetLocation(m.From).Region, s.topology.GetLocation(m.To).Region
			return from != to && (minority.Contains(from) || minority.Contains(to))
		}
		s.checkCut(majority, duration)
	default:
		// The others fail before the first fence closes. Each cut may take settleTimeout, so the check starts after both.
		s.cutRegion(s.pickRegion(minority))
		delay := s.drawDuration(3 * time.Second)
		duration += delay
		end := s.now.Add(duration)
		s.scheduleUnlessDraining(delay, func() { s.cutLinks(minority, majority, true) })
		s.scheduleUnlessDraining(delay+settleTimeout, func() { s.checkSettling(majority, end) })
	}
	s.scheduleUnlessDraining(duration, func() { s.healRegion(s.pickRegion(minority)) })
}
