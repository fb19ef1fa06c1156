package executor

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// An era that is opened just as its leader's links become slow commits after its start. If each home entered it on
// learning of it, the fragments in flight would name the era before and be dropped. So each node postpones such an
// era. To other nodes that looks like learning of it later, so no result depends on it.

const (
	// lateEraDelay covers the positions that gateways have already reserved.
	lateEraDelay = 150 * time.Millisecond
	// lateEraSkew is how much longer the homes wait, for the gateways of regions that learn of the era later. That
	// includes the 50 ms between a mirror's probes of its own voter.
	lateEraSkew = 120 * time.Millisecond
	// lateEraWindow is how long after the first of a series of late eras another is postponed. In a lasting
	// series that would only add to the lag.
	lateEraWindow = 2 * time.Second
)

type lateEraState struct {
	// postponed holds eras, each with the time from which this node's gateway reserves positions in it. It is
	// replaced on change, because logStatus shares it.
	postponed []txn.Seal
	// wasOnTime is set if the newest era arrived before its start.
	wasOnTime bool
	// lateSince is when the newest series of late eras began.
	lateSince txn.Time
}

// observeEra postpones the era with start if it is late.
func (s *lateEraState) observeEra(now txn.Time, start txn.Seal, mayPostpone bool) {
	isLate := start.Time < now
	if isLate && s.wasOnTime {
		s.lateSince = now
	}
	if isLate && mayPostpone && !now.HasElapsed(s.lateSince, lateEraWindow) {
		s.postponed = append(slices.Clip(s.postponed), txn.Seal{Era: start.Era, Time: now.Add(lateEraDelay)})
	}
	s.wasOnTime = !isLate
}

// postponeStarts applies the postponement to the schedule of the home logs.
func (s *lateEraState) postponeStarts(starts []txn.Seal) []txn.Seal {
	for i := range starts {
		for _, postponed := range s.postponed {
			if starts[i].Era >= postponed.Era {
				starts[i].Time = max(starts[i].Time, postponed.Time.Add(lateEraSkew))
			}
		}
	}
	return starts
}

// tryEndPostponement ends the postponements of the eras that a home has entered, and all if the clock has stepped back.
func (s *logSubscriber) tryEndPostponement(now txn.Time) bool {
	state := &s.lateEra
	hasEnded := func(postponed txn.Seal) bool {
		return postponed.Time.Sub(now) > lateEraDelay || postponed.Era <= s.findEnteredEra()
	}
	if !slices.ContainsFunc(state.postponed, hasEnded) {
		return false
	}
	state.postponed = slices.DeleteFunc(slices.Clone(state.postponed), hasEnded)
	return true
}

// findEnteredEra returns the highest era of the home logs. Where at least two regions postpone an era together, it
// ignores the logs that are led in the region of the global log's leader, which may have learned of the era on time.
func (s *logSubscriber) findEnteredEra() (era txn.Era) {
	topology := s.config.Topology
	leaderRegion := topology.GetLocation(s.followers.find(txn.GlobalStream).leader).Region
	ignoresLeaderRegion := leaderRegion != s.location.Region && topology.GetRegions().Count() > 2
	for _, f := range s.followers.all {
		if f.stream.Home != txn.Global && f.leader != 0 && (!ignoresLeaderRegion || topology.GetLocation(f.leader).Region != leaderRegion) {
			era = max(era, f.seal.Era)
		}
	}
	return era
}
