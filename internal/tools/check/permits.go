package check

import (
	"math"

	"github.com/domicile-db/domicile/internal/tools/check/history"
)

// The SQLSTATEs that a node may return only because of a fault of its own.
const (
	codeStopping   = "57P01"
	codeCatchingUp = "57P03"
	// openEnd is the End of a permit that has not been revoked.
	openEnd = math.MaxInt64
)

// permitErrors lets the nodes that selectors name return code, from now until revokePermits.
func (r *run) permitErrors(code string, selectors []string) {
	for _, node := range r.manifest.Nodes {
		if isSelected(node, selectors) {
			r.permits = append(r.permits, history.ErrorPermit{Code: code, Node: node.Name, Start: r.workload.ReadClock(), End: openEnd})
		}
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
