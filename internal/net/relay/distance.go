package relay

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// minRemoteRoundTrip is the round trip from which a region can be remote.
const minRemoteRoundTrip = 50 * time.Millisecond

// IsRemote reports whether node is in a distant region while a nearer one is reachable. The nearest
// region's certificates are the ones that cross-border commits wait for.
func (r *Router) IsRemote(node txn.NodeID) bool {
	region := int(r.topology.GetLocation(node).Region)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	roundTrip := r.links[region].roundTrip
	if roundTrip < minRemoteRoundTrip {
		return false
	}
	for i := range r.links {
		if l := &r.links[i]; l.isUp() && l.roundTrip < roundTrip {
			return true
		}
	}
	return false
}
