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

const initialVersionInterval = 200 * time.Millisecond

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

func describeBuild() membership.Build {
	return membership.Build{Release: release.GetVersion(), ClusterVersion: clusterversion.GetActive(), SupportedVersions: clusterversion.GetSupported()}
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

// commitInitialVersion spares a new cluster the finalization. An empty global log means clusterversion.First in every build.
func (h *host) commitInitialVersion(ctx context.Context) {
	for (h.clusterID.FormatID() == "" || h.checkInitialVersion() != nil) && clock.SleepUnlessDone(ctx, initialVersionInterval) {
		version := h.clusterID.GetInitialVersion()
		// The next round repeats a failure.
		if g, err := h.getGateway(); err == nil && version > clusterversion.GetActive() && g.RaiseClusterVersion(version) == nil {
			h.adoptClusterVersion(version)
		}
	}
}
