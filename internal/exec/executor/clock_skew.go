package executor

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/sequencer"
)

// MaxClockSkew is the skew up to which two homes accept a common record. The rest of sequencer.MaxReplayLag is for a round trip.
const MaxClockSkew = sequencer.MaxReplayLag - 500*time.Millisecond

// measureClockSkew returns the two of homes whose next seals are furthest apart, and a lower bound on that distance.
// It ignores the homes that this node has not measured or does not hear.
func (s *logStatus) measureClockSkew(now txn.Time, homes txn.HomeSet) (ahead, behind txn.Home, skew time.Duration) {
	highest, lowest := txn.Time(0), txn.NoDeadline
	for home := range homes.All() {
		if health := s.getHomeHealth(now, home); !health.IsKnown || health.Silence >= removalSilence {
			continue
		}
		status := &s.homes[home]
		clock, sealTime := now.Add(status.clockOffset), s.shards.GetFrontier(home).Time
		if earliest := max(clock.Add(-status.roundTrip/2), sealTime); earliest > highest {
			ahead, highest = home, earliest
		}
		if latest := max(clock.Add(status.roundTrip/2), sealTime); latest < lowest {
			behind, lowest = home, latest
		}
	}
	return ahead, behind, max(highest, lowest).Sub(lowest)
}

// MeasureClockSkew is logStatus.measureClockSkew at the current time.
func (h *Handle) MeasureClockSkew(homes txn.HomeSet) (ahead, behind txn.Home, skew time.Duration) {
	return h.published.Load().measureClockSkew(h.readClock(), homes)
}
