package mirror

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const maxUnsealedFragments = 1 << 14

// unsealedFragment is a committed fragment whose position lies above the mirror's last committed seal.
type unsealedFragment struct {
	position txn.Position
	// origin is the region of its gateway.
	origin txn.Home
}

// announceCertificate sends the certificate of batch to the regions whose gateways await it. With a witness quorum
// above 1 their own mirror is not enough. It affects only latency: the home's later batches carry the certificate too.
func (m *Mirror) announceCertificate(batch *txn.Batch) {
	topology, leader := m.config.Topology, m.leader
	if m.isCrossRegion() || topology.GetWitnessQuorum() == 1 {
		return
	}
	for _, entry := range batch.Entries {
		header, err := txn.DecodeHeader(entry.Record)
		if err == nil && header.IsCrossBorder() && topology.HasNode(header.ID.Origin) && len(leader.unsealed) < maxUnsealedFragments {
			leader.unsealed = append(leader.unsealed, unsealedFragment{position: header.Position, origin: topology.GetLocation(header.ID.Origin).Region})
		}
	}
	var origins txn.HomeSet
	leader.unsealed = slices.DeleteFunc(leader.unsealed, func(fragment unsealedFragment) bool {
		isCovered := batch.Seal.Covers(fragment.position)
		if isCovered {
			origins = origins.With(fragment.origin)
		}
		return isCovered
	})
	for region := range origins.Without(m.config.Stream.Home).Without(m.getRegion()).All() {
		m.config.AnnounceCertificate(region, batch.BuildCertificate(m.getRegion()))
	}
}
