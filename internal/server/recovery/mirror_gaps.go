package recovery

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// hasGap reports whether the log of g has dropped a batch that g lacks, and that no other mirror relays. A
// shorter replica of the log does not count, because a snapshot is about to replace it.
func (p *Plan) hasGap(g *group) bool {
	lastSequence := g.longest.getLastBatch().Sequence
	for _, relay := range p.listMirrors(g.stream) {
		// The mirrors of a cross-region log do not relay it.
		if slices.Contains(p.cluster.Regions, g.longest.Home) && relay.longest.FirstContiguousSequence <= lastSequence+1 {
			lastSequence = max(lastSequence, relay.longest.getLastBatch().Sequence)
		}
	}
	log := p.findSequencerGroup(g.stream)
	return log != nil && log.longest.FirstContiguousSequence > lastSequence+1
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
