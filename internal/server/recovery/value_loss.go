package recovery

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A node whose key was destroyed still has its shared rows, and one whose log has purged personal sections can replay the rest.
// A recovery continues from them only if no rebuild is possible.

const (
	valueLossFormat   = "The key of %s was destroyed while it was absent. Its rows continue without their personal values."
	sectionLossFormat = "%s has been absent since %s. It replays the later commits, but loses the personal values that they wrote to its rows and that the log has purged."
)

func (e ExecutorReport) canContinueWithoutValues() bool {
	return e.CanAcceptValueLoss || e.lacksOnlySections
}

// findHomeSeal returns the lowest seal that e has reached in the log of its region.
func (e ExecutorReport) findHomeSeal() (lowest txn.Seal) {
	for i, s := range filterSlice(e.Streams, func(s StreamReport) bool { return s.Home == e.Region }) {
		if i == 0 || s.Seal.Less(lowest) {
			lowest = s.Seal
		}
	}
	return lowest
}

// tryAddValueLoss reports whether lost or a replica can continue from its own rows. That is for a cluster
// in which no region can become a source.
func (p *Plan) tryAddValueLoss(lost ExecutorReport) bool {
	if p.hasPossibleSource(lost) || p.hasSalvageableValues(lost) {
		return false
	}
	if !lost.canContinueWithoutValues() {
		return slices.ContainsFunc(p.executors, func(other ExecutorReport) bool {
			return other.canContinueWithoutValues() && lost.Replicas[other.VirtualNode] != ""
		})
	}
	// The other replicas take a snapshot from the one that has missed the fewest values.
	if lost.lacksOnlySections && slices.ContainsFunc(p.executors, func(other ExecutorReport) bool {
		return lost.Replicas[other.VirtualNode] != "" && other.canContinueWithoutValues() &&
			cmp.Or(other.findHomeSeal().Compare(lost.findHomeSeal()), cmp.Compare(other.VirtualNode, lost.VirtualNode)) > 0
	}) {
		return true
	}
	p.valueLosses = append(p.valueLosses, lost)
	if lost.lacksOnlySections {
		appendOnce(&p.Losses, sectionLossFormat, lost.Node, formatTime(lost.findHomeSeal().Time))
	} else {
		appendOnce(&p.Losses, valueLossFormat, lost.Node)
	}
	return true
}

// hasSalvageableValues reports whether lost or a replica has personal values, and would have its checkpoint replaced by keyless rows.
func (p *Plan) hasSalvageableValues(lost ExecutorReport) bool {
	return slices.ContainsFunc(p.executors, func(e ExecutorReport) bool {
		return e.HasValues && !e.canContinueWithoutValues() && (e.VirtualNode == lost.VirtualNode || lost.Replicas[e.VirtualNode] != "")
	})
}

// hasPossibleSource is false only if the reports of every other region show that it cannot become the source of a rebuild of
// lost: it divides the buckets differently, or is recovered too and has lost a checkpoint. Silence shows neither.
func (p *Plan) hasPossibleSource(lost ExecutorReport) bool {
	return slices.ContainsFunc(p.cluster.Regions, func(region string) bool {
		return region != lost.Region && !slices.ContainsFunc(p.executors, func(e ExecutorReport) bool {
			return e.Region == region && (!e.hasSameOwners(lost) || slices.Contains(p.namedRegions, region) && p.isLostInAllZones(e))
		})
	})
}

// isLostInAllZones reports whether all replicas of e answer, and neither they nor e have a complete checkpoint.
func (p *Plan) isLostInAllZones(e ExecutorReport) bool {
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
