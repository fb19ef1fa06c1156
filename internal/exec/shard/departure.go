package shard

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// AvoidPeer subscribes to the inputs of the replicas of node, if that is another node of this zone.
func (e *exchanger) AvoidPeer(node txn.NodeID) {
	if node == e.Self || !slices.Contains(e.peers, node) {
		return
	}
	peer := e.getPeer(node)
	peer.isBypassed = true
	for _, replica := range peer.replicas {
		e.Send(message.Message{To: replica, Kind: message.InputsSubscription})
	}
}
