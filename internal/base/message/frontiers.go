package message

// Kinds with which an executor asks one of another region how far it has replayed each home.
const (
	FrontiersRequest Kind = 124
	FrontiersReply   Kind = 125
)
