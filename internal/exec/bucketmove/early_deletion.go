package bucketmove

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// A source executes no erasure after the switch, and phase Deleting needs the global log and every home. So that neither a cut
// nor an open snapshot can delay the purge, a source deletes the rows of its region's own home once phase Switched has lasted for
// Config.AbsenceTimeout. It retains the rows that an unfinished transaction declares, and those that the checkpoint of a destination awaits.

// reportsPerTimeout is the number of message.BucketReport that a destination sends in Config.AbsenceTimeout.
const reportsPerTimeout = 8

// awaitedReport is the rows of the region's home that the durable checkpoint of a destination awaits from this node's replica set.
type awaitedReport struct {
	spans      []txn.Span
	receivedAt txn.Time
}

// earlyDeletion is a node's state in one phase Switched. Checkpoints store only isStarted and retainedSpans.
type earlyDeletion struct {
	// isStarted is set if the node may lack the rows that it has given away, outside retainedSpans.
	isStarted     bool
	retainedSpans []txn.Span
	// deletion is the pass in progress. isFinished is set once one has ended.
	deletion   *rowDeletion
	isFinished bool
	// movedBuckets is those that the node has given away, and awaitedSpans the union of the newest reports. movedBuckets is nil before those.
	movedBuckets *placement.BucketSet
	awaitedSpans []txn.Span
	// isValueless is set while the retained rows are known to have no personal value.
	isValueless bool

	switchedAt, tickedAt txn.Time
	reports              map[txn.NodeID]awaitedReport
}

// retainsNoValue reports whether a pass leaves no personal value.
func (d *earlyDeletion) retainsNoValue() bool { return len(d.retainedSpans) == 0 || d.isValueless }

func (m *Mover) tickEarlyDeletion(now txn.Time) {
	d := &m.early
	if m.state.Phase != placement.Switched {
		return
	}
	if d.deletion != nil {
		m.advanceDeletion(m.location.Region, &d.deletion)
		d.isFinished = d.deletion == nil
	}
	if d.reports == nil {
		d.reports, d.switchedAt, d.tickedAt = map[txn.NodeID]awaitedReport{}, now, now
	}
	if now.HasElapsed(d.tickedAt, m.AbsenceTimeout/reportsPerTimeout) {
		d.tickedAt = now
		m.sendAwaitedReports()
		m.tryStartEarlyDeletion(now)
	}
}

func (m *Mover) sendAwaitedReports() {
	if m.durable.stateVersion != m.state.Version {
		return
	}
	for _, planned := range m.planImports(m.location.Region) {
		w := pageHeader{copyEra: m.state.CopyEra, home: m.location.Region}.encode()
		codec.PutList(&w, m.durable.awaitedSpans[planned.sourceIndex], txn.Span.Encode)
		for _, source := range m.listSetNodes(planned.sourceIndex) {
			m.Send(message.Message{To: source, Kind: message.BucketReport, Public: w})
		}
	}
}

func (m *Mover) listSetNodes(index int) (nodes []txn.NodeID) {
	for zone := range placement.ZonesPerRegion {
		nodes = append(nodes, m.Topology.GetNode(placement.Location{Region: m.location.Region, Zone: zone, Index: index}))
	}
	return nodes
}

func (m *Mover) receiveAwaitedReport(now txn.Time, from txn.NodeID, r *codec.Reader) error {
	spans := decodeSpans(r, m.location.Region)
	if r.Finish() == nil && m.early.reports != nil {
		m.early.reports[from] = awaitedReport{spans: spans, receivedAt: now}
	}
	return r.Err()
}

// tryStartEarlyDeletion starts a pass if it would cover more rows than the last.
func (m *Mover) tryStartEarlyDeletion(now txn.Time) {
	d, home, era := &m.early, m.location.Region, m.state.SwitchEra
	if d.deletion != nil || !now.HasElapsed(d.switchedAt, m.AbsenceTimeout) || !m.hasPassedSwitch(home) {
		return
	}
	var buckets placement.BucketSet
	var spans []txn.Span
	for destination := range m.state.GetSetCount() {
		moved := m.state.Origin.CollectMoved(m.state.Target, m.location.Index, destination)
		if destination == m.location.Index || moved.IsEmpty() {
			continue
		}
		reportCount := 0
		for _, node := range m.listSetNodes(destination) {
			if report, exists := d.reports[node]; exists && !now.HasElapsed(report.receivedAt, m.AbsenceTimeout) {
				spans, reportCount = append(spans, report.spans...), reportCount+1
			}
		}
		// The third node continues from a snapshot of the others.
		if reportCount < placement.ZonesPerRegion-1 {
			return
		}
		buckets.AddAll(&moved)
	}
	d.movedBuckets, d.awaitedSpans = &buckets, shard.MergeSpans(slices.Clone(spans))
	retained := shard.MergeSpans(append(spans, m.Shards.ListDeclaredSpans(home, buckets, era)...))
	if d.isStarted {
		retained = intersectSpans(retained, d.retainedSpans)
	}
	selection := shard.SelectBucketRows(home, buckets)
	selection.Spans = txn.SubtractSpans(selection.Spans, retained)
	if buckets.IsEmpty() || selection.Spans == nil || d.isFinished && txn.SubtractSpans(d.retainedSpans, retained) == nil {
		return
	}
	m.Logger.Info("the move of buckets is delayed, so this node deletes its old rows of the region's home", "retained_span_count", len(retained))
	d.isStarted, d.retainedSpans, d.deletion, d.isFinished = true, retained, &rowDeletion{remaining: selection}, false
	m.Counters.EarlyDeletionCount++
	m.closeExports(func(x *bucketExport) bool { return x.header.home == home })
	m.updateShards(&m.homes[home])
}

// ListRetainedRows returns the rows that an early deletion leaves, and where a destination still awaits rows.
func (m *Mover) ListRetainedRows() (_ shard.RowSelection, awaitedSpans []txn.Span) {
	if d := &m.early; d.isStarted && d.movedBuckets != nil {
		return shard.RowSelection{Buckets: d.movedBuckets, Spans: d.retainedSpans}, d.awaitedSpans
	}
	return shard.RowSelection{}, nil
}

// SetRetainedRowsValueless says whether the result of ListRetainedRows has no personal value, so that the purge need not wait for it.
func (m *Mover) SetRetainedRowsValueless(isValueless bool) { m.early.isValueless = isValueless }

// lacksRows reports whether this node may have deleted a row that it has given away in spans, which are sorted and disjoint.
func (m *Mover) lacksRows(home txn.Home, spans []txn.Span) bool {
	return home == m.location.Region && m.early.isStarted && txn.SubtractSpans(spans, m.early.retainedSpans) != nil
}

// ListRequestableSpans returns where a destination may still ask this node for rows of home, to execute the transactions from the switch on.
func (m *Mover) ListRequestableSpans(home txn.Home) []txn.Span {
	switch {
	case m.state.Phase != placement.Switched || !m.isSource():
		return nil
	case home == m.location.Region && m.early.isStarted:
		return m.early.retainedSpans
	}
	return shard.SelectBucketRows(home, placement.BucketSet{}).Spans
}
