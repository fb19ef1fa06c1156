package executor

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A node that is about to stop tells its region, which turns to its replicas while it still answers. So
// nobody waits for a timeout. A notice changes only whom a node asks, and its effect ends by itself.

// departureInterval is below the intervals at which nodes probe a peer that they have left.
const departureInterval = 40 * time.Millisecond

type departureState struct {
	isAnnounced bool
	timer       periodicTimer
}

// AnnounceDeparture makes the node repeat its notice until it stops.
func (x *Executor) AnnounceDeparture() { x.departure.isAnnounced = true }

func (x *Executor) tickDeparture(now txn.Time) {
	if !x.departure.isAnnounced || !x.departure.timer.fire(now, departureInterval) {
		return
	}
	for _, node := range x.config.Topology.ListRegionNodes(x.location.Region) {
		if node != x.config.Self {
			x.config.Send(message.Message{To: node, Kind: message.Departure})
		}
	}
}

func (x *Executor) receiveDeparture(now txn.Time, from txn.NodeID) {
	if !x.isOwnRegion(from) || x.departure.isAnnounced {
		return
	}
	x.config.Reads.AvoidNode(now, from)
	x.avoidPeer(now, from)
}
