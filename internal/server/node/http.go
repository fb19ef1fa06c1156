package node

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/server/console"
)

func (n *node) newHTTPHandler(metrics *metrics) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", newProbeHandler(n.host.addClusterIDReason(n.checkServing)))
	mux.HandleFunc("GET /readyz", newProbeHandler(n.host.addClusterIDReason(n.host.checkReady)))
	mux.HandleFunc("GET /status", n.serveStatus)
	console.Register(mux)
	n.host.coordinator.RegisterHandlers(mux)
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /digests", n.serveDigests)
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

// serveDigests answers with the digest of each home, by name, over all virtual nodes of the process.
func (n *node) serveDigests(w http.ResponseWriter, _ *http.Request) {
	digests := map[string]shard.Digest{}
	for i, hosted := range n.host.listNodes() {
		if !hosted.isAssembled.Load() {
			http.Error(w, "a virtual node is starting", http.StatusServiceUnavailable)
			return
		}
		hosted.executor.Update(func(x *executor.Executor, _ txn.Time) {
			for home, digest := range x.CollectDigests() {
				name := n.topology.GetHomeName(txn.Home(home))
				if sum := digests[name]; i > 0 {
					digest = sum.Add(&digest)
				}
				digests[name] = digest
			}
		})
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(digests)
}
