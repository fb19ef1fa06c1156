package executor

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// attachResolution offers the leader the write set of request, whose record has its header.
func (s *submission) attachResolution(request *Submission) {
	record, speculation := &request.Record, request.Speculation
	if speculation == nil || record.IsCrossBorder() {
		return
	}
	resolved := record.BuildResolved(&speculation.Writes, shard.SelectExecutingBucket(&record.Footprint))
	s.resolution, s.results = txn.Resolution{Record: resolved.Encode(), ReadSet: speculation.ReadSet.Encode()}, speculation.Results
}

// buildResolvedOutcome returns the outcome of s once the log has committed its write set at position. No shard can
// change that outcome, so none reports it.
func (s *submission) buildResolvedOutcome(position txn.Position) shard.Outcome {
	return shard.Outcome{ID: s.header.ID, Position: position, Status: shard.StatusCommitted, Results: s.results, IsResolved: true}
}
