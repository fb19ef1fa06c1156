package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/config"
)

// A region without a usable checkpoint of some buckets takes those of one zone of another region. Its other nodes must too: they
// would wait for inputs that the new checkpoints no longer hold.

const rebuildPath = RecoveryPath + "/rebuild"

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
	Replica       txn.NodeID `json:"replica"`
	FirstSequence uint64     `json:"first_sequence"`
}

func (p *RecoveryPlan) selectExecutors(isSelected func(ExecutorReport) bool) []ExecutorReport {
	return slices.DeleteFunc(slices.Clone(p.executors), func(e ExecutorReport) bool { return !isSelected(e) })
}

func (p *RecoveryPlan) hasAbandonedNode(region string) bool {
	return slices.ContainsFunc(p.cluster.Nodes, func(n config.Node) bool { return n.Region == region && slices.Contains(p.AbandonedNodes, n.Name) })
}

// tryAddRebuilds reports whether the region of lost can be rebuilt.
func (p *RecoveryPlan) tryAddRebuilds(lost ExecutorReport) bool {
	logs := selectReplicas(p.replicas, func(r ReplicaReport) bool { return !r.IsCrossRegion && r.Region == lost.Region })
	sources := p.findSourceZone(lost, logs)
	if sources == nil || len(p.Forks) > 0 || p.hasAbandonedNode(lost.Region) {
		return false
	}
	for _, e := range p.selectExecutors(func(e ExecutorReport) bool { return e.Region == lost.Region }) {
		isPlanned := slices.ContainsFunc(p.rebuilds, func(planned Rebuild) bool { return planned.VirtualNode == e.VirtualNode })
		if !isPlanned && (e.HasValues || !e.NeedsSnapshot || !p.hasReplicaWithValues(e)) {
			source := sources[slices.Index(e.ZoneNodes, e.VirtualNode)]
			p.rebuilds = append(p.rebuilds, Rebuild{VirtualNode: e.VirtualNode, Source: source, Logs: listLogSuffixes(lost.Region, logs), node: e.Node})
		}
	}
	p.IsNeeded = true
	appendOnce(&p.Losses, "Region %s has no usable checkpoint of some rows, and takes all rows from region %s. %s", lost.Region, p.findExecutor(sources[0]).Region, rebuildLoss)
	return true
}

// tryDeferRebuild reports whether the logs may resume although no zone is yet a source for lost. Another region cannot catch up
// before that, and one that is recovered too must not depend on the rebuild.
func (p *RecoveryPlan) tryDeferRebuild(lost ExecutorReport) bool {
	isLeaderless := func(r ReplicaReport) bool {
		return p.isRegional(r) && r.IsRejoining && !slices.ContainsFunc(p.replicas, func(other ReplicaReport) bool { return other.HasLeader && other.isInGroupOf(r) })
	}
	needsLogs := func(e ExecutorReport) bool {
		return e.Region != lost.Region && (len(e.ZoneNodes) == len(lost.ZoneNodes) || slices.Contains(p.Regions, e.Region))
	}
	if len(p.Forks) > 0 || p.hasAbandonedNode(lost.Region) || !slices.ContainsFunc(p.replicas, isLeaderless) || !slices.ContainsFunc(p.executors, needsLogs) {
		return false
	}
	p.hasDeferredRebuild = true
	appendOnce(&p.Losses, "Region %s has no usable checkpoint of some rows. Once the logs have resumed, it takes all rows from another region that has "+
		"as many virtual nodes, or else needs a backup. %s", lost.Region, rebuildLoss)
	return true
}

// waitForRebuildPlan must follow the recovery of the logs. It returns the first plan without obstacles that has rebuilds or needs none,
// or the last within electionTimeout.
func (c *Client) waitForRebuildPlan(ctx context.Context, previous *RecoveryPlan) (*RecoveryPlan, error) {
	for deadline := time.Now().Add(electionTimeout); ; time.Sleep(clientPollInterval) {
		plan, err := c.waitForPlan(ctx, previous.Regions, previous.participants)
		if err != nil || time.Now().After(deadline) ||
			len(plan.Obstacles) == 0 && !plan.hasDeferredRebuild && (len(plan.rebuilds) > 0 || plan.checkCaughtUp() == nil) {
			return plan, err
		}
		c.reportProgress("waiting for another region to catch up, so that its rows can be copied")
	}
}

// hasReplicaWithValues reports whether a snapshot from a rebuilt replica would give e personal values.
func (p *RecoveryPlan) hasReplicaWithValues(e ExecutorReport) bool {
	return slices.ContainsFunc(p.executors, func(other ExecutorReport) bool { return other.HasValues && e.Replicas[other.VirtualNode] != "" })
}

// findSourceZone returns the nodes of a zone in another region that divides the buckets as that of lost does, and from whose
// checkpoints logs continue, or nil.
func (p *RecoveryPlan) findSourceZone(lost ExecutorReport, logs []ReplicaReport) []txn.NodeID {
	isUnusable := func(id txn.NodeID) bool {
		e := p.findExecutor(id)
		return e == nil || !e.IsReady || slices.ContainsFunc(logs, func(log ReplicaReport) bool {
			progress := p.getProgress(*e, log)
			return progress.Sequence+1 < log.FirstSequence || log.Home == lost.Region && log.End.Time.Sub(progress.Seal.Time) > maxSourceLag
		})
	}
	for _, e := range p.executors {
		isRebuilt := slices.ContainsFunc(p.executors, func(other ExecutorReport) bool {
			return other.Region == e.Region && other.NeedsSnapshot && slices.Contains(p.Regions, e.Region)
		})
		if !isRebuilt && len(e.ZoneNodes) == len(lost.ZoneNodes) && !slices.ContainsFunc(e.ZoneNodes, isUnusable) {
			return e.ZoneNodes
		}
	}
	return nil
}

// listLogSuffixes returns, for each partition of home, the running replica that has the most personal sections.
func listLogSuffixes(home string, logs []ReplicaReport) (suffixes []LogSuffix) {
	for {
		replicas := selectReplicas(logs, func(r ReplicaReport) bool {
			return r.Home == home && r.Partition == len(suffixes) && r.HasLeader && !r.IsRejoining
		})
		if len(replicas) == 0 {
			return suffixes
		}
		longest := slices.MinFunc(replicas, func(a, b ReplicaReport) int { return cmp.Compare(a.FirstPersonalSequence, b.FirstPersonalSequence) })
		suffixes = append(suffixes, LogSuffix{Replica: longest.VirtualNode, FirstSequence: longest.FirstPersonalSequence})
	}
}

// applyRebuilds must follow the recovery of the logs. It waits until every node of the regions is ready.
func (c *Client) applyRebuilds(ctx context.Context, plan *RecoveryPlan) error {
	errs := make([]error, len(plan.rebuilds))
	var calls sync.WaitGroup
	for i, rebuild := range plan.rebuilds {
		calls.Go(func() { _, errs[i] = c.callRecoveryPath(ctx, []string{rebuild.node}, rebuildPath, rebuild) })
	}
	calls.Wait()
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("%w; repeat the command to continue", err)
	}
	for ; ; time.Sleep(clientPollInterval) {
		current, err := c.waitForPlan(ctx, plan.Regions, plan.participants)
		if err != nil {
			return err
		}
		waiting := current.selectExecutors(func(e ExecutorReport) bool {
			return slices.Contains(plan.Regions, e.Region) && (e.IsRebuilding || !e.IsReady)
		})
		if len(waiting) == 0 {
			return nil
		}
		if current.IsNeeded && !slices.ContainsFunc(waiting, func(e ExecutorReport) bool { return e.IsRebuilding }) {
			return errors.New("the copy of the rows was interrupted; repeat the command to continue")
		}
		c.reportProgress("waiting for the nodes to copy the rows of another region; their logs show the progress")
	}
}
