package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/release"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/frontend/requeststats"
	"github.com/domicile-db/domicile/internal/server/status"
)

var processStart = time.Now()

// checkServing returns why this node cannot serve its own region's rows, or nil.
func (n *node) checkServing() error {
	return n.checkHomes(txn.NewHomeSet(n.topology.GetLocation(n.self).Region))
}

// checkReady returns why this node cannot serve every statement, or nil.
func (n *node) checkReady() error { return n.checkHomes(n.topology.GetHomes().With(txn.Global)) }

func (n *node) checkHomes(homes txn.HomeSet) error {
	if n.isDraining.Load() {
		return errors.New("the node is draining")
	}
	// An operator waits for this before taking another zone down. It comes first because it causes the others.
	if err := n.checkReplicasActive(homes.Contains(txn.Global)); err != nil {
		return err
	}
	if err := n.gateway.CheckCaughtUp(); err != nil {
		return err
	}
	for home := range homes.All() {
		if !n.gateway.IsHomeCurrent(home) {
			return fmt.Errorf("the log of %s is not current", n.topology.GetHomeName(home))
		}
	}
	if err := n.gateway.CheckClockSkew(homes.Without(txn.Global)); err != nil {
		return err
	}
	// While the backlog of its log arrives, a returning node still counts as isolated. It will refuse clients once it has caught up.
	if n.purge.IsPurgeDue(executor.ReadClock()) {
		return errors.New("this node has been away, and purges before it serves")
	}
	return nil
}

func (n *node) measureState() (status.State, string) {
	if err := n.checkServing(); err != nil && n.isDraining.Load() {
		return status.Draining, err.Error()
	} else if err != nil {
		return status.Unavailable, err.Error()
	}
	if err := n.checkReady(); err != nil {
		return status.Degraded, err.Error()
	}
	return status.Ready, ""
}

func (n *node) measureLink(home txn.Home) status.Link {
	link := status.Link{Home: n.topology.GetHomeName(home), IsCurrent: n.gateway.IsHomeCurrent(home), IsCut: n.router.IsCut(home)}
	n.executor.View(func(x *executor.Executor) {
		health := x.GetHomeHealth(executor.ReadClock(), home)
		link.IsLagUnknown = !health.IsKnown
		link.LagSeconds, link.RoundTripSeconds = max(health.Lag, health.Silence).Seconds(), x.GetRoundTrip(home).Seconds()
	})
	return link
}

func (n *node) measureInDoubt() status.Backlog {
	backlog := status.Backlog{IsIncomplete: !n.isOwnHomeCurrent()}
	if quarantine := n.executor.GetQuarantine(); quarantine != nil {
		backlog.Count, backlog.OldestSeconds = quarantine.CountTransactions(), executor.ReadClock().Sub(quarantine.Since).Seconds()
	}
	return backlog
}

func (n *node) isOwnHomeCurrent() bool {
	return n.gateway.IsHomeCurrent(n.topology.GetLocation(n.self).Region)
}

func (n *node) measureErasures() status.Backlog {
	backlog := n.purge.GetBacklog()
	return status.Backlog{Count: backlog.Count, OldestSeconds: backlog.GetAge(executor.ReadClock()).Seconds(), IsIncomplete: !backlog.IsComplete || !n.isOwnHomeCurrent()}
}

// maskUnknown returns the value of a gauge, which is NaN if the node cannot measure it.
func maskUnknown[T int | uint64 | float64](value T, isUnknown bool) float64 {
	if isUnknown {
		return math.NaN()
	}
	return float64(value)
}

func getCountGauge(b status.Backlog) float64 { return maskUnknown(b.Count, b.IsUnknown()) }

func getAgeGauge(b status.Backlog) float64 { return maskUnknown(b.OldestSeconds, b.IsUnknown()) }

func (n *node) sampleStatistics(txn.Time) {
	n.sqlServer.Statements.TakeSample(requeststats.ReadClock())
}

func (n *node) buildReport() status.Report {
	report := status.Report{
		Release: release.GetVersion(), UptimeSeconds: time.Since(processStart).Seconds(),
		ConnectionCount: n.sqlServer.GetSessionCount(), LeaderCount: n.logs.GetStatus().CountLeaders(), InDoubt: n.measureInDoubt(),
		Erasures: n.measureErasures(),
		Requests: map[string][]uint64{}, Top: n.sqlServer.Statements.ListTop(n.gateway.GetCachedCatalog(), requeststats.ReadClock()),
	}
	report.State, report.Problem = n.measureState()
	report.ErrorCount, report.ErrorCounts = n.sqlServer.Statistics.CountErrors(), n.sqlServer.Statistics.CountErrorsByCode()
	if backlog := n.purge.GetBacklog(); backlog.OverdueAt != 0 {
		report.MissedDeadline = &status.MissedDeadline{SecondsAgo: executor.ReadClock().Sub(backlog.OverdueAt).Seconds(), UnpurgedSeconds: backlog.OverdueAge.Seconds()}
	}
	report.DivergedHomes = n.listDivergedHomes()
	report.DiskAvailableBytes, report.DiskCapacityBytes = n.measureDisk()
	for home := range n.topology.GetHomes().All() {
		report.Links = append(report.Links, n.measureLink(home))
	}
	for class := requeststats.Read; class < requeststats.ClassCount; class++ {
		totals := n.sqlServer.Statistics.SumClass(class)
		report.Requests[class.String()] = totals.Buckets[:]
	}
	return report
}

// isUnused reports whether no request depends on the virtual node id. Only the initial ones run logs.
func (n *node) isUnused(id txn.NodeID) bool {
	location := n.topology.GetLocation(id)
	state := n.executor.GetBucketMaps().GetState(location.Region)
	return location.Index >= n.topology.GetInitialZoneSize(location.Region) && !state.Owners.HasSet(location.Index) &&
		(state.Phase != placement.Switched || !state.Origin.HasSet(location.Index))
}

func (n *node) serveStatus(w http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithTimeout(request.Context(), status.CollectionTimeout)
	defer cancel()
	silentSpares := make(chan []string, 1)
	go func() { silentSpares <- n.host.coordinator.ListSilentSpares(ctx) }()
	var ids []txn.NodeID
	for region := range n.topology.GetRegions().All() {
		ids = append(ids, n.topology.ListRegionNodes(region)...)
	}
	reports := n.statuses.CollectReports(ids)
	nodes := make([]status.Node, len(ids))
	for i, id := range ids {
		entry := n.host.directory.GetHost(id)
		nodes[i] = status.Node{
			Name: n.host.formatNodeName(id), Region: entry.Region, Zone: entry.Zone, IsUnused: n.isUnused(id), Report: status.Report{State: status.Unreachable},
		}
		if report, hasAnswered := reports[id]; hasAnswered {
			nodes[i].Report = report
		}
	}
	cluster := status.Summarize(n.own.Name, nodes, time.Duration(n.getPurgeDeadline()))
	for region := range n.topology.GetRegions().All() {
		for _, member := range n.host.directory.GetPlacement(region).ListRetiredMembers() {
			cluster.AddUnpurgedNode(member.Name, member.DescribeOldFiles())
		}
	}
	for _, name := range <-silentSpares {
		cluster.AddSilentSpare(name)
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(w).Encode(cluster)
}

// registerStatusMetrics exports what a status.Report holds and no other metric does. It needs the SQL server.
func (n *node) registerStatusMetrics(registry *prometheus.Registry) {
	registry.MustRegister(&n.sqlServer.Statistics)
	n.registerFeedMetrics(registry)
	addGauge := func(name, help string, labels prometheus.Labels, read func() float64) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, read)
	}
	own := n.own
	addGauge("domicile_node_info", "The identity and the release of this node. Always 1.",
		prometheus.Labels{"node": own.Name, "region": own.Region, "zone": own.Zone, "release": release.GetVersion()}, func() float64 { return 1 })
	for name, check := range map[string]func() error{"healthz": n.checkServing, "readyz": n.host.checkReady} {
		addGauge("domicile_probe_passing", "1 if the HTTP probe answers 200, else 0.", prometheus.Labels{"probe": name}, func() float64 {
			if check() != nil {
				return 0
			}
			return 1
		})
	}
	for home := range n.topology.GetHomes().All() {
		labels := prometheus.Labels{"home": n.topology.GetHomeName(home)}
		addGauge("domicile_home_lag_seconds", "Age of this node's frontier of a home.", labels, func() float64 {
			link := n.measureLink(home)
			return maskUnknown(link.LagSeconds, link.IsLagUnknown)
		})
		addGauge("domicile_home_round_trip_seconds", "Round trip to the leader of a home's log.", labels,
			func() float64 {
				seconds := n.measureLink(home).RoundTripSeconds
				return maskUnknown(seconds, seconds == 0)
			})
	}
	addGauge("domicile_connections", "Open client sessions.", nil, func() float64 { return float64(n.sqlServer.GetSessionCount()) })
	addGauge("domicile_led_logs", "Logs and mirrors that this node leads.", nil,
		n.host.sumOverNodes(func(n *node) float64 { return float64(n.logs.GetStatus().CountLeaders()) }))
	addGauge("domicile_leaderless_logs", "Logs and mirrors on this node that have no known leader.", nil, n.host.sumOverNodes(func(n *node) (count float64) {
		for _, replica := range n.logs.GetStatus().Replicas {
			if replica.Leader == 0 {
				count++
			}
		}
		return count
	}))
	addGauge("domicile_in_doubt_transactions", "Overdue cross-border transactions in this zone, with those that wait for them.", nil,
		func() float64 { return getCountGauge(n.measureInDoubt()) })
	addGauge("domicile_oldest_in_doubt_seconds", "Age of the oldest of domicile_in_doubt_transactions, or 0.", nil,
		func() float64 { return getAgeGauge(n.measureInDoubt()) })
	addGauge("domicile_disk_available_bytes", "Free space in the fullest file system of the data directory.", nil, func() float64 {
		availableBytes, capacityBytes := n.measureDisk()
		return maskUnknown(availableBytes, capacityBytes == 0)
	})
}
