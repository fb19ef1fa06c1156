package membership

import (
	"fmt"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// An executor names its next batch only by its sequence. One that is beyond the end of a recovered log would
// keep the lost batches, and skip as many new ones. So a recovery leaves none there.

// getProgress returns the zero StreamReport if e will take no batch of log on top of its current rows.
func (p *RecoveryPlan) getProgress(e ExecutorReport, log ReplicaReport) StreamReport {
	index := slices.IndexFunc(e.Streams, func(s StreamReport) bool { return s.Home == log.Home && s.Partition == log.Partition })
	if index < 0 || e.NeedsSnapshot || slices.ContainsFunc(p.forkedMirrors, func(r ReplicaReport) bool { return r.Region == e.Region && r.hasStreamOf(log) }) {
		return StreamReport{}
	}
	return e.Streams[index]
}

// markTruncatedExecutors sets NeedsSnapshot if an executor's region has dropped its next batch of some stream, or a later
// personal section. The executor reports that only once a leader has verified its checkpoint.
func (p *RecoveryPlan) markTruncatedExecutors() {
	for i := range p.executors {
		e := &p.executors[i]
		for _, progress := range e.Streams {
			isCommitted, isHeld := false, false
			for j := range p.replicas {
				if log := &p.replicas[j]; !log.IsCrossRegion && log.Region == e.Region && log.Home == progress.Home && log.Partition == progress.Partition &&
					log.CommittedSequence > progress.Sequence {
					// The report of an executor that follows a working log may be older than its last checkpoint.
					isPurged := log.LastPurgedSequence > progress.Sequence && (!e.IsReady || !log.HasLeader) && !e.CanAcceptValueLoss && !e.HasAcceptedValueLoss
					isCommitted, isHeld = true, isHeld || log.FirstSequence <= progress.Sequence+1 && !isPurged
				}
			}
			e.NeedsSnapshot = e.NeedsSnapshot || isCommitted && !isHeld
		}
	}
}

// findShortLog returns a log that ends before batches which e has taken, and for which empty ones cannot stand in, or nil.
func (p *RecoveryPlan) findShortLog(e ExecutorReport) *ReplicaReport {
	for _, log := range p.continuedLogs {
		if progress := p.getProgress(e, log); progress.Sequence > log.getLastSequence() && (progress.LastRecordSequence > log.CommittedSequence || !log.CanPad) {
			return &log
		}
	}
	return nil
}

func (p *RecoveryPlan) findExecutor(virtualNode txn.NodeID) *ExecutorReport {
	if index := slices.IndexFunc(p.executors, func(e ExecutorReport) bool { return e.VirtualNode == virtualNode }); index >= 0 {
		return &p.executors[index]
	}
	return nil
}

// addPadding extends log to the executors that have taken only empty batches beyond its end.
func (p *RecoveryPlan) addPadding(log ReplicaReport) {
	padding := LogRepair{Home: log.Home, Partition: log.Partition, node: log.Node}
	for _, e := range p.executors {
		progress := p.getProgress(e, log)
		padding.PaddedSequence, padding.PaddedSeal = max(padding.PaddedSequence, progress.Sequence), txn.MaxSeal(padding.PaddedSeal, progress.Seal)
	}
	if padding.PaddedSequence > log.getLastSequence() {
		p.repairs = append(p.repairs, padding)
	}
}

// addExecutorObstacles must follow the last change of p.continuedLogs.
func (p *RecoveryPlan) addExecutorObstacles() {
	for _, e := range p.executors {
		if e.NeedsSnapshot && slices.Contains(p.Regions, e.Region) {
			p.addLostCheckpoint(e)
		} else if log := p.findShortLog(e); log != nil && p.hasSnapshotSource(e) {
			appendOnce(&p.Obstacles, "The checkpoint of %s has commits that no log has. Stop it, move rows/ and personal/ out of %s, and start it.", e.Node, e.Directory)
		} else if log != nil {
			appendOnce(&p.Obstacles, "%s has executed batches of %s that no log has, and no other zone has its rows without them. Keep its files. "+
				"Start a node that has those batches, or restore a backup into a new cluster.", e.Node, log.formatLogName())
		}
	}
}

// hasSnapshotSource reports whether a replica of e has a checkpoint from which the recovered logs continue.
func (p *RecoveryPlan) hasSnapshotSource(e ExecutorReport) bool {
	for id := range e.Replicas {
		replica := p.findExecutor(id)
		if replica != nil && !replica.NeedsSnapshot && p.findShortLog(*replica) == nil &&
			!slices.ContainsFunc(replica.Streams, func(s StreamReport) bool { return s.Sequence == 0 }) &&
			!slices.ContainsFunc(p.continuedLogs, func(log ReplicaReport) bool { return p.getProgress(*replica, log).Sequence+1 < log.FirstSequence }) {
			return true
		}
	}
	return false
}

// addLostCheckpoint adds rebuilds, or else an obstacle, if no replica of e can send the snapshot that it waits for.
func (p *RecoveryPlan) addLostCheckpoint(e ExecutorReport) {
	waiting, silent := []string{e.Node}, []string(nil)
	for id, name := range e.Replicas {
		switch replica := p.findExecutor(id); {
		case !slices.Contains(p.participants, name):
			silent = append(silent, name)
		case replica == nil || replica.NeedsSnapshot:
			waiting = append(waiting, name)
		default:
			return
		}
	}
	if silent == nil && (p.tryAddRebuilds(e) || p.tryAddValueLoss(e) || p.tryDeferRebuild(e)) {
		return
	}
	slices.Sort(waiting)
	slices.Sort(silent)
	advice := "Keep their data directories. To copy the rows, start all nodes of the region, and a connected zone of another region " +
		"that has as many virtual nodes. Otherwise restore a backup into a new cluster."
	if silent != nil {
		advice = fmt.Sprintf("Start %s with its data, or restore a backup into a new cluster.", strings.Join(silent, " or "))
	}
	appendOnce(&p.Obstacles, "No running node has a usable checkpoint of the rows of %s. %s", strings.Join(waiting, ", "), advice)
}
