package message

// Kinds that a node's status.Collector handles.
const (
	StatusRequest Kind = 114
	StatusReply   Kind = 115
)
