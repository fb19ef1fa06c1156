package check

import (
	"context"
	"math"
	"time"

	"github.com/domicile-db/domicile/internal/tools/check/fault"
	"github.com/domicile-db/domicile/internal/tools/check/history"
)

// The SQLSTATEs that a node may return only because of a fault of its own.
const (
	codeStopping   = "57P01"
	codeCatchingUp = "57P03"
	// openEnd is the End of a permit that has not been revoked.
	openEnd = math.MaxInt64
	// readinessTimeout allows one round of probes, so that a fault can still hit a cluster that is recovering.
	readinessTimeout = 100 * time.Millisecond
)

// permitErrors lets the nodes that selectors name return code, from now until revokePermits.
func (r *run) permitErrors(code string, selectors []string) {
	for _, node := range r.manifest.Nodes {
		if isSelected(node, selectors) {
			r.permits = append(r.permits, history.ErrorPermit{Code: code, Node: node.Name, Start: r.workload.ReadClock(), End: openEnd})
		}
	}
}

// startOutage records the start of f, and the end of the earlier outages if every node is ready.
func (r *run) startOutage(ctx context.Context, f fault.Fault) {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	if r.waitUntilReady(ctx) == nil {
		r.endOutages()
	}
	outage := history.Outage{ImpairedZones: map[string]string{}, IsolatedRegions: f.Isolated, Start: r.workload.ReadClock(), End: openEnd}
	for _, node := range r.manifest.Nodes {
		if isSelected(node, f.Impaired) {
			outage.ImpairedZones[node.Zone] = node.Region
		}
	}
	r.outages = append(r.outages, outage)
}

func (r *run) endOutages() {
	for i := range r.outages {
		r.outages[i].End = min(r.outages[i].End, r.workload.ReadClock())
	}
}

// revokePermits ends the open permits of code.
func (r *run) revokePermits(code string) {
	for i := range r.permits {
		if permit := &r.permits[i]; permit.Code == code && permit.End == openEnd {
			permit.End = r.workload.ReadClock()
		}
	}
}
