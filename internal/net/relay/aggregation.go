package relay

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// In a large region, a node sends its periodic reports to one aggregator in each zone, and each of those sends what it has collected to
// every node. So two aggregators can fail without any effect. An aggregator neither reads nor repeats a report, and a node delivers each
// at most once, while it is recent. To their protocols that is only a second path with a bounded delay (journal/report-aggregation.md).

const (
	// minAggregatedZoneSize is the number of nodes in a zone from which aggregation saves most of the messages.
	minAggregatedZoneSize = 4
	// maxUnechoedTickCount is how long an aggregator may take to return a bundle to its origin, before the next node of its zone replaces it.
	maxUnechoedTickCount = 4
	// maxBundleAge bounds the delay that a paused aggregator can add. If clocks differ by more, the reports go directly.
	maxBundleAge = 1500 * time.Millisecond
	// directTickCount is how long a node sends its reports directly to one that has refused them for their age.
	directTickCount = 25
)

// aggregatorChoice is the aggregator that a node uses in one zone.
type aggregatorChoice struct {
	// index is its Location.Index.
	index int
	// unechoedSince is the tick of the first bundle after its last echo, or 0. hasFailed is set from a timeout until an echo.
	unechoedSince int
	hasFailed     bool
}

// reportAggregation is a node's part as an origin, an aggregator and a recipient. Its methods return the messages to send.
type reportAggregation struct {
	self     txn.NodeID
	topology *placement.Topology
	region   txn.Home

	mutex       sync.Mutex
	tickCount   int
	own         reportBundle
	aggregators [placement.ZonesPerRegion]aggregatorChoice
	// These are indexed by rank. collected holds the bundles to pass on, deliveredAt the last delivered reportBundle.sentAt,
	// and directUntil the last tick in which reports go directly.
	collected   []reportBundle
	deliveredAt []txn.Time
	directUntil []int
}

func newReportAggregation(self txn.NodeID, topology *placement.Topology) *reportAggregation {
	region := topology.GetLocation(self).Region
	rankCount := placement.ZonesPerRegion * topology.GetMaxZoneSize(region)
	return &reportAggregation{
		self: self, topology: topology, region: region, tickCount: 1,
		collected: make([]reportBundle, rankCount), deliveredAt: make([]txn.Time, rankCount), directUntil: make([]int, rankCount),
	}
}

// findRank returns placement.Location.GetRank for node, which may come from a message.
func (a *reportAggregation) findRank(node txn.NodeID) (rank int, isInRegion bool) {
	if !a.topology.HasNode(node) {
		return 0, false
	}
	location := a.topology.GetLocation(node)
	return location.GetRank(), location.Region == a.region
}

// tryBundle reports whether m leaves with the next tick. Otherwise the caller sends it directly.
func (a *reportAggregation) tryBundle(m message.Message) bool {
	if !isReportKind(m.Kind) || m.To == a.self || len(m.Personal) > 0 || a.topology.GetZoneSize(a.region) < minAggregatedZoneSize {
		return false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	rank, isInRegion := a.findRank(m.To)
	if !isInRegion || a.directUntil[rank] >= a.tickCount || a.haveAllFailedLocked() {
		return false
	}
	a.own.addMessage(m, rank)
	return true
}

func (a *reportAggregation) haveAllFailedLocked() bool {
	return !slices.ContainsFunc(a.aggregators[:], func(choice aggregatorChoice) bool { return !choice.hasFailed })
}

func (a *reportAggregation) tick(now txn.Time) []message.Message {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.tickCount++
	return append(a.takeAggregateLocked(), a.takeOwnBundleLocked(now)...)
}

func (a *reportAggregation) takeAggregateLocked() (messages []message.Message) {
	bundles := slices.DeleteFunc(a.collected, func(b reportBundle) bool { return b.origin == 0 })
	defer clear(bundles)
	if len(bundles) == 0 {
		return nil
	}
	var w codec.Writer
	codec.PutList(&w, bundles, reportBundle.encode)
	for _, node := range a.topology.ListRegionNodes(a.region) {
		messages = append(messages, message.Message{To: node, Kind: message.ReportAggregate, Public: w})
	}
	return messages
}

// takeOwnBundleLocked also sends an empty bundle while all aggregators have failed, to find the next one that works.
func (a *reportAggregation) takeOwnBundleLocked(now txn.Time) (messages []message.Message) {
	var w codec.Writer
	isDue := len(a.own.reports) > 0 || a.haveAllFailedLocked()
	reportBundle{a.self, now, a.own.reports}.encode(&w)
	a.own.reports = nil
	for zone := range a.aggregators {
		choice, nodes := &a.aggregators[zone], a.topology.ListZoneNodes(a.topology.GetLocation(a.self).Region, zone)
		if choice.index >= len(nodes) || choice.unechoedSince != 0 && a.tickCount-choice.unechoedSince >= maxUnechoedTickCount {
			*choice = aggregatorChoice{index: (choice.index + 1) % len(nodes), hasFailed: true}
		}
		if isDue {
			messages = append(messages, message.Message{To: nodes[choice.index], Kind: message.ReportBundle, Public: w})
			if choice.unechoedSince == 0 {
				choice.unechoedSince = a.tickCount
			}
		}
	}
	return messages
}

// receive returns the reports to deliver, and the replies to send.
func (a *reportAggregation) receive(now txn.Time, m message.Message) (reports, replies []message.Message, _ error) {
	rank, isInRegion := a.findRank(m.From)
	if !isInRegion {
		return nil, nil, fmt.Errorf("node %d does not aggregate reports with this one", m.From)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	r := codec.NewReader(m.Public)
	switch m.Kind {
	case message.ReportRefusal:
		a.directUntil[rank] = a.tickCount + directTickCount
	case message.ReportBundle:
		if bundle := decodeBundle(&r); bundle.origin != m.From {
			r.Fail()
		} else if r.Finish() == nil {
			a.collected[rank] = bundle
		}
	default:
		if bundles := codec.GetList(&r, decodeBundle); r.Finish() == nil {
			reports, replies = a.receiveAggregateLocked(now, m.From, bundles)
		}
	}
	return reports, replies, r.Finish()
}

func (a *reportAggregation) receiveAggregateLocked(now txn.Time, aggregator txn.NodeID, bundles []reportBundle) (reports, replies []message.Message) {
	a.noteAggregatorLocked(aggregator, slices.ContainsFunc(bundles, func(b reportBundle) bool { return b.origin == a.self }))
	ownRank := a.topology.GetLocation(a.self).GetRank()
	for _, b := range bundles {
		switch rank, isInRegion := a.findRank(b.origin); {
		case !isInRegion:
		case b.sentAt <= a.deliveredAt[rank] && a.deliveredAt[rank].Sub(now).Abs() <= maxBundleAge:
		case now.Sub(b.sentAt).Abs() > maxBundleAge:
			replies = append(replies, message.Message{To: b.origin, Kind: message.ReportRefusal})
		default:
			a.deliveredAt[rank] = b.sentAt
			for _, r := range b.reports {
				if r.hasRecipient(ownRank) {
					reports = append(reports, message.Message{From: b.origin, To: a.self, Kind: r.kind, Public: r.payload})
				}
			}
		}
	}
	return reports, replies
}

// noteAggregatorLocked prefers the lowest node that aggregates for any other, so that all nodes converge on one.
func (a *reportAggregation) noteAggregatorLocked(aggregator txn.NodeID, isEcho bool) {
	location := a.topology.GetLocation(aggregator)
	switch choice := &a.aggregators[location.Zone]; {
	case location.Index < choice.index:
		*choice = aggregatorChoice{index: location.Index, hasFailed: choice.hasFailed && !isEcho}
	case location.Index == choice.index && isEcho:
		*choice = aggregatorChoice{index: location.Index}
	}
}
