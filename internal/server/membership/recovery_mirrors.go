package membership

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/log/batchlog"
)

func (r ReplicaReport) getLastSequence() uint64 { return r.LastBatches[len(r.LastBatches)-1].Sequence }

// lacksBatch reports whether r ends before batch, or has another one in its place.
func (r ReplicaReport) lacksBatch(batch batchlog.BatchID) bool {
	return batch.Sequence > r.getLastSequence() ||
		slices.ContainsFunc(r.LastBatches, func(own batchlog.BatchID) bool { return own.Sequence == batch.Sequence && own.Hash != batch.Hash })
}

// hasSilentCheckpointBeyond reports whether a node that follows mirror, does not answer and is not given up has checkpointed a
// batch after the end of log.
func (p *RecoveryPlan) hasSilentCheckpointBeyond(mirror, log ReplicaReport) bool {
	for name, sequence := range mirror.Checkpoints {
		if sequence > log.getLastSequence() && p.isSilentAndKept(name) {
			return true
		}
	}
	return false
}

// canRepair reports whether the mirror or spool r, which has a batch that log lacks, can send that batch and all before it.
func (r ReplicaReport) canRepair(log ReplicaReport) bool {
	isCommitted := r.HasLeader || r.CommittedSequence > log.getLastSequence() || r.CommittedSequence == r.getLastSequence()
	return isCommitted && r.FirstSequence <= min(log.getLastSequence()+1, r.getLastSequence()) &&
		!slices.Contains(log.ForkedSources, r.VirtualNode)
}

// compareMirrors adds the repair of longest, or else the forks that continuing from it would cause. It returns true for a repair.
func (p *RecoveryPlan) compareMirrors(longest ReplicaReport, replicas []ReplicaReport) (isRepaired bool) {
	mirrors := selectReplicas(replicas, func(r ReplicaReport) bool { return r.hasStreamOf(longest) && !r.isInGroupOf(longest) })
	for _, region := range p.cluster.Regions {
		if region != longest.Home && !p.isMirrorKnown(selectReplicas(mirrors, func(r ReplicaReport) bool { return r.Region == region })) {
			appendOnce(&p.Forks, "Region %s does not answer with two intact zones, and may have mirrored batches that are lost.", region)
		}
	}
	isAhead := func(mirror ReplicaReport) bool { return slices.ContainsFunc(mirror.LastBatches, longest.lacksBatch) }
	copies := selectReplicas(p.spools, longest.hasStreamOf)
	if !longest.IsCrossRegion {
		copies = append(copies, mirrors...)
	}
	if sources := selectReplicas(copies, func(r ReplicaReport) bool { return isAhead(r) && r.canRepair(longest) }); len(sources) > 0 {
		source := slices.MaxFunc(sources, func(a, b ReplicaReport) int { return cmp.Compare(a.CommittedSequence, b.CommittedSequence) })
		p.repairs = append(p.repairs, LogRepair{Home: longest.Home, Partition: longest.Partition, Source: source.VirtualNode, FirstSequence: source.FirstSequence, node: longest.Node})
		p.addReturnedBatches(longest, source)
		return true
	}
	for _, mirror := range mirrors {
		// A mirror sends only the batches that it knows to be committed. One that is being recovered has no leader to tell it.
		resumed := mirror
		if resumed.HasLeader = true; !longest.IsCrossRegion && p.isRegional(mirror) && isAhead(mirror) && resumed.canRepair(longest) {
			p.leaderlessMirrors = append(p.leaderlessMirrors, mirror)
			p.addReturnedBatches(longest, mirror)
			return true
		}
	}
	for _, mirror := range mirrors {
		if isAhead(mirror) {
			p.forkedMirrors = append(p.forkedMirrors, mirror)
		}
		if isAhead(mirror) || p.hasSilentCheckpointBeyond(mirror, longest) {
			appendOnce(&p.Forks, "Region %s has mirrored batches of %s that are lost, and cannot return them.", mirror.Region, longest.formatLogName())
		}
	}
	return false
}

func (p *RecoveryPlan) addReturnedBatches(longest, source ReplicaReport) {
	appendOnce(&p.Losses, "%s Region %s returns the commits and erasures through %s, but their personal values are lost. Every later commit and erasure is lost.",
		longest.describeCopy(), source.Region, source.formatEnd())
}

// isMirrorKnown reports whether members, the replicas of one mirror that have answered, have every batch that it has committed
// and will keep.
func (p *RecoveryPlan) isMirrorKnown(members []ReplicaReport) bool {
	intact := selectReplicas(members, func(r ReplicaReport) bool { return !r.IsRejoining || p.isRegional(r) })
	return len(intact) > 0 && (2*len(intact) > len(intact[0].Voters) || p.isRegional(intact[0]))
}
