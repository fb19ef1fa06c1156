package membership

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// A node whose key was destroyed still has its shared rows. A recovery continues from them only if no rebuild is possible.

const valueLossFormat = "The key of %s was destroyed while it was absent. Its rows continue without their personal values."

// tryAddValueLoss reports whether lost or a replica can continue from rows whose key was destroyed. That is for a log that
// forks, since no other region's checkpoint fits such a log, and for a cluster in which no region can become a source.
func (p *RecoveryPlan) tryAddValueLoss(lost ExecutorReport) bool {
	if len(p.Forks) == 0 && (p.hasPossibleSource(lost) || p.hasSalvageableValues(lost)) {
		return false
	}
	if !lost.CanAcceptValueLoss {
		return slices.ContainsFunc(p.executors, func(other ExecutorReport) bool {
			return other.CanAcceptValueLoss && lost.Replicas[other.VirtualNode] != ""
		})
	}
	p.IsNeeded, p.valueLosses = true, append(p.valueLosses, lost)
	appendOnce(&p.Losses, valueLossFormat, lost.Node)
	return true
}

// hasSalvageableValues reports whether lost or a replica has personal values, and would have its checkpoint replaced by keyless rows.
func (p *RecoveryPlan) hasSalvageableValues(lost ExecutorReport) bool {
	return slices.ContainsFunc(p.executors, func(e ExecutorReport) bool {
		return e.HasValues && !e.CanAcceptValueLoss && (e.VirtualNode == lost.VirtualNode || lost.Replicas[e.VirtualNode] != "")
	})
}

// hasPossibleSource is false only if the reports of every other region show that it cannot become the source of a rebuild of
// lost: it has another number of virtual nodes, or is recovered too and has lost a checkpoint. Silence shows neither.
func (p *RecoveryPlan) hasPossibleSource(lost ExecutorReport) bool {
	return slices.ContainsFunc(p.cluster.Regions, func(region string) bool {
		return region != lost.Region && !slices.ContainsFunc(p.executors, func(e ExecutorReport) bool {
			return e.Region == region && (len(e.ZoneNodes) != len(lost.ZoneNodes) || slices.Contains(p.Regions, region) && p.isLostInAllZones(e))
		})
	})
}

// isLostInAllZones reports whether all replicas of e answer, and neither they nor e have a complete checkpoint.
func (p *RecoveryPlan) isLostInAllZones(e ExecutorReport) bool {
	// Nodes accept a value loss at different times. The first must not revoke the plan for the others.
	isLost := func(e *ExecutorReport) bool {
		return e == nil || e.NeedsSnapshot || e.HasAcceptedValueLoss && !e.IsReady
	}
	for id, name := range e.Replicas {
		if !slices.Contains(p.participants, name) || !isLost(p.findExecutor(id)) {
			return false
		}
	}
	return isLost(&e)
}

// addMirrorGaps adds a fork for each mirror of a region in p.valueLosses whose next batch its log has dropped. The lost zones have
// acknowledged that batch, and their checkpoints may have been its only copies.
func (p *RecoveryPlan) addMirrorGaps() {
	// After any other fork, only the regions' own rows are expected to work.
	isReadinessExpected := len(p.Forks) == 0
	for _, e := range p.valueLosses {
		for _, mirror := range selectReplicas(p.replicas, func(r ReplicaReport) bool { return r.Region == e.Region && r.isMirror() }) {
			var lastSequence uint64
			for _, member := range selectReplicas(p.replicas, mirror.isInGroupOf) {
				lastSequence = max(lastSequence, member.getLastSequence())
			}
			sources := selectReplicas(p.replicas, func(r ReplicaReport) bool {
				return r.hasStreamOf(mirror) && !r.isMirror() && r.CommittedSequence > lastSequence
			})
			if len(sources) > 0 && !slices.ContainsFunc(sources, func(r ReplicaReport) bool { return r.FirstSequence <= lastSequence+1 }) {
				appendOnce(&p.Forks, "Region %s lacks batches of %s that the log has dropped. Their commits may be lost, and it may never use that home again.",
					e.Region, mirror.formatLogName())
				if isReadinessExpected {
					appendOnce(&p.nodesWithMirrorGap, "%s", e.Node)
				}
			}
		}
	}
}

// checkValueLossesStated returns an error if p has a value loss that the operator has not seen in accepted.
func (p *RecoveryPlan) checkValueLossesStated(accepted *RecoveryPlan) error {
	for _, e := range p.valueLosses {
		if !slices.Contains(accepted.Losses, fmt.Sprintf(valueLossFormat, e.Node)) {
			return fmt.Errorf("%s can continue only without its personal values, which the plan did not state; repeat the command", e.Node)
		}
	}
	return nil
}

// waitForKeylessRows must follow the recovery of the logs. Only the replay shows whether those logs continue from the rows of previous.valueLosses.
func (c *Client) waitForKeylessRows(ctx context.Context, previous *RecoveryPlan) error {
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(clientPollInterval) {
		plan, err := c.waitForPlan(ctx, previous.Regions, previous.participants)
		if err != nil {
			return err
		}
		if err := plan.checkCaughtUp(); err == nil || time.Now().After(deadline) {
			return err
		}
		c.reportProgress("waiting for the nodes to catch up from the rows without personal values")
	}
}

// waitForCurrentHomes returns once the named nodes pass /readyz. An executor is ready even if its mirror of some home never continues.
func (c *Client) waitForCurrentHomes(ctx context.Context, names []string) error {
	deadline := time.Now().Add(startTimeout)
	for _, node := range c.cluster.Nodes {
		for ; slices.Contains(names, node.Name); time.Sleep(clientPollInterval) {
			probeContext, cancel := context.WithTimeout(ctx, statusTimeout)
			err := c.callPath(probeContext, node, http.MethodGet, "/readyz", nil, nil)
			cancel()
			if err == nil {
				break
			}
			if ctx.Err() != nil || time.Now().After(deadline) {
				return fmt.Errorf("the logs have resumed, but a region that lacks dropped batches is not ready (%w); unless its log says that it is "+
					"copying the rows of homes, it never will be: repeat the erasures and export its rows, or restore a backup into a new cluster", err)
			}
			c.reportProgress("waiting for the homes with dropped batches to become current")
		}
	}
	return nil
}
