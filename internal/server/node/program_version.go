package node

import (
	"context"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

const programVersionInterval = 5 * time.Second

// readMinProgramVersion returns catalog.ReadMinProgramVersion in the newest era, or 0 if the process has no executor.
func (h *host) readMinProgramVersion() (version clusterversion.Version) {
	if n := h.findPrimary(); n != nil {
		if global := n.executor.GetGlobalSnapshot(n.executor.GetNewestEra()); global != nil {
			version, _ = catalog.ReadMinProgramVersion(global) // a snapshot fails only for a homed key
		}
	}
	return version
}

// findNeededProgramVersion returns membership.Build.NeededProgramVersion. A spare gets its state from other members.
func (h *host) findNeededProgramVersion() clusterversion.Version {
	needed := clusterversion.GetActive()
	for _, n := range h.listNodes() {
		if !n.isAssembled.Load() {
			return 0
		}
		global := n.executor.GetOldestDurableGlobal()
		if global == nil {
			return 0
		}
		version, _ := catalog.ReadClusterVersion(global) // a snapshot fails only for a homed key
		needed = min(needed, version)
	}
	return needed
}

// recordMinProgramVersion commits a global record once every member's checkpoint has passed the last program of an earlier version.
func (h *host) recordMinProgramVersion(ctx context.Context) {
	for clock.SleepUnlessDone(ctx, programVersionInterval) {
		version := clusterversion.GetActive()
		g, err := h.getGateway()
		if err != nil || version < 6 || h.readMinProgramVersion() >= version || h.coordinator.FindNeededProgramVersion(ctx, h.own.Name) < version {
			continue
		}
		if err := g.RaiseMinProgramVersion(version); err != nil { // the next round repeats it
			h.logger.Warn("cannot record that no program of an earlier cluster version remains", "error", err)
		}
	}
}
