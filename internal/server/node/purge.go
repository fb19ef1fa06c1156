package node

import (
	"cmp"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/purge"
)

func (n *node) getPurgeDeadline() purge.Deadline {
	return cmp.Or(purge.Deadline(time.Duration(n.cluster.PurgeDeadlineS)*time.Second), purge.DefaultDeadline)
}

// chooseSegmentAge shortens the age by up to a third, depending on the node. Deleting a segment delays the syncs of its
// disk, and a commit waits for that if two replicas do it together.
func (n *node) chooseSegmentAge() time.Duration {
	const stepCount = 19
	maxAge := n.getPurgeDeadline().GetSegmentAge()
	return maxAge - maxAge*time.Duration(n.self%stepCount)/(3*stepCount)
}

// newPurgeTracker needs the executor and the logs.
func (n *node) newPurgeTracker(registry *prometheus.Registry) *purge.Tracker {
	config := purge.Config{
		Self: n.self, Topology: n.topology, Deadline: n.getPurgeDeadline(), Send: n.router.Send, Logger: n.logger,
		ReadLocalState: n.readPurgeState, FindOldestCopy: n.gateway.FindOldestCopy,
		ReadFrontier:      n.readHomeFrontier,
		RequestCheckpoint: n.requestCheckpoint,
		GetNodeName:       func(id txn.NodeID) string { return n.host.directory.GetHost(id).Name },
		ListRetiredHosts:  n.host.coordinator.ListUnpurgedNodes,
	}
	if n.keys != nil {
		config.ListKeylessReplicas = n.keys.ListKeylessSiblings
	}
	tracker := purge.NewTracker(executor.ReadClock(), config)
	tracker.AddHolder(func() (point purge.Point) {
		n.executor.View(func(x *executor.Executor) { point = x.GetDroppedPurgePoint() })
		return point
	})
	addGauge := func(name, help string, read func() float64) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	addGauge("domicile_unpurged_erasures", "Erasures in this node's buckets that some node of the region has not purged.",
		n.host.sumOverNodes(func(n *node) float64 { return getCountGauge(n.measureErasures()) }))
	addGauge("domicile_oldest_unpurged_erasure_seconds", "Age of the oldest of domicile_unpurged_erasures, or 0.",
		n.host.combineOverNodes(math.Max, func(n *node) float64 { return getAgeGauge(n.measureErasures()) }))
	addGauge("domicile_purge_deadline_seconds", "The configured purge deadline.", time.Duration(config.Deadline).Seconds)
	addGauge("domicile_purged_through_timestamp_seconds", "Time through which this node's files hold no erased, deleted or overwritten value.",
		n.host.combineOverNodes(math.Min, func(n *node) float64 { return n.purge.ReadOwnPoint().Through.Time.Sub(0).Seconds() }))
	return tracker
}

func (n *node) requestCheckpoint() {
	n.executor.Update(func(x *executor.Executor, _ txn.Time) { x.RequestCheckpoint() })
}

func (n *node) readHomeFrontier() (frontier txn.Seal) {
	n.executor.View(func(x *executor.Executor) { frontier = x.GetFrontier(n.topology.GetLocation(n.self).Region) })
	return frontier
}

func (n *node) readPurgeState() purge.LocalState {
	logs := n.logs.GetPurgeStatus()
	state := purge.LocalState{
		LogsPurgedThrough: logs.PurgedThrough, LogsStartSeal: logs.StartSeal, OldestSegment: logs.Oldest, NewestSegment: logs.Newest,
		HasCorruptLogs: logs.Oldest == 0, LogsScrubbedThrough: txn.Time(n.scrub.scrubbedThrough.Load()),
	}
	n.executor.View(func(x *executor.Executor) { state.Checkpoint, state.IsCaughtUp = x.GetPurgePoint(), x.IsCaughtUp() })
	return state
}
