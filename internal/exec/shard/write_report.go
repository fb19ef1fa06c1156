package shard

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
)

const writeReportInterval = 50 * time.Millisecond

// writeReporter builds the arguments of Config.ReportWrites.
type writeReporter struct {
	next       purge.WriteReport
	reportedAt txn.Time
	// hasErasure is set if next has the writes of an erasure, which do not wait for the interval.
	hasErasure bool
}

// isReportingWrites is false until the zone has several nodes. A series then continues without a gap.
func (e *homeEngine) isReportingWrites() bool {
	return e.home == e.region && e.ReportWrites != nil && (e.writeReporter.next.Number > 0 || e.Topology.GetZoneSize(e.region) > 1)
}

// reportWrites ends a turn, which is when the frontier covers every write.
func (e *homeEngine) reportWrites() {
	r := &e.writeReporter
	if !e.isReportingWrites() || !r.hasErasure && (!e.now.HasElapsed(r.reportedAt, writeReportInterval) || !e.reportLimiter.tryStartScan(e.now, &e.scheduler)) {
		return
	}
	if r.next.Number == 0 {
		r.next.StartedAt, r.next.Floor = e.now, e.frontier
	}
	r.next.ExecutedThrough, r.next.Frontier = e.frontier, e.frontier
	for t := range e.iteratePending {
		r.next.ExecutedThrough = txn.MinSeal(r.next.ExecutedThrough, txn.Seal{Era: t.position.Era, Time: t.position.Time - 1})
		r.next.PendingBuckets.AddBuckets(t.record.Buckets)
	}
	e.ReportWrites(r.next.Encode())
	*r = writeReporter{next: purge.WriteReport{StartedAt: r.next.StartedAt, Number: r.next.Number + 1, Floor: e.frontier}, reportedAt: e.now}
}
