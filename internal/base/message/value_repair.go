package message

// Kinds with which a snapshot.Endpoint replaces damaged personal values by those of a replica.
const (
	ValueRepairRequest Kind = 97
	ValueRepairReply   Kind = 98
)
