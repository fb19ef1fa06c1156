package node

import (
	"encoding/json"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/server/status"
)

// publishDigests exposes the digests, and the result of comparing them between regions.
func (n *node) publishDigests(mux *http.ServeMux, registry *prometheus.Registry) {
	mux.HandleFunc("GET /digests", n.serveDigests)
	registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "domicile_diverged_homes", Help: "Homes whose writes this process has found to differ between regions. Any is a bug.",
	}, n.host.countDifferingHomes))
}

func (h *host) countDifferingHomes() float64 {
	var homes txn.HomeSet
	for _, n := range h.listNodes() {
		if n.isAssembled.Load() {
			n.executor.View(func(x *executor.Executor) { homes |= x.GetDifferingHomes() })
		}
	}
	return float64(homes.Count())
}

func (n *node) listDivergedHomes() (names []string) {
	n.executor.View(func(x *executor.Executor) {
		for home := range x.GetDifferingHomes().All() {
			names = append(names, n.topology.GetHomeName(home))
		}
	})
	return names
}

// serveDigests answers with the digest of each home, by name, over all virtual nodes of the process.
func (n *node) serveDigests(w http.ResponseWriter, _ *http.Request) {
	digests := map[string]status.Digest{}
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
