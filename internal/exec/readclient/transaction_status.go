package readclient

import (
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/txnstatus"
)

// RequestStatus asks the node that keeps the outcome of ticket in each zone of region, which
// may be another than this node's. It passes each answer to receive, until the caller calls stop.
func (c *Client) RequestStatus(ticket *txnstatus.Ticket, region txn.Home, maps *placement.BucketMaps, receive func(txnstatus.Answer)) (stop func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastStatusID++
	id := c.lastStatusID
	c.statusRequests[id] = receive
	for zone := range placement.ZonesPerRegion {
		owner := maps.GetZoneMap(c.topology.ListZoneNodes(region, zone)[0], maps.GetState(region).SwitchEra).GetOwner(ticket.GetBucket())
		c.send(txnstatus.NewRequest(owner, id, ticket))
	}
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.statusRequests, id)
	}
}

func (c *Client) receiveStatusLocked(m message.Message) error {
	id, answer, err := txnstatus.DecodeReply(m)
	if receive := c.statusRequests[id]; receive != nil && err == nil {
		receive(answer)
	}
	return err
}
