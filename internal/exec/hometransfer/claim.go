package hometransfer

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// Contention is judged from earlier surveys, so two regions may still plan to detach home world at the same time. Each
// first stores a claim in two of its zones, and only then reads two zones of its source. Whichever reads last
// sees the other's claim and abandons its round, so some region keeps the rows of world.

const (
	// claimLifetime outlasts a begin command that was submitted after the last survey request.
	claimLifetime = progressTimeout
	// claimBackoff is how long the higher of two regions makes no claim after a conflict, so that the other's succeeds.
	claimBackoff = 2 * claimLifetime
)

// worldClaim is the progress of a round's claim. It is zero if the round does not stop the replay of world.
type worldClaim struct {
	// Survey requests carry the claim after announcedAt. storedAt is when two zones had replied to one, or 0.
	announcedAt, storedAt txn.Time
	isGranted             bool
}

func (c *worldClaim) isPending() bool { return c.announcedAt != 0 && !c.isGranted }

// mayHaveLostClaim reports whether an earlier process may have stored a claim that still lasts. The node then answers no
// survey, like one that is down.
func (e *Endpoint) mayHaveLostClaim(now txn.Time) bool {
	return e.startedAt != 0 && !now.HasElapsed(e.startedAt, claimLifetime)
}

func (e *Endpoint) isWorldClaimed(now txn.Time) bool {
	return e.roundHomes.Contains(e.Topology.GetWorld()) || !now.HasElapsed(e.worldClaimedAt, claimLifetime)
}

// listZoneSurveys returns the survey of the first node of each zone of region, if it was requested after minTime.
func (e *Endpoint) listZoneSurveys(region txn.Home, minTime txn.Time) (surveys []*survey) {
	for zone := range placement.ZonesPerRegion {
		if s := e.coordinator.surveys[e.Topology.ListZoneNodes(region, zone)[0]]; s != nil && s.requestedAt > minTime {
			surveys = append(surveys, s)
		}
	}
	return surveys
}

func (e *Endpoint) advanceClaim(now txn.Time, r *round) {
	if r.claim.storedAt == 0 {
		if len(e.listZoneSurveys(e.region, r.claim.announcedAt)) >= minZoneCount {
			r.claim.storedAt = now
		}
		return
	}
	sourceRegion := e.Topology.GetLocation(r.source[0]).Region
	surveys := e.listZoneSurveys(sourceRegion, r.claim.storedAt)
	if slices.ContainsFunc(surveys, func(s *survey) bool { return s.isWorldClaimed }) {
		if sourceRegion < e.region {
			e.coordinator.yieldedAt = now
		}
		e.abandonRound(now, "the source is about to copy home world too")
	} else if len(surveys) >= minZoneCount {
		r.claim.isGranted, r.advancedAt = true, now
	}
}
