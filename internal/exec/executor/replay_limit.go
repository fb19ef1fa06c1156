package executor

import (
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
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
)

// frontiersExchange holds what other regions have replied.
type frontiersExchange struct {
	timer periodicTimer
	// frontiers holds, by region and home, the highest time that a node of the region has replied, or nil.
	frontiers [txn.MaxRegionCount][]txn.Time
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

// limitFrontiers returns the time of each home's frontier, lowered to that through which its log depends on no
// batch that this region may lose. It requests the replies that later calls need.
func (x *Executor) limitFrontiers(now txn.Time) []txn.Time {
	topology, exchange := x.config.Topology, &x.backlog.exchange
	var frontiers []txn.Time
	for home := range topology.GetHomes().All() {
		frontiers = append(frontiers, x.shards.GetFrontier(home).Time)
	}
	limited, lagging := slices.Clone(frontiers), listLaggingHomes(now, frontiers)
	members, world := x.GetNewestView().Members, topology.GetWorld()
	for member := range members.All() {
		// When a cut without a majority heals, home world resumes before a gap is known.
		limited[world] = min(limited[world], frontiers[member].Add(sequencer.MaxReplayLag))
	}
	// A region outside the view commits with no other.
	stalled := lagging & members.With(world).Without(x.location.Region)
	if stalled == 0 {
		return limited
	}
	shouldRequest := exchange.timer.fire(now, frontiersRequestInterval)
	for region := range (topology.GetRegions().Without(x.location.Region) &^ lagging).All() {
		for home := range stalled.All() {
			limit := max(frontiers[home].Add(sequencer.MaxReplayLag), exchange.findConfirmedTime(region, home, frontiers[home]))
			limited[region] = min(limited[region], limit)
		}
		if shouldRequest {
			for _, node := range topology.ListSequencers(txn.Stream{Home: region}) {
				x.config.Send(message.Message{To: node, Kind: message.FrontiersRequest})
			}
		}
	}
	return limited
}

// findConfirmedTime returns the time of the newest reply of region, if that could not commit with home then, or 0.
func (e *frontiersExchange) findConfirmedTime(region, home txn.Home, ownFrontier txn.Time) txn.Time {
	theirs := e.frontiers[region]
	if theirs == nil || theirs[region].Sub(theirs[home]) < min(max(theirs[region].Sub(ownFrontier)/2, minConfirmedLag), maxConfirmedLag) {
		return 0
	}
	return theirs[region]
}

func (x *Executor) serveFrontiersRequest(now txn.Time, from txn.NodeID) {
	if !x.IsCaughtUp() {
		return
	}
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

func (x *Executor) receiveFrontiersReply(m message.Message) error {
	r, known := codec.NewReader(m.Public), &x.backlog.exchange.frontiers[x.config.Topology.GetLocation(m.From).Region]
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
