// Package relay sends small messages around a cut link between two regions, through one node of a
// third. Batches do not take this path, since a mirror fetches them from another region's mirror, and
// neither does a personal section: the envelope has no field for one.
package relay

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/codec"
	"github.com/domicile-db/domicile/internal/message"
	"github.com/domicile-db/domicile/internal/placement"
	"github.com/domicile-db/domicile/internal/txn"
)

const (
	// TickInterval is how often Tick must be called.
	TickInterval = 200 * time.Millisecond
	// maxUnansweredCount is the number of pings without a reply above which a link counts as cut. Pings
	// go to the zones in turn, so one live zone keeps the link up. Counting pings instead of time keeps a
	// stall of this process from cutting every link.
	maxUnansweredCount = placement.ZonesPerRegion
)

// link is what this node knows of its direct path to another region.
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

	mutex     sync.Mutex
	links     []link // by region
	tickCount int
}

// NewRouter returns the router of node self, which sends through send.
func NewRouter(self txn.NodeID, topology *placement.Topology, send message.Sender) *Router {
	return &Router{self: self, location: topology.GetLocation(self), topology: topology, send: send, links: make([]link, topology.Regions().Count())}
}

// canDetour reports whether messages of kind may take a detour. The global log's Raft messages need
// none, because its leader keeps a quorum without one region.
func canDetour(kind message.Kind) bool {
	switch kind {
	case message.Submit, message.Certify, message.Progress, message.ClockProbe, message.ClockReply, message.RegionObservation:
		return true
	default:
		return false
	}
}

// Send is a message.Sender that takes a detour while the direct link is cut and another path is up.
func (r *Router) Send(m message.Message) {
	if canDetour(m.Kind) && len(m.Personal) == 0 {
		if via := r.selectVia(r.topology.GetLocation(m.To).Region); via != 0 {
			w := make(codec.Writer, 0, 8+len(m.Public))
			w.PutUint(uint64(r.self))
			w.PutUint(uint64(m.To))
			w.PutByte(byte(m.Kind))
			m = message.Message{To: via, Kind: message.Detour, Public: append(w, m.Public...)}
		}
	}
	r.send(m)
}

// selectVia returns the node on the shortest detour to destination, or 0 to send directly.
func (r *Router) selectVia(destination txn.Home) (via txn.NodeID) {
	if destination == r.location.Region {
		return 0
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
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

// Tick pings one node of each other region.
func (r *Router) Tick(now txn.Time) {
	// Two regions have no detour.
	if len(r.links) < 3 {
		return
	}
	var w codec.Writer
	w.PutInt(int64(now))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.tickCount++
	for region := range r.topology.Regions().Without(r.location.Region).All() {
		r.links[region].unansweredCount++
		nodes := r.topology.ListZoneNodes(region, (r.location.Zone+r.tickCount)%placement.ZonesPerRegion)
		r.send(message.Message{To: nodes[(r.location.Index+r.tickCount/placement.ZonesPerRegion)%len(nodes)], Kind: message.LinkPing, Public: w})
	}
}

// IsRouterKind reports whether Receive handles kind.
func IsRouterKind(kind message.Kind) bool {
	return kind == message.LinkPing || kind == message.LinkPong || kind == message.Detour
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
	default:
		return r.receiveDetour(m, deliver)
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
	r.links[r.topology.GetLocation(m.From).Region] = link{peer: m.From, roundTrip: max(now.Sub(sentAt), time.Microsecond), peerRoundTrips: roundTrips}
	return nil
}

func (r *Router) receiveDetour(m message.Message, deliver func(message.Message)) error {
	reader := codec.NewReader(m.Public)
	origin, destination, kind := reader.GetUint(), reader.GetUint(), message.Kind(reader.GetByte())
	nodeCount := uint64(r.topology.NodeCount())
	switch {
	case reader.Err() != nil:
		return reader.Err()
	case min(origin, destination) == 0 || max(origin, destination) > nodeCount || !canDetour(kind):
		return fmt.Errorf("a message of kind %d from node %d to node %d cannot take a detour", kind, origin, destination)
	case txn.NodeID(destination) == r.self:
		deliver(message.Message{From: txn.NodeID(origin), To: r.self, Kind: kind, Public: reader.Remaining()})
	case txn.NodeID(origin) == m.From:
		r.send(message.Message{To: txn.NodeID(destination), Kind: message.Detour, Public: m.Public})
	default:
		return errors.New("a detour may have only one hop")
	}
	return nil
}
