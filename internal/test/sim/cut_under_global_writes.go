package sim

import (
	"fmt"
	"time"
)

const (
	// frequentGlobalWriteInterval is shorter than any wide-area round trip.
	frequentGlobalWriteInterval = 20 * time.Millisecond
	// homeTransferTimeout is how long after a heal the regions may await each other's rows.
	homeTransferTimeout = 20 * time.Second
)

// injectCutUnderGlobalWrites cuts off one region past retention. From the heal on, a new era opens between any
// survey of a copy and its requests.
func (s *simulation) injectCutUnderGlobalWrites() {
	s.cutRegion(s.pickRegion(s.topology.GetRegions()))
	s.schedule(longCutDuration, func() { s.network.isBlocked = nil })
	for offset := time.Duration(0); offset < homeTransferTimeout; offset += frequentGlobalWriteInterval {
		s.scheduleUnlessDraining(longCutDuration+offset, func() { s.startGlobalWrite(s.pickNode(), nil) })
	}
	s.scheduleUnlessDraining(longCutDuration+homeTransferTimeout, func() {
		for _, n := range s.nodes {
			if n.executor.GetAwaitedHomes() != 0 {
				n.check(fmt.Errorf("it still awaits a copy %v after the heal", homeTransferTimeout))
			}
		}
		s.summary.CheckedCutCount++
	})
}
