package sim

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/logserver"
)

// forgeCertificates plants SkipCertification: each log of n's home is told that another region has
// mirrored all of it.
func (n *node) forgeCertificates() {
	s := n.simulation
	witness := s.pickRegion(s.topology.GetRegions().Without(n.region))
	for _, replica := range n.logs.GetStatus().Replicas {
		if replica.Stream.Home == n.region && replica.Leader == n.id {
			forged := logserver.NewCertify(n.id, replica.Stream, txn.Certificate{Witness: witness, Seal: replica.Seal})
			forged.From = s.topology.ListRegionNodes(witness)[0]
			n.receive(forged)
		}
	}
}

// forgeFreezeReply plants SkipFreeze: the mirror's leader reports its frontier and goes on certifying.
func (n *node) forgeFreezeReply(request message.Message) {
	stream, view, err := logserver.DecodeFreeze(request)
	n.check(err)
	replicas := n.logs.GetStatus().Replicas
	replica := replicas[slices.IndexFunc(replicas, func(replica logserver.ReplicaStatus) bool { return replica.Stream == stream })]
	if replica.Leader == n.id {
		n.send(logserver.NewFreezeReply(request.From, stream, txn.Certificate{Witness: n.region, FrozenBelow: view, Seal: replica.Seal}))
	}
}
