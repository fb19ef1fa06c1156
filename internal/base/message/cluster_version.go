package message

// ClusterVersion is sent and handled by the transport. Its payload is the sender's clusterversion.GetActive, in one byte.
// Every release must keep its number and its frame.
const ClusterVersion Kind = 254
