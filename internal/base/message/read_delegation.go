package message

// Kinds with which a read client gets read indexes through another one of its zone.
const (
	DelegatedIndexRequest Kind = 140
	DelegatedIndexReply   Kind = 141
)
