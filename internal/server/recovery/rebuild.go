package recovery

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A region without a usable checkpoint of some buckets takes those of one zone of another region. Its other nodes must too: they
// would wait for inputs that the new checkpoints no longer hold.

// maxSourceLag is how far a source may be behind the log of the region that it rebuilds.
const maxSourceLag = 5 * time.Second

const rebuildLoss = "It loses the personal values that are in none of its own files, and the status of earlier transactions."

// Rebuild is an executor.RebuildRequest for VirtualNode.
type Rebuild struct {
	VirtualNode txn.NodeID  `json:"virtual_node"`
	Source      txn.NodeID  `json:"source"`
	Logs        []LogSuffix `json:"logs"`

	node string
}

// LogSuffix is an executor.LogSuffix.
type LogSuffix struct {
	Partition     uint8      `json:"partition"`
	Replica       txn.NodeID `json:"replica"`
	FirstSequence uint64     `json:"first_sequence"`
}

// hasSameOwners reports whether the zones of e and other divide the buckets equally. It uses the maps of e, since other may have no checkpoint.
func (e *ExecutorReport) hasSameOwners(other ExecutorReport) bool {
	return len(e.ZoneNodes) == len(other.ZoneNodes) && e.OwnersChecksum == e.OwnersChecksums[other.Region]
}

// tryAddRebuilds reports whether the region of lost can be rebuilt.
func (p *Plan) tryAddRebuilds(lost ExecutorReport) bool {
	var logs []ReplicaReport
	for _, g := range filterSlice(p.groups, func(g *group) bool { return g.region == lost.Region }) {
		logs = append(logs, g.members...)
	}
	sources := p.findSourceZone(lost, logs)
	if sources == nil || p.hasSilentNode(lost.Region) {
		return false
	}
	for _, e := range filterSlice(p.executors, func(e ExecutorReport) bool { return e.Region == lost.Region }) {
		isPlanned := slices.ContainsFunc(p.rebuilds, func(planned Rebuild) bool { return planned.VirtualNode == e.VirtualNode })
		if !isPlanned && (e.HasValues || !e.NeedsSnapshot || !p.hasReplicaWithValues(e)) {
			source := sources[slices.Index(e.ZoneNodes, e.VirtualNode)]
			p.rebuilds = append(p.rebuilds, Rebuild{VirtualNode: e.VirtualNode, Source: source, Logs: listLogSuffixes(lost.Region, logs), node: e.Node})
		}
	}
	appendOnce(&p.Losses, "Region %s has no usable checkpoint of some rows, and takes all rows from region %s. %s", lost.Region, p.findExecutor(sources[0]).Region, rebuildLoss)
	p.addPlainFileLoss(lost)
	return true
}

// tryDeferRebuild reports whether the logs may resume although no zone is yet a source for lost. Another region cannot catch up
// before that, and one that is recovered too must not depend on the rebuild.
func (p *Plan) tryDeferRebuild(lost ExecutorReport) bool {
	needsLogs := func(e ExecutorReport) bool {
		return e.Region != lost.Region && (e.hasSameOwners(lost) || slices.Contains(p.namedRegions, e.Region))
	}
	if p.hasSilentNode(lost.Region) || !p.needsResumption() || !slices.ContainsFunc(p.executors, needsLogs) {
		return false
	}
	appendOnce(&p.Losses, "Region %s has no usable checkpoint of some rows. Once the logs have resumed, it takes all rows from another region that has "+
		"as many virtual nodes, or else needs a backup. %s", lost.Region, rebuildLoss)
	p.addPlainFileLoss(lost)
	return true
}

func (p *Plan) addPlainFileLoss(lost ExecutorReport) {
	if lost.KeyID == (filecipher.KeyID{}) {
		appendOnce(&p.Losses, "The files of %s are not encrypted, so it also loses each value that only one zone has, if its row has changed its key since "+
			"that zone's last checkpoint, and was already unreadable there at the upgrade to format 4.", lost.Region)
	}
}

// hasReplicaWithValues reports whether a snapshot from a rebuilt replica would give e personal values.
func (p *Plan) hasReplicaWithValues(e ExecutorReport) bool {
	return slices.ContainsFunc(p.executors, func(other ExecutorReport) bool { return other.HasValues && e.Replicas[other.VirtualNode] != "" })
}

// findSourceZone returns the nodes of a zone in another region that divides the buckets as that of lost does, and from whose
// checkpoints logs continue, or nil.
func (p *Plan) findSourceZone(lost ExecutorReport, logs []ReplicaReport) []txn.NodeID {
	isUnusable := func(id txn.NodeID) bool {
		e := p.findExecutor(id)
		isMoving := e != nil && (slices.Contains(e.MovingRegions, e.Region) || slices.Contains(e.MovingRegions, lost.Region))
		return e == nil || isMoving || !e.IsReady || e.NeedsSnapshot || slices.ContainsFunc(logs, func(log ReplicaReport) bool {
			progress := e.getProgress(log.Stream)
			return progress.Sequence+1 < log.FirstSequence || log.Home == lost.Region && log.getLastBatch().Seal.Time.Sub(progress.Seal.Time) > maxSourceLag
		})
	}
	for _, e := range p.executors {
		isRebuilt := slices.ContainsFunc(p.executors, func(other ExecutorReport) bool {
			return other.Region == e.Region && other.NeedsSnapshot && slices.Contains(p.namedRegions, e.Region)
		})
		if !isRebuilt && e.hasSameOwners(lost) && !slices.ContainsFunc(e.ZoneNodes, isUnusable) {
			return e.ZoneNodes
		}
	}
	return nil
}

// listLogSuffixes returns the running replicas of the log of home. Each may have personal sections that the others have purged or lost.
func listLogSuffixes(home string, logs []ReplicaReport) (suffixes []LogSuffix) {
	for _, r := range filterSlice(logs, func(r ReplicaReport) bool { return r.Home == home && r.HasLeader && !r.IsRejoining }) {
		suffixes = append(suffixes, LogSuffix{Partition: r.Stream.Partition, Replica: r.VirtualNode, FirstSequence: r.FirstPersonalSequence})
	}
	return suffixes
}
