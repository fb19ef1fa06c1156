package recovery

import (
	"fmt"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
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
	return progress.LastRecordSequence > l.confirmed.Sequence || l.hasTentativeRecords()
}

// lacksDependency is lacksExecutedBatches for the batches from which other nodes computed an executor's inputs.
func (l *damagedLog) lacksDependency(inherited shard.Dependency) bool {
	return l.confirmed.Seal.Less(inherited.RecordSeal) || l.confirmed.Seal.Less(inherited.Seal) && l.hasTentativeRecords()
}

func (l *damagedLog) hasTentativeRecords() bool {
	return slices.ContainsFunc(l.tentativeBatches, func(b batchlog.BatchID) bool { return b.HasRecords })
}

// extendPadding makes empty batches stand in for the lost ones on which an executor with progress depends.
func (l *damagedLog) extendPadding(progress StreamReport) {
	l.padding = Padding{LastSequence: max(l.padding.LastSequence, progress.Sequence), MinSeal: txn.MaxSeal(l.padding.MinSeal, progress.Seal)}
	if end := l.getEnd(); end.Seal.Less(progress.Inherited.Seal) {
		l.padding = Padding{LastSequence: max(l.padding.LastSequence, end.Sequence+1), MinSeal: txn.MaxSeal(l.padding.MinSeal, progress.Inherited.Seal)}
	}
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
				log.extendPadding(e.getProgress(log.stream))
			}
		} else if slices.Contains(p.namedRegions, e.Region) {
			p.addLostCheckpoint(e)
		}
	}
	p.addConflicts(func(log *damagedLog, e ExecutorReport) bool {
		progress := e.getProgress(log.stream)
		return log.lacksExecutedBatches(progress) || log.lacksDependency(progress.Inherited)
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
	survivors := selectExecutorsWithInputs(filterSlice(usableExecutors, func(e ExecutorReport) bool { return findConflict(e) < 0 }))
	var conflicts []executorConflict
	for _, e := range usableExecutors {
		index := findConflict(e)
		if index < 0 {
			continue
		}
		replicas := filterSlice(survivors, func(other ExecutorReport) bool { return e.Replicas[other.VirtualNode] != "" })
		canReplace := func(replica ExecutorReport) bool { return p.hasTakenCheckpointedBatches(replica, e) }
		canRebuild := func(other ExecutorReport) bool {
			return other.IsReady && other.hasSameOwners(e) && other.Region != e.Region && !slices.Contains(p.resumedRegions, other.Region)
		}
		isBehindCheckpoint := func(log *damagedLog) bool {
			progress := e.getProgress(log.stream)
			return log.confirmed.Sequence < progress.CheckpointedSequence || log.lacksDependency(progress.CheckpointedInherited)
		}
		conflict, logName := executorConflict{region: e.Region, hasRemedy: true}, p.damagedLogs[index].longest.formatLogName()
		switch {
		case slices.ContainsFunc(replicas, canReplace):
			conflict.obstacle = fmt.Sprintf("The checkpoint of %s has commits that no log has. Stop it, move rows/ and personal/ out of %s, and start it.", e.Node, e.Directory)
		case !slices.ContainsFunc(p.damagedLogs, isBehindCheckpoint):
			conflict.obstacle = fmt.Sprintf("%s has executed batches of %s that no log has, but has not checkpointed them yet. Kill it with SIGKILL at once, and start it.",
				e.Node, logName)
		case slices.ContainsFunc(usableExecutors, canRebuild):
			conflict.obstacle = fmt.Sprintf("%s has executed batches of %s that no log has. To take its rows from another region without those commits, "+
				"stop it, move only rows/ out of %s, and start it.", e.Node, logName, e.Directory)
		default:
			conflict.hasRemedy = false
			conflict.obstacle = fmt.Sprintf("%s has executed batches of %s that no log has, and no other zone has its rows without them. Keep its files. "+
				"Start a node that has those batches, %s", e.Node, logName, lastResortAdvice)
			if len(replicas) > 0 {
				conflict.obstacle += fmt.Sprintf(" First repeat the command, because %s may still be replaying the logs.", replicas[0].Node)
			}
		}
		conflicts = append(conflicts, conflict)
	}
	p.addConflictObstacles(conflicts)
}

// selectExecutorsWithInputs returns the largest subset of executors whose members can get all their inputs from one another.
// The others cannot finish their replay, and so will send no snapshot.
func selectExecutorsWithInputs(executors []ExecutorReport) []ExecutorReport {
	selected := filterSlice(executors, func(e ExecutorReport) bool {
		lacksSupplier := func(discardingNode txn.NodeID) bool {
			return !slices.ContainsFunc(executors, func(supplier ExecutorReport) bool {
				return supplier.Replicas[discardingNode] != "" && !slices.Contains(e.DiscardingNodes, supplier.VirtualNode)
			})
		}
		return !e.IsSnapshotPending && !slices.ContainsFunc(e.DiscardingNodes, lacksSupplier)
	})
	if len(selected) == len(executors) {
		return selected
	}
	return selectExecutorsWithInputs(selected)
}

// hasTakenCheckpointedBatches reports whether replica has started each log, and taken the batches in the checkpoint of e that their region
// still has. Their inputs may have been discarded, which replica can report only for the batches that it has taken.
func (p *Plan) hasTakenCheckpointedBatches(replica, e ExecutorReport) bool {
	return !slices.ContainsFunc(replica.Streams, func(progress StreamReport) bool {
		g := p.findGroup(groupID{stream: progress.Stream, region: e.Region})
		hasNextBatch := g != nil && slices.ContainsFunc(g.members, func(r ReplicaReport) bool { return r.CommittedSequence > progress.Sequence })
		return progress.Sequence == 0 || hasNextBatch && progress.Sequence < e.getProgress(progress.Stream).CheckpointedSequence
	})
}

// executorConflict is an executor whose rows do not fit a damaged log.
type executorConflict struct {
	region, obstacle string
	hasRemedy        bool
}

// addConflictObstacles advises no restart that would be futile. A restarted executor takes inputs from the others of its region, and inherits their conflicts.
func (p *Plan) addConflictObstacles(conflicts []executorConflict) {
	for _, conflict := range conflicts {
		regionConflicts := filterSlice(conflicts, func(other executorConflict) bool { return other.region == conflict.region })
		switch {
		case !conflict.hasRemedy || len(regionConflicts) == 1:
			appendOnce(&p.Obstacles, "%s", conflict.obstacle)
		case !slices.ContainsFunc(regionConflicts, func(other executorConflict) bool { return !other.hasRemedy }):
			appendOnce(&p.Obstacles, "%s Stop all listed nodes of %s before you start one.", conflict.obstacle, conflict.region)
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
		"that has as many virtual nodes and the same buckets on them, and is not moving any. Otherwise " + lastResortAdvice
	if silent != nil {
		advice = fmt.Sprintf("Start %s with its data, %s", strings.Join(silent, " or "), lastResortAdvice)
	}
	appendOnce(&p.Obstacles, "No running node has a usable checkpoint of the rows of %s. %s", strings.Join(waiting, ", "), advice)
}
