package node

import (
	"io/fs"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

type metrics struct {
	registry      *prometheus.Registry
	attempts      *prometheus.CounterVec
	deferredSteps *prometheus.CounterVec
	expiredRows   prometheus.Counter
}

// newMetrics registers the node's metrics. They read n only when scraped.
func newMetrics(n *node) *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	addCounter := func(name, help string, read func() uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	addGauge := func(name, help string, labels prometheus.Labels, read func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, read)
	}
	getStatistics := func() (statistics shard.Statistics) {
		n.executor.View(func(x *executor.Executor) { statistics = x.GetStatistics() })
		return statistics
	}

	addCounter("domicile_wan_sent_bytes_total", "Bytes sent to other regions.",
		func() uint64 { return n.transport.GetCounters().WideAreaSentBytes })
	addCounter("domicile_dropped_messages_total", "Messages that the transport could not send.",
		func() uint64 { return n.transport.GetCounters().DroppedMessages })
	addCounter("domicile_direct_reads_total", "Statements of this node's clients that it has passed to the owner of their partition.", func() uint64 { return n.gateway.DirectReadCounts.Begun.Load() })
	addCounter("domicile_direct_reads_declined_total", "Those of them that this node has then run as a transaction.", func() uint64 { return n.gateway.DirectReadCounts.Declined.Load() })
	addCounter("domicile_forwarded_statements_served_total", "Statements of other gateways that this node has run.", func() uint64 { return n.forwarded.ServedCount.Load() })
	addCounter("domicile_forwarded_statements_returned_total", "Statements of other gateways that this node has left to them.", func() uint64 { return n.forwarded.ReturnedCount.Load() })
	addCounter("domicile_read_messages_total", "Messages that asked other nodes for rows or results.", func() uint64 { return n.reads.GetSentBatchCount() })
	addCounter("domicile_read_mismatches_total", "Reads of write sets for which a second replica had other rows.", func() uint64 { return n.reads.GetMismatchCount() })
	addCounter("domicile_read_hedges_total", "Messages that repeated reads to a second replica.", func() uint64 { return n.reads.GetHedgeCount() })
	addCounter("domicile_peer_probes_total", "Empty reads that tested whether a node of the region is slow or down.", func() uint64 { return n.reads.GetProbeCount() })
	addGauge("domicile_avoided_peers", "Nodes of the region that this node bypasses because they are slow or down.", nil,
		func() float64 { return float64(len(n.reads.ListOutliers())) })
	addCounter("domicile_checkpoints_total", "Checkpoints written.", func() uint64 { return n.executor.GetCheckpointCount() })
	addCounter("domicile_installed_snapshots_total", "Snapshots taken from another zone.", func() uint64 { return n.executor.GetSnapshotCount() })
	registry.MustRegister(n.listRetentionMetrics()...)
	addGauge("domicile_outbox_entries", "Finished transactions whose inputs are retained for other nodes.", nil,
		func() float64 { return float64(getStatistics().OutboxCount) })
	addCounter("domicile_executed_commits_total", "Transactions that this node executed and that committed.",
		func() uint64 { return getStatistics().CommittedCount })
	addCounter("domicile_ambiguous_adds_total", "Executions repeated because a bounded add needed the exact row.",
		func() uint64 { return getStatistics().AmbiguousAddCount })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "domicile_missing_personal_values_total", Help: "References stored at home without their value. Any is a bug.",
	}, n.host.sumOverNodes(func(n *node) (count float64) {
		n.executor.View(func(x *executor.Executor) { count = float64(x.GetStatistics().MissingValueCount) })
		return count
	}))
	addGauge("domicile_pending_transactions", "Sequenced transactions that have not finished on this node.", nil,
		func() float64 { return float64(getStatistics().PendingCount) })
	addCounter("domicile_commits_total", "Transactions that this gateway committed.", func() uint64 { return n.gateway.CommitCounts.Total.Load() })
	addCounter("domicile_resolved_commits_total", "Transactions of this gateway that were logged as write sets.",
		func() uint64 { return n.gateway.CommitCounts.Resolved.Load() })
	addCounter("domicile_repaired_commits_total", "Transactions of this gateway whose write sets the log's leader computed.",
		func() uint64 { return n.gateway.CommitCounts.Repaired.Load() })
	addCounter("domicile_validated_commits_total", "Cross-border transactions of this gateway that needed no replay.",
		func() uint64 { return n.gateway.CommitCounts.Validated.Load() })
	addReplayCounter := func(cause string, read func() uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "domicile_replayed_commits_total", Help: "Transactions of this gateway that every zone replayed.",
			ConstLabels: prometheus.Labels{"cause": cause}}, func() float64 { return float64(read()) })
	}
	addReplayCounter("no_write_set", func() uint64 { return n.gateway.CommitCounts.Unoffered.Load() })
	addReplayCounter("stale_read", func() uint64 { return n.gateway.CommitCounts.Rejected.Load() })
	addReplayCounter("later_era", func() uint64 { return n.gateway.CommitCounts.RejectedInLaterEra.Load() })
	addCounter("domicile_verified_write_sets_total", "Write sets that this gateway replayed and found correct.",
		func() uint64 { return n.gateway.CommitCounts.Verified.Load() })
	addCounter("domicile_overload_refusals_total", "Calls that this gateway refused with 53000.",
		func() uint64 { return n.gateway.Admission.GetRefusedCount() })
	addGauge("domicile_admission_limit", "Concurrent requests that this gateway never refuses. It is 2147483647 unless the node is overloaded.", nil,
		func() float64 { return float64(n.gateway.Admission.GetGuaranteedConcurrency()) })
	addGauge("domicile_seal_interval_seconds", "The time between seals that this node's CPU headroom allows.", nil,
		func() float64 { return n.cadence.GetIntervals().Seal.Seconds() })
	addGauge("domicile_session_memory_bytes", "Memory that the statements, cursors and open transactions of this gateway hold.", nil,
		func() float64 { return float64(n.gateway.Memory.GetUsedBytes()) })
	addGauge("domicile_clock_error_seconds", "How far this machine's clock is ahead of the zones' median.", nil,
		func() float64 { return n.clock.Load().GetWallClockError().Seconds() })
	addGauge("domicile_rejoining_replicas", "Log replicas on this node that do not vote yet.", nil,
		n.host.sumOverNodes(func(n *node) float64 { return float64(n.logs.GetStatus().CountRejoiningReplicas(true)) }))
	addGauge("domicile_incomplete_personal_stores", "Virtual nodes on this node that may lack a personal value which another zone has.", nil,
		n.host.sumOverNodes(func(n *node) float64 {
			if n.executor.HasAllPersonalValues() {
				return 0
			}
			return 1
		}))
	addGauge("domicile_forked_mirrors", "Mirrors led by this node whose home's log has forked. Any means lost commits.", nil,
		n.host.sumOverNodes(func(n *node) float64 { return float64(n.logs.GetStatus().CountForkedMirrors()) }))
	addGauge("domicile_kept_outcomes", "Outcomes that this node keeps for domicile.transaction_status.", nil, func() (count float64) {
		n.executor.View(func(x *executor.Executor) { count = float64(x.GetOutcomeCount()) })
		return count
	})
	addGauge("domicile_view_number", "Number of the newest view that this node knows. It grows with each removal and readmission of a region.", nil,
		func() (number float64) {
			n.executor.View(func(x *executor.Executor) { number = float64(x.GetNewestView().Number) })
			return number
		})
	addGauge("domicile_version_chains", "Keys with versions in memory.", nil, func() float64 { return float64(getStatistics().ChainCount) })
	addGauge("domicile_disk_bytes", "Size of the files in the data directory.", nil,
		func() float64 { return float64(measureDirectory(n.own.DataDirectory)) })

	expiredRows := factory.NewCounter(prometheus.CounterOpts{Name: "domicile_expired_rows_total", Help: "Expired system rows that this gateway deleted."})
	deferredSteps := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "domicile_deferred_steps_total", Help: "This gateway's attempts on deferred calls, by outcome.",
	}, []string{"outcome"})
	return &metrics{registry: registry, deferredSteps: deferredSteps, expiredRows: expiredRows, attempts: factory.NewCounterVec(prometheus.CounterOpts{
		Name: "domicile_attempts_total", Help: "Records that this gateway submitted or refused with 55P03, by path and outcome.",
	}, []string{"path", "outcome"})}
}

// measureDirectory sums the sizes of the files below directory. It skips those that vanish meanwhile.
func measureDirectory(directory string) (size int64) {
	_ = filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil
	})
	return size
}
