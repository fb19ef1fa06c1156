package hometransfer

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/log/batchlog"
)

const (
	// surveyLifetime is how long after its request a survey is used.
	surveyLifetime = 3 * time.Second
	// sealLead puts the seal of a copy ahead of the source's frontier when the request arrives.
	sealLead = 3 * time.Second
	// maxAdvancingLag is how far a home may trail the source's own and still count as advancing there.
	maxAdvancingLag = 5 * time.Second
	// minZoneCount is the number of zones that must join a round, so that it survives the loss of one.
	minZoneCount = 2
	// bootstrapTimeout outlasts the claimLifetime during which a restarted node answers no survey.
	bootstrapTimeout = claimLifetime + 5*time.Second
)

// groupSurvey merges the surveys of several nodes. In homes, frontier is the highest one.
type groupSurvey struct {
	survey
	lowestFrontiers []txn.Seal
}

// plan is what a round copies, and from where.
type plan struct {
	homes  txn.HomeSet
	source []txn.NodeID
	// required holds, by home, the newest transaction that joins it with a home outside homes.
	required []txn.Seal
}

// mergeSurveys returns nil unless each of nodes has a recent survey.
func (e *Endpoint) mergeSurveys(now txn.Time, nodes []txn.NodeID) *groupSurvey {
	merged := &groupSurvey{lowestFrontiers: slices.Repeat([]txn.Seal{shard.DetachedSeal}, e.homeCount)}
	for range e.homeCount {
		merged.homes = append(merged.homes, homeSurvey{links: newLinks(e.homeCount)})
	}
	for _, node := range nodes {
		s := e.coordinator.surveys[node]
		if s == nil || now.HasElapsed(s.requestedAt, surveyLifetime) {
			return nil
		}
		merged.importing, merged.detached = merged.importing|s.importing, merged.detached|s.detached
		for home, theirs := range s.homes {
			own := &merged.homes[home]
			own.frontier, own.gapTime = txn.MaxSeal(own.frontier, theirs.frontier), max(own.gapTime, theirs.gapTime)
			own.pendingLinks |= theirs.pendingLinks
			own.links.merge(theirs.links)
			merged.lowestFrontiers[home] = txn.MinSeal(merged.lowestFrontiers[home], theirs.frontier)
		}
	}
	return merged
}

// surveyOwnRegion merges the zones all of whose nodes satisfy isEligible. It returns nil if they are too few.
func (e *Endpoint) surveyOwnRegion(now txn.Time, isEligible func(*survey) bool) *groupSurvey {
	var nodes []txn.NodeID
	zoneCount := 0
	for zone := range placement.ZonesPerRegion {
		members := slices.DeleteFunc(slices.Clone(e.Topology.ListZoneNodes(e.region, zone)), func(node txn.NodeID) bool { return e.mayAwaitBootstrap(now, node) })
		if e.mergeSurveys(now, members) != nil && !slices.ContainsFunc(members, func(node txn.NodeID) bool { return !isEligible(e.coordinator.surveys[node]) }) {
			nodes, zoneCount = append(nodes, members...), zoneCount+1
		}
	}
	if zoneCount < minZoneCount {
		return nil
	}
	return e.mergeSurveys(now, nodes)
}

// mayAwaitBootstrap reports whether node, of this region, has no rows and has never answered. The nodes of an added replica set get their
// first checkpoint only after the copy, so that must not wait for them.
func (e *Endpoint) mayAwaitBootstrap(now txn.Time, node txn.NodeID) bool {
	index := e.Topology.GetLocation(node).Index
	if index == 0 || e.coordinator.surveys[node] != nil || !now.HasElapsed(e.coordinator.startedAt, bootstrapTimeout) {
		return false
	}
	state := e.GetBucketMaps().GetState(e.region)
	return !state.Owners.HasSet(index) && !state.Origin.HasSet(index) && !state.Target.HasSet(index)
}

// selectPlan returns nil if no zone can supply an awaited home yet. It prefers one round for all of them.
// With nil, isDependent is set if an awaited home shares an unfinished transaction with this region's home.
func (e *Endpoint) selectPlan(now txn.Time) (selected *plan, isDependent bool) {
	own := e.surveyOwnRegion(now, func(*survey) bool { return true })
	if own == nil {
		return nil, false
	}
	seeds := []txn.HomeSet{e.GetAwaitedHomes(), e.detached}
	for home := range e.GetAwaitedHomes().All() {
		seeds = append(seeds, txn.NewHomeSet(home))
	}
	var zones [][]txn.NodeID
	for region := range e.Topology.GetRegions().Without(e.region).All() {
		for zone := range placement.ZonesPerRegion {
			zones = append(zones, e.Topology.ListZoneNodes(region, zone))
		}
	}
	// A source that failed is unlikely to be the next one.
	e.Random.Shuffle(len(zones), func(i, j int) { zones[i], zones[j] = zones[j], zones[i] })
	for _, seed := range seeds {
		for _, zone := range zones {
			if source := e.mergeSurveys(now, zone); source != nil && seed != 0 {
				homes := findClosure(seed|own.detached, own, source)
				// A transaction of the own home may be waiting for the replay of a home that has yet to install it.
				// Detaching that home would hold it back, and with it every copy that the source needs from here.
				replaying := homes &^ own.getAwaitedHomes()
				if homes.Contains(e.region) || replaying&own.homes[e.region].pendingLinks != 0 {
					isDependent = true
				} else if canSupply(homes, own, source) && !e.isContended(now, replaying, e.Topology.GetLocation(zone[0]).Region) {
					return &plan{homes: homes, source: zone, required: listRequiredSeals(homes, source)}, false
				}
			}
		}
	}
	return nil, isDependent
}

// findClosure adds to homes every home that one of them shares a transaction with which own has not finished.
func findClosure(homes txn.HomeSet, own, source *groupSurvey) txn.HomeSet {
	for previous := txn.HomeSet(0); homes != previous; {
		previous = homes
		for home := range previous.All() {
			homes |= own.homes[home].pendingLinks
			for other, shared := range source.homes[home].links.shared {
				if own.lowestFrontiers[home].Less(shared) {
					homes = homes.With(txn.Home(other))
				}
			}
		}
	}
	return homes
}

// canSupply reports whether source has each of homes beyond its gap, or has it no older than own does.
func canSupply(homes txn.HomeSet, own, source *groupSurvey) bool {
	for home := range homes.All() {
		frontier, local := source.lowestFrontiers[home], &own.homes[home]
		if frontier.Time.Add(sealLead) < local.frontier.Time || frontier.Time < local.gapTime.Add(batchlog.GapMargin) {
			return false
		}
	}
	return homes&source.importing == 0
}

func listRequiredSeals(homes txn.HomeSet, source *groupSurvey) []txn.Seal {
	required := make([]txn.Seal, len(source.homes))
	for home := range homes.All() {
		for other, shared := range source.homes[home].links.shared {
			if !homes.Contains(txn.Home(other)) {
				required[home] = txn.MaxSeal(required[home], shared)
			}
		}
	}
	return required
}

// selectSeals returns, by home, the seal of its copy. The homes that advance at the source share one in the
// near future. The others are taken where they have stopped.
func selectSeals(homes txn.HomeSet, source *groupSurvey, sourceRegion txn.Home) []txn.Seal {
	current := source.homes[sourceRegion].frontier
	future := shard.GetWindowEnd(txn.Seal{Era: current.Era, Time: current.Time.Add(sealLead)})
	seals := make([]txn.Seal, len(source.homes))
	for home := range homes.All() {
		if seals[home] = source.homes[home].frontier; current.Time.Sub(seals[home].Time) <= maxAdvancingLag {
			seals[home] = future
		}
	}
	return seals
}

// isConsistent reports whether each transaction in the copy of home is also in the copies of its other
// homes, or is finished in this region.
func (p *plan) isConsistent(home txn.Home, copied links, seals []txn.Seal) bool {
	for other, shared := range copied.shared {
		if p.homes.Contains(txn.Home(other)) {
			if seals[other].Less(seals[home]) && seals[other].Less(shared) {
				return false
			}
		} else if p.required[home].Less(shared) {
			return false
		}
	}
	return true
}
