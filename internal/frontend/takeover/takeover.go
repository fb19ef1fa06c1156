// Package takeover decides when a node runs background work that other nodes of its region would run first. The work must be
// correct on any number of nodes, so a wrong decision costs only time.
package takeover

import (
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// Delay is how long a node waits for progress, for each predecessor that is not slow.
	Delay = 2 * time.Second
	// minProbedAge is the age of work from which its node is probed.
	minProbedAge = 500 * time.Millisecond
	// minOutlierDuration is how long a node must remain an outlier to be slow. A single stall is shorter.
	minOutlierDuration = time.Second
)

// Prober compares the latencies of a region's nodes. A backlog makes no node an outlier.
type Prober interface {
	// SuspectNode starts probes of node and of its replicas.
	SuspectNode(node txn.NodeID)
	// ListOutliers returns the other nodes that are down or slow while both of their replicas answer.
	ListOutliers() []txn.NodeID
}

// Monitor follows the slow nodes for one goroutine.
type Monitor struct {
	prober       Prober
	outlierSince map[txn.NodeID]time.Time
}

// NewMonitor returns a Monitor that knows of no slow node.
func NewMonitor(prober Prober) *Monitor {
	return &Monitor{prober: prober, outlierSince: map[txn.NodeID]time.Time{}}
}

// IsDue reports whether this node runs work that has existed for age, and has not advanced for idleDuration. predecessors
// lists the nodes that would run it first, in that order.
func (m *Monitor) IsDue(predecessors []txn.NodeID, age, idleDuration time.Duration) bool {
	if len(predecessors) == 0 {
		return true
	}
	outliers := m.prober.ListOutliers()
	maps.DeleteFunc(m.outlierSince, func(node txn.NodeID, _ time.Time) bool { return !slices.Contains(outliers, node) })
	for _, node := range outliers {
		if m.outlierSince[node].IsZero() {
			m.outlierSince[node] = time.Now()
		}
	}
	awaited := slices.DeleteFunc(slices.Clone(predecessors), func(node txn.NodeID) bool {
		since, isOutlier := m.outlierSince[node]
		return isOutlier && time.Since(since) >= minOutlierDuration
	})
	if len(awaited) > 0 && age >= minProbedAge {
		m.prober.SuspectNode(awaited[0])
	}
	return idleDuration >= time.Duration(len(awaited))*Delay
}

// ComputeShare returns the zone that is the first to work on the row at key.
func ComputeShare(key txn.Key) int { return int(xxhash.Sum64(key) % placement.ZonesPerRegion) }
