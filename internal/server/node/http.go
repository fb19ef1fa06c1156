package node

import (
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/domicile-db/domicile/internal/server/console"
	"github.com/domicile-db/domicile/internal/server/membership"
)

func (n *node) newHTTPHandler(metrics *metrics) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", newProbeHandler(n.host.addClusterIDReason(n.checkServing)))
	mux.HandleFunc("GET /readyz", newProbeHandler(n.host.addClusterIDReason(n.host.checkReady)))
	mux.HandleFunc("GET /status", n.serveStatus)
	console.Register(mux)
	n.host.coordinator.RegisterHandlers(mux)
	n.host.coordinator.RegisterUpgradeHandlers(mux, n.gateway.RaiseClusterVersion)
	registerVersionMetrics(metrics.registry)
	membership.RegisterRecoveryHandlers(mux, n.host)
	membership.RegisterGenerationHandler(mux, n.host.clusterID.MergeGenerations)
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics.registry, promhttp.HandlerOpts{}))
	n.publishDigests(mux, metrics.registry)
	metrics.registry.MustRegister(storageCollector(n.store.GetStatistics))
	// Profiles hold call stacks and counts, never data.
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return mux
}

// newProbeHandler answers 200 if check returns nil, and otherwise 503 with its error.
func newProbeHandler(check func() error) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = fmt.Fprintln(w, "ok")
	}
}
