package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/purge"
	"github.com/domicile-db/domicile/internal/txn"
)

// buildPurgePoint returns the erasures of the region's home that this node has executed. An erasure is
// a single-home transaction that writes a span.
func (e *Engine) buildPurgePoint() purge.Point {
	var pending []txn.Position
	for t := range e.iteratePending {
		if t.installed.Contains(e.region) && !t.record.IsCrossBorder() &&
			slices.ContainsFunc(t.record.Footprint.Spans, func(access txn.SpanAccess) bool { return access.Mode == txn.Write }) {
			pending = append(pending, t.position)
		}
	}
	return purge.NewPoint(e.homes[e.region].frontier, pending)
}

// GetPurgePoint returns the erasures that the durable checkpoint reflects.
func (e *Engine) GetPurgePoint() purge.Point { return e.getPeer(e.Self).notice.purgePoint }
