// Package relay sends small messages around a cut link between two regions, through one node of a
// third, and likewise around one between two zones or two nodes. A mirror's batches take only the detour around
// a cut between nodes, since they can be fetched from any region. A personal section takes only a detour inside its region.
package relay

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// TickInterval is how often Tick must be called.
	TickInterval = 200 * time.Millisecond
	// maxUnansweredCount is the number of pings without a reply above which a link counts as cut. Pings
	// go to the zones in turn, so one live zone keeps the link up. Counting pings instead of time keeps a
	// stall of this process from cutting every link.
	maxUnansweredCount = placement.ZonesPerRegion
)

// link is what this node knows of its direct path to another region or zone.
type link struct {
	unansweredCount int
	// peer sent the last reply, which took roundTrip. It is 0 before the first.
	peer      txn.NodeID
	roundTrip time.Duration
	// peerRoundTrips holds peer's round trip to each region, or 0 where its own link is down.
	peerRoundTrips []time.Duration
}

func (l *link) isCut() bool { return l.unansweredCount > maxUnansweredCount }

func (l *link) isUp() bool { return l.peer != 0 && !l.isCut() }

// Router stands between a node and its transport. It has no goroutines or clock of its own, and is
// safe for concurrent use.
type Router struct {
	self     txn.NodeID
	location placement.Location
	topology *placement.Topology
	send     message.Sender
	reports  *reportAggregation

	mutex     sync.Mutex
	links     []link                         // by region
	zoneLinks [placement.ZonesPerRegion]link // by zone of this node's region
	nodePaths []nodePath                     // by node ID
	tickCount int
}

// NewRouter returns the router of node self, which sends through send.
func NewRouter(self txn.NodeID, topology *placement.Topology, send message.Sender) *Router {
	return &Router{
		self: self, location: topology.GetLocation(self), topology: topology, send: send, reports: newReportAggregation(self, topology),
		links: make([]link, topology.GetRegions().Count()), nodePaths: make([]nodePath, topology.GetMaxNodeID()+1),
	}
}

// canDetour reports whether messages of kind may take a detour. The global log's Raft messages need
// none between regions, because its leader keeps a quorum without one region.
func canDetour(kind message.Kind) bool {
	switch kind {
	case message.Submit, message.SubmitWithCopies, message.Certify, message.Progress, message.ClockProbe, message.ClockReply, message.RegionObservation,
		message.FrontiersRequest, message.FrontiersReply, message.Reservation, message.ValuesTooLarge, message.ZoneClockProbe, message.ZoneClockReply,
		message.ErasurePrepareRequest, message.ErasureRecordRequest, message.ErasureRecordReply, message.TransactionStatusRequest, message.TransactionStatusReply,
		message.KeyRequest, message.KeyReply:
		return true
	default:
		return false
	}
}

// canDetourInRegion reports whether a message of kind may take a detour because both its ends are in this region. A purge
// is confirmed only once every log replica of the region has reached the erasure.
func (r *Router) canDetourInRegion(kind message.Kind, from, to txn.NodeID) bool {
	isRegionalKind := kind == message.Raft || kind == message.PurgeReport || kind == message.ReferenceQuery || kind == message.ReferenceReply ||
		kind.IsForRowLocks() && clusterversion.GetActive() >= 5
	return isRegionalKind && r.isInRegion(from) && r.isInRegion(to)
}

// isMirrorKind reports whether messages of kind between two regions belong to a mirror's subscription. Only the leader
// of a mirror fetches, and it stays the leader if its zone loses only its wide-area links.
func isMirrorKind(kind message.Kind) bool {
	return kind == message.Subscribe || kind == message.MirrorBatches
}

// Send is a message.Sender that takes a detour while the direct link is cut and another path is up.
// In a large region it aggregates the periodic reports.
func (r *Router) Send(m message.Message) {
	if !r.reports.tryBundle(m) {
		r.send(r.RouteMessage(m))
	}
}

// RouteMessage returns the message that Send passes to the transport for m.
func (r *Router) RouteMessage(m message.Message) message.Message {
	if (canDetour(m.Kind) || r.canDetourInRegion(m.Kind, r.self, m.To) || isMirrorKind(m.Kind) && !r.isInRegion(m.To)) && r.mayCarry(m, r.topology.GetLocation(m.To)) {
		return r.buildDetour(m, r.selectVia(m))
	}
	return r.buildDetour(m, r.selectDigestVia(m))
}

func isDigestKind(kind message.Kind) bool {
	return kind == message.DigestRequest || kind == message.DigestReply
}

// selectDigestVia returns the first node of a large zone that another region asks for its digests, or 0. That spares the other nodes a
// connection to every zone. Without its first node, a zone has no sum anyway.
func (r *Router) selectDigestVia(m message.Message) txn.NodeID {
	if !isDigestKind(m.Kind) || r.isInRegion(m.To) {
		return 0
	}
	asked := r.location
	if m.Kind == message.DigestRequest {
		asked = r.topology.GetLocation(m.To)
	}
	if nodes := r.topology.ListZoneNodes(asked.Region, asked.Zone); asked.Index > 0 && len(nodes) >= minAggregatedZoneSize {
		return nodes[0]
	}
	return 0
}

// buildDetour returns the message that takes m through via, or m if via is 0.
func (r *Router) buildDetour(m message.Message, via txn.NodeID) message.Message {
	if via == 0 {
		return m
	}
	w := make(codec.Writer, 0, 8+len(m.Public))
	w.PutUint(uint64(r.self))
	w.PutUint(uint64(m.To))
	w.PutByte(byte(m.Kind))
	return message.Message{To: via, Kind: message.Detour, Public: append(w, m.Public...), Personal: m.Personal}
}

func (r *Router) mayCarry(m message.Message, destination placement.Location) bool {
	return len(m.Personal) == 0 || destination.Region == r.location.Region
}

func (r *Router) isInRegion(node txn.NodeID) bool {
	return r.topology.GetLocation(node).Region == r.location.Region
}

// selectVia returns the node on the shortest detour for m, or 0 to send it directly.
func (r *Router) selectVia(m message.Message) txn.NodeID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if via := r.useNodePathLocked(m.To); via != 0 || isMirrorKind(m.Kind) {
		return via
	}
	destination := r.topology.GetLocation(m.To)
	if destination.Region == r.location.Region {
		return r.selectViaZoneLocked(destination.Zone)
	}
	return r.selectViaRegionLocked(destination.Region)
}

// selectViaZoneLocked keeps a gateway writing while it is cut from only the zone of its log's leader.
// The leader keeps its quorum through the third zone, so no election would help.
func (r *Router) selectViaZoneLocked(destination int) txn.NodeID {
	for i := range r.zoneLinks {
		if r.zoneLinks[destination].isCut() && r.zoneLinks[i].isUp() {
			return r.zoneLinks[i].peer
		}
	}
	return 0
}

func (r *Router) selectViaRegionLocked(destination txn.Home) (via txn.NodeID) {
	if !r.links[destination].isCut() {
		return 0
	}
	var shortest time.Duration
	for i := range r.links {
		if l := &r.links[i]; l.isUp() && l.peerRoundTrips[destination] > 0 {
			if total := l.roundTrip + l.peerRoundTrips[destination]; via == 0 || total < shortest {
				via, shortest = l.peer, total
			}
		}
	}
	return via
}

// Tick pings one node of each other zone of this region, and of each other region, and the nodes that are in use. It also sends the aggregated reports.
func (r *Router) Tick(now txn.Time) {
	var w codec.Writer
	w.PutInt(int64(now))
	for _, target := range r.selectPingTargets() {
		r.send(r.buildDetour(message.Message{To: target.to, Kind: message.LinkPing, Public: w}, target.via))
	}
	for _, m := range r.reports.tick(now) {
		r.send(m)
	}
}

// selectPingTargets counts a ping to each of its results as unanswered.
func (r *Router) selectPingTargets() (targets []pingRoute) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.tickCount++
	for zone := range r.zoneLinks {
		if nodes := r.topology.ListZoneNodes(r.location.Region, zone); zone != r.location.Zone {
			r.zoneLinks[zone].unansweredCount++
			targets = r.appendZonePingsLocked(targets, nodes, r.tickCount)
		}
	}
	// Two regions have no detour through a third.
	if len(r.links) < 3 {
		return r.appendNodePingsLocked(targets)
	}
	for region := range r.topology.GetRegions().Without(r.location.Region).All() {
		r.links[region].unansweredCount++
		nodes := r.topology.ListZoneNodes(region, (r.location.Zone+r.tickCount)%placement.ZonesPerRegion)
		targets = r.appendZonePingsLocked(targets, nodes, r.tickCount/placement.ZonesPerRegion)
	}
	return r.appendNodePingsLocked(targets)
}

// appendZonePingsLocked always pings the same one of a zone's nodes, which needs only one connection. While that does not answer,
// it also pings the others in turn.
func (r *Router) appendZonePingsLocked(targets []pingRoute, nodes []txn.NodeID, turn int) []pingRoute {
	usual := nodes[r.location.Index%len(nodes)]
	if len(nodes) > 1 && r.nodePaths[usual].unansweredSince != 0 {
		targets = r.appendDirectPingLocked(targets, nodes[(r.location.Index+1+turn%(len(nodes)-1))%len(nodes)])
	}
	return r.appendDirectPingLocked(targets, usual)
}

// IsRouterKind reports whether Receive handles kind.
func IsRouterKind(kind message.Kind) bool {
	return kind == message.LinkPing || kind == message.LinkPong || kind == message.Detour ||
		kind == message.ReportBundle || kind == message.ReportAggregate || kind == message.ReportRefusal
}

// Receive handles a message for which IsRouterKind. It passes a message that has completed its detour
// to deliver, as if it had come directly. An error means that m was malformed and is dropped.
func (r *Router) Receive(now txn.Time, m message.Message, deliver func(message.Message)) error {
	switch m.Kind {
	case message.LinkPing:
		r.answerPing(m)
		return nil
	case message.LinkPong:
		return r.receivePong(now, m)
	case message.Detour:
		return r.receiveDetour(m, deliver)
	default:
		reports, replies, err := r.reports.receive(now, m)
		for _, report := range reports {
			deliver(report)
		}
		for _, reply := range replies {
			r.send(reply)
		}
		return err
	}
}

func (r *Router) answerPing(ping message.Message) {
	var w codec.Writer
	r.mutex.Lock()
	codec.PutList(&w, r.links, func(l link, w *codec.Writer) {
		if !l.isUp() {
			l.roundTrip = 0
		}
		w.PutInt(l.roundTrip.Microseconds())
	})
	r.mutex.Unlock()
	r.send(message.Message{To: ping.From, Kind: message.LinkPong, Public: append(w, ping.Public...)})
}

func (r *Router) receivePong(now txn.Time, m message.Message) error {
	reader := codec.NewReader(m.Public)
	roundTrips := codec.GetList(&reader, func(r *codec.Reader) time.Duration { return time.Duration(r.GetInt()) * time.Microsecond })
	sentAt := txn.Time(reader.GetInt())
	if len(roundTrips) != len(r.links) {
		reader.Fail()
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.nodePaths[m.From].unansweredSince = 0
	if from := r.topology.GetLocation(m.From); from.Region == r.location.Region {
		r.zoneLinks[from.Zone] = link{peer: m.From}
	} else {
		r.links[from.Region] = link{peer: m.From, roundTrip: max(now.Sub(sentAt), time.Microsecond), peerRoundTrips: roundTrips}
	}
	return nil
}

func (r *Router) receiveDetour(m message.Message, deliver func(message.Message)) error {
	reader := codec.NewReader(m.Public)
	origin, destination, kind := reader.GetUint(), reader.GetUint(), message.Kind(reader.GetByte())
	maxID := uint64(r.topology.GetMaxNodeID())
	isRelayedKind := canDetour(kind) || isDigestKind(kind) || isMirrorKind(kind) || kind == message.LinkPing || kind == message.LinkPong
	switch {
	case reader.Err() != nil:
		return reader.Err()
	case max(origin, destination) > maxID || !r.topology.IsActive(txn.NodeID(origin)) || !r.topology.IsActive(txn.NodeID(destination)),
		!r.mayCarry(m, r.topology.GetLocation(txn.NodeID(destination))),
		!isRelayedKind && !r.canDetourInRegion(kind, txn.NodeID(origin), txn.NodeID(destination)):
		return fmt.Errorf("a message of kind %d from node %d to node %d cannot take a detour", kind, origin, destination)
	case txn.NodeID(destination) == r.self && r.isInRegion(txn.NodeID(origin)) && !r.isInRegion(m.From):
		// The transport has verified only m.From, so a node abroad must not speak for one of this region.
		return fmt.Errorf("node %d cannot relay a message from node %d", m.From, origin)
	case txn.NodeID(destination) == r.self && kind == message.LinkPing:
		r.send(r.buildDetour(message.Message{To: txn.NodeID(origin), Kind: message.LinkPong}, m.From))
	case txn.NodeID(destination) == r.self && kind == message.LinkPong:
		r.noteRelayedPong(txn.NodeID(origin), m.From)
	case txn.NodeID(destination) == r.self:
		deliver(message.Message{From: txn.NodeID(origin), To: r.self, Kind: kind, Public: reader.GetRemaining(), Personal: m.Personal})
	case txn.NodeID(origin) == m.From:
		r.send(message.Message{To: txn.NodeID(destination), Kind: message.Detour, Public: m.Public, Personal: m.Personal})
	default:
		return errors.New("a detour may have only one hop")
	}
	return nil
}
