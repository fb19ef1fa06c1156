package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// network delays, reorders, duplicates and drops messages.
type network struct {
	simulation *simulation
	// wideAreaDelay is the one-way delay between regions.
	wideAreaDelay time.Duration
	// disorderRate is the probability of each of loss, duplication and overtaking for one message.
	disorderRate float64
	// isolated holds the nodes on the far side of a cut.
	isolated map[txn.NodeID]bool
	// isBlocked, unless nil, selects further messages to drop.
	isBlocked func(message.Message) bool
	// blocksLoopback applies isBlocked to the messages from a node to itself too.
	blocksLoopback bool
	// Each message between slowNode, unless that is 0, and another node takes slowNodeDelay longer.
	slowNode      txn.NodeID
	slowNodeDelay time.Duration
	// slowRegions have Options.AddedRoundTrip added to their links.
	slowRegions txn.HomeSet
	// arrivals holds the time of the last in-order arrival on each link.
	arrivals map[[2]txn.NodeID]txn.Time
}

func newNetwork(s *simulation) network {
	return network{
		simulation: s, wideAreaDelay: 5*time.Millisecond + s.drawDuration(70*time.Millisecond),
		disorderRate: []float64{0.0005, 0.003, 0.015}[s.random.IntN(3)], arrivals: map[[2]txn.NodeID]txn.Time{},
	}
}

func (w *network) heal() { w.isolated, w.isBlocked, w.slowNode, w.disorderRate = nil, nil, 0, 0 }

func (w *network) send(m message.Message, receive func(message.Message)) {
	s := w.simulation
	source, destination := s.topology.GetLocation(m.From), s.topology.GetLocation(m.To)
	delay := s.drawDuration(300 * time.Microsecond)
	if source.Region != destination.Region {
		delay += w.getWideAreaDelay(source.Region, destination.Region)
		w.checkResidency(m, source.Region)
	} else if source.Zone != destination.Zone {
		delay += 500 * time.Microsecond
	}
	if (m.From == w.slowNode) != (m.To == w.slowNode) {
		delay += w.slowNodeDelay
	}
	if (s.nodes[m.From-1].machineFault == lossyLinks) != (s.nodes[m.To-1].machineFault == lossyLinks) && s.random.Float64() < lossRate {
		delay += retransmissionTimeout
	}
	if m.Kind == message.MirrorBatches {
		if s.check(s.observer.observe(s.now, m)); s.isForObserver(m) {
			return
		}
	}
	if s.options.Defect == LeakPersonalSection && m.Kind.IsSubmit() && len(m.Personal) > 0 {
		abroad := s.topology.ListRegionNodes((source.Region + 1) % txn.Home(s.options.RegionCount))[0]
		w.send(message.Message{From: m.From, To: abroad, Kind: message.ClockProbe, Public: slices.Concat(m.Public, m.Personal)}, s.nodes[abroad-1].receive)
	}
	if m.From != m.To {
		if w.isolated[m.From] != w.isolated[m.To] || w.isBlocked != nil && w.isBlocked(m) || s.random.Float64() < w.disorderRate {
			return
		}
		if s.random.Float64() < w.disorderRate {
			w.deliverAfter(delay+s.drawDuration(100*time.Millisecond), m, receive)
		}
		if s.random.Float64() < w.disorderRate {
			w.deliverAfter(delay+s.drawDuration(30*time.Millisecond), m, receive)
			return
		}
	} else if w.blocksLoopback && w.isBlocked != nil && w.isBlocked(m) {
		return
	}
	link := [2]txn.NodeID{m.From, m.To}
	w.arrivals[link] = max(w.arrivals[link], s.now.Add(delay))
	w.deliverAfter(w.arrivals[link].Sub(s.now), m, receive)
}

func (w *network) checkResidency(m message.Message, home txn.Home) {
	if len(m.Personal) > 0 || bytes.Contains(m.Public, getCanaryPrefix(home)) {
		w.simulation.check(fmt.Errorf("a message of kind %d from node %d to node %d carries a personal value abroad", m.Kind, m.From, m.To))
	}
}

func (w *network) deliverAfter(delay time.Duration, m message.Message, receive func(message.Message)) {
	s := w.simulation
	s.schedule(delay, func() {
		var header codec.Writer
		header.PutInt(int64(s.now))
		header.PutUint(uint64(m.From)<<24 | uint64(m.To)<<8 | uint64(m.Kind))
		for _, part := range [][]byte{header, m.Public, m.Personal} {
			_, _ = s.trace.Write(part)
		}
		receive(m)
	})
}
