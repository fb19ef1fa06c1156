package transport

import (
	"fmt"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/message"
)

// Each end of a connection writes its active cluster version, which is the highest that every member is known to support.
// The dialer offers that in the Preamble, and an Acceptor refuses one outside its range. Each end announces a version above
// clusterversion.First ahead of the messages that follow its activation. The receiver adopts it before it delivers them, so
// data of a version reaches only processes that have stored that version, directly or through other nodes.
//
// The Preamble is not authenticated, so its version is never adopted.

func checkWireVersion(version clusterversion.Version) error {
	if supported := clusterversion.GetSupported(); !supported.Contains(version) {
		return fmt.Errorf("preamble has wire version %d, and this release supports %v", version, supported)
	}
	return nil
}

// announceVersion prepends a ClusterVersion message to batch, if the peer has yet to get the active version.
func (c *connection) announceVersion(batch []message.Message) []message.Message {
	version := clusterversion.GetActive()
	if version <= max(c.sentVersion, clusterversion.First) {
		return batch
	}
	c.sentVersion = version
	return append([]message.Message{{Kind: message.ClusterVersion, Public: []byte{byte(version)}}}, batch...)
}

func (c *connection) receiveVersion(m message.Message) error {
	if len(m.Public) != 1 {
		return fmt.Errorf("%w: the cluster version of node %d has %d bytes, expected 1", errProtocol, c.peer.node, len(m.Public))
	}
	if adopt := c.peer.transport.config.AdoptClusterVersion; adopt != nil {
		adopt(clusterversion.Version(m.Public[0]))
	}
	return nil
}
