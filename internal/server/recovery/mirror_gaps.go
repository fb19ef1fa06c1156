package recovery

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// hasGap reports whether every copy of the stream that is longer than g has dropped the next batch of g.
func (p *Plan) hasGap(g *group) bool {
	lastSequence, hasLongerCopy := g.longest.getLastBatch().Sequence, false
	for _, other := range p.groups {
		// The mirrors of a cross-region log do not relay it.
		if other.stream != g.stream || other.isMirror() && !slices.Contains(p.cluster.Regions, g.longest.Home) {
			continue
		}
		for _, r := range filterSlice(other.members, func(r ReplicaReport) bool { return r.getLastBatch().Sequence > lastSequence }) {
			if hasLongerCopy = true; r.FirstContiguousSequence <= lastSequence+1 {
				return false
			}
		}
	}
	return hasLongerCopy
}

// addMirrorGaps adds an obstacle for each damaged mirror that can neither continue nor copy the rows of its home. The lost zones
// have acknowledged its next batch, and their checkpoints may have been the only ones with that batch.
func (p *Plan) addMirrorGaps() {
	for _, mirror := range filterSlice(p.groups, func(g *group) bool { return g.isMirror() && g.isDamaged() && p.hasGap(g) }) {
		canSendRows := func(g *group) bool {
			return g.stream == mirror.stream && g.region != "" && !p.hasGap(g) &&
				!slices.ContainsFunc(p.valueLosses, func(e ExecutorReport) bool { return e.Region == g.region })
		}
		if mirror.stream == txn.GlobalStream || !slices.ContainsFunc(p.groups, canSendRows) {
			appendOnce(&p.Obstacles, "Region %s lacks batches of %s that the log has dropped, and no region can send their result. Start a node that has them, %s",
				mirror.region, mirror.longest.formatLogName(), lastResortAdvice)
		}
	}
}
