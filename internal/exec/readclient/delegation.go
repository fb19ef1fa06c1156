package readclient

import (
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// In a zone with more than maxDirectNodeCount nodes, each group of at most maxGroupSize gateways gets its
	// read indexes through one of them. That adds a round trip inside the zone, but a log's leader could not
	// answer hundreds of rounds a second from every node of a large region (journal/scale-out.md).
	maxDirectNodeCount = 6
	maxGroupSize       = 8
	// delegateTimeout is how long the delegate may be silent before every round also asks the logs itself.
	delegateTimeout = 100 * time.Millisecond
)

// delegation is a gateway's link to the node that runs its read index rounds.
type delegation struct {
	// node is 0 if this gateway asks the logs itself.
	node txn.NodeID
	// awaitedSince is the time of the first request after the last reply, or 0.
	awaitedSince txn.Time
}

// selectDelegate returns the last node of the group of self, because the first nodes of a zone hold the
// logs. It returns 0 if self asks the logs itself.
func selectDelegate(topology *placement.Topology, self txn.NodeID) txn.NodeID {
	location := topology.GetLocation(self)
	zone := topology.ListZoneNodes(location.Region, location.Zone)
	if location.Index >= len(zone) {
		return 0
	}
	groupCount := (len(zone) + maxGroupSize - 1) / maxGroupSize
	if delegate := zone[len(zone)-1-(len(zone)-1-location.Index)%groupCount]; len(zone) > maxDirectNodeCount && delegate != self {
		return delegate
	}
	return 0
}

// tryDelegateLocked sends round to the delegate, if there is one, and reports whether a reply is likely.
func (c *Client) tryDelegateLocked(now txn.Time, round *indexRound) bool {
	d := &c.delegation
	if d.node == 0 {
		return false
	}
	w := make(codec.Writer, 0, 16)
	w.PutUint(round.number)
	w.PutUint(uint64(round.homes))
	c.outgoing = append(c.outgoing, message.Message{To: d.node, Kind: message.DelegatedIndexRequest, Public: w})
	if round.sentAt = now; d.awaitedSince == 0 {
		d.awaitedSince = now
	}
	return c.isDelegateResponsiveLocked(now)
}

func (c *Client) isDelegateResponsiveLocked(now txn.Time) bool {
	d := &c.delegation
	return d.node != 0 && !c.peers[d.node].isAvoided() && (d.awaitedSince == 0 || !now.HasElapsed(d.awaitedSince, delegateTimeout))
}

// getRetryIntervalLocked returns how long a round waits before it asks all zones. If a delegate that is merely
// busy caused that, the logs would get the most requests when the region has the least capacity.
func (c *Client) getRetryIntervalLocked(now txn.Time) time.Duration {
	if c.isDelegateResponsiveLocked(now) {
		return delegateTimeout
	}
	return indexRetryInterval
}

// serveDelegatedRequestLocked answers with the index of a round that starts after m has arrived.
func (c *Client) serveDelegatedRequestLocked(now txn.Time, m message.Message) error {
	r := codec.NewReader(m.Public)
	number, homes := r.GetUint(), txn.HomeSet(r.GetUint())
	if homes == 0 || homes&^c.topology.GetHomes() != 0 || selectDelegate(c.topology, m.From) != m.To {
		r.Fail()
	}
	if err := r.Finish(); err != nil {
		return err
	}
	sender := m.From
	c.requestIndexLocked(now, c.TakeMark(), homes, func(index ReadIndex) {
		if index == nil {
			return
		}
		w := make(codec.Writer, 0, 16+12*len(index))
		w.PutUint(number)
		codec.PutList(&w, index, txn.Seal.Encode)
		c.outgoing = append(c.outgoing, message.Message{To: sender, Kind: message.DelegatedIndexReply, Public: w})
	})
	return nil
}

func (c *Client) receiveDelegatedIndexLocked(now txn.Time, m message.Message) error {
	reader := codec.NewReader(m.Public)
	number, index := reader.GetUint(), codec.GetList(&reader, txn.DecodeSeal)
	if err := reader.Finish(); err != nil {
		return err
	}
	if m.From != c.delegation.node || len(index) != c.topology.GetHomes().Count() {
		return fmt.Errorf("node %d sent an index of %d homes, expected %d from node %d", m.From, len(index), c.topology.GetHomes().Count(), c.delegation.node)
	}
	c.delegation.awaitedSince = 0
	for kind := range c.rounds {
		r := &c.rounds[kind]
		if i := slices.IndexFunc(r.open, func(round *indexRound) bool { return round.number == number }); i >= 0 {
			c.publishIndexLocked(now, r, r.open[i], index)
		}
	}
	return nil
}
