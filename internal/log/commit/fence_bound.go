package commit

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// IsBelowFence reports whether no continuation of the global log after v can close a fence of home below a record that v does not
// fence off, as far as one partition of home decides that. certificates are of that partition.
func (v *Views) IsBelowFence(home txn.Home, header *txn.Header, certificates []txn.Certificate) bool {
	view := v.findView(header.View)
	// A dropped view has settled its fences, and no pending record on the node that dropped it.
	return header.View < v.views[0].Number || view != nil && view.isCertified(home, header, certificates)
}

// isCertified reports whether the reports for the fence of home, or one of the certificates of a partition of home, reach the record.
func (v *viewState) isCertified(home txn.Home, header *txn.Header, certificates []txn.Certificate) bool {
	witnesses := v.witnesses
	if f := v.findFence(home); f != nil {
		if f.getLimit().Covers(header.Position) {
			return true
		}
		// The fence closes without the report of a region that was readmitted after it opened.
		witnesses = f.witnesses
	}
	return slices.ContainsFunc(certificates, func(c txn.Certificate) bool {
		return witnesses.Contains(c.Witness) && c.FrozenBelow <= v.Number && c.Seal.Covers(header.Position)
	})
}
