package recovery

import (
	"fmt"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
)

// An executor names its next batch only by its sequence. One that is beyond the end of a recovered log would
// keep the lost batches, and skip as many new ones. So a recovery leaves none there.

// markTruncatedExecutors sets NeedsSnapshot if an executor's region has dropped its next batch of some stream, or a later
// personal section. The executor reports that only once a leader has verified its checkpoint.
func (p *Plan) markTruncatedExecutors() {
	for i := range p.executors {
		e, isTruncated, isPurged := &p.executors[i], false, false
		for _, progress := range e.Streams {
			g := p.findGroup(groupID{stream: progress.Stream, region: e.Region})
			if g == nil {
				continue
			}
			longerCopies := filterSlice(g.members, func(r ReplicaReport) bool { return r.CommittedSequence > progress.Sequence })
			continuingCopies := filterSlice(longerCopies, func(r ReplicaReport) bool { return r.FirstSequence <= progress.Sequence+1 })
			hasSections := func(r ReplicaReport) bool {
				// The report of an executor that follows a working log may be older than its last checkpoint.
				return r.LastPurgedSequence <= progress.Sequence || e.IsReady && r.HasLeader
			}
			isTruncated = isTruncated || len(longerCopies) > 0 && len(continuingCopies) == 0
			isPurged = isPurged || len(continuingCopies) > 0 && !slices.ContainsFunc(continuingCopies, hasSections)
		}
		isPurged = isPurged && !e.CanAcceptValueLoss && !e.HasAcceptedValueLoss
		e.NeedsSnapshot = e.NeedsSnapshot || isTruncated || isPurged
		e.lacksOnlySections = isPurged && !isTruncated && e.HasIntactCheckpoint && e.findHomeSeal() != txn.Seal{}
	}
}

// lacksExecutedBatches reports whether an executor with progress has taken batches that l has lost, and for which empty ones cannot stand in.
func (l *damagedLog) lacksExecutedBatches(progress StreamReport) bool {
	if progress.Sequence <= l.getEnd().Sequence {
		// It would otherwise have confirmed its last batch.
		return progress.Sequence > l.confirmed.Sequence
	}
	return progress.LastRecordSequence > l.confirmed.Sequence || slices.ContainsFunc(l.tentativeBatches, func(b batchlog.BatchID) bool { return b.HasRecords })
}

func (p *Plan) findExecutor(virtualNode txn.NodeID) *ExecutorReport {
	if index := slices.IndexFunc(p.executors, func(e ExecutorReport) bool { return e.VirtualNode == virtualNode }); index >= 0 {
		return &p.executors[index]
	}
	return nil
}

// addExecutorObstacles also pads each damaged log to the executors that have taken only empty batches beyond its end.
func (p *Plan) addExecutorObstacles() {
	for _, e := range p.executors {
		if !e.NeedsSnapshot {
			for _, log := range p.damagedLogs {
				progress := e.getProgress(log.stream)
				log.padding = Padding{LastSequence: max(log.padding.LastSequence, progress.Sequence), MinSeal: txn.MaxSeal(log.padding.MinSeal, progress.Seal)}
			}
		} else if slices.Contains(p.namedRegions, e.Region) {
			p.addLostCheckpoint(e)
		}
	}
	p.addConflicts(func(log *damagedLog, e ExecutorReport) bool {
		// An empty node that has replayed the logs since the loss may have taken its inputs from such an executor.
		hasLostBatches := func(other ExecutorReport) bool {
			return other.Region == e.Region && !other.NeedsSnapshot && log.lacksExecutedBatches(other.getProgress(log.stream))
		}
		return log.lacksExecutedBatches(e.getProgress(log.stream)) || log.confirmed.Seal.Less(e.LastFailover) && slices.ContainsFunc(p.executors, hasLostBatches)
	})
}

// addConflicts adds an obstacle for each executor whose rows, according to isConflict, do not fit a damaged log.
func (p *Plan) addConflicts(isConflict func(*damagedLog, ExecutorReport) bool) {
	findConflict := func(e ExecutorReport) int {
		// The executors of a mirror that is ahead of a log add nothing to that mirror's obstacle.
		return slices.IndexFunc(p.damagedLogs, func(log *damagedLog) bool {
			return !slices.Contains(log.forkedRegions, e.Region) && isConflict(log, e)
		})
	}
	usableExecutors := append(filterSlice(p.executors, func(e ExecutorReport) bool { return !e.NeedsSnapshot }), p.valueLosses...)
	for _, e := range usableExecutors {
		canReplace := func(other ExecutorReport) bool {
			return e.Replicas[other.VirtualNode] != "" && findConflict(other) < 0 && !slices.ContainsFunc(other.Streams, func(s StreamReport) bool { return s.Sequence == 0 })
		}
		canRebuild := func(other ExecutorReport) bool {
			return other.IsReady && len(other.ZoneNodes) == len(e.ZoneNodes) && other.Region != e.Region && !slices.Contains(p.resumedRegions, other.Region)
		}
		isBehindCheckpoint := func(log *damagedLog) bool {
			return log.confirmed.Sequence < e.getProgress(log.stream).CheckpointedSequence || log.confirmed.Seal.Less(e.LastFailover) && e.getProgress(log.stream).Sequence <= log.confirmed.Sequence
		}
		if index := findConflict(e); index >= 0 && slices.ContainsFunc(usableExecutors, canReplace) {
			appendOnce(&p.Obstacles, "The checkpoint of %s has commits that no log has. Stop it, move rows/ and personal/ out of %s, and start it.", e.Node, e.Directory)
		} else if index >= 0 && !slices.ContainsFunc(p.damagedLogs, isBehindCheckpoint) {
			appendOnce(&p.Obstacles, "%s has executed batches of %s that no log has, but has not checkpointed them yet. Kill it with SIGKILL at once, and start it.",
				e.Node, p.damagedLogs[index].longest.formatLogName())
		} else if index >= 0 && slices.ContainsFunc(usableExecutors, canRebuild) {
			appendOnce(&p.Obstacles, "%s has executed batches of %s that no log has. To take its rows from another region without those commits, "+
				"stop it, move only rows/ out of %s, and start it.", e.Node, p.damagedLogs[index].longest.formatLogName(), e.Directory)
		} else if index >= 0 {
			appendOnce(&p.Obstacles, "%s has executed batches of %s that no log has, and no other zone has its rows without them. Keep its files. "+
				"Start a node that has those batches, %s", e.Node, p.damagedLogs[index].longest.formatLogName(), lastResortAdvice)
		}
	}
}

// addLostCheckpoint adds rebuilds, or else an obstacle, if no replica of e can send the snapshot that it waits for.
func (p *Plan) addLostCheckpoint(e ExecutorReport) {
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
		"that has as many virtual nodes. Otherwise " + lastResortAdvice
	if silent != nil {
		advice = fmt.Sprintf("Start %s with its data, %s", strings.Join(silent, " or "), lastResortAdvice)
	}
	appendOnce(&p.Obstacles, "No running node has a usable checkpoint of the rows of %s. %s", strings.Join(waiting, ", "), advice)
}
