package hometransfer

import "github.com/domicile-db/domicile/internal/base/txn"

// A round also detaches homes that have no gap, if they share an unfinished transaction with one that has. Two
// regions that detach the same home to copy it from each other both lose their source, and home world has no
// region of its own that could replace it. So a region detaches no such home while its source may do the same.

const (
	// contentionLifetime outlasts the surveys from which the source's coordinator may still start a round.
	contentionLifetime = surveyLifetime + retryInterval
	// priorityDelay is the time after which the region with the lower number proceeds despite contention. By
	// then the other has seen its surveys, and an earlier round of that one has begun or been abandoned.
	priorityDelay = 2 * progressTimeout
)

// regionHome is one region's copy of one home.
type regionHome struct{ region, home txn.Home }

func (s *survey) getAwaitedHomes() txn.HomeSet {
	homes := s.detached
	for home := range s.homes {
		if s.homes[home].gapTime != 0 {
			homes = homes.With(txn.Home(home))
		}
	}
	return homes
}

// recordContention notes the homes that each other region would detach to copy from this one.
func (e *Endpoint) recordContention(now txn.Time) {
	own := e.mergeSurveys(now, []txn.NodeID{e.Self})
	if own == nil {
		return
	}
	for region := range e.Topology.GetRegions().Without(e.region).All() {
		for _, node := range e.Topology.ListRegionNodes(region) {
			if theirs := e.mergeSurveys(now, []txn.NodeID{node}); theirs != nil {
				for home := range findClosure(theirs.getAwaitedHomes(), theirs, own).All() {
					e.coordinator.contendedAt[regionHome{region, home}] = now
				}
			}
		}
	}
}

// isContended reports whether this region must not yet detach homes to copy them from sourceRegion.
func (e *Endpoint) isContended(now txn.Time, homes txn.HomeSet, sourceRegion txn.Home) bool {
	c := &e.coordinator
	if homes.Contains(e.Topology.GetWorld()) && !now.HasElapsed(c.yieldedAt, claimBackoff) {
		return true
	}
	if e.region < sourceRegion && now.HasElapsed(c.startedAt, priorityDelay) {
		return false
	}
	for home := range homes.Without(sourceRegion).All() {
		if !now.HasElapsed(c.contendedAt[regionHome{sourceRegion, home}], contentionLifetime) {
			return true
		}
	}
	return false
}
