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
	lateEraDelay = 200 * time.Millisecond
	// lateEraSkew is how much longer the homes wait, for the gateways of regions that learn of the era later.
	lateEraSkew = 70 * time.Millisecond
	// lateEraWindow is how long after the first of a series of late eras another is postponed. In a lasting
	// series that would only add to the lag.
	lateEraWindow = 2 * time.Second
)

type lateEraState struct {
	// postponed is an era, and the time from which this node's gateway reserves positions in it. It is zero for none.
	postponed txn.Seal
	// wasOnTime is set if the newest era arrived before its start.
	wasOnTime bool
	// lateSince is when the newest series of late eras began.
	lateSince txn.Time
}

// observeEra postpones the era with start if it is late, unless an earlier era is still postponed.
func (s *lateEraState) observeEra(now txn.Time, start txn.Seal, mayPostpone bool) {
	isLate := start.Time < now
	if isLate && s.wasOnTime {
		s.lateSince = now
	}
	if isLate && mayPostpone && s.postponed.Era == 0 && !now.HasElapsed(s.lateSince, lateEraWindow) {
		s.postponed = txn.Seal{Era: start.Era, Time: now.Add(lateEraDelay)}
	}
	s.wasOnTime = !isLate
}

// postponeStarts applies the postponement to the schedule of the home logs.
func (s *lateEraState) postponeStarts(starts []txn.Seal) []txn.Seal {
	for i, start := range starts {
		if s.postponed.Era != 0 && start.Era >= s.postponed.Era {
			starts[i].Time = max(start.Time, s.postponed.Time.Add(lateEraSkew))
		}
	}
	return starts
}

// tryEndPostponement ends the postponement if a home has entered the era, or the clock has stepped back.
func (x *Executor) tryEndPostponement(now txn.Time) bool {
	postponed := x.followers.lateEra.postponed
	hasEntered := func(f *follower) bool { return f.stream.Home != txn.Global && f.seal.Era >= postponed.Era }
	if postponed.Era == 0 || postponed.Time.Sub(now) <= lateEraDelay && !slices.ContainsFunc(x.followers.all, hasEntered) {
		return false
	}
	x.followers.lateEra.postponed = txn.Seal{}
	return true
}
