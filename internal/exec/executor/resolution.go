package executor

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// attachResolution offers the leaders the write set of request, whose record has its header.
func (s *submission) attachResolution(request *Submission) {
	record, speculation := &request.Record, request.Speculation
	if speculation == nil {
		return
	}
	// The speculation may have had another footprint. Only the logs of record.Homes validate reads and install writes.
	if written := (txn.Footprint{Keys: speculation.Writes.Keys}); (written.CollectHomes()|speculation.ReadSet.Reads.CollectHomes())&^record.Homes != 0 {
		return
	}
	if s.results = speculation.Results; record.IsCrossBorder() {
		s.homeResolutions = speculation.BuildHomeResolutions(record)
		return
	}
	resolved := record.BuildResolved(&speculation.Writes, shard.SelectExecutingBucket(&record.Footprint))
	s.resolution = txn.Resolution{Record: resolved.Encode(), ReadSet: speculation.ReadSet.Encode(), Inputs: speculation.Inputs}
	if request.Gates != nil {
		s.gates, s.checksums = request.Gates, workspace.EncodeChecksums(speculation.Checksums)
	}
}

// isRelayed reports whether s is on its way through the gate of another node than its leader.
func (s *submission) isRelayed() bool {
	return s.checksums != nil && s.gateNode != s.sentTo && s.done != nil
}

// withdrawUnconfirmedWriteSet precedes a resend after resubmitInterval. That is usually a duplicate, which the leader drops
// cheaply, and which would lengthen the queue of a gate.
func (s *submission) withdrawUnconfirmedWriteSet(now txn.Time) {
	if s.isRelayed() {
		s.gates.ReportLoss(now, s.sentAt)
	}
	if s.checksums != nil {
		s.checksums, s.resolution = nil, txn.Resolution{BoundEra: s.resolution.BoundEra}
	}
}

// bypassAvoidedGate resends the records of the gate with the oldest one, if that is down or slow.
func (u *submitter) bypassAvoidedGate(now txn.Time) {
	var oldest submission
	u.mutex.Lock()
	if index := slices.IndexFunc(u.unaccepted, (*submission).isRelayed); index >= 0 {
		oldest = *u.unaccepted[index]
	}
	u.mutex.Unlock()
	if oldest.gates == nil || !oldest.gates.CheckGate(now, oldest.gateNode, oldest.sentAt) {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, s := range u.unaccepted {
		if s.isRelayed() && s.gateNode == oldest.gateNode {
			u.resendLocked(now, s)
		}
	}
}

// getResolution returns what accompanies the record of s to the log of home.
func (s *submission) getResolution(home txn.Home) txn.Resolution {
	if s.header.IsCrossBorder() {
		return s.homeResolutions[home]
	}
	return s.resolution
}

// takeRepairedResultsLocked must precede the outcomes of batch.
func (u *submitter) takeRepairedResultsLocked(batch *txn.Batch) {
	for _, repaired := range batch.RepairedResults {
		if s := u.byID[repaired.ID]; s != nil {
			s.results, s.isRepaired = repaired.Results, true
		}
	}
}

// buildResolvedOutcome returns the outcome of s once the log has committed the resolved record logged at position. No
// shard can change that outcome, so none reports it.
func (s *submission) buildResolvedOutcome(logged []byte, position txn.Position) shard.Outcome {
	outcome := shard.Outcome{ID: s.header.ID, Position: position, Status: shard.StatusCommitted, IsResolved: true}
	if s.isRepaired {
		outcome.RepairedRecord = logged
	}
	return outcome
}
