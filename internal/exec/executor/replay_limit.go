package executor

import (
	"fmt"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/sequencer"
)

// While this region's copy of a home is stalled, that home's log may drop all but an excerpt of what the region
// lacks. A transaction with a third region could then depend, through that region's rows, on a dropped batch, and
// would stay pending forever. So such transactions stop before the excerpt ends, unless the third region
// confirms that it is too far behind the stalled home to commit with it, as it is during a cut.

const (
	frontiersRequestInterval = 500 * time.Millisecond
	// The third region's lag must be half of this region's, within these bounds. The excess over
	// sequencer.MaxReplayLag allows for what it replays before its next reply.
	minConfirmedLag = sequencer.MaxReplayLag + time.Second
	maxConfirmedLag = 30 * time.Second
	// excerptMargin is the end of an excerpt, which is left for the batches that certify the records before it.
	excerptMargin = time.Second
	// minBlockingLag exceeds the distance from an ordinary record in flight to the frontiers of its homes.
	minBlockingLag = time.Second
)

// frontiersExchange holds what other regions have replied.
type frontiersExchange struct {
	*nodeContext
	timer periodicTimer
	// frontiers holds, by region and home, the highest time that a node of the region has replied, or nil. Home world never replies.
	frontiers [txn.Global][]txn.Time
}

// listLaggingHomes returns the homes whose frontier is too old for a fragment at now.
func listLaggingHomes(now txn.Time, frontiers []txn.Time) (homes txn.HomeSet) {
	for home, frontier := range frontiers {
		if now.Sub(frontier) > sequencer.MaxReplayLag {
			homes = homes.With(txn.Home(home))
		}
	}
	return homes
}

// findReplayLimit returns the time through which the log of home keeps the batches that region lacks.
func (x *frontiersExchange) findReplayLimit(home, region txn.Home) txn.Time {
	limit := txn.NoDeadline
	for _, f := range x.followers.byHome[home] {
		limit = min(limit, f.excerptEnds[region])
	}
	return limit.Add(-excerptMargin)
}

// getPartnerHomes returns the other homes that may commit with each other. A region outside the view commits with none.
func (x *frontiersExchange) getPartnerHomes() txn.HomeSet {
	return x.GetNewestView().Members.With(x.config.Topology.GetWorld()).Without(x.location.Region)
}

// findCommonLimit returns sequencer.ReplayProgress.CommonLimit.
func (x *frontiersExchange) findCommonLimit() txn.Time {
	limit := txn.NoDeadline
	for home := range x.getPartnerHomes().All() {
		for member := range x.GetNewestView().Members.All() {
			limit = min(limit, x.findReplayLimit(home, member))
		}
	}
	return limit
}

// limitFrontiers returns the time of each home's frontier, lowered so that no fragment within sequencer.MaxReplayLag
// of it depends on a batch that this region may lose. It requests the replies that later calls need.
func (x *frontiersExchange) limitFrontiers(now txn.Time) []txn.Time {
	// A fragment may depend on the records of a home up to sequencer.MaxReplayLag above its element of safeTimes.
	var frontiers, safeTimes []txn.Time
	for home := range x.config.Topology.GetHomes().All() {
		safeTime := x.findReplayLimit(home, x.location.Region).Add(-sequencer.MaxReplayLag)
		frontiers, safeTimes = append(frontiers, min(x.shards.GetFrontier(home).Time, safeTime)), append(safeTimes, safeTime)
	}
	if lagging := listLaggingHomes(now, frontiers); lagging&x.getPartnerHomes() != 0 {
		x.requestFrontiers(now, lagging)
		x.limitToReplayableRecords(safeTimes)
	}
	x.propagateSafeTimes(safeTimes)
	for home := range frontiers {
		frontiers[home] = min(frontiers[home], safeTimes[home])
	}
	return frontiers
}

// limitToReplayableRecords lowers the safe time of each home whose log has a pending record that may lie beyond the excerpt of another of its homes.
func (x *frontiersExchange) limitToReplayableRecords(safeTimes []txn.Time) {
	maxLag := batchlog.ExcerptDuration
	for home := range x.getPartnerHomes().All() {
		maxLag = min(maxLag, x.findReplayLimit(home, x.location.Region).Sub(x.shards.GetFrontier(home).Time))
	}
	blockedTimes, _ := x.shards.ListBlockedTimes(max(maxLag, minBlockingLag))
	for home, blockedTime := range blockedTimes {
		safeTimes[home] = min(safeTimes[home], blockedTime.Add(-sequencer.MaxReplayLag))
	}
}

// propagateSafeTimes lowers the safe time of each home to that of every home on which its records may depend.
func (x *frontiersExchange) propagateSafeTimes(safeTimes []txn.Time) {
	partners := x.getPartnerHomes()
	for isChanged := true; isChanged; {
		isChanged = false
		for home := range partners.All() {
			for source := range partners.All() {
				limit := max(safeTimes[source], x.findConfirmedTime(home, source, x.shards.GetFrontier(source).Time))
				if limit < safeTimes[home] {
					safeTimes[home], isChanged = limit, true
				}
			}
		}
	}
}

// requestFrontiers asks the regions outside lagging for their frontiers.
func (x *frontiersExchange) requestFrontiers(now txn.Time, lagging txn.HomeSet) {
	if !x.timer.fire(now, frontiersRequestInterval) {
		return
	}
	for region := range (x.config.Topology.GetRegions().Without(x.location.Region) &^ lagging).All() {
		for _, node := range x.config.Topology.ListSequencers(txn.Stream{Home: region}) {
			x.config.Send(message.Message{To: node, Kind: message.FrontiersRequest})
		}
	}
}

// findConfirmedTime returns the time of the newest reply of region, if that could not commit with home then, or 0.
func (x *frontiersExchange) findConfirmedTime(region, home txn.Home, ownFrontier txn.Time) txn.Time {
	theirs := x.frontiers[region]
	if theirs == nil || theirs[region].Sub(theirs[home]) < min(max(theirs[region].Sub(ownFrontier)/2, minConfirmedLag), maxConfirmedLag) {
		return 0
	}
	return theirs[region]
}

func (x *frontiersExchange) serveFrontiersRequest(now txn.Time, from txn.NodeID) {
	var w codec.Writer
	for home := range x.config.Topology.GetHomes().All() {
		frontier := x.shards.GetFrontier(home).Time
		if x.shards.IsImporting(home) {
			// The end of the copy can make the home current at any moment.
			frontier = now
		}
		w.PutInt(int64(frontier))
	}
	x.config.Send(message.Message{To: from, Kind: message.FrontiersReply, Public: w})
}

func (x *frontiersExchange) receiveFrontiersReply(m message.Message) error {
	r, known := codec.NewReader(m.Public), &x.frontiers[x.config.Topology.GetLocation(m.From).Region]
	merged := make([]txn.Time, x.config.Topology.GetHomes().Count())
	copy(merged, *known)
	for home := range merged {
		merged[home] = max(merged[home], txn.Time(r.GetInt()))
	}
	if err := r.Finish(); err != nil {
		return fmt.Errorf("frontiers of %d homes: %w", len(merged), err)
	}
	*known = merged
	return nil
}
