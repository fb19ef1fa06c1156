package relay

import "github.com/domicile-db/domicile/internal/base/txn"

// IsCut reports whether home is a region that does not answer on the direct link. With two regions, that is not probed.
func (r *Router) IsCut(home txn.Home) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return int(home) < len(r.links) && r.links[home].isCut()
}
