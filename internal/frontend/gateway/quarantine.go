package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// ambiguityDetector is the store of a dry run while there is a quarantine. It decides each add over
// the interval that the blocked adds leave, as the shard would.
type ambiguityDetector struct {
	*workspace.Recorder
	quarantine *executor.ZoneQuarantine
	// ambiguousKey is the key of an add that would wait for the exact row, or nil.
	ambiguousKey txn.Key
}

// Add implements kv.Store.
func (d *ambiguityDetector) Add(key txn.Key, deltas []row.Delta, decide func(low, high row.Row) (kv.Decision, error)) error {
	var lowDeltas, highDeltas []row.Delta
	for _, part := range d.quarantine.Parts {
		for _, bound := range part.FindAddBounds(key) {
			lowDeltas = append(lowDeltas, row.Delta{Field: bound.Field, Amount: bound.Min})
			highDeltas = append(highDeltas, row.Delta{Field: bound.Field, Amount: bound.Max})
		}
	}
	return d.Recorder.Add(key, deltas, func(low, high row.Row) (kv.Decision, error) {
		if lowDeltas != nil && low != nil {
			// A guess includes every executed add and none of the blocked ones.
			lowest, lowestFits := low.ApplyDeltas(lowDeltas)
			highest, highestFits := high.ApplyDeltas(highDeltas)
			if !lowestFits || !highestFits {
				d.ambiguousKey = key
			} else if decision, err := decide(lowest, highest); err == nil && decision == kv.Ambiguous {
				d.ambiguousKey = key
			}
		}
		return decide(low, high)
	})
}

// checkQuarantine returns nil if a record with footprint would not wait behind an overdue transaction.
// Otherwise the record must not be sequenced, since its own writes would then be blocked too: it returns
// 55P03, or errRestart after a delay if the outcome may yet arrive. ambiguousKey is from its dry run.
func (w *writeCoordinator) checkQuarantine(footprint *txn.Footprint, ambiguousKey txn.Key) error {
	g := w.gateway
	quarantine := g.Executor.GetQuarantine()
	if quarantine == nil {
		return nil
	}
	conflict := ambiguousKey
	for i := 0; conflict == nil && i < len(quarantine.Parts); i++ {
		conflict = quarantine.Parts[i].FindConflict(footprint)
	}
	if conflict == nil {
		return w.awaitBulkWrites(quarantine, footprint)
	}
	// An unreachable home is the more specific reason.
	if err := w.awaitHomes(footprint.CollectHomes()); err != nil {
		return err
	}
	if g.isHiddenByCut(quarantine) {
		return g.refuseQuarantined(footprint.CollectHomes(), conflict)
	}
	if err := w.poll(func() bool { return g.Executor.GetQuarantine() != quarantine }, func(time.Duration) error { return nil }); err != nil {
		return err
	}
	return errRestart
}

// awaitBulkWrites reads the parts of footprint that a quarantined bulk write may write. Like any read, it waits for
// such a write, or returns 55P03.
func (w *writeCoordinator) awaitBulkWrites(quarantine *executor.ZoneQuarantine, footprint *txn.Footprint) error {
	g := w.gateway
	for _, part := range quarantine.Parts {
		for span := range part.IterateBulkOverlaps(footprint) {
			if err := w.awaitPendingWrites(span); sqlerr.HasCode(err, sqlerr.LockNotAvailable) {
				homes := footprint.CollectHomes()
				if err := w.awaitHomes(homes); err != nil {
					return err
				}
				return g.refuseQuarantined(homes, span.Start)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// awaitPendingWrites returns once no transaction below the frontier may still write in span.
func (w *writeCoordinator) awaitPendingWrites(span txn.Span) error {
	g := w.gateway
	for _, owner := range g.getZoneMap(g.getFrontier(span.Start.GetHome()).Era).ListSpanOwners(span) {
		request := shard.ReadRequest{Span: span, Mode: shard.ReadWaiting, Limit: maxPageRowCount}
		for request.Span.Start != nil {
			request.Position = g.getFrontier(span.Start.GetHome()).GetLastPosition()
			page, err := (&source{session: w.session}).awaitPage(owner, &request)
			if err = cmp.Or(err, w.checkDeadline()); err != nil {
				return err
			}
			request.Span.Start = page.Resume
		}
	}
	return nil
}

// refuseQuarantined counts the refusal of a record that names homes, and returns its error.
func (g *Gateway) refuseQuarantined(homes txn.HomeSet, conflict txn.Key) error {
	g.Attempts.WithLabelValues(pathNames[g.getPath(homes)], "quarantined").Inc()
	return g.newQuarantineError(conflict.GetHome())
}

// isHiddenByCut reports whether waiting for quarantine to end is pointless. A leader election in
// another home is over sooner, so clients see it only as latency.
func (g *Gateway) isHiddenByCut(quarantine *executor.ZoneQuarantine) bool {
	return g.ReadClock().Sub(quarantine.Since) >= unavailableAfter && g.isAnyHomeUnreachable()
}

// isBlockedByCut reports whether the transaction at position is quarantined until a heal.
func (g *Gateway) isBlockedByCut(position txn.Position) bool {
	quarantine := g.Executor.GetQuarantine()
	return quarantine != nil && slices.ContainsFunc(quarantine.Parts, func(part *shard.Quarantine) bool { return part.ContainsPosition(position) }) &&
		g.isHiddenByCut(quarantine)
}

// isOutcomeHidden reports whether a record with homes and footprint awaits a home that has been unreachable for duration, or
// a transaction that a cut has kept in doubt for as long.
func (g *Gateway) isOutcomeHidden(homes txn.HomeSet, footprint *txn.Footprint, duration time.Duration) bool {
	if g.hasSilentHome(homes, duration) {
		return true
	}
	quarantine := g.Executor.GetQuarantine()
	return quarantine != nil && g.ReadClock().Sub(quarantine.Since) >= duration && g.isHiddenByCut(quarantine) &&
		slices.ContainsFunc(quarantine.Parts, func(part *shard.Quarantine) bool { return part.FindConflict(footprint) != nil })
}

// hasSilentHome reports whether the gateway's home or one of homes, which may include txn.Global, has been unreachable for duration.
func (g *Gateway) hasSilentHome(homes txn.HomeSet, duration time.Duration) bool {
	if homes.Contains(txn.Global) && !g.canReachMajority() {
		homes = g.Topology.GetRegions()
	}
	for home := range homes.Without(txn.Global).With(g.region).All() {
		if g.checkReachable(home) != nil && g.getHomeHealth(home).Silence >= duration {
			return true
		}
	}
	return false
}

// checkInDoubtTimeout returns 55R01 if the call has no deadline, and a cut has hidden home or the gateway's own for getInDoubtTimeout.
func (c *requestContext) checkInDoubtTimeout(home txn.Home) error {
	if timeout := c.getInDoubtTimeout(); c.deadline.IsZero() && timeout > 0 && c.gateway.hasSilentHome(txn.NewHomeSet(home), timeout) {
		return c.gateway.newUnavailableError(home)
	}
	return nil
}

func (g *Gateway) isAnyHomeUnreachable() bool {
	for home := range g.Topology.GetHomes().All() {
		if g.checkReachable(home) != nil {
			return true
		}
	}
	return false
}

func (g *Gateway) newQuarantineError(home txn.Home) error {
	return sqlerr.New(sqlerr.LockNotAvailable, "a row of home %q awaits a transaction whose outcome is not known yet", g.Topology.GetHomeName(home))
}

// sendReadOutsideQuarantine is sendRead, but returns 55P03 at once if request would wait for a
// transaction whose outcome a cut has hidden.
func (r *snapshotReader) sendReadOutsideQuarantine(owner txn.NodeID, request *shard.ReadRequest) (shard.ReadResult, error) {
	g := r.gateway
	if quarantine := g.Executor.GetQuarantine(); quarantine == nil || request.Mode != shard.ReadWaiting || !g.isHiddenByCut(quarantine) {
		return r.sendRead(owner, request)
	}
	request.Mode = shard.ReadWithoutWaiting
	page, err := r.sendRead(owner, request)
	if request.Mode = shard.ReadWaiting; err != nil || page.Status != shard.ReadBlocked {
		return page, err
	}
	if g.isBlockedByCut(page.Position) {
		return page, g.newQuarantineError(request.Span.Start.GetHome())
	}
	return r.sendRead(owner, request)
}
