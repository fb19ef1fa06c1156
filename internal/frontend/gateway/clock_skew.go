package gateway

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
)

// maxSealLead is how far another home's seal may be ahead of this region's clock and log, and still raise a snapshot.
const maxSealLead = 100 * time.Millisecond

// findHighestPosition returns the highest position that the seals of homes cover, ignoring the homes whose clocks are or were
// ahead. A read of region would wait for those. Its own seal covers what it has acknowledged: see awaitAcknowledgement.
func (p *snapshot) findHighestPosition(now txn.Time, region txn.Home, homes txn.HomeSet) (position txn.Position) {
	limit := max(now, p.seals[region].Time).Add(maxSealLead)
	for home := range homes.All() {
		if p.seals[home].Time <= limit {
			position = txn.MaxPosition(position, p.seals[home].GetLastPosition())
		}
	}
	return position
}

// CheckClockSkew returns 55R01 if the logs of two of homes seal at such different times that they accept no common position.
func (g *Gateway) CheckClockSkew(homes txn.HomeSet) error {
	ahead, behind, skew := g.Executor.MeasureClockSkew(homes)
	if skew <= executor.MaxClockSkew {
		return nil
	}
	failure := sqlerr.New(sqlerr.HomeUnavailable, "the clock or the log of home %q is %v ahead of home %q",
		g.Topology.GetHomeName(ahead), skew.Round(time.Second), g.Topology.GetHomeName(behind))
	failure.UnavailableHomes = txn.NewHomeSet(ahead, behind)
	return failure
}

// awaitCommonClock outlasts the outdated samples that follow a step of a clock.
func (c *requestContext) awaitCommonClock(homes txn.HomeSet) error {
	g := c.gateway
	return c.poll(func() bool { return g.CheckClockSkew(homes) == nil }, func(waited time.Duration) error {
		if waited < unavailableAfter {
			return nil
		}
		return g.CheckClockSkew(homes)
	})
}
