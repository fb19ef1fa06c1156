package logserver

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/commit"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// A fence waits for an election in the global log if the cut-off region led it, and a transaction waits
// for one in home world. These values keep such an election short. A replica extends them for a round trip to a quorum of up to
// twice fencingTiming.MaxElectionTimeout.
var fencingTiming = raftlog.Timing{
	HeartbeatInterval:  100 * time.Millisecond,
	MinElectionTimeout: 800 * time.Millisecond, MaxElectionTimeout: time.Second,
}

const (
	fencingQuorumTimeout = 600 * time.Millisecond
	// regionalQuorumTimeout leaves time for an election before the gateways refuse the home.
	regionalQuorumTimeout = 800 * time.Millisecond
	// steadyTimeoutReduction halves the writes that wait for a home log's election. They commit in one burst, which delays reads too.
	steadyTimeoutReduction = 150 * time.Millisecond
	// regionCampaignStagger separates the regions' campaigns by more than those of all zones plus a one-way delay.
	// A split vote would double the wait.
	regionCampaignStagger = 400 * time.Millisecond
	// zoneCampaignStagger separates the campaigns within a region by more than a sync, and the first one from the
	// end of the other voters' leases. No multiple is near the heartbeat interval, by which a lost heartbeat shifts a timer.
	zoneCampaignStagger = 65 * time.Millisecond
)

// setCrossRegionTiming configures the timers of the cross-region group of stream on the node at location.
func setCrossRegionTiming(group *raftlog.GroupConfig, topology *placement.Topology, stream txn.Stream, location placement.Location) {
	regionCount := topology.GetRegions().Count()
	switch {
	case stream == txn.GlobalStream && regionCount <= commit.MinMemberCount:
		group.Timing = crossRegionTiming
		return
	case regionCount == 1:
		group.Timing = regionalTiming
		return
	}
	group.Timing, group.QuorumTimeout = fencingTiming, fencingQuorumTimeout
	// The region after the last leader's campaigns first, and the leader's own campaigns last.
	group.GetCampaignDelay = func(lastLeader txn.NodeID) time.Duration {
		rank := (int(location.Region) + regionCount - 1 - int(topology.GetLocation(lastLeader).Region)) % regionCount
		return regionCampaignStagger*time.Duration(rank) + zoneCampaignStagger*time.Duration(location.Zone+1)
	}
}

// newRegionalCampaignDelay lets the zone after the last leader's campaign first, once the other follower's lease has ended.
// Jitter up to the maximum election timeout would stall the writes for up to 200 ms longer.
func newRegionalCampaignDelay(topology *placement.Topology, self txn.NodeID) func(lastLeader txn.NodeID) time.Duration {
	return func(lastLeader txn.NodeID) time.Duration {
		rank := (topology.GetLocation(self).Zone + placement.ZonesPerRegion - 1 - topology.GetLocation(lastLeader).Zone) % placement.ZonesPerRegion
		return zoneCampaignStagger/3 + zoneCampaignStagger*time.Duration(rank)
	}
}
