package node

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/domicile-db/domicile/internal/executor"
	"github.com/domicile-db/domicile/internal/shard"
	"github.com/domicile-db/domicile/internal/txn"
)

func (n *node) newHTTPHandler(metrics *metrics) http.Handler {
	mux := http.NewServeMux()
	own := txn.NewHomeSet(n.topology.GetLocation(n.self).Region)
	mux.HandleFunc("GET /healthz", n.newHealthHandler(own))
	mux.HandleFunc("GET /readyz", n.newHealthHandler(n.topology.Homes().With(txn.Global)))
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /digests", n.serveDigests)
	// Profiles hold call stacks and counts, never data.
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return mux
}

// newHealthHandler answers 200 if this node is current with the logs of homes, and otherwise 503.
func (n *node) newHealthHandler(homes txn.HomeSet) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		if err := n.gateway.CheckCaughtUp(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		for home := range homes.All() {
			if !n.gateway.IsHomeCurrent(home) {
				http.Error(w, fmt.Sprintf("the log of %s is not current", n.topology.GetHomeName(home)), http.StatusServiceUnavailable)
				return
			}
		}
		// An operator waits for this before taking another zone down.
		if count := n.logs.GetStatus().CountRejoiningReplicas(homes.Contains(txn.Global)); count > 0 {
			http.Error(w, fmt.Sprintf("%d log replicas are rejoining", count), http.StatusServiceUnavailable)
			return
		}
		_, _ = fmt.Fprintln(w, "ok")
	}
}

// serveDigests answers with this node's digest of each home, by name.
func (n *node) serveDigests(w http.ResponseWriter, _ *http.Request) {
	digests := map[string]shard.Digest{}
	n.executor.Update(func(x *executor.Executor, _ txn.Time) {
		for home, digest := range x.CollectDigests() {
			digests[n.topology.GetHomeName(txn.Home(home))] = digest
		}
	})
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(digests)
}
