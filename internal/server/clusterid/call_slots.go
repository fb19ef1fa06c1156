package clusterid

import "time"

const (
	// At a first start, all nodes call each other. They share this many slots, which limits only clusters of more than 64 nodes.
	clusterCallSlotCount = 4096
	// maxCallSlotTime bounds the time for which a silent peer delays the calls to the others of its zone.
	maxCallSlotTime = callTimeout / 2
)

type zoneKey struct{ region, zone string }

// callSlots bounds the concurrent calls to each zone. So a zone or region that is cut off delays no call to another.
type callSlots map[zoneKey]chan struct{}

func newCallSlots(peers []Peer) callSlots {
	slots := callSlots{}
	for _, peer := range peers {
		slots[zoneKey{peer.Region, peer.Zone}] = nil
	}
	for zone := range slots {
		slots[zone] = make(chan struct{}, max(1, clusterCallSlotCount/(len(peers)+1)/len(slots)))
	}
	return slots
}

func (s callSlots) acquire(peer Peer) (release func()) {
	slots := s[zoneKey{peer.Region, peer.Zone}]
	slots <- struct{}{}
	expiry := time.AfterFunc(maxCallSlotTime, func() { <-slots })
	return func() {
		if expiry.Stop() {
			<-slots
		}
	}
}
