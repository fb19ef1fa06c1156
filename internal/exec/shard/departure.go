package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// AvoidPeer subscribes to the inputs of the replicas of node, if that is another node of this zone. It also
// asks them for the inputs that are missing now.
func (e *exchanger) AvoidPeer(node txn.NodeID) {
	if node == e.Self || e.findLocalReplica(node) != node {
		return
	}
	peer := e.getPeer(node)
	peer.isBypassed = true
	for _, replica := range peer.replicas {
		e.Send(message.Message{To: replica, Kind: message.InputsSubscription})
	}
	for t := range e.sampleAwaiting() {
		if slices.Contains(t.exchange.readers, node) && t.exchange.isMissingInputs(node) {
			for _, replica := range peer.replicas {
				e.openBatches(replica).requests.addPosition(t.position, t.record.Homes)
			}
		}
	}
}
