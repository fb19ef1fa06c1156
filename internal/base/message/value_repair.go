package message

// Kinds with which a snapshot.Endpoint replaces damaged personal values by those of a replica, or compares them.
const (
	ValueRepairRequest Kind = 97
	ValueRepairReply   Kind = 98

	ValueConfirmationRequest Kind = 102
	ValueConfirmationReply   Kind = 103
)
