package node

import (
	"math"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/server/backup"
)

// newBackupAgent needs the gateway, the change log and the purge tracker, and connects the agent to them.
func (n *node) newBackupAgent(registry *prometheus.Registry) *backup.Agent {
	agent := backup.NewAgent(backup.Config{
		Self: n.self, Topology: n.topology, Path: n.cluster.BackupDirectories[n.own.Region], ListLocalAgents: n.host.listBackupAgents,
		Deadline: n.getPurgeDeadline(), Store: n.store, Runner: n.executor, Gateway: n.gateway, Maintenance: n.maintenance, Send: n.router.Send, Logger: n.logger,
		MirrorPath: n.cluster.BackupMirrorDirectories[n.own.Region], DataDirectory: n.directory,
		GetClusterID: func() string { return n.host.directory.GetRoutes().ClusterID.String() },
		GetHistoryID: func() string { return n.host.directory.GetRoutes().ConnectionID.String() }, Changes: n.changeClient,
	})
	n.changes.AddConsumer(agent.FindArchivedSeal)
	n.changes.ValueConsumer = agent.FindArchivedSeal
	n.purge.SetLimit(n.changes.LimitPurge)
	n.executor.Update(func(x *executor.Executor, _ txn.Time) { x.SetDroppedRowGuard(agent.IsDroppedRowNeeded) })
	promauto.With(registry).NewCounterFunc(prometheus.CounterOpts{
		Name: "domicile_background_panics_total", Help: "Internal errors that have failed a background job of this process.",
	}, func() float64 { return float64(background.GetPanicCount()) })
	promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "domicile_backup_archive_lag_seconds", Help: "Age of the newest changes that all continuous backups have of this region, or 0 if there is none.",
	}, n.host.combineOverNodes(math.Max, func(n *node) float64 { return n.backups.MeasureArchiveLag().Seconds() }))
	n.gateway.RunBackupCommand, n.gateway.PrepareErasures, n.gateway.RecordErasures = agent.RunCommand, agent.PrepareErasures, agent.RecordErasures
	n.gateway.IsRepeatingErasures = agent.IsRepeatingErasures
	n.purge.AddHolder(agent.GetPurgePoint)
	n.maintenance.IsPurgedFromBackups = agent.IsPurgedFromBackups
	return agent
}

// listPendingHolders returns pending_nodes of an erasure whose transaction started at startedAt.
func (n *node) listPendingHolders(startedAt txn.Time) []string {
	return slices.Concat(n.purge.ListPendingNodes(executor.ReadClock(), startedAt), n.backups.ListPendingBackups(startedAt), n.maintenance.ListUnpurgedTables())
}

func (h *host) listBackupAgents() (agents []*backup.Agent) {
	for _, n := range h.listNodes() {
		if n.isAssembled.Load() {
			agents = append(agents, n.backups)
		}
	}
	return agents
}
