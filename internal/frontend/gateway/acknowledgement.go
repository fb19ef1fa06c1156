package gateway

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// awaitAcknowledgement returns once the client may learn a final outcome, or returns 40003.
func (w *writeCoordinator) awaitAcknowledgement(outcome shard.Outcome, footprint *txn.Footprint, homes txn.HomeSet, mayErase bool) error {
	if outcome.Status != shard.StatusCommitted {
		return nil
	}
	if mayErase {
		if err := w.recordErasures(footprint, outcome); err != nil {
			return err
		}
	}
	isForeign := homes != 0 && !homes.Contains(w.gateway.region) && !homes.Contains(txn.Global)
	if isForeign && w.isClient && w.awaitOwnFrontier(outcome.Position) != nil {
		return newLostResultsError(outcome, "the transaction committed, but the log of this region has not passed its position")
	}
	return nil
}

// awaitOwnFrontier returns once the read index of the region's own home covers position, so that a fresh read needs no
// other. It waits only if that log is further behind the clock than the other homes are away.
func (c *requestContext) awaitOwnFrontier(position txn.Position) error {
	g := c.gateway
	hasPassed := func() bool { return g.getFrontier(g.region).Covers(position) }
	if hasPassed() {
		return nil
	}
	// The request ends the dormancy of the log.
	g.Reads.RequestIndex(g.ReadClock(), txn.NewHomeSet(g.region), func(readclient.ReadIndex) {})
	return c.poll(hasPassed, func(time.Duration) error { return c.checkInDoubtTimeout(g.region) })
}
