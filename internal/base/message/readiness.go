package message

// Kinds with which a starting executor compares its backlog with those of its replicas.
const (
	BacklogRequest Kind = 117
	BacklogReply   Kind = 118
)
