package node

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/release"
	"github.com/domicile-db/domicile/internal/server/membership"
)

const (
	initialVersionInterval = 200 * time.Millisecond
	// version3UpgradeWarningDelay is the time after which upgradeFromVersion3 logs what it awaits.
	version3UpgradeWarningDelay = 15 * time.Second
)

// adoptClusterVersion returns only once version, or a higher one, is durable and active. Otherwise the process restarts, which
// ends with the reason: a drain would go on handling data that this build may misread.
func (h *host) adoptClusterVersion(version clusterversion.Version) {
	if version <= clusterversion.GetActive() {
		return
	}
	if err := h.versionFile.Adopt(version); err != nil {
		h.logger.Error("cannot adopt the cluster version", "error", err)
		h.restartProcess()
	}
	h.logger.Info("adopted a cluster version", "cluster_version", version)
}

func (h *host) describeBuild() membership.Build {
	build := membership.Build{Release: release.GetVersion(), ClusterVersion: clusterversion.GetActive(), SupportedVersions: clusterversion.GetSupported()}
	build.MinProgramVersion, build.NeededProgramVersion = h.readMinProgramVersion(), h.findNeededProgramVersion()
	if origin := clusterversion.GetOrigin(); origin != clusterversion.OriginVersion4 && origin != clusterversion.OriginVersion4Cluster {
		build.Origin = origin
	}
	return build
}

func registerVersionMetrics(registry *prometheus.Registry) {
	factory := promauto.With(registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "domicile_cluster_version", Help: "The cluster version that this node writes."},
		func() float64 { return float64(clusterversion.GetActive()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "domicile_max_cluster_version", Help: "The highest cluster version that this node's release supports."},
		func() float64 { return float64(clusterversion.Max) })
}

// checkInitialVersion fails until a new cluster has the version of the release that created it.
func (h *host) checkInitialVersion() error {
	if version := h.clusterID.GetInitialVersion(); version > clusterversion.GetActive() {
		return fmt.Errorf("the new cluster has yet to commit cluster version %d", version)
	}
	return nil
}

// skipsVersion4 reports whether the cluster may come from a release without a cluster version, and have had no client at version 4.
// A node that started on an empty disk learns that from its peers.
func (h *host) skipsVersion4() bool {
	origin := clusterversion.GetOrigin()
	mayComeFromVersion3 := origin == clusterversion.OriginVersion3 || origin == clusterversion.OriginEmpty && h.clusterID.GetInitialVersion() == 0
	return mayComeFromVersion3 && !h.hasSeenVersion4Release.Load()
}

func (h *host) needsVersion3Upgrade() bool {
	return h.skipsVersion4() && clusterversion.GetActive() == clusterversion.First
}

// upgradeFromVersion3 finalizes an upgrade from a release without a cluster version, which no node can go back to. Version 4 would
// change the meaning of stored checks and of calls. A cluster in which its release has run awaits the operator's finalization.
func (h *host) upgradeFromVersion3(ctx context.Context) {
	nextWarningAt := time.Now().Add(version3UpgradeWarningDelay)
	for h.needsVersion3Upgrade() && clock.SleepUnlessDone(ctx, initialVersionInterval) {
		g, err := h.getGateway()
		if err != nil || h.clusterID.FormatID() == "" && clusterversion.GetOrigin() == clusterversion.OriginEmpty {
			continue
		}
		hasVersion4Release, err := h.coordinator.DetectVersion4Release(ctx)
		if hasVersion4Release {
			// A later start may be cut off from the nodes that have shown it.
			err = h.versionFile.MarkVersion4Cluster()
		}
		h.hasSeenVersion4Release.Store(hasVersion4Release && err == nil)
		if err == nil && h.needsVersion3Upgrade() {
			if err = g.UpgradeFromVersion3(clusterversion.Max); err == nil {
				h.adoptClusterVersion(clusterversion.Max)
			}
		}
		if err != nil && time.Now().After(nextWarningAt) { // the next round repeats it
			h.logger.Warn("cannot finalize the upgrade from a release without a cluster version", "error", err)
			nextWarningAt = time.Now().Add(time.Minute)
		}
	}
}

// commitInitialVersion spares a new cluster the finalization. An empty global log means clusterversion.First in every build.
func (h *host) commitInitialVersion(ctx context.Context) {
	for (h.clusterID.FormatID() == "" || h.clusterID.GetInitialVersion() > clusterversion.GetActive()) && clock.SleepUnlessDone(ctx, initialVersionInterval) {
		version := h.clusterID.GetInitialVersion()
		// The next round repeats a failure.
		if g, err := h.getGateway(); err == nil && version > clusterversion.GetActive() && g.CommitInitialVersion(version) == nil {
			h.adoptClusterVersion(version)
		}
	}
}
