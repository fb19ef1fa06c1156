package recovery

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/batchlog"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/server/config"
)

// lastResortAdvice ends each obstacle that only a lost disk can remove.
const lastResortAdvice = "restore a backup into a new cluster, or export the surviving rows with 'domicile salvage'."

// damagedLog is a damaged group that sequences its stream.
type damagedLog struct {
	*group
	// sources is the mirrors and spools that extend group.longest, in the order of their batches.
	sources []ReplicaReport
	// confirmed is the last batch that is known to have committed. A lost leader may have committed others in place of tentativeBatches, which follow it.
	confirmed        batchlog.BatchID
	tentativeBatches []batchlog.BatchID
	// isEndProven is set if no mirror can have committed a batch after confirmed.
	isEndProven bool
	padding     Padding
	// forkedRegions have batches that the log cannot take back.
	forkedRegions []string
}

// getLastCopy returns the copy with which the log ends.
func (l *damagedLog) getLastCopy() ReplicaReport {
	if len(l.sources) > 0 {
		return l.sources[len(l.sources)-1]
	}
	return l.longest
}

func (l *damagedLog) getEnd() batchlog.BatchID { return l.getLastCopy().getLastBatch() }

// listReplaceableBatches returns the last batches of r for which a lost leader may have committed others. The
// uncommitted batches of a mirror are not among them, because their log has committed them.
func (r ReplicaReport) listReplaceableBatches() []batchlog.BatchID {
	start := len(r.LastBatches)
	for r.Kind == logserver.SequencerCopy && start > 1 && r.LastBatches[start-1].IsTentative {
		start--
	}
	return r.LastBatches[start:]
}

func hasConflict(batches, others []batchlog.BatchID) bool {
	return slices.ContainsFunc(batches, func(batch batchlog.BatchID) bool {
		return slices.ContainsFunc(others, func(other batchlog.BatchID) bool { return other.Sequence == batch.Sequence && other.Hash != batch.Hash })
	})
}

// isBehind reports whether the mirror or spool source has a batch that l lacks.
func (l *damagedLog) isBehind(source ReplicaReport) bool {
	return source.getLastBatch().Sequence > l.getEnd().Sequence || hasConflict(source.LastBatches, l.getLastCopy().LastBatches)
}

func (l *damagedLog) canExtendFrom(source ReplicaReport) bool {
	last := l.getLastCopy()
	committedBatches := last.LastBatches[:len(last.LastBatches)-len(last.listReplaceableBatches())]
	return l.isBehind(source) && source.FirstContiguousSequence <= min(l.getEnd().Sequence+1, source.getLastBatch().Sequence) &&
		!hasConflict(source.LastBatches, committedBatches) && !slices.Contains(l.longest.ForkedSources, source.VirtualNode)
}

func compareLastSequences(a, b ReplicaReport) int {
	return cmp.Compare(a.getLastBatch().Sequence, b.getLastBatch().Sequence)
}

// addDamagedLog finds the end of the log that g sequences.
func (p *Plan) addDamagedLog(g *group) {
	log := &damagedLog{group: g, isEndProven: true}
	if g.longest.IsCrossRegion {
		p.abandonHolders(g, func(node config.Node) bool { return slices.Contains(g.longest.Voters, node.Name) })
	}
	copies := filterSlice(p.spools, func(r ReplicaReport) bool { return r.Stream == g.stream })
	for _, mirror := range p.listMirrors(g.stream) {
		if copies = append(copies, mirror.members...); mirror.mayHaveLostBatches() {
			log.isEndProven = false
			p.abandonHolders(g, func(node config.Node) bool { return node.Region == mirror.region })
		}
	}
	for slices.ContainsFunc(copies, log.canExtendFrom) {
		log.sources = append(log.sources, slices.MaxFunc(filterSlice(copies, log.canExtendFrom), compareLastSequences))
	}
	for _, source := range filterSlice(copies, log.isBehind) {
		log.forkedRegions = append(log.forkedRegions, source.Region)
		appendOnce(&p.Obstacles, "Region %s has batches of %s that do not continue the copy on %s. Start a node that has a longer copy, %s",
			source.Region, source.formatLogName(), g.longest.Node, lastResortAdvice)
	}
	log.confirmBatches(copies, p.executors)
	p.damagedLogs, p.Ends[g.stream] = append(p.damagedLogs, log), log.confirmed.Seal
	p.Losses = append(p.Losses, log.describeLoss())
	if !g.longest.IsCrossRegion {
		appendOnce(&p.Losses, "In %s, each sequence skips 1,000,000 values and an eighth of those that it has drawn, but at most an eighth of those that remain. "+
			"If it has drawn more after that time, or the cluster version is 4, nextval repeats values. Skip those with setval.", g.region)
	}
}

// confirmBatches sets l.confirmed. Mirrors, spools and executors receive only committed batches.
func (l *damagedLog) confirmBatches(copies []ReplicaReport, executors []ExecutorReport) {
	batches := l.getLastCopy().LastBatches
	confirmedCount := len(batches) - len(l.getLastCopy().listReplaceableBatches())
	for i, batch := range batches {
		if slices.ContainsFunc(copies, func(r ReplicaReport) bool { return r.getLastBatch().Hash == batch.Hash }) ||
			slices.ContainsFunc(executors, func(e ExecutorReport) bool { return e.getProgress(l.stream).endsWith(batch) }) {
			confirmedCount = max(confirmedCount, i+1)
		}
	}
	l.confirmed, l.tentativeBatches = batches[confirmedCount-1], batches[confirmedCount:]
}

func (s StreamReport) endsWith(batch batchlog.BatchID) bool {
	return s.Sequence == batch.Sequence && s.Seal == batch.Seal
}

func (l *damagedLog) describeLoss() string {
	ownEnd, extension := l.confirmed, ""
	if len(l.sources) > 0 {
		ownEnd, extension = l.longest.getLastBatch(), fmt.Sprintf(". Region %s returns the commits and erasures through %s", l.getLastCopy().Region, formatTime(l.confirmed.Seal.Time))
		if !l.longest.IsCrossRegion {
			extension += ", but their personal values are lost"
		}
	}
	return fmt.Sprintf("The longest copy of %s is on %s, and ends at %s%s. Every later commit and erasure is lost.",
		l.longest.formatLogName(), l.longest.Node, formatTime(ownEnd.Seal.Time), extension)
}

// findDamagedLog returns nil if the log of stream is intact.
func (p *Plan) findDamagedLog(stream txn.Stream) *damagedLog {
	if index := slices.IndexFunc(p.damagedLogs, func(l *damagedLog) bool { return l.stream == stream }); index >= 0 {
		return p.damagedLogs[index]
	}
	return nil
}

// findEnd returns the last batch that the log of g, a sequencer's group, is going to keep, and the member that has the batches before any source's.
func (p *Plan) findEnd(g *group) (batchlog.BatchID, ReplicaReport) {
	if log := p.findDamagedLog(g.stream); log != nil {
		return log.getEnd(), g.longest
	}
	if leader := g.findLeader(); leader != nil {
		return leader.LastBatches[0], *leader
	}
	return g.longest.getLastBatch(), g.longest
}
