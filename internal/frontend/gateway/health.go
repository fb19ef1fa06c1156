package gateway

import (
	"cmp"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/readclient"
)

const (
	// maxSilence is the time without a batch after which no record is sent to a home.
	maxSilence = 300 * time.Millisecond
	// maxLag is how far behind another home's log may be for a record to be sent to it.
	maxLag = time.Second
	// unavailableAfter is how long a statement waits for an unhealthy home before it gets 55R01. It
	// outlasts a leader election, which clients therefore see only as latency.
	unavailableAfter = 1500 * time.Millisecond
	pollInterval     = 10 * time.Millisecond

	// The log of home world seals rarely while it is idle.
	maxWorldSilence = 500 * time.Millisecond
	// Its seals cross the wide area three times, and those of a region once: to a quorum, back, and to this node.
	maxWorldLag = 3 * maxLag
	// worldUnavailableAfter outlasts an election across regions.
	worldUnavailableAfter = 5 * time.Second
)

func (g *Gateway) getHomeHealth(home txn.Home) executor.HomeHealth {
	return g.Executor.GetHomeHealth(home)
}

// CheckCaughtUp returns 57P03 while this node recovers, and so must answer no client.
func (g *Gateway) CheckCaughtUp() error {
	if g.Executor.IsReady() {
		return cmp.Or(g.checkPurged(), g.checkUpgraded())
	}
	return sqlerr.New(sqlerr.CannotConnectNow, "this node is catching up with its region").WithHint("Connect to another node, or retry later.")
}

// IsHomeCurrent reports whether records can be sent to home now.
func (g *Gateway) IsHomeCurrent(home txn.Home) bool {
	if home == txn.Global {
		return g.isGlobalLogReachable()
	}
	health := g.getHomeHealth(home)
	if home == g.Topology.GetWorld() {
		return health.IsKnown && health.Silence < maxWorldSilence && health.Lag < maxWorldLag
	}
	return health.IsKnown && health.Silence < maxSilence &&
		(home == g.region || health.Lag < maxLag && g.areHomesAdmitted(txn.NewHomeSet(home)))
}

// areHomesAdmitted reports whether a cross-border record may name all of homes now.
func (g *Gateway) areHomesAdmitted(homes txn.HomeSet) bool {
	return homes&g.Topology.GetRegions()&^g.Executor.GetAdmittedHomes() == 0
}

// checkView returns 55R01 if a region in homes is outside the newest view.
func (g *Gateway) checkView(homes txn.HomeSet) error {
	members := g.Executor.GetViewMembers()
	for home := range (homes & g.Topology.GetRegions() &^ members).All() {
		failure := sqlerr.New(sqlerr.HomeUnavailable, "home %q was unreachable from the other regions, which have not readmitted it yet", g.Topology.GetHomeName(home))
		failure.UnavailableHomes = txn.NewHomeSet(home)
		return failure
	}
	return nil
}

// checkNotDiverged returns 55R01 if this region's copy of one of homes may be wrong.
func (g *Gateway) checkNotDiverged(homes txn.HomeSet) error {
	for home := range (homes & g.Executor.GetRefusedHomes()).All() {
		return sqlerr.New(sqlerr.HomeUnavailable, "the rows of home %q differ between the regions", g.Topology.GetHomeName(home)).
			WithHint("Only the home's own region serves them. Keep the data directories, and restore a backup.")
	}
	return nil
}

// awaitAdmission returns once a cross-border record may name all of homes. It waits only for the era
// of a view that is already installed.
func (c *requestContext) awaitAdmission(homes txn.HomeSet) error {
	g := c.gateway
	if err := g.checkView(homes); err != nil {
		return err
	}
	return c.poll(func() bool { return g.areHomesAdmitted(homes) }, func(time.Duration) error { return g.checkView(homes) })
}

// isGlobalLogReachable reports whether the global log has had a leader, and this node hears a
// majority of the regions.
func (g *Gateway) isGlobalLogReachable() bool {
	return g.Executor.HasGlobalLeader() && g.canReachMajority()
}

func (g *Gateway) canReachMajority() bool {
	heardCount := 0
	for home := range g.Topology.GetRegions().All() {
		if health := g.getHomeHealth(home); health.IsKnown && (health.Silence < maxSilence || health.IsPaused) {
			heardCount++
		}
	}
	return 2*heardCount > g.Topology.GetRegions().Count()
}

func (g *Gateway) newUnavailableError(home txn.Home) error {
	failure := sqlerr.New(sqlerr.HomeUnavailable, "home %q is unreachable or has no quorum", g.Topology.GetHomeName(home))
	failure.UnavailableHomes = txn.NewHomeSet(home)
	return failure
}

// poll waits until isDone returns true. Between calls it asks shouldFail for an error, given the
// time that it has waited.
func (c *requestContext) poll(isDone func() bool, shouldFail func(waited time.Duration) error) error {
	if isDone() {
		return nil
	}
	for start := c.gateway.Now(); ; {
		err := c.sleep(pollInterval)
		if err != nil || isDone() {
			return err
		}
		if err := cmp.Or(shouldFail(c.gateway.measureSince(start)), c.checkDeadline()); err != nil {
			return err
		}
	}
}

// hasWaitedTooLong reports whether waited exceeds any election in the log of home. Home world can elect a
// leader that this node hears only on the majority side of a cut.
func (g *Gateway) hasWaitedTooLong(home txn.Home, waited time.Duration) bool {
	return waited >= unavailableAfter && (home != g.Topology.GetWorld() || waited >= worldUnavailableAfter || !g.canReachMajority())
}

// checkReachable returns 55R01 if home has been silent for so long that waiting is pointless.
func (g *Gateway) checkReachable(home txn.Home) error {
	if health := g.getHomeHealth(home); !health.IsPaused && g.hasWaitedTooLong(home, health.Silence) {
		return g.newUnavailableError(home)
	}
	return nil
}

// IsOwnHomeUnreachable reports whether a statement that needs the log of the gateway's home gets 55R01 at once.
func (g *Gateway) IsOwnHomeUnreachable() bool { return g.checkReachable(g.region) != nil }

// awaitHomes returns once a record can be sent to all of homes. Refusing before anything is
// sequenced is what makes 55R01 clean.
func (c *requestContext) awaitHomes(homes txn.HomeSet) error {
	g := c.gateway
	if err := g.checkNotDiverged(homes); err != nil {
		return err
	}
	if homes.Contains(txn.Global) {
		return c.poll(g.isGlobalLogReachable, g.failGlobalWait)
	}
	if homes != txn.NewHomeSet(g.region) {
		if err := c.awaitAdmission(homes); err != nil {
			return err
		}
		if err := c.awaitCommonClock(homes); err != nil {
			return err
		}
	}
	for home := range homes.All() {
		err := c.poll(func() bool { return g.IsHomeCurrent(home) }, func(waited time.Duration) error {
			if g.hasWaitedTooLong(home, waited) && !g.getHomeHealth(home).IsPaused {
				return g.newUnavailableError(home)
			}
			return g.checkReachable(home)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (g *Gateway) failGlobalWait(waited time.Duration) error {
	if waited >= unavailableAfter {
		return g.newUnavailableError(txn.Global)
	}
	return nil
}

// awaitEra returns once this node has the state of era.
func (c *requestContext) awaitEra(era txn.Era) error {
	if c.gateway.getNewestEra() >= era {
		return nil
	}
	return c.poll(func() bool { return c.gateway.getNewestEra() >= era }, c.gateway.failGlobalWait)
}

// fetchReadIndex returns the read index of homes.
func (r *snapshotReader) fetchReadIndex(homes txn.HomeSet) (readclient.ReadIndex, error) {
	g := r.gateway
	for currentAt, mark := g.Now(), cmp.Or(r.arrivalMark, g.Reads.TakeMark()); ; {
		g.Reads.RequestIndexSince(g.ReadClock(), mark, homes, r.readIndexes.put)
		r.arrivalMark = 0
		index, err := r.readIndexes.receive()
		if index != nil && homes.Contains(g.region) {
			r.noteConfirmedSeal(index[g.region])
		}
		if index != nil || err != nil {
			return index, err
		}
		if err := g.checkReachable(g.region); err != nil {
			return nil, err
		}
		// An overloaded node that still gets its home's batches only takes longer.
		if g.IsHomeCurrent(g.region) {
			currentAt = g.Now()
		} else if g.measureSince(currentAt) >= unavailableAfter {
			return nil, g.newUnavailableError(g.region)
		}
		if err := r.checkDeadline(); err != nil {
			return nil, err
		}
	}
}

// checkPurged refuses clients while this node may store values that were erased during its absence.
func (g *Gateway) checkPurged() error {
	if g.Purge.MustPurgeFirst(g.ReadClock) {
		return sqlerr.New(sqlerr.CannotConnectNow, "this node is purging the values that were erased while it was away").
			WithHint("Connect to another node, or retry later.")
	}
	return nil
}
