package confirmation

import (
	"cmp"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/latency"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// DefaultRelayRate is the records a second, in the whole region, from which they pass the gates of other nodes than the leader's.
	// That costs a hop, but leaves the leader's node no work for the confirmation, and few sockets to read.
	DefaultRelayRate = 5000
	// rateWindow is the time over which a gateway counts its records.
	rateWindow = 100 * time.Millisecond
	// relayLifetime is how long a gateway keeps relaying after such a window. An overloaded one alternates between stalls and bursts.
	relayLifetime = 10 * time.Second
	// maxGroupSize bounds the gateways that share a gate.
	maxGroupSize = 5
	// rotationLifetime is how long a gateway keeps away from a gate that has lost a record.
	rotationLifetime = 10 * time.Second
	// minSuspectAge is the time without an outcome from which a record makes its gate a suspect.
	minSuspectAge = 4 * latency.OutlierMargin
)

// Prober has the methods of readclient.Client that a Selector uses.
type Prober interface {
	IsAvoided(node txn.NodeID) bool
	SuspectNode(now txn.Time, node txn.NodeID, awaitedSince txn.Time)
}

// Selector chooses the gates for the records of one gateway. Any choice is safe. Its methods are safe for concurrent use.
type Selector struct {
	Self     txn.NodeID
	Topology *placement.Topology
	Prober   Prober
	// RelayRate replaces DefaultRelayRate unless it is 0.
	RelayRate int

	mutex sync.Mutex
	// recordCount counts the records since windowStart. busyAt is when a window last had this gateway's share of RelayRate.
	windowStart, busyAt txn.Time
	recordCount         int
	// rotation is the number of gates to skip, since rotatedAt.
	rotation  int
	rotatedAt txn.Time
}

// SelectNode returns the node whose gate gets the next record for leader.
func (s *Selector) SelectNode(now txn.Time, leader txn.NodeID) txn.NodeID {
	own, leaderZone := s.Topology.GetLocation(s.Self), s.Topology.GetLocation(leader).Zone
	zoneSize := len(s.Topology.ListZoneNodes(own.Region, own.Zone))
	isRelaying, rotation := s.countRecord(now, zoneSize*placement.ZonesPerRegion)
	if !isRelaying || zoneSize == 1 {
		return leader
	}
	// Both other zones share the leader's. Its first nodes hold the logs, and its last ones run the rounds for read indexes.
	groupCount, distance := (zoneSize+maxGroupSize-1)/maxGroupSize, (own.Zone-leaderZone+placement.ZonesPerRegion)%placement.ZonesPerRegion
	slot := max(distance-1, 0)*groupCount + own.Index%groupCount + rotation
	for zoneOffset := range placement.ZonesPerRegion {
		zone := (leaderZone + zoneOffset) % placement.ZonesPerRegion
		if zone == own.Zone {
			continue // a gate asks the owners of its zone, and these have served the rows
		}
		nodes := s.Topology.ListZoneNodes(own.Region, zone)
		for offset := range nodes {
			if node := nodes[(len(nodes)*2/3+len(nodes)-(slot+offset)%len(nodes))%len(nodes)]; node != leader && !s.Prober.IsAvoided(node) {
				return node
			}
		}
	}
	return leader
}

// countRecord takes this gateway to be typical of gatewayCount. So those that use the leader's gate stay below RelayRate together.
func (s *Selector) countRecord(now txn.Time, gatewayCount int) (isRelaying bool, rotation int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if now.HasElapsed(s.windowStart, rateWindow) {
		s.windowStart, s.recordCount = now, 0
	}
	if s.recordCount++; float64(s.recordCount*gatewayCount) >= float64(cmp.Or(s.RelayRate, DefaultRelayRate))*rateWindow.Seconds() {
		s.busyAt = now
	}
	if now.HasElapsed(s.rotatedAt, rotationLifetime) {
		s.rotation = 0
	}
	return s.busyAt != 0 && !now.HasElapsed(s.busyAt, relayLifetime), s.rotation
}

// CheckGate takes the oldest record that no batch has shown, which was sent through node at sentAt. It reports whether that node is
// down or slow, so that its records should pass another gate. It may send messages.
func (s *Selector) CheckGate(now txn.Time, node txn.NodeID, sentAt txn.Time) (isAvoided bool) {
	if now.HasElapsed(sentAt, minSuspectAge) {
		s.Prober.SuspectNode(now, node, sentAt)
	}
	return s.Prober.IsAvoided(node)
}

// ReportLoss takes a record that was sent at sentAt through another node than the leader, and that no batch has shown in time.
// That node may answer probes without reaching the leader.
func (s *Selector) ReportLoss(now, sentAt txn.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if sentAt >= s.rotatedAt {
		s.rotation, s.rotatedAt = s.rotation+1, now
	}
}
